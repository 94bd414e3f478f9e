package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// maxReadAheadBytes limits the decompressed bytes that a Reader processes ahead of its caller.
const maxReadAheadBytes = 48 << 20

// Reader reads a ledger directory or an archive as it was at OpenReader. It takes no lock and writes
// nothing, so a seat may be running on the directory. It does not use the index.
type Reader struct {
	directory directory
	segments  []segment
	pruned    RangeSet
}

// CorruptionError reports stored bytes that cannot be read or decoded.
type CorruptionError struct {
	Segment string
	// Heights is zero if the corruption hides no known height.
	Heights Range
	Err     error
}

func (e *CorruptionError) Error() string { return fmt.Sprintf("segment %s: %v", e.Segment, e.Err) }

// Unwrap returns the cause.
func (e *CorruptionError) Unwrap() error { return e.Err }

// OpenReader lists the segments in path. A Reader holds no open file between calls.
func OpenReader(fs vfs.FS, path string, m *manifest.Manifest) (*Reader, error) {
	r := &Reader{directory: directory{fs, path, m.ID()}}
	var err error
	if r.segments, err = r.directory.loadSegments(); err != nil {
		return nil, fmt.Errorf("reading ledger %s: %w", path, err)
	}
	slices.SortStableFunc(r.segments, func(a, b segment) int { return cmp.Compare(a.heights.First, b.heights.First) })
	// As in Open, the heights of a corrupt list count as a gap.
	if r.pruned, err = r.directory.readPruned(); err != nil && !errors.Is(err, errCorrupt) {
		return nil, err
	}
	return r, nil
}

// ListPruned returns the heights that were ever pruned from the directory.
func (r *Reader) ListPruned() []Range { return slices.Clone(r.pruned) }

// ListUnsealed returns the names of the segments without a valid footer. A seat is writing such a
// segment, or was at a crash; in an archive it is truncated.
func (r *Reader) ListUnsealed() (names []string) {
	for _, listed := range r.segments {
		if !listed.sealed {
			names = append(names, listed.name)
		}
	}
	return names
}

// readTask is one chunk, or one error, on its way through ReadEntries.
type readTask struct {
	segmentName string
	chunk       storedChunk
	heights     Range
	weight      int64
	// done is closed when the remaining fields are final.
	done        chan struct{}
	entries     []*record.LedgerEntry
	checkErrors []error
	err         error
}

func (t *readTask) decodeEntries(check func(*record.LedgerEntry) error) {
	defer close(t.done)
	chunk, err := t.chunk.decompress()
	for height := t.heights.First; height <= t.heights.Last && err == nil; height++ {
		var entry *record.LedgerEntry
		if entry, err = decodeEntry(chunk.getEncodedEntry(height), height); err == nil {
			t.entries, t.checkErrors = append(t.entries, entry), append(t.checkErrors, check(entry))
		}
	}
	if err != nil {
		t.err = &CorruptionError{t.segmentName, Range{t.heights.First + uint64(len(t.entries)), t.heights.Last}, err}
	}
}

// ReadEntries yields the stored entries within heights in ascending order, and skips gaps. Chunks
// are decoded in parallel, and check, unless nil, is called there for each entry. Each pair is one of
//
//	entry, the result of check
//	nil, a *CorruptionError, after which reading continues
//	nil, another error, which ends the sequence
func (r *Reader) ReadEntries(ctx context.Context, heights Range, check func(*record.LedgerEntry) error) iter.Seq2[*record.LedgerEntry, error] {
	if check == nil {
		check = func(*record.LedgerEntry) error { return nil }
	}
	return func(yield func(*record.LedgerEntry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		defer cancel()
		tasks := make(chan *readTask, 2*runtime.GOMAXPROCS(0))
		readAhead := semaphore.NewWeighted(maxReadAheadBytes)
		goroutines.Go(func() {
			defer close(tasks)
			for task := range r.listTasks(heights) {
				if readAhead.Acquire(ctx, task.weight) != nil {
					return
				}
				if task.err == nil {
					task.done = make(chan struct{})
					goroutines.Go(func() { task.decodeEntries(check) })
				}
				select {
				case tasks <- task:
				case <-ctx.Done():
					return
				}
			}
		})
		for task := range tasks {
			if !task.yieldResults(yield) {
				return
			}
			readAhead.Release(task.weight)
		}
		if ctx.Err() != nil {
			yield(nil, ctx.Err())
		}
	}
}

func (t *readTask) yieldResults(yield func(*record.LedgerEntry, error) bool) bool {
	if t.done != nil {
		<-t.done
	}
	for index, entry := range t.entries {
		if !yield(entry, t.checkErrors[index]) {
			return false
		}
	}
	_, resumable := errors.AsType[*CorruptionError](t.err)
	return t.err == nil || yield(nil, t.err) && resumable
}

// listTasks reads the chunks within heights. Where segments overlap, as in an archive that several
// seats share, each height comes from the first one.
func (r *Reader) listTasks(heights Range) iter.Seq[*readTask] {
	return func(yield func(*readTask) bool) {
		for _, listed := range r.segments {
			if listed.heights != (Range{}) && !(RangeSet{listed.heights}).overlaps(heights) {
				continue
			}
			if !r.listSegmentTasks(listed, &heights, yield) {
				return
			}
		}
	}
}

// listSegmentTasks advances remaining.First past each chunk that it reads.
func (r *Reader) listSegmentTasks(listed segment, remaining *Range, yield func(*readTask) bool) bool {
	yieldError := func(heights Range, err error) bool {
		if errors.Is(err, errCorrupt) {
			err = &CorruptionError{listed.name, heights, err}
		}
		return yield(&readTask{err: err})
	}
	if listed.corrupt && !yieldError(Range{}, fmt.Errorf("%w in the header or between chunks", errCorrupt)) {
		return false
	}
	file, err := r.directory.openSegment(listed.name)
	if err != nil {
		// The seat may have pruned or repaired the segment, so its absence is not corruption.
		return yield(&readTask{err: fmt.Errorf("segment %s changed during the read; try again: %w", listed.name, err)})
	}
	defer file.Close()
	locations, err := file.listChunks(listed)
	if err != nil {
		return yieldError(listed.heights, err)
	}
	for _, location := range locations {
		heights := Range{max(location.heights.First, remaining.First), min(location.heights.Last, remaining.Last)}
		if heights.First > heights.Last {
			continue
		}
		chunk, err := file.readChunk(location, listed.marker)
		if err != nil {
			if !yieldError(heights, err) {
				return false
			}
			continue
		}
		remaining.First = heights.Last + 1
		if !yield(&readTask{segmentName: listed.name, chunk: chunk, heights: heights, weight: min(int64(chunk.header.rawBytes), maxReadAheadBytes)}) {
			return false
		}
	}
	return true
}
