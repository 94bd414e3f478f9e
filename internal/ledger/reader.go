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

	"github.com/kaldmark-port/tallyport/certificate"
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
	// verify decides between the copies of a height.
	verify func(*record.LedgerEntry) error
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
	r, err := newReader(context.Background(), directory{fs, path, m.ID()}, certificate.NewVerifier(m).VerifyEntry)
	if err != nil {
		return nil, fmt.Errorf("reading ledger %s: %w", path, err)
	}
	return r, nil
}

func newReader(ctx context.Context, source directory, verify func(*record.LedgerEntry) error) (r *Reader, err error) {
	r = &Reader{directory: source, verify: verify}
	if r.segments, err = source.loadSegmentsContext(ctx); err != nil {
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
	// firstDecodedHeight skips those of heights that earlier tasks have, unless their copies turn out invalid.
	firstDecodedHeight uint64
	// hasOtherCopy is true if another segment has any of heights.
	hasOtherCopy bool
	weight       int64
	// done is closed when the decoding goroutine has set the remaining fields.
	done        chan struct{}
	entries     []*record.LedgerEntry
	checkErrors []error
	err         error
}

// decodeEntries sets the results from firstDecodedHeight on. If hasOtherCopy, an entry that fails verify ends them.
func (t *readTask) decodeEntries(check, verify func(*record.LedgerEntry) error) {
	t.entries, t.checkErrors, t.err = nil, nil, nil
	if t.firstDecodedHeight > t.heights.Last {
		return
	}
	chunk, err := t.chunk.decompress()
	for height := t.firstDecodedHeight; height <= t.heights.Last && err == nil; height++ {
		var entry *record.LedgerEntry
		if entry, err = decodeEntry(chunk.getEncodedEntry(height), height); err != nil {
			break
		}
		var checkErr error
		if check != nil {
			checkErr = check(entry)
		}
		if t.hasOtherCopy && (check == nil || checkErr != nil) {
			if err = verify(entry); err != nil {
				err = fmt.Errorf("invalid copy of height %d: %w", height, err)
				break
			}
		}
		t.entries, t.checkErrors = append(t.entries, entry), append(t.checkErrors, checkErr)
	}
	if err != nil {
		t.err = &CorruptionError{t.segmentName, Range{t.firstDecodedHeight + uint64(len(t.entries)), t.heights.Last}, err}
	}
}

// ReadEntries yields the stored entries within heights in ascending order, and skips gaps. Chunks
// are decoded in parallel, and check, unless nil, is called there for each copy of an entry. It must include
// the verification of the signatures. Where segments overlap, a height comes from its first copy with valid
// signatures, and an invalid copy is corrupt. Each pair is one of
//
//	entry, the result of check
//	nil, a *CorruptionError, after which reading continues
//	nil, another error, which ends the sequence
func (r *Reader) ReadEntries(ctx context.Context, heights Range, check func(*record.LedgerEntry) error) iter.Seq2[*record.LedgerEntry, error] {
	return r.readEntries(ctx, heights, check, check != nil)
}

// readEntries is ReadEntries, but examines the copies after a height's first valid one only if checksAllCopies.
func (r *Reader) readEntries(ctx context.Context, heights Range, check func(*record.LedgerEntry) error, checksAllCopies bool) iter.Seq2[*record.LedgerEntry, error] {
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
					if checksAllCopies {
						task.firstDecodedHeight = task.heights.First
					}
					goroutines.Go(func() {
						defer close(task.done)
						task.decodeEntries(check, r.verify)
					})
				}
				select {
				case tasks <- task:
				case <-ctx.Done():
					return
				}
			}
		})
		nextHeight := heights.First
		for task := range tasks {
			if task.done != nil {
				<-task.done
				if firstHeight := max(task.heights.First, nextHeight); firstHeight < task.firstDecodedHeight {
					task.firstDecodedHeight = firstHeight // An earlier copy was invalid.
					task.decodeEntries(check, r.verify)
				}
			}
			if !task.yieldResults(&nextHeight, yield) {
				return
			}
			readAhead.Release(task.weight)
		}
		if ctx.Err() != nil {
			yield(nil, ctx.Err())
		}
	}
}

// yieldResults yields the entries from nextHeight on, which it advances.
func (t *readTask) yieldResults(nextHeight *uint64, yield func(*record.LedgerEntry, error) bool) bool {
	for index, entry := range t.entries {
		if entry.Checkpoint.Height < *nextHeight {
			continue
		}
		*nextHeight = entry.Checkpoint.Height + 1
		if !yield(entry, t.checkErrors[index]) {
			return false
		}
	}
	_, resumable := errors.AsType[*CorruptionError](t.err)
	return t.err == nil || yield(nil, t.err) && resumable
}
