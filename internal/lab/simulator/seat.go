package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/seat/carrier"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	tickInterval = 50 * time.Millisecond
	// maxCommitInterval is that of package seat.
	maxCommitInterval = 1500 * time.Millisecond
	// signedCheckpointBytes approximates the encoding of a checkpoint with five signatures.
	signedCheckpointBytes = 512
)

// seat is the product's application: it executes commits, gathers checkpoint signatures and keeps snapshots.
type seat struct {
	*process
	executor  *executor.Executor
	collector *checkpoint.Collector
	mempool   *mempool.Mempool
	carrier   *carrier.Carrier
	sessions  []*session
	dispatcher
	// isReady is whether the phase is operator.PhaseReady.
	isReady    bool
	commitTime time.Duration
	// The carrier follows the state at directoryTimerAt, and not again before directoryDueAt.
	directoryTimerAt, directoryDueAt time.Duration

	// installedPosition is that of the snapshot which the executor started from.
	installedPosition []byte
	appliedIndex      uint64
	// snapshotBodies holds, by height, the snapshots whose checkpoints are not final yet.
	snapshotBodies map[uint64][]byte
	// unsavedSnapshots are final and not durable yet. The first is being saved.
	unsavedSnapshots []snapshot
	// savedGCRounds are those of the saved snapshots that the WAL still covers, oldest first.
	savedGCRounds []uint64
	// The rest is for the crossing of epochs. Each field is 0 until its event.
	resumeRound, commitRound    uint64
	confirmationTime, proofTime time.Duration
}

func newSeat(p *process) application {
	consortium := p.consortium
	m, key := consortium.Manifest, consortium.SigningKeys[p.owner]
	t := &seat{
		process: p, executor: executor.New(m), collector: checkpoint.NewCollector(m, p.owner, key, p.disk.ledgerHeight),
		mempool:        mempool.New(m, p.owner, key, func() { p.schedule(0, p.core.NotifyPayload) }),
		snapshotBodies: map[uint64][]byte{}, dispatcher: dispatcher{statuses: map[record.WorkerID]queuedStatus{}},
	}
	t.startCarrier()
	p.acceptSocket, p.finishEvent = t.acceptConnection, func() {
		p.advance()
		t.flushSessions()
	}
	if p.disk.snapshot.body != nil {
		t.restoreSnapshot(p.disk.snapshot)
	}
	p.schedule(p.simulation.drawDuration(0, tickInterval), t.runTimers)
	return t
}

func (t *seat) getPosition() []byte { return t.installedPosition }

func (t *seat) runTimers() {
	t.schedule(tickInterval, t.runTimers)
	status := t.core.GetStatus()
	if status.Resumed {
		t.collector.EnableSigning()
	}
	t.confirmEpoch(&status)
	t.isReady = status.CaughtUp && t.confirmationTime != 0 && t.simulation.now-t.commitTime <= maxCommitInterval
	t.tickDispatcher()
	if t.isHonest() {
		t.simulation.checker.checkStanding(t.executor.GetScheduler())
	}
	t.followPeers()
	if !t.isHonest() && t.consortium.Manifest.Epoch > 0 {
		t.signWithRetiredKey()
	}
	t.collector.Tick(t.simulation.now)
	t.drainCollector()
}

func (t *seat) applyCommit(commit *consensus.Commit) {
	if commit.Index <= t.appliedIndex || t.executor.HasEnded() {
		return
	}
	t.appliedIndex, t.commitRound, t.commitTime = commit.Index, commit.Leader.Round, t.simulation.now
	err := commit.LoadPayloads(t.consortium.Manifest, t.disk)
	t.simulation.checker.checkPayloads(t.owner, commit, err)
	commit = t.simulation.removePadding(commit)
	step := t.executor.Apply(commit)
	state := t.executor.GetScheduler()
	t.publishTasks(step.Result)
	t.publishToRelays(step.Result)
	if needsReports := t.mempool.ApplyCommit(commit, step.Result.Deferrals, state.GetBudget(t.owner)); needsReports {
		t.resendTasks()
	}
	t.mempool.ReviewLargeVotes(state.GetOutputNeed)
	t.core.SetJobsOpen(state.GetOpenJobCount() > 0)
	if step.Entry == nil {
		return
	}
	if t.isHonest() {
		t.simulation.checker.observeEntry(t.owner, step.Entry)
	}
	if step.SnapshotParts != nil {
		height, body := step.Entry.Checkpoint.Height, slices.Concat(step.SnapshotParts...)
		if stored := t.disk.ledger[height]; stored.Checkpoint == step.Entry.Checkpoint {
			t.simulation.counters["ReplayedSnapshots"]++
			t.queueSnapshot(snapshot{stored, body, step.Entry.GetNextEpoch()})
		} else {
			t.snapshotBodies[height] = body
		}
	}
	t.collector.Add(t.simulation.now, step.Entry)
	t.drainCollector()
}

func (t *seat) reportEquivocation(headers [2]*record.SignedBlockHeader) {
	t.mempool.QueueEvidence(&record.Evidence{
		Kind: record.EvidenceConflictingBlocks, Accused: headers[0].Header.Author, Blocks: []record.SignedBlockHeader{*headers[0], *headers[1]},
	})
}

func (t *seat) drainCollector() {
	output := t.collector.TakeOutput()
	if output.Err != nil && t.isHonest() {
		t.simulation.checker.addViolation(ConcernAgreement, "seat %d: %v", t.owner, output.Err)
	}
	for _, message := range output.Broadcasts {
		for peer := range record.Owner(record.OwnerCount) {
			if peer != t.owner {
				t.sendCheckpoints(peer, message)
			}
		}
	}
	for _, send := range output.Sends {
		t.sendCheckpoints(send.Peer, send.Message)
	}
	for _, read := range output.LedgerReads {
		message := new(checkpoint.Message)
		for height := read.Height; t.disk.ledger[height].Signatures != nil && len(message.Signed) < checkpoint.MaxMessageCheckpoints; height++ {
			message.Signed = append(message.Signed, t.disk.ledger[height])
		}
		if last := t.disk.ledger[t.disk.ledgerHeight]; len(message.Signed) == 0 && last.Signatures != nil {
			message.Signed = append(message.Signed, last)
		}
		t.sendCheckpoints(read.Peer, message)
	}
	for _, evidence := range output.Evidence {
		t.mempool.QueueEvidence(evidence)
	}
	for _, entry := range output.Final {
		t.publishEntry(entry)
	}
	if output.SyncHeight != 0 {
		t.disk.syncedHeight = t.disk.ledgerHeight
		t.reportSync(output.SyncHeight)
	}
}

func (t *seat) reportSync(height uint64) {
	if seats := t.simulation.checker.syncingSeats; t.isHonest() && !slices.Contains(seats[height], t.owner) {
		seats[height] = append(seats[height], t.owner)
	}
	t.collector.SetSyncedHeight(height)
	t.drainCollector()
}

func (t *seat) sendCheckpoints(peer record.Owner, message *checkpoint.Message) {
	s := t.simulation
	for index := range message.Signed {
		s.checker.observeSentCheckpoint(&message.Signed[index])
	}
	t.deliverCheckpoints(peer, message)
}

func (t *seat) deliverCheckpoints(peer record.Owner, message *checkpoint.Message) {
	s := t.simulation
	if !t.isHonest() && t.adversary.isWithholdingFrom(s, peer) {
		return
	}
	s.network.send(t.node, peer, len(message.Signed)*signedCheckpointBytes, 0, func(receiver *process) {
		target := receiver.application.(*seat)
		target.collector.Receive(s.now, t.owner, message)
		target.drainCollector()
	})
}

// publishEntry stores a final entry. Devices see it at once, also through a faulty seat.
func (t *seat) publishEntry(entry *record.LedgerEntry) {
	t.disk.appendCheckpoint(entry.SignedCheckpoint)
	t.simulation.checker.observeFinalEntry(entry)
	for _, open := range t.sessions {
		open.sendProofs()
	}
	if body := t.snapshotBodies[entry.Checkpoint.Height]; body != nil {
		delete(t.snapshotBodies, entry.Checkpoint.Height)
		t.queueSnapshot(snapshot{entry.SignedCheckpoint, body, entry.GetNextEpoch()})
	}
}
