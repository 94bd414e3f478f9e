package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/carrier"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/intake"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// A block that is more than maxTimelyLeadRounds ahead of the last applied commit shows that this seat lags.
const maxTimelyLeadRounds = 12

// Application implements engine.Application for one epoch. Set every exported field before its first use.
type Application struct {
	Manifest   *manifest.Manifest
	Owner      record.Owner
	Logger     *slog.Logger
	Recorder   *jobtrace.Recorder
	State      *State
	Mempool    *mempool.Mempool
	Intake     *intake.Intake
	Dispatcher *dispatch.Dispatcher
	Carrier    *carrier.Carrier
	Finalizer  *finalizer.Finalizer
	Sync       *statesync.Client
	Signatures *payload.SharedCheck
	// ReportEvidence takes proof of equivocation. It must not block.
	ReportEvidence func(*record.Evidence)
	// PublishSnapshotEntry takes the entry of an installed snapshot, once it is in the ledger. It must not block.
	PublishSnapshotEntry func(*record.LedgerEntry)
	// SetJobsOpen reports whether timers need the log clock.
	SetJobsOpen func(bool)
	// RestrictAuthor slows down a peer that floods the log.
	RestrictAuthor func(record.Owner, time.Duration)
	// Applier is State.Apply, or a wrapper of it that leaves the records unchanged.
	Applier Applier

	taskStage, checkpointStage stage

	waste    wasteMonitor
	prefetch prefetchLimiter
	// committedAt is the time of the last commit, or nil.
	committedAt atomic.Pointer[time.Time]
	commitRound atomic.Uint64
	// hasEnded is set by the epoch's last commit. The shared parts then belong to the next epoch's Application.
	hasEnded atomic.Bool
}

// GetLastCommitRound returns the leader round of the last applied commit, or 0.
func (a *Application) GetLastCommitRound() uint64 { return a.commitRound.Load() }

// GetLastCommitTime returns when a commit was last applied, or the zero time.
func (a *Application) GetLastCommitTime() time.Time {
	if committedAt := a.committedAt.Load(); committedAt != nil {
		return *committedAt
	}
	return time.Time{}
}

// TakePayload implements engine.Application.
func (a *Application) TakePayload(maxBytes int, backlogged bool) []byte {
	if a.hasEnded.Load() {
		return nil
	}
	return a.Mempool.TakePayload(maxBytes, backlogged)
}

// PrefetchPayload implements engine.Application. It checks signatures while the block
// is being ordered, so that the commit finds the results ready.
func (a *Application) PrefetchPayload(block *consensus.Block) {
	if len(block.Payload) == 0 || a.hasEnded.Load() {
		return
	}
	author := block.Header.Author
	if author == a.Owner {
		if own := a.Mempool.FindOwnPayload(block.Payload); own != nil {
			block.Attachment = own
			own.PrepareDigests()
			return
		}
	}
	parsed := payload.Parse(a.Manifest, author, block.Payload)
	block.Attachment = parsed
	allowed := a.prefetch.admitBlock(block)
	if allowed.Requests && allowed.Votes {
		a.Signatures.AddBlock(&block.Header, parsed, block.Header.Round > a.commitRound.Load()+maxTimelyLeadRounds)
		parsed.PrepareDigests()
	}
}

// ApplyCommit implements engine.Application. The scheduler's one goroutine bounds the log's rate, so the
// checkpoint and the tasks of a commit are made while the scheduler applies the next.
func (a *Application) ApplyCommit(commit *consensus.Commit) error {
	if a.hasEnded.Load() {
		return nil
	}
	delivered := make([]payload.Attestation, len(commit.Blocks))
	for index, block := range commit.Blocks {
		delivered[index] = payload.Attestation{Author: block.Header.Author, PayloadDigest: block.Header.PayloadDigest}
	}
	a.Signatures.FinishChecks(commit.Leader.Round, delivered)
	step := a.Applier(commit)
	a.Recorder.RecordCommit(a.Manifest.ID(), a.Owner, step.Result.Records)
	a.hasEnded.Store(a.State.executor.HasEnded())
	a.prefetch.addCommit(commit)
	stats := a.State.executor.GetScheduler().GetStats()
	a.waste.addCommit(commit, step.Result.Deferrals, &stats.JunkEntries, a.restrictAuthor)
	needsReports := a.Mempool.ApplyCommit(commit, step.Result.Deferrals, a.State.executor.GetScheduler().GetBudget(a.Owner))
	a.Mempool.ReviewLargeVotes(a.State.executor.GetScheduler().GetOutputNeed)
	followResult := a.prepareFollower(step.Result)
	err := a.taskStage.add(func() error {
		a.Dispatcher.Publish(step.Result)
		a.Carrier.Publish(step.Result)
		followResult()
		if needsReports {
			a.Dispatcher.RequestReports()
		}
		return nil
	})
	if err == nil && step.Entry != nil {
		err = a.checkpointStage.add(func() error {
			a.State.executor.CompleteCheckpoint(step.Entry)
			return a.Finalizer.Add(step)
		})
	}
	now := time.Now()
	a.committedAt.Store(&now)
	a.commitRound.Store(commit.Leader.Round)
	a.Dispatcher.SetLogTime(commit.WallTimeMs)
	return err
}

// WaitForStages returns once the other parts have every applied commit. It must not overlap ApplyCommit.
func (a *Application) WaitForStages() error {
	return cmp.Or(a.taskStage.wait(), a.checkpointStage.wait())
}

func (a *Application) restrictAuthor(author record.Owner, duration time.Duration) {
	a.Logger.Warn("restricting a seat that floods the log", "seat", a.Manifest.Owners[author].Name, "duration", duration)
	a.RestrictAuthor(author, duration)
}

// prepareFollower returns a function that brings the local predictions in line with result and the current state.
func (a *Application) prepareFollower(result *scheduler.Result) func() {
	state, height := a.State.executor.GetScheduler(), a.State.executor.GetHeight()
	for author := range record.Owner(record.OwnerCount) {
		a.prefetch.setBudget(author, state.GetBudget(author))
	}
	a.SetJobsOpen(state.GetOpenJobCount() > 0 || a.Mempool.IsAwaitingBudget())
	return func() { a.Intake.ApplyResult(result, height) }
}

// ReportEquivocation implements engine.Application.
func (a *Application) ReportEquivocation(first, second *record.SignedBlockHeader) {
	a.ReportEvidence(&record.Evidence{
		Kind: record.EvidenceConflictingBlocks, Accused: first.Header.Author, Blocks: []record.SignedBlockHeader{*first, *second},
	})
}

// FetchSnapshot implements engine.Application.
func (a *Application) FetchSnapshot(ctx context.Context) ([]byte, error) {
	snapshot, err := a.Sync.FetchSnapshot(ctx, a.State.GetHeight())
	if err != nil {
		return nil, err
	} else if snapshot.GetEpoch() != a.Manifest.Epoch || a.hasEnded.Load() {
		return nil, fmt.Errorf("epoch %d has ended", a.Manifest.Epoch)
	}
	position, err := a.InstallSnapshot(snapshot)
	if err == nil {
		a.Logger.Info("installed a snapshot from peers", "height", snapshot.Entry.Checkpoint.Height, "size_bytes", len(snapshot.Body))
		a.FollowSnapshot()
	}
	return position, err
}

// FollowSnapshot follows the installation of a snapshot that has skipped commits. It renews what the seat's other parts and its
// workers otherwise learn from each commit.
func (a *Application) FollowSnapshot() {
	a.prepareFollower(&scheduler.Result{})()
	a.Dispatcher.ResendTasks()
	a.Carrier.Disconnect()
}

// InstallSnapshot replaces the state by a verified snapshot, and returns its consensus position.
func (a *Application) InstallSnapshot(snapshot *statesync.Snapshot) ([]byte, error) {
	restored, position, err := executor.Restore(a.Manifest, &snapshot.Entry.Checkpoint, snapshot.Body)
	if err != nil {
		return nil, err
	}
	if err := a.WaitForStages(); err != nil {
		return nil, err
	}
	// After Install the seat signs the snapshot's ancestors on request, so its state must have their jobs first.
	a.State.replace(restored)
	if err := a.Finalizer.Install(snapshot); err != nil {
		return nil, err
	}
	a.PublishSnapshotEntry(snapshot.Entry)
	return position, nil
}
