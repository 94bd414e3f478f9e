// Package keptinput keeps the inputs of an owner's own devices on a worker's disk. docs/claims.md is its manual.
//
// Invariants:
//   - Keep never blocks, and the caller's buffer is released without waiting for the disk.
//   - Each input that is passed to Keep is written or counted as dropped, unless the process ends first.
//   - Memory does not grow with the number of stored inputs.
//   - A step of the wall clock while the Store is open expires no input.
//   - Time in which the Store was closed counts only if both the wall clock and the log's wall time show it.
//   - Nothing is synced, so Read returns only bytes that have the requested digest.
package keptinput

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxQueuedBytes and maxQueuedInputs bound the copies that wait for the disk.
	maxQueuedBytes  = 256 << 20
	maxQueuedInputs = 4096
	// expiryInterval is how often an idle store looks for expired buckets.
	expiryInterval = time.Minute
	// closeTimeout is how long Close waits for the disk.
	closeTimeout = 10 * time.Second
)

// ErrNotKept reports an input of which there is no intact copy.
var ErrNotKept = errors.New("no worker has a copy")

// Stats holds a Store's counters since New, and its size.
type Stats struct {
	KeptCount uint64
	// QueueFullCount and WriteErrorCount count the dropped inputs.
	QueueFullCount, WriteErrorCount uint64
	// EvictedBytes were deleted for the size limit, before their retention time had passed.
	EvictedBytes uint64
	StoredBytes  int64
}

type queuedInput struct {
	digest record.Digest
	// getCopy returns the content. Its first call copies that, and releases the caller's.
	getCopy func() []byte
}

// Store is one directory of inputs. It is safe for concurrent use.
type Store struct {
	logger     *slog.Logger
	logLimiter rate.Sometimes
	directory  directory
	// An input passes through borrowed and then copied. queuedBytes keeps both from filling.
	borrowed, copied chan *queuedInput
	queuedBytes      atomic.Int64
	closed           chan struct{}
	logTimeChanged   chan struct{}
	// queued maps a digest to its newest *queuedInput, until that is written or dropped.
	queued sync.Map

	keptCount, queueFullCount, writeErrorCount atomic.Uint64
}

// New returns a Store that opens its directory in the background, and logs an error while it cannot.
// The caller must Close it.
func New(fileSystem vfs.FS, settings config.KeptInputs, logger *slog.Logger) *Store {
	s := &Store{
		logger: logger, logLimiter: rate.Sometimes{Interval: time.Minute}, closed: make(chan struct{}),
		directory: directory{fs: fileSystem, path: settings.Directory, retention: settings.Retention.Duration, maxBytes: int64(settings.MaxMiB) << 20, readWallClock: time.Now},
		borrowed:  make(chan *queuedInput, maxQueuedInputs), copied: make(chan *queuedInput, maxQueuedInputs),
		logTimeChanged: make(chan struct{}, 1),
	}
	go s.copyInputs()
	go s.writeInputs()
	return s
}

func computeQueueCharge(content []byte) int64 {
	return int64(max(len(content), maxQueuedBytes/maxQueuedInputs))
}

// Keep queues content, whose SHA-256 is digest. It calls release once it no longer reads content.
func (s *Store) Keep(digest record.Digest, content []byte, release func()) {
	if charge := computeQueueCharge(content); s.queuedBytes.Add(charge) > maxQueuedBytes {
		s.queuedBytes.Add(-charge)
		s.queueFullCount.Add(1)
		release()
		return
	}
	input := &queuedInput{digest, sync.OnceValue(func() []byte {
		defer release()
		return bytes.Clone(content)
	})}
	s.queued.Store(digest, input)
	s.borrowed <- input
}

// SetLogTime takes the wall time of the seat's last commit. It never blocks.
func (s *Store) SetLogTime(logTime time.Time) {
	s.directory.logTimeSample.Store(&logTimeSample{logTime.UTC(), time.Now()})
	select {
	case s.logTimeChanged <- struct{}{}:
	default:
	}
}

// copyInputs keeps a slow disk from holding the input memory that jobs need.
func (s *Store) copyInputs() {
	defer close(s.copied)
	for input := range s.borrowed {
		input.getCopy()
		s.copied <- input
	}
}

func (s *Store) writeInputs() {
	defer close(s.closed)
	defer s.directory.close()
	expiry := time.NewTimer(0)
	defer expiry.Stop()
	for {
		select {
		case <-expiry.C:
			s.logError(s.directory.makeRoom(0))
			expiry.Reset(expiryInterval)
		case <-s.logTimeChanged:
			s.directory.recordLogTimes()
			expiry.Reset(0)
		case input, isOpen := <-s.copied:
			if !isOpen {
				return
			}
			if err := s.directory.writeInput(input.digest, input.getCopy()); err != nil {
				s.writeErrorCount.Add(1)
				s.logError(err)
			} else {
				s.keptCount.Add(1)
			}
			s.queued.CompareAndDelete(input.digest, input)
			s.queuedBytes.Add(-computeQueueCharge(input.getCopy()))
		}
	}
}

func (s *Store) logError(err error) {
	if err != nil {
		s.logLimiter.Do(func() {
			s.logger.Error("kept_inputs.directory is not writable; jobs still run", "error", err, "dropped_inputs", s.writeErrorCount.Load())
		})
	}
}

// Read returns the input with digest, ErrNotKept, or an error of the disk. The caller must not modify the input.
func (s *Store) Read(digest record.Digest) ([]byte, error) {
	if input, isQueued := s.queued.Load(digest); isQueued {
		return input.(*queuedInput).getCopy(), nil
	}
	s.directory.renameMutex.RLock()
	defer s.directory.renameMutex.RUnlock()
	buckets, failure := s.directory.listBuckets()
	for _, listed := range slices.Backward(buckets) {
		content, err := s.directory.readFile(listed, digest.String())
		switch {
		case err == nil && sha256.Sum256(content) == digest:
			return content, nil
		case err == nil:
			s.logger.Warn("a kept input is corrupt", "path", s.directory.getPath(listed, digest.String()))
		case !errors.Is(err, fs.ErrNotExist):
			failure = err
		}
	}
	if failure != nil {
		return nil, fmt.Errorf("reading kept_inputs.directory: %w", failure)
	}
	return nil, ErrNotKept
}

// GetStats does not wait for the disk.
func (s *Store) GetStats() Stats {
	return Stats{s.keptCount.Load(), s.queueFullCount.Load(), s.writeErrorCount.Load(), s.directory.evictedBytes.Load(), s.directory.storedBytes.Load()}
}

// Close writes the queued inputs, for at most closeTimeout. Keep must not be called afterwards.
func (s *Store) Close() {
	close(s.borrowed)
	select {
	case <-s.closed:
	case <-time.After(closeTimeout):
		s.logger.Error("stopping before kept_inputs.directory took all inputs", "queued_inputs", len(s.copied))
	}
}
