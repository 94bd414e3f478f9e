package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Create makes an empty WAL without the recovering mark. It fails with ErrExists if path holds one.
func Create(fs vfs.FS, path string, identity Identity) error {
	d := &directory{fs, path, identity}
	lock, err := d.createAndLock()
	if err != nil {
		return err
	}
	defer lock.Close()
	numbers, err := d.listNumbers(segmentSuffix)
	if err != nil {
		return err
	}
	if len(numbers) > 0 {
		return fmt.Errorf("%w in %s", ErrExists, path)
	}
	return d.writeEmptyWAL(false)
}

// Reset replaces whatever path holds by an empty WAL with the recovering mark. A crash in between
// leaves a WAL that is whole, corrupt or missing.
func Reset(fs vfs.FS, path string, identity Identity) error {
	d := &directory{fs, path, identity}
	lock, err := d.createAndLock()
	if err != nil {
		return err
	}
	defer lock.Close()
	return d.writeEmptyWAL(true)
}

func (d *directory) writeEmptyWAL(recovering bool) error {
	if err := errors.Join(d.removeFiles(segmentSuffix), d.removeFiles(unusedSuffix)); err != nil {
		return fmt.Errorf("clearing the WAL in %s: %w", d.path, err)
	}
	first := &batchHeader{sequence: 1, firstSegment: 1, recovering: recovering}
	created, err := d.prepareSegment(context.Background(), new(pacer), d.formatPath(1, unusedSuffix), 1, minSegmentBytes, first)
	if err != nil {
		return fmt.Errorf("creating the WAL in %s: %w", d.path, err)
	}
	return created.closeFile()
}

// Open locks and verifies the WAL in path, and cuts a torn tail. Every block that it finds is
// durable when it returns. After ErrMissing or ErrCorrupt, call Reset.
func Open(fs vfs.FS, path string, identity Identity) (*WAL, error) {
	w := &WAL{directory: &directory{fs, path, identity}}
	var err error
	if w.lock, err = w.directory.createAndLock(); err != nil {
		return nil, err
	}
	var scan scanState
	if err = w.loadSegments(&scan); err == nil {
		err = w.cutTail(&scan)
	}
	if err != nil {
		_ = w.Close()
		return nil, fmt.Errorf("opening the WAL in %s: %w", path, err)
	}
	w.recovering, w.firstSegment = w.last.recovering, w.last.firstSegment
	active := w.segments[len(w.segments)-1]
	w.allocator = startAllocator(w.directory, active.number+1, sumSegmentBytes(w.segments), active.sizeBytes-w.offset)
	return w, nil
}

// scanState is what Open carries from one segment to the next.
type scanState struct {
	content []byte // Of the current segment; reused.
	// lastBatch is a copy of the last intact batch, which lies in segment lastIndex.
	lastBatch []byte
	lastIndex int
	// highestSequence is the highest of any batch header behind the intact batches of a segment.
	highestSequence uint64
}

func (w *WAL) loadSegments(scan *scanState) error {
	numbers, err := w.directory.listNumbers(segmentSuffix)
	if err != nil {
		return err
	}
	if len(numbers) == 0 {
		return ErrMissing
	}
	for _, number := range numbers {
		if err := w.openSegment(number, scan); err != nil {
			return err
		}
		if err := w.scanBatches(scan); err != nil {
			return err
		}
	}
	switch {
	case w.last.sequence == 0 || scan.highestSequence > w.last.sequence+1:
		return fmt.Errorf("%w: batch %d is damaged", ErrCorrupt, w.last.sequence+1)
	case w.last.firstSegment < numbers[0]:
		return fmt.Errorf("%w: segment %d is absent", ErrCorrupt, w.last.firstSegment)
	}
	return nil
}

// openSegment adds a segment to the WAL and reads it into scan.content.
func (w *WAL) openSegment(number uint64, scan *scanState) error {
	path := w.directory.formatPath(number, segmentSuffix)
	file, err := w.directory.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	opened := newSegment(segmentHeader{}, path, file, 0)
	w.segments = append(w.segments, opened)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	opened.sizeBytes = info.Size()
	scan.content = slices.Grow(scan.content[:0], int(info.Size()))[:info.Size()]
	if count, err := file.ReadAt(scan.content, 0); count < len(scan.content) {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	return w.directory.decodeSegmentHeader(number, scan.content, &opened.segmentHeader)
}

// decodeSegmentHeader requires content to start with the header of this WAL's segment number.
func (d *directory) decodeSegmentHeader(number uint64, content []byte, header *segmentHeader) error {
	switch path := d.formatPath(number, segmentSuffix); {
	case !decodeHeader(content, segmentHeaderBytes, header) || string(header.magic[:]) != segmentMagic || header.number != number:
		return fmt.Errorf("%w: %s has a damaged header", ErrCorrupt, path)
	case header.version != formatVersion:
		return fmt.Errorf("%s has format version %d, but this program reads version %d", path, header.version, formatVersion)
	case header.identity != d.identity:
		return fmt.Errorf("%s belongs to seat %d of consortium %s, not to seat %d of consortium %s; check the data directory",
			path, header.identity.Owner, header.identity.Consortium, d.identity.Owner, d.identity.Consortium)
	}
	return nil
}

// scanBatches indexes the intact batches at the start of the segment that was opened last.
func (w *WAL) scanBatches(scan *scanState) error {
	index := len(w.segments) - 1
	current, offset := w.segments[index], int64(segmentHeaderBytes)
	var lastBatch []byte
	for {
		header, body, ok := decodeBatch(scan.content[offset:], current.salt)
		if !ok {
			break
		}
		if w.last.sequence > 0 && header.sequence != w.last.sequence+1 {
			return fmt.Errorf("%w: %s has batch %d after batch %d", ErrCorrupt, current.path, header.sequence, w.last.sequence)
		}
		entries, err := decodeEntries(body, offset+batchHeaderBytes)
		if err != nil {
			return err
		}
		w.indexEntries(current, entries)
		lastBatch = scan.content[offset:][:batchHeaderBytes+len(body)]
		offset += int64(len(lastBatch))
		w.last, w.offset = header, offset
	}
	if lastBatch != nil {
		scan.lastBatch, scan.lastIndex = append(scan.lastBatch[:0], lastBatch...), index
	} else if index == 0 {
		// Every segment starts with a batch, except those prepared after the last one.
		return fmt.Errorf("%w: the first batch of %s is damaged", ErrCorrupt, current.path)
	}
	scan.highestSequence = max(scan.highestSequence, findHighestSequence(scan.content[offset:], current.salt))
	return nil
}

// cutTail makes the last intact batch durable and removes the files behind it. The batch is written
// again because, after a failed sync, the page cache can hold data that it will never write.
func (w *WAL) cutTail(scan *scanState) error {
	active := w.segments[scan.lastIndex]
	if err := writeAndSync(active.file, scan.lastBatch, w.offset-int64(len(scan.lastBatch))); err != nil {
		return err
	}
	for _, empty := range w.segments[scan.lastIndex+1:] {
		if err := errors.Join(empty.closeFile(), w.directory.removeFile(empty.path)); err != nil {
			return err
		}
	}
	w.segments = w.segments[:scan.lastIndex+1]
	return errors.Join(w.directory.removeFiles(unusedSuffix), w.writeEndMarker(active))
}
