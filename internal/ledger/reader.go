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
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// maxReadAheadBytes limits the decompressed bytes that a Reader processes ahead of its caller.
const maxReadAheadBytes = 48 << 20

// A running seat completes a partly written chunk within writeTimeout.
const (
	writeTimeout      = time.Second
	writePollInterval = 10 * time.Millisecond
)

// Reader reads a ledger directory or an archive as it was at OpenReader. It takes no lock and writes
// nothing, so a seat may be running on the directory. It does not use the index.
type Reader struct {
	directory directory
	segments  []segment
	pruned    RangeSet
	// isLedger is false for an archive, in which no segment is being written.
	isLedger bool
}

// CorruptionError reports stored bytes that cannot be read or decoded.
type CorruptionError struct {
	Segment string
	// Heights is zero if the corrupt bytes hold no known height. Another segment may have a valid copy.
	Heights Range
	Err     error
}

func (e *CorruptionError) Error() string { return fmt.Sprintf("segment %s: %v", e.Segment, e.Err) }

// Unwrap returns the cause.
func (e *CorruptionError) Unwrap() error { return e.Err }

// OpenReader lists the segments in path. A Reader holds no open file between calls.
func OpenReader(fs vfs.FS, path string, m *manifest.Manifest) (*Reader, error) {
	r, err := newReader(directory{fs, path, m.ID()})
	if err != nil {
		return nil, fmt.Errorf("reading ledger %s: %w", path, err)
	}
	return r, nil
}

func newReader(source directory) (r *Reader, err error) {
	r = &Reader{directory: source}
	if r.segments, err = source.loadSegments(); err != nil {
		return nil, err
	}
	if r.isLedger, err = source.isLedger(); err != nil {
		return nil, err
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

// GetLastHeight returns the highest stored or pruned height, or 0.
func (r *Reader) GetLastHeight() uint64 {
	lastHeight := r.pruned.getLast()
	for _, listed := range r.segments {
		lastHeight = max(lastHeight, listed.heights.Last)
	}
	return lastHeight
}

// IsTruncated reports whether a segment has lost its end, and may have had heights above GetLastHeight.
func (r *Reader) IsTruncated() bool {
	return slices.ContainsFunc(r.segments, func(listed segment) bool {
		return !listed.sealed && (!r.isLedger || listed.hasInvalidTail() && !r.awaitGrowth(listed))
	})
}

// awaitGrowth reports whether a seat extends listed within writeTimeout.
func (r *Reader) awaitGrowth(listed segment) bool {
	for deadline := time.Now().Add(writeTimeout); time.Now().Before(deadline); time.Sleep(writePollInterval) {
		if info, err := r.directory.fs.Stat(r.directory.joinPath(listed.name)); err == nil && info.Size() > listed.bytes {
			return true
		}
	}
	return false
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
