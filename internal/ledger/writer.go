package ledger

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/record"
)

// segmentWriter writes ascending entries or chunks. It starts a new segment when the current one
// is full or the heights jump. It is not safe for concurrent use.
type segmentWriter struct {
	directory directory
	limits    limits
	// publish receives the current segment after each change.
	publish func(segment)
	// isTrusted is copied to each segment.
	isTrusted bool

	builder chunkBuilder
	// digests holds, if isTrusted, those of the checkpoints in the current segment and then in the builder.
	digests []record.Digest
	// file is nil between segments.
	file    vfs.File
	current segment
	// unsyncedData and unsyncedName say what syncFile has to do.
	unsyncedData, unsyncedName bool
}

func (w *segmentWriter) addEncodedEntry(checkpoint *record.Checkpoint, encoded []byte) error {
	if checkpoint.Height != w.builder.heights.Last+1 {
		if err := w.flushChunk(); err != nil {
			return err
		}
	}
	w.builder.addEncodedEntry(checkpoint.Height, encoded)
	if w.isTrusted {
		w.digests = append(w.digests, w.directory.consortium.Hash(checkpoint))
	}
	if len(w.builder.raw) < w.limits.chunkBytes {
		return nil
	}
	return w.flushChunk()
}

// flushChunk writes the entries that the builder holds.
func (w *segmentWriter) flushChunk() error {
	if len(w.builder.raw) == 0 {
		return nil
	}
	chunk, err := w.builder.takeChunk()
	if err != nil {
		return err
	}
	return w.writeChunk(chunk)
}

func (w *segmentWriter) writeChunk(chunk storedChunk) error {
	heights := chunk.header.getHeights()
	if heights.First != w.current.heights.Last+1 || w.current.bytes >= w.limits.segmentBytes || len(w.current.chunks) == maxSegmentChunks {
		if err := w.sealFile(); err != nil {
			return err
		}
	}
	if w.file == nil {
		if err := w.createFile(heights.First); err != nil {
			return err
		}
	}
	chunk.header.marker = w.current.marker
	location := chunkLocation{heights, w.current.bytes, chunkHeaderBytes + chunk.header.bodyBytes}
	if err := w.writeBytes(encodeChecksummed(&chunk.header), chunk.body); err != nil {
		return err
	}
	w.current.heights.Last = heights.Last
	if w.isTrusted {
		w.current.provenHeight = heights.Last
	}
	w.current.chunks = append(w.current.chunks, location)
	w.publish(w.current)
	return nil
}

// writeChunkParts writes the entries of chunk at heights. Seats end their chunks at different heights.
func (w *segmentWriter) writeChunkParts(chunk storedChunk, heights RangeSet) error {
	if heights[0] == chunk.header.getHeights() {
		return w.writeChunk(chunk)
	}
	raw, err := chunk.decompress()
	if err != nil {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	}
	for _, part := range heights {
		for height := part.First; height <= part.Last; height++ {
			w.builder.addEncodedEntry(height, raw.getEncodedEntry(height))
		}
		if err := w.flushChunk(); err != nil {
			return err
		}
	}
	return nil
}

func (w *segmentWriter) createFile(firstHeight uint64) (err error) {
	header := segmentHeader{version: formatVersion, consortium: w.directory.consortium}
	rand.Read(header.marker[:])
	w.current = segment{name: formatSegmentName(firstHeight, header.marker), marker: header.marker, heights: Range{First: firstHeight}, isTrusted: w.isTrusted}
	if w.file, err = w.directory.createFile(w.current.name); err != nil {
		return err
	}
	w.unsyncedName = true
	return w.writeBytes(encodeChecksummed(&header))
}

func (w *segmentWriter) writeBytes(parts ...[]byte) error {
	w.unsyncedData = true
	for _, part := range parts {
		if _, err := w.file.Write(part); err != nil {
			return err
		}
		w.current.bytes += int64(len(part))
	}
	return nil
}

func (w *segmentWriter) syncFile() error {
	if w.unsyncedData {
		if err := w.file.Sync(); err != nil {
			return err
		}
	}
	if w.unsyncedName {
		if err := w.directory.syncNames(); err != nil {
			return err
		}
	}
	w.unsyncedData, w.unsyncedName = false, false
	return nil
}

// sealFile syncs the chunks before it writes the footer, because Open takes a valid footer as proof
// that they are stored, and a power loss can keep any subset of the unsynced blocks.
func (w *segmentWriter) sealFile() error {
	if w.file == nil {
		return nil
	}
	err := w.syncFile()
	if err == nil {
		err = w.writeBytes(encodeFooter(w.current.marker, w.current.chunks))
	}
	if err == nil {
		err = w.syncFile()
	}
	if err = errors.Join(err, w.closeFile()); err != nil {
		return err
	}
	if w.isTrusted {
		entryCount := RangeSet{w.current.heights}.CountHeights()
		if err := w.directory.writeDigests(w.current.heights.Last, w.digests[:entryCount]); err != nil {
			return err
		}
		w.digests = slices.Clone(w.digests[entryCount:])
	}
	if w.current.fingerprint, err = w.directory.readFingerprint(w.current.name); err != nil {
		return err
	}
	w.current.sealed, w.current.chunks = true, nil
	w.publish(w.current)
	return nil
}

func (w *segmentWriter) closeFile() error {
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// syncEntries makes every added entry durable.
func (w *segmentWriter) syncEntries() error {
	if err := w.flushChunk(); err != nil {
		return err
	}
	return w.syncFile()
}

// sealEntries makes every added entry durable in a sealed segment.
func (w *segmentWriter) sealEntries() error {
	if err := w.flushChunk(); err != nil {
		return err
	}
	return w.sealFile()
}
