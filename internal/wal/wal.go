// Package wal stores a seat's blocks in checksummed segments. docs/wal.md explains the design.
//
//	segment:  | "TPWAL" | version | consortium ID | owner | number | salt | CRC | batch ... | unused |
//	          |    5    |    1    |      32       |   1   |   8    |  8   |  4  |
//	batch:    | salt | sequence | first segment | recovering | body length | body CRC | CRC | entry ... |
//	          |  8   |    8     |       8       |     1      |      8      |    4     |  4  |
//	entry:    | round | author | digest | length | block |
//	          |   8   |   1    |   32   |   4    |
//
// Invariants:
//   - Batch n+1 is written only after batch n is synced. So a damaged batch is a torn tail exactly
//     when no later batch header exists, and otherwise it is corruption.
//   - A segment gets its name only after its header is synced.
//   - A segment is removed only after a synced batch says so, and oldest first.
//   - Each author's newest block survives pruning.
//   - After a failed write or sync, every further Sync fails.
package wal

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

var (
	// ErrMissing reports a directory without a WAL.
	ErrMissing = errors.New("WAL is missing")
	// ErrCorrupt reports damage to data that was synced.
	ErrCorrupt = errors.New("WAL is corrupt")
	// ErrExists reports a Create in a directory that holds a WAL.
	ErrExists = errors.New("WAL already exists")
	// ErrNotFound reports a block that is not synced yet, was never appended or was pruned.
	ErrNotFound = errors.New("block is not in the WAL")
)

// maxKeptBufferBytes bounds the write buffer that is kept between batches.
const maxKeptBufferBytes = 4 << 20

// WAL is safe for concurrent use. Append and the reads never wait for a sync.
type WAL struct {
	directory *directory
	lock      io.Closer
	allocator *allocator

	// writeMutex is held while a batch is written and synced. It is taken before mutex.
	writeMutex sync.Mutex
	last       batchHeader // Of the last synced batch. Guarded by writeMutex, like the two below.
	offset     int64       // Of the next batch in the last segment.
	buffer     []byte

	mutex        sync.Mutex
	segments     []*segment     // Ascending. Guarded by mutex, like the fields below. Elements are never overwritten.
	pending      []pendingBlock // Appended, but not yet in a batch.
	recovering   bool           // The value for the next batch.
	firstSegment uint64         // The value for the next batch.
	newest       [record.OwnerCount]*record.BlockReference
	err          error

	syncCount, syncNanoseconds, writtenBytes atomic.Uint64
}

type pendingBlock struct {
	reference record.BlockReference
	data      []byte
}

// Stats holds counters since Open, and the present size.
type Stats struct {
	SyncCount    uint64
	SyncTime     time.Duration
	WrittenBytes uint64
	SegmentCount int
	SegmentBytes int64
}

// Append queues a block for the next Sync. It retains data, which must not change.
func (w *WAL) Append(reference record.BlockReference, data []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending = append(w.pending, pendingBlock{reference, data})
}

// SetRecovering changes the recovering mark. The change is durable after the next Sync, and never
// earlier than the blocks that were appended before this call.
func (w *WAL) SetRecovering(recovering bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recovering = recovering
}

// IsRecovering returns the recovering mark.
func (w *WAL) IsRecovering() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.recovering
}

// Sync makes everything that was appended before the call durable, with one write and one
// fdatasync. Concurrent callers share a batch.
func (w *WAL) Sync() error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	w.mutex.Lock()
	header := batchHeader{sequence: w.last.sequence + 1, firstSegment: w.firstSegment, recovering: w.recovering}
	blocks, err := w.pending, w.err
	w.pending = nil
	w.mutex.Unlock()
	if err != nil || len(blocks) == 0 && header.firstSegment == w.last.firstSegment && header.recovering == w.last.recovering {
		return err
	}
	if err = w.writeBatch(header, blocks); err != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.err = fmt.Errorf("writing the WAL in %s: %w", w.directory.path, err)
		return w.err
	}
	return nil
}

func (w *WAL) writeBatch(header batchHeader, blocks []pendingBlock) error {
	start := time.Now()
	batchBytes := batchHeaderBytes
	for _, block := range blocks {
		batchBytes += entryHeaderBytes + len(block.data)
	}
	active, err := w.selectSegment(int64(batchBytes + batchHeaderBytes))
	if err != nil {
		return err
	}
	header.salt = active.salt
	batch := encodeBatch(w.buffer, header, blocks)
	if cap(batch) <= maxKeptBufferBytes {
		w.buffer = batch
	}
	entries, err := decodeEntries(batch[batchHeaderBytes:], w.offset+batchHeaderBytes)
	if err != nil {
		return err
	}
	if err := writeAndSync(active.file, batch, w.offset); err != nil {
		return err
	}
	w.last, w.offset = header, w.offset+int64(batchBytes)
	w.indexEntries(active, entries)
	w.allocator.pacer.setFreeBytes(active.sizeBytes - w.offset)
	w.syncCount.Add(1)
	w.syncNanoseconds.Add(uint64(time.Since(start)))
	w.writtenBytes.Add(uint64(batchBytes))
	return w.writeEndMarker(active)
}

// writeEndMarker writes the header of an empty next batch, which the real next batch overwrites. It
// is not synced. Wherever it survives, it proves that the last batch was whole, so that later damage
// to that batch is not taken for a torn tail.
func (w *WAL) writeEndMarker(active *segment) error {
	marker := w.last
	marker.sequence++
	marker.bodyBytes, marker.bodyChecksum = 0, ^computeChecksum(nil) // Never valid as a batch.
	w.buffer = appendHeader(w.buffer[:0], &marker)
	_, err := active.file.WriteAt(w.buffer, w.offset)
	return err
}

// selectSegment returns the segment for the next batch. If the active one is full and the next is
// not ready, the active one grows: a slower sync is better than a wait.
func (w *WAL) selectSegment(neededBytes int64) (*segment, error) {
	segments := w.getSegments()
	active := segments[len(segments)-1]
	if w.offset+neededBytes <= active.sizeBytes {
		return active, nil
	}
	next, err := w.allocator.takeSegment(sumSegmentBytes(segments))
	if next == nil {
		return active, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.segments, w.offset = append(w.segments, next), segmentHeaderBytes
	return next, nil
}

func (w *WAL) getSegments() []*segment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.segments
}

// GetStats returns the WAL's counters.
func (w *WAL) GetStats() Stats {
	segments := w.getSegments()
	return Stats{
		SyncCount:    w.syncCount.Load(),
		SyncTime:     time.Duration(w.syncNanoseconds.Load()),
		WrittenBytes: w.writtenBytes.Load(),
		SegmentCount: len(segments),
		SegmentBytes: sumSegmentBytes(segments),
	}
}

// Close releases the files and the lock. It drops blocks that were not synced. No Sync or Prune may
// run during or after it.
func (w *WAL) Close() error {
	if w.allocator != nil {
		w.allocator.stop()
	}
	var err error
	for _, stored := range w.getSegments() {
		err = errors.Join(err, stored.closeFile())
	}
	return errors.Join(err, w.lock.Close())
}
