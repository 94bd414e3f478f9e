// Package ledger stores the final entries of the log and finds jobs in them.
//
// A ledger directory holds segment files, their checkpoints' digests, a Pebble index and the list of pruned heights. A segment
// holds consecutive heights, compressed in chunks; docs/ledger.md gives every byte.
//
//	+--------+-------+-----+-------+-------+--------+
//	| header | chunk | ... | chunk | zeros | footer |   only a sealed segment has a footer
//	+--------+-------+-----+-------+-------+--------+
//
// Invariants:
//
//   - A height has one possible entry, because five seats signed it. So the index and the caches
//     refer to heights, never to files, and stay valid when a segment is lost or fetched again.
//   - Each height up to GetLastHeight is stored, pruned or in a gap. Published segments are disjoint.
//   - A stored entry is in the queue, or has its postings in the index, or is in the index's
//     unindexed set, for which lookups wait. So a lookup misses no stored record.
//   - A stored entry stays in memory until its chunk is written.
//   - Every byte that is read is checksummed. A corrupt chunk becomes a gap.
//   - Any file may come from another owner, so an entry that this process did not store is verified when
//     it is read. A chunk with an invalid entry is corrupt.
//   - A lookup uses an entry that retired keys can forge only after its segment's chain check.
//   - Bytes are deleted or overwritten only if their heights have a verified copy.
//   - After a failed write or sync, nothing more is written.
//
// Lock order: archiveMutex, writeMutex, the index's locks, mutex, a cache's mutex.
package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/manifest"
)

var (
	// ErrNotFound reports that the ledger does not hold what was requested.
	ErrNotFound = errors.New("not found in the ledger")
	// ErrMissing is an ErrNotFound that a gap causes, or may cause.
	ErrMissing = fmt.Errorf("%w, which has a gap", ErrNotFound)
	// ErrPruned is an ErrNotFound for a height that was archived and pruned.
	ErrPruned = fmt.Errorf("%w: archived and pruned", ErrNotFound)
	// ErrIndexing reports that a lookup timed out while waiting for the index to be rebuilt.
	ErrIndexing = errors.New("the ledger index is being rebuilt; retry later")
	// ErrInvalidEntry reports an entry whose signatures or digests are invalid.
	ErrInvalidEntry = errors.New("invalid ledger entry")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("ledger is closed")
)

// Options holds the optional parameters of Open.
type Options struct {
	// Logger receives reports of repairs. Nil discards them.
	Logger *slog.Logger
	// GetSnapshotHeight, unless nil, returns the height of the seat's stored snapshot. Prune keeps the entry of a
	// later one, since the seat needs its signatures to store that snapshot, and no peer may have them.
	GetSnapshotHeight func() uint64
	// GetAccusableJobs, unless nil, returns the jobs that Prune keeps for evidence which the log has yet to record.
	GetAccusableJobs func() AccusableJobs
}

// limits holds the sizes that tests reduce. journal/ledger-storage.md explains the defaults.
type limits struct {
	chunkBytes   int
	segmentBytes int64
	// queueBytes is the memory of entries that wait for the writer, above which Append blocks.
	queueBytes int
	// recentBytes, entryCacheBytes and chunkCacheBytes bound the memory of appended entries, of
	// entries read from disk and of decompressed chunks.
	recentBytes, entryCacheBytes, chunkCacheBytes int
	// tablePostings is the size at which the in-memory postings are written to Pebble.
	tablePostings int
	syncDelay     time.Duration
	lookupTimeout time.Duration
}

var defaultLimits = limits{
	chunkBytes:      512 << 10,
	segmentBytes:    128 << 20,
	queueBytes:      32 << 20,
	recentBytes:     72 << 20,
	entryCacheBytes: 8 << 20,
	chunkCacheBytes: 16 << 20,
	tablePostings:   1 << 18,
	syncDelay:       time.Second,
	lookupTimeout:   2 * time.Second,
}

// Ledger is one seat's ledger. It is safe for concurrent use. Callers must not modify the entries
// and records that they pass or receive.
type Ledger struct {
	directory  directory
	manifest   *manifest.Manifest
	verifier   *certificate.Verifier
	logger     *slog.Logger
	options    Options
	limits     limits
	fileLock   io.Closer
	index      *index
	entryCache cache[*heldEntry]
	chunkCache cache[*rawChunk]
	counters   counters
	// knownEpochHeight is a height up to which the manifest has every epoch: the last that Open verified or Append queued.
	knownEpochHeight atomic.Uint64
	// chunkReadSlots is a semaphore.
	chunkReadSlots chan struct{}

	// queued wakes the goroutine that writes the queue.
	queued chan struct{}
	// deferredReached wakes the goroutine that publishes deferred segments.
	deferredReached chan struct{}
	// chainCheckDue wakes that goroutine when a segment may need a chain check.
	chainCheckDue chan struct{}
	// stopped is closed with the first failure, or by Close. failed is closed by a failure only.
	stopped, failed chan struct{}
	goroutines      sync.WaitGroup
	closeOnce       sync.Once

	// archiveMutex serializes Archive and Prune.
	archiveMutex sync.Mutex
	// undeletedNames has the pruned segments whose deletion has failed. archiveMutex guards it.
	undeletedNames map[string]bool

	// writeMutex serializes changes to the directory's files, except the deletion of pruned ones.
	writeMutex     sync.Mutex
	appendWriter   segmentWriter // guarded by writeMutex
	backfillWriter segmentWriter // guarded by writeMutex
	encoder        entryEncoder  // guarded by writeMutex
	// savedSegments is the content of the file provenFileName.
	savedSegments []provenSegment // guarded by writeMutex

	mutex sync.RWMutex
	// queueShrunk is signaled, with mutex, when Append may no longer have to block.
	queueShrunk *sync.Cond
	err         error         // guarded by mutex
	lastHeight  uint64        // guarded by mutex
	stored      RangeSet      // guarded by mutex
	pruned      RangeSet      // guarded by mutex
	segments    []segment     // guarded by mutex; ascending
	deferred    []segment     // guarded by mutex; ascending, and neither in segments nor in stored
	recent      recentEntries // guarded by mutex
}

// Open opens or creates the ledger in path. It repairs what a crash or corruption left, and fails
// only on an I/O error, or on a segment of another consortium or a newer format.
func Open(fs vfs.FS, path string, m *manifest.Manifest, options Options) (*Ledger, error) {
	return openWithLimits(fs, path, m, options, defaultLimits)
}

func openWithLimits(fs vfs.FS, path string, m *manifest.Manifest, options Options, limits limits) (*Ledger, error) {
	l := &Ledger{
		directory: directory{fs, path, m.ID()},
		manifest:  m,
		verifier:  certificate.NewVerifier(m),
		logger:    cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		options:   options,
		limits:    limits,
		queued:    make(chan struct{}, 1),
		stopped:   make(chan struct{}),
		failed:    make(chan struct{}),
	}
	l.deferredReached, l.chainCheckDue = make(chan struct{}, 1), make(chan struct{}, 1)
	l.chunkReadSlots = make(chan struct{}, maxConcurrentChunkReads)
	l.queueShrunk = sync.NewCond(&l.mutex)
	l.entryCache.maxBytes, l.chunkCache.maxBytes = limits.entryCacheBytes, limits.chunkCacheBytes
	l.entryCache.minItems, l.chunkCache.minItems = minCachedEntries, 1
	l.appendWriter = segmentWriter{directory: l.directory, limits: limits, publish: l.publishAppendedSegment, isTrusted: true}
	l.backfillWriter = segmentWriter{directory: l.directory, limits: limits, publish: l.publishSegment, isTrusted: true}
	err := l.directory.ensureExists()
	if err != nil {
		return nil, fmt.Errorf("creating ledger directory %s: %w", path, err)
	}
	if l.fileLock, err = fs.Lock(l.directory.joinPath(lockFileName)); err != nil {
		return nil, fmt.Errorf("locking ledger %s, which another process may have open: %w", path, err)
	}
	if err := l.loadState(); err != nil {
		return nil, errors.Join(fmt.Errorf("opening ledger %s: %w", path, err), l.fileLock.Close())
	}
	epoch := m.GetLatest().Epoch
	l.goroutines.Go(func() { l.runWriter(epoch) })
	l.goroutines.Go(l.index.runIndexer)
	l.goroutines.Go(l.index.runRebuilder)
	return l, nil
}

func (l *Ledger) loadState() (err error) {
	l.pruned, err = l.directory.readPruned()
	switch {
	case errors.Is(err, errUnreadable):
		return fmt.Errorf("%w; if that persists, delete the file, and prune again with the archive", err)
	case errors.Is(err, errCorrupt):
		l.logger.Warn("the list of pruned ledger heights is corrupt; they become a gap", "error", err)
	case err != nil:
		return err
	}
	l.lastHeight = l.pruned.getLast()
	if err := l.recoverSegments(); err != nil {
		return err
	}
	l.index, err = openIndex(l)
	return err
}

// Close writes and seals everything that was accepted. It returns the ledger's failure, if any.
// Later calls do nothing.
func (l *Ledger) Close() (err error) {
	l.closeOnce.Do(func() {
		err = l.runWrite(func() error {
			l.stop(ErrClosed)
			if err := l.applyToWriters((*segmentWriter).sealEntries); err != nil {
				return err
			}
			return l.saveProvenFile()
		})
		l.goroutines.Wait()
		l.writeMutex.Lock()
		defer l.writeMutex.Unlock()
		err = errors.Join(err, l.index.closeIndex(err == nil), l.appendWriter.closeFile(), l.backfillWriter.closeFile(), l.fileLock.Close())
	})
	return err
}

// stop makes every later write return err, unless the ledger has already stopped.
func (l *Ledger) stop(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil {
		return
	}
	l.err = err
	close(l.stopped)
	if !errors.Is(err, ErrClosed) {
		close(l.failed)
	}
	l.queueShrunk.Broadcast()
}

// Failed returns a channel that is closed when a write or sync has failed. Err then gives the cause.
func (l *Ledger) Failed() <-chan struct{} { return l.failed }

// Err returns the failure that stopped the ledger, ErrClosed after Close, or nil.
func (l *Ledger) Err() error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.err
}

// GetLastHeight returns the highest accepted height, or 0 for an empty ledger.
func (l *Ledger) GetLastHeight() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.lastHeight
}

// ListGaps returns the heights up to GetLastHeight that are neither stored nor pruned. A gap can
// appear at any time, when a read finds corruption.
func (l *Ledger) ListGaps() []Range {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.listGapsLocked()
}

func (l *Ledger) listGapsLocked() RangeSet {
	if l.lastHeight == 0 {
		return nil
	}
	return RangeSet{{1, l.lastHeight}}.Subtract(l.stored...).Subtract(l.pruned...)
}

// ListPruned returns the heights that Prune removed.
func (l *Ledger) ListPruned() []Range {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.Clone(l.pruned.Subtract(l.stored...))
}

func (l *Ledger) getStored() RangeSet {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.stored
}

func (l *Ledger) searchSegmentsLocked(height uint64) int {
	return sort.Search(len(l.segments), func(index int) bool { return l.segments[index].heights.Last >= height })
}

func (l *Ledger) findSegmentLocked(height uint64) (segment, bool) {
	if index := l.searchSegmentsLocked(height); index < len(l.segments) && l.segments[index].heights.First <= height {
		return l.segments[index], true
	}
	return segment{}, false
}

// publishSegment makes a new or extended segment readable.
func (l *Ledger) publishSegment(published segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.publishSegmentLocked(published)
}

func (l *Ledger) publishAppendedSegment(published segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.publishSegmentLocked(published)
	l.recent.writtenHeight = published.heights.Last
	l.recent.evictEntries(l.limits.recentBytes)
}

func (l *Ledger) publishSegmentLocked(published segment) {
	if index := l.searchSegmentsLocked(published.heights.First); index < len(l.segments) && l.segments[index].name == published.name {
		l.segments[index] = published
	} else {
		l.segments = slices.Insert(l.segments, index, published)
	}
	l.stored = l.stored.Add(published.heights)
	l.lastHeight = max(l.lastHeight, published.heights.Last)
}
