package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"iter"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// maxReadAttempts bounds how often one read repairs a segment and tries again.
const maxReadAttempts = 3

// maxConcurrentChunkReads bounds the file descriptors that lookups hold.
const maxConcurrentChunkReads = 16

// ReadEntry returns the entry at height. The error is ErrMissing in a gap, ErrPruned for a pruned
// height, and plain ErrNotFound above GetLastHeight.
func (l *Ledger) ReadEntry(height uint64) (*record.LedgerEntry, error) {
	held, err := l.holdEntry(height)
	if err != nil {
		return nil, err
	}
	return held.entry, nil
}

func (l *Ledger) holdEntry(height uint64) (*heldEntry, error) {
	held, holder, err := l.locateEntry(height)
	if held != nil || err != nil {
		return held, err
	}
	if held, found := l.entryCache.findValue(height); found {
		return held, nil
	}
	chunk, found := l.chunkCache.findValue(height)
	if !found || chunk.source.name != holder.name {
		if held, chunk, err = l.loadHeight(height, chunkBuffers{}); chunk == nil {
			return held, err
		}
		l.chunkCache.addValue(chunk.heights, chunk, chunk.bytes)
	}
	// The copy keeps a cached entry from retaining its whole chunk.
	encoded := bytes.Clone(chunk.getEncodedEntry(height))
	entry, err := l.decodeStoredEntry(chunk.source, encoded, height)
	if err != nil {
		return nil, err
	}
	held = &heldEntry{entry: entry, bytes: len(encoded) + estimateMemoryBytes(entry)}
	l.entryCache.addValue(Range{height, height}, held, held.bytes)
	return held, nil
}

// decodeStoredEntry decodes and verifies an entry of source. It turns the chunk of an invalid one into a gap.
func (l *Ledger) decodeStoredEntry(source segment, encoded []byte, height uint64) (*record.LedgerEntry, error) {
	entry, err := decodeEntry(encoded, height)
	return l.checkStoredEntry(source, height, entry, err)
}

// checkStoredEntry is the rest of decodeStoredEntry, and takes the results of the decoding.
func (l *Ledger) checkStoredEntry(source segment, height uint64, entry *record.LedgerEntry, err error) (*record.LedgerEntry, error) {
	if err != nil {
		err = fmt.Errorf("%w: %w", errAltered, err)
	} else if !source.isTrusted {
		err = l.verifyStoredEntry(entry)
	}
	if err == nil {
		return entry, nil
	}
	l.logger.Warn("a ledger segment holds an invalid entry", "segment", source.name, "error", err)
	if err := l.repairSegment(source, err); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("height %d: %w", height, ErrMissing)
}

// locateEntry returns the entry at height if it is recent, and otherwise its segment.
func (l *Ledger) locateEntry(height uint64) (*heldEntry, segment, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	var cause error
	switch {
	case l.stored.contains(height):
		if held := l.recent.findEntry(height); held != nil {
			return held, segment{}, nil
		}
		holder, _ := l.findSegmentLocked(height)
		return nil, holder, nil
	case l.pruned.contains(height):
		cause = ErrPruned
	case height > 0 && height <= l.lastHeight:
		cause = ErrMissing
	default:
		cause = ErrNotFound
	}
	return nil, segment{}, fmt.Errorf("height %d: %w", height, cause)
}

// chunkBuffers is memory for one chunk. The zero value makes a read allocate.
type chunkBuffers struct{ body, raw []byte }

// loadHeight returns the entry at height if it is recent, and otherwise its chunk from disk. It
// repairs a segment that it finds corrupt.
func (l *Ledger) loadHeight(height uint64, buffers chunkBuffers) (*heldEntry, *rawChunk, error) {
	for attempt := 1; ; attempt++ {
		held, holder, err := l.locateEntry(height)
		if held != nil || err != nil {
			return held, nil, err
		}
		l.counters.chunkReads.Add(1)
		l.chunkReadSlots <- struct{}{}
		stored, err := l.directory.readChunk(holder, height, buffers.body)
		<-l.chunkReadSlots
		if err == nil {
			var chunk *rawChunk
			if chunk, err = stored.decompressInto(buffers.raw); err == nil {
				chunk.source = holder
				return nil, chunk, nil
			}
			err = fmt.Errorf("%w: %w", errAltered, err)
		}
		if !errors.Is(err, errCorrupt) || attempt == maxReadAttempts {
			return nil, nil, fmt.Errorf("reading height %d from segment %s: %w", height, holder.name, err)
		}
		if err := l.repairSegment(holder, err); err != nil {
			return nil, nil, err
		}
	}
}

// listChunksFrom is that of the segment with height. It returns nil if the entry is recent, and leaves errors to the read.
func (l *Ledger) listChunksFrom(height uint64) []chunkLocation {
	held, holder, err := l.locateEntry(height)
	if held != nil || err != nil {
		return nil
	}
	l.chunkReadSlots <- struct{}{}
	defer func() { <-l.chunkReadSlots }()
	file, err := l.directory.openSegment(holder.name)
	if err != nil {
		return nil
	}
	defer file.Close()
	chunks, _ := file.listChunksFrom(holder, height)
	return chunks
}

// ReadRange yields the entries at heights in ascending order, up to GetLastHeight. It ends after the
// first error, which is that of ReadEntry. It leaves the caches unchanged.
func (l *Ledger) ReadRange(heights Range) iter.Seq2[*record.LedgerEntry, error] {
	return iterateRange(l, heights, l.decodeStoredEntry)
}

// ReadCheckpoints returns at most maxCount consecutive checkpoints from firstHeight on. It stops at
// the first height that it cannot read.
func (l *Ledger) ReadCheckpoints(firstHeight uint64, maxCount int) []record.SignedCheckpoint {
	var checkpoints []record.SignedCheckpoint
	for entry, err := range iterateRange(l, Range{firstHeight, AllHeights.Last}, decodeCheckpoint) {
		if err != nil || len(checkpoints) >= maxCount {
			break
		}
		checkpoints = append(checkpoints, entry.SignedCheckpoint)
	}
	return checkpoints
}

// decodeCheckpoint returns an entry without its records.
func decodeCheckpoint(_ segment, encoded []byte, _ uint64) (*record.LedgerEntry, error) {
	entry := new(record.LedgerEntry)
	var err error
	// Decode itself reports the records as trailing bytes.
	_ = codec.Decode(encoded, codec.Func(func(c *codec.Codec) {
		entry.SignedCheckpoint.Code(c)
		err = c.Err()
	}))
	return entry, err
}

func iterateRange(l *Ledger, heights Range, decode func(segment, []byte, uint64) (*record.LedgerEntry, error)) iter.Seq2[*record.LedgerEntry, error] {
	return func(yield func(*record.LedgerEntry, error) bool) {
		var chunk *rawChunk
		for height := heights.First; height <= min(heights.Last, l.GetLastHeight()); height++ {
			var entry *record.LedgerEntry
			var err error
			if chunk == nil || !chunk.heights.Contains(height) {
				var held *heldEntry
				if held, chunk, err = l.loadHeight(height, chunkBuffers{}); held != nil {
					entry = held.entry
				}
			}
			if chunk != nil {
				entry, err = decode(chunk.source, chunk.getEncodedEntry(height), height)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}
