// Package engine runs a consensus.Core with a real clock, WAL and network.
//
//	peer readers ─ decode, verify ─┐               ┌─▶ prefetchers (one per author)
//	timer, NotifyPayload ──────────┴─▶ core (lock) ┴─▶ writer: sync, send ─▶ applier
//
// The core has no goroutine: whoever has an event takes the lock and advances it, and does no I/O
// while holding it.
//
// Invariants:
//   - Only the writer sends the core's messages and releases its commits, in the order of their
//     creation and after the sync that the core asked for. A failed sync ends the writer.
//   - The queues of the writer and the applier are bounded, because readers stop at a limit.
//   - A blocked application stops neither the replay nor the answers to peers, since it may be waiting
//     for a peer that needs them.
//   - Whatever a peer sends or fails to read costs time only on the goroutines of that peer.
package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// timer is a precisetimer.Timer, except in a test under testing/synctest.
type timer interface {
	Set(delay time.Duration)
	Wait() bool
	Close()
}

// Engine orders the payloads of one seat's Application. Its methods are safe for concurrent use.
type Engine struct {
	config    Config
	startTime time.Time // A whole second, which aligns the idle heartbeat with the other timers.
	wal       *wal.WAL
	timer     timer
	closeOnce func() error
	peers     [record.OwnerCount]peer
	backlog   backlog
	// writerBytes is the part of the backlog that waits for the disk.
	writerBytes atomic.Int64
	verified    consensus.BlockCache
	outputs     *queue[pendingOutput] // For the writer.
	tasks       *queue[applyTask]     // For the applier.
	diskSpace   diskSpace
	// started is closed after the replay, and stopped when Run is about to return.
	started, stopped chan struct{}

	// The application's calls set these without the lock, and then notify their goroutine.
	payloadReady, jobsOpen, paused, snapshotNeeded atomic.Bool
	baseRound, pruneRound                          atomic.Uint64
	stepSignal, pruneSignal                        signal

	appliedIndex, droppedMessages, invalidMessages atomic.Uint64
	// replayedIndex is that of the last commit that the WAL yielded at the start.
	replayedIndex atomic.Uint64

	mutex         sync.Mutex
	core          *consensus.Core // Guarded by mutex, like the fields below.
	running       bool            // From the end of the replay until Run returns.
	timerDeadline time.Duration   // When the timer fires, or 0 if it is not set.
	writeDeadline time.Duration   // When the writer must be notified of queued outputs, or 0.
	isWriteDue    bool            // Whether to notify the writer at the next unlock.
	unsyncedBytes int64           // Appended since the last output that asked for a sync.

	prefetcher prefetcher
}

// Init creates the empty, trusted WAL of a new consortium. It fails with wal.ErrExists if directory
// holds one.
func Init(fs vfs.FS, directory string, m *manifest.Manifest, owner record.Owner) error {
	return wal.Create(fs, directory, wal.Identity{Consortium: m.ID(), Owner: owner})
}

// New locks and verifies the WAL, and registers the engine's handlers with config.Peers. It replaces
// a missing or corrupt WAL by an empty one with the recovering mark. Call Run or Close next.
func New(config Config) (*Engine, error) {
	start, err := consensus.DecodePosition(config.Position)
	if err != nil {
		return nil, err
	}
	e := &Engine{
		config: config, startTime: precisetimer.TruncateToSecond(time.Now()),
		outputs: newQueue[pendingOutput](), tasks: newQueue[applyTask](),
		started: make(chan struct{}), stopped: make(chan struct{}), stepSignal: newSignal(), pruneSignal: newSignal(),
	}
	e.appliedIndex.Store(start.Index)
	e.backlog.initialize()
	e.prefetcher.initialize(config.Application, start.Leader.Round)
	if e.timer, err = precisetimer.New(); err != nil {
		return nil, err
	}
	if e.wal, err = openWAL(config); err != nil {
		e.timer.Close()
		return nil, err
	}
	e.closeOnce = sync.OnceValue(func() error {
		e.timer.Close()
		return e.wal.Close()
	})
	if e.core, err = consensus.New(e.buildCoreConfig()); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	e.registerHandlers()
	return e, nil
}

func openWAL(config Config) (*wal.WAL, error) {
	identity := wal.Identity{Consortium: config.Manifest.ID(), Owner: config.Owner}
	opened, err := wal.Open(config.FS, config.Directory, identity)
	if errors.Is(err, wal.ErrMissing) || errors.Is(err, wal.ErrCorrupt) {
		config.Logger.Warn("recovering from the other seats", "cause", err)
		if err = wal.Reset(config.FS, config.Directory, identity); err == nil {
			opened, err = wal.Open(config.FS, config.Directory, identity)
		}
	}
	if err != nil || !config.MarkRecovering {
		return opened, err
	}
	opened.SetRecovering(true)
	if err := opened.Sync(); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

func (e *Engine) buildCoreConfig() consensus.Config {
	return consensus.Config{
		Manifest:     e.config.Manifest,
		Owner:        e.config.Owner,
		SigningKey:   e.config.SigningKey,
		Position:     e.config.Position,
		Recovering:   e.wal.IsRecovering(),
		IsFirstStart: e.config.IsFirstStart,
		Nonce:        rand.Uint64(), // The runtime seeds it from the operating system.
		TakePayload: func(maxBytes int, backlogged bool) []byte {
			return e.config.Application.TakePayload(maxBytes, backlogged || e.backlog.isHigh())
		},
		MinRoundDuration: e.config.MinRoundDuration,
		BurstRounds:      e.config.BurstRounds,
		WrapSigner:       e.config.WrapSigner,
	}
}

// Run replays the WAL and then takes part in consensus. It returns nil when ctx ends, and an error
// if the WAL or the application fails. It closes the engine, and may be called once.
func (e *Engine) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return e.runWriter(ctx) })
	group.Go(func() error { return e.runApplier(ctx) })
	group.Go(func() error { return e.runPruner(ctx) })
	for owner := range record.Owner(record.OwnerCount) {
		group.Go(func() error { return e.serveReads(ctx, owner) })
		group.Go(func() error { return e.prefetcher.runAuthor(ctx, owner) })
	}
	group.Go(func() error {
		for e.timer.Wait() {
			e.runEvent(func(consensus.Time) { e.timerDeadline = 0 })
		}
		return nil
	})
	group.Go(func() error {
		defer e.stop()
		if err := e.replayWAL(ctx); err != nil {
			return fmt.Errorf("replaying the WAL in %s: %w", e.config.Directory, err)
		}
		for e.stepSignal.wait(ctx) {
			e.runEvent(func(consensus.Time) {})
		}
		return nil
	})
	return errors.Join(group.Wait(), e.Close())
}

// stop makes the engine ignore further events.
func (e *Engine) stop() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.running = false
	e.timer.Close()
	close(e.stopped)
}

// Close releases the WAL of an engine that is not running.
func (e *Engine) Close() error { return e.closeOnce() }

// NotifyPayload reports that TakePayload has something to return. It never blocks.
func (e *Engine) NotifyPayload() {
	if !e.payloadReady.Swap(true) {
		e.stepSignal.notify()
	}
}

// SetJobsOpen selects a heartbeat of at most 100 ms, so that the log clock serves the timers of open
// jobs. It never blocks.
func (e *Engine) SetJobsOpen(open bool) {
	if e.jobsOpen.Swap(open) != open {
		e.stepSignal.notify()
	}
}

// SetPaused is consensus.Core.SetPaused. It never blocks.
func (e *Engine) SetPaused(paused bool) {
	if e.paused.Swap(paused) != paused {
		e.stepSignal.notify()
	}
}

// SetMinRoundDuration is consensus.Core.SetMinRoundDuration.
func (e *Engine) SetMinRoundDuration(duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.core.SetMinRoundDuration(duration)
}

// RestrictAuthor is consensus.Core.RestrictAuthor.
func (e *Engine) RestrictAuthor(author record.Owner, duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.core.RestrictAuthor(author, duration)
}

// ReportSnapshot reports that the application has durably stored a final snapshot with position, and serves
// it to peers. The core's memory grows until the next such report. It never blocks.
func (e *Engine) ReportSnapshot(position []byte) error {
	return storeGCRound(position, &e.baseRound, e.stepSignal)
}

// Prune lets the engine remove, in the background, the blocks that a start from position does not
// need. The application's state at position, or a later one, must be durable.
func (e *Engine) Prune(position []byte) error {
	return storeGCRound(position, &e.pruneRound, e.pruneSignal)
}

func storeGCRound(position []byte, round *atomic.Uint64, changed signal) error {
	decoded, err := consensus.DecodePosition(position)
	if err == nil {
		round.Store(decoded.GCRound)
		changed.notify()
	}
	return err
}

func (e *Engine) runPruner(ctx context.Context) error {
	for e.pruneSignal.wait(ctx) {
		gcRound := e.pruneRound.Load()
		e.mutex.Lock()
		e.core.Prune(gcRound)
		e.mutex.Unlock()
		if err := e.wal.Prune(gcRound + 1); err != nil {
			return err
		}
	}
	return nil
}
