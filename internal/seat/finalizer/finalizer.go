// Package finalizer runs a seat's checkpoint collector against its peers, and stores and publishes
// each entry that becomes final.
//
// Invariants:
//   - An entry is in the ledger before it is published.
//   - A seat signs nothing after a replay that gave another checkpoint than its ledger's last.
//   - A snapshot is saved only after the ledger is synced through its height, and the WAL is pruned
//     only below a saved snapshot. So the WAL or the ledger always holds every final entry.
package finalizer

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// KindCheckpoint is the mesh frame kind of a checkpoint.Message.
const KindCheckpoint = transport.FirstSeatKind

// maxPendingRecords bounds the memory of the entries that are not yet published. Each entry counts
// as at least minEntryWeight records, which also keeps their number within the collector's limit.
const (
	maxPendingRecords = 1 << 19
	minEntryWeight    = maxPendingRecords / checkpoint.MaxPendingHeights
)

// Config holds a Finalizer's dependencies.
type Config struct {
	Manifest   *manifest.Manifest
	Owner      record.Owner
	SigningKey ed25519.PrivateKey
	Peers      transport.Peers
	Ledger     *ledger.Ledger
	Snapshots  *statesync.Store
	// SignedHeight bounds the heights that the seat signed under earlier rules.
	SignedHeight uint64
	// Publish takes each final step, in order, on one goroutine.
	Publish func(executor.Step)
	// ReportEvidence takes proof of a peer's equivocation. It must not block.
	ReportEvidence func(*record.Evidence)
	// ReportSnapshot takes the consensus position of each snapshot that the seat computed and saved.
	ReportSnapshot func(position []byte) error
	// PruneWAL takes a consensus position below which the WAL is no longer needed.
	PruneWAL func(position []byte) error
	// EndEpoch takes the epoch's last snapshot once it is final and published. The finalizer does not save
	// that one, and writes nothing afterwards. It must not block.
	EndEpoch func(*statesync.Snapshot)
}

// finalTask is a final step, or else a checkpoint.Output.SyncHeight.
type finalTask struct {
	step       executor.Step
	syncHeight uint64
}

// Finalizer is safe for concurrent use.
type Finalizer struct {
	config    Config
	startedAt time.Time
	capacity  *semaphore.Weighted
	// lifetime ends when Run returns, which releases those who wait for capacity.
	lifetime context.Context
	stop     context.CancelFunc
	// final never blocks a sender, since capacity admits no more steps than it holds, and at most two syncs wait in it.
	final       chan finalTask
	failure     chan error
	ledgerReads [record.OwnerCount]chan uint64
	saver       snapshotSaver
	cache       checkpointCache
	// lastStored is the ledger's last checkpoint at the start, or zero.
	lastStored record.Checkpoint

	mutex     sync.Mutex
	collector *checkpoint.Collector // guarded by mutex
	pending   []executor.Step       // the collector's entries, in order; guarded by mutex
}

// New returns a Finalizer that continues after the ledger's last entry, and registers it with the peers.
func New(config Config) *Finalizer {
	f := &Finalizer{
		config: config, startedAt: time.Now(), capacity: semaphore.NewWeighted(maxPendingRecords),
		final: make(chan finalTask, checkpoint.MaxPendingHeights+2), failure: make(chan error, 1),
		collector: checkpoint.NewCollector(config.Manifest, config.Owner, config.SigningKey, config.Ledger.GetLastHeight()),
	}
	f.collector.SetSignedHeight(config.SignedHeight)
	if stored := config.Ledger.ReadCheckpoints(config.Ledger.GetLastHeight(), 1); len(stored) > 0 {
		f.lastStored = stored[0].Checkpoint
	}
	f.cache = checkpointCache{fs: config.Snapshots.FS, path: config.Snapshots.FS.PathJoin(config.Snapshots.Directory, cacheFileName)}
	f.collector.AddStoredCheckpoints(f.cache.readCheckpoints())
	f.lifetime, f.stop = context.WithCancel(context.Background())
	f.saver = snapshotSaver{config: &f.config, unsaved: make(chan executor.Step, 1), reportSync: f.reportSync}
	for peer := range f.ledgerReads {
		f.ledgerReads[peer] = make(chan uint64, 1)
	}
	config.Peers.Handle(KindCheckpoint, f.receiveMessage)
	return f
}

// Run works until ctx ends. It returns an error if a write fails or this seat's log has diverged.
func (f *Finalizer) Run(ctx context.Context) error {
	defer f.stop()
	defer f.cache.closeFile()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.publishEntries(ctx) })
	group.Go(func() error { return f.saver.run(ctx) })
	for peer := range record.Owner(record.OwnerCount) {
		group.Go(func() error { return f.serveLedgerReads(ctx, peer) })
	}
	return group.Wait()
}

func getWeight(entry *record.LedgerEntry) int64 {
	return int64(min(max(len(entry.Records), minEntryWeight), maxPendingRecords))
}

// contradictsLedger also detects a replay with too few heights, by its clock.
func (f *Finalizer) contradictsLedger(computed *record.Checkpoint) bool {
	if computed.Height < f.lastStored.Height {
		return computed.ClockMs > f.lastStored.ClockMs
	}
	return computed.Height == f.lastStored.Height && *computed != f.lastStored
}

// Add takes the next step that has an entry. It blocks while too much is pending. After an error, the
// caller must add no further step.
func (f *Finalizer) Add(step executor.Step) error {
	if computed := &step.Entry.Checkpoint; f.contradictsLedger(computed) {
		err := fmt.Errorf("replaying the WAL gave another checkpoint at height %d than the ledger holds; "+
			"start the version that wrote this data directory, and follow the upgrade steps in CHANGELOG.md", computed.Height)
		trySend(f.failure, err)
		return err
	}
	if err := f.capacity.Acquire(f.lifetime, getWeight(step.Entry)); err != nil {
		return err
	}
	f.runEvent(func(now time.Duration) {
		if step.Entry.Checkpoint.Height <= f.collector.GetFinalHeight() {
			f.capacity.Release(getWeight(step.Entry))
		} else {
			f.pending = append(f.pending, step)
		}
		f.collector.Add(now, step.Entry)
	})
	if step.SnapshotParts != nil && step.Entry.Checkpoint.Height <= f.lastStored.Height {
		f.saver.queueReplayedSnapshot(step)
	}
	return nil
}

// Install continues after snapshot, which the seat loaded or fetched, once it is durable. A
// failure also ends Run.
func (f *Finalizer) Install(snapshot *statesync.Snapshot) error {
	f.runEvent(func(time.Duration) { f.collector.SkipTo(snapshot.Entry.SignedCheckpoint) })
	// Holding all capacity means that every earlier entry is in the ledger.
	if err := f.capacity.Acquire(f.lifetime, maxPendingRecords); err != nil {
		return err
	}
	defer f.capacity.Release(maxPendingRecords)
	err := f.config.Ledger.Append(snapshot.Entry)
	if err == nil {
		err = f.saver.saveSnapshot(snapshot, f.config.Snapshots.Save)
	}
	if err != nil {
		trySend(f.failure, err)
	}
	return err
}

// GetSnapshotHeight returns the height of the stored snapshot, or 0.
func (f *Finalizer) GetSnapshotHeight() uint64 {
	if saved := f.saver.savedCheckpoint.Load(); saved != nil {
		return saved.Checkpoint.Height
	}
	return 0
}

// EnableSigning ends the seat's start phase.
func (f *Finalizer) EnableSigning() { f.runEvent(func(time.Duration) { f.collector.EnableSigning() }) }

// IsHalfFull reports whether the entries that await signatures take half of what makes Add block. The seat
// should then make no further block: a blocked seat stops following the log, and one that has just
// started may need to follow it before it can sign.
func (f *Finalizer) IsHalfFull() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var totalWeight int64
	for _, step := range f.pending {
		totalWeight += getWeight(step.Entry)
	}
	return totalWeight >= maxPendingRecords/2
}

// AddLastCheckpoint is checkpoint.Collector.AddLastCheckpoint.
func (f *Finalizer) AddLastCheckpoint(signed *record.SignedCheckpoint) {
	f.runEvent(func(time.Duration) { f.collector.AddLastCheckpoint(signed) })
}

// Tick requests overdue signatures, and returns how long the oldest pending checkpoint has waited.
func (f *Finalizer) Tick() (waited time.Duration) {
	f.runEvent(func(now time.Duration) {
		f.collector.Tick(now)
		if addedAt, pending := f.collector.GetOldestPendingTime(); pending {
			waited = now - addedAt
		}
	})
	return waited
}

func (f *Finalizer) receiveMessage(peer record.Owner, body []byte) error {
	var message checkpoint.Message
	if err := codec.Decode(body, &message); err != nil {
		return err
	}
	f.runEvent(func(now time.Duration) { f.collector.Receive(now, peer, &message) })
	return nil
}

func (f *Finalizer) takePending() executor.Step {
	step := f.pending[0]
	f.pending[0], f.pending = executor.Step{}, f.pending[1:]
	return step
}

// dropSkipped drops the pending steps up to height, which the collector has skipped.
func (f *Finalizer) dropSkipped(height uint64) {
	for len(f.pending) > 0 && f.pending[0].Entry.Checkpoint.Height <= height {
		f.capacity.Release(getWeight(f.takePending().Entry))
	}
}

// runEvent runs one event of the collector under the lock, and then does its output.
func (f *Finalizer) runEvent(event func(now time.Duration)) {
	f.mutex.Lock()
	event(time.Since(f.startedAt))
	output := f.collector.TakeOutput()
	for _, entry := range output.Final {
		f.dropSkipped(entry.Checkpoint.Height - 1)
		f.final <- finalTask{step: f.takePending()}
	}
	f.dropSkipped(f.collector.GetFinalHeight())
	if output.SyncHeight != 0 {
		f.final <- finalTask{syncHeight: output.SyncHeight}
	}
	f.mutex.Unlock()

	for _, message := range output.Broadcasts {
		transport.Broadcast(f.config.Peers, KindCheckpoint, codec.Append(make([]byte, 0, 256), message))
	}
	for _, send := range output.Sends {
		f.config.Peers.Send(send.Peer, KindCheckpoint, codec.Append(nil, send.Message))
	}
	for _, read := range output.LedgerReads {
		trySend(f.ledgerReads[read.Peer], read.Height)
	}
	for _, evidence := range output.Evidence {
		f.config.ReportEvidence(evidence)
	}
	if output.Err != nil {
		trySend(f.failure, output.Err)
	}
}

func trySend[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

func (f *Finalizer) publishEntries(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-f.failure:
			return err
		case <-f.config.Ledger.Failed():
			return f.config.Ledger.Err()
		case task := <-f.final:
			if err := f.handleFinalTask(task); err != nil {
				return err
			}
		}
	}
}

func (f *Finalizer) reportSync(height uint64) {
	f.runEvent(func(time.Duration) { f.collector.SetSyncedHeight(height) })
}

func (f *Finalizer) handleFinalTask(task finalTask) error {
	step := task.step
	if step.Entry == nil {
		err := f.config.Ledger.Sync()
		if err == nil {
			f.reportSync(task.syncHeight)
		}
		return err
	}
	f.cache.writeCheckpoint(&step.Entry.SignedCheckpoint)
	if err := f.config.Ledger.Append(step.Entry); err != nil {
		return err
	}
	f.config.Publish(step)
	if step.SnapshotParts != nil {
		f.saver.queueSnapshot(step)
	}
	f.capacity.Release(getWeight(step.Entry))
	return nil
}

// serveLedgerReads sends peer the final checkpoints that it asks for. Resting for as long as each
// read took bounds what one peer can cost.
func (f *Finalizer) serveLedgerReads(ctx context.Context, peer record.Owner) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case height := <-f.ledgerReads[peer]:
			startedAt := time.Now()
			message := f.readCheckpoints(height)
			if len(message.Signed) > 0 {
				f.config.Peers.Send(peer, KindCheckpoint, codec.Append(nil, message))
			}
			time.Sleep(time.Since(startedAt))
		}
	}
}

func (f *Finalizer) readCheckpoints(height uint64) *checkpoint.Message {
	if stored := f.config.Ledger.ReadCheckpoints(height, checkpoint.MaxMessageCheckpoints); len(stored) > 0 {
		return &checkpoint.Message{Signed: stored}
	}
	absence := checkpoint.Absence{Height: height, Snapshot: f.saver.savedCheckpoint.Load()}
	for _, pruned := range f.config.Ledger.ListPruned() {
		if pruned.Contains(height) {
			absence.PrunedHeight = pruned.Last
		}
	}
	if last := f.config.Ledger.ReadCheckpoints(f.config.Ledger.GetLastHeight(), 1); len(last) > 0 {
		absence.Last = &last[0]
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.collector.AnswerAbsentHeight(absence)
}
