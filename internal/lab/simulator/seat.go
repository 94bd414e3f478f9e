package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/record"
)

const tickInterval = 50 * time.Millisecond

// seat is the product's application: it executes commits, gathers checkpoint signatures and keeps snapshots.
type seat struct {
	*process
	workload  *workload
	executor  *executor.Executor
	collector *checkpoint.Collector
	mempool   *mempool.Mempool

	// installedPosition is that of the snapshot which the executor started from.
	installedPosition []byte
	appliedIndex      uint64
	// snapshotBodies holds, by height, the snapshots whose checkpoints are not final yet.
	snapshotBodies map[uint64][]byte
	// savedGCRounds are those of the saved snapshots that the WAL still covers, oldest first.
	savedGCRounds []uint64
	// reportTimes says when each vote or enrollment was last queued.
	reportTimes map[record.Digest]time.Duration
}

func newSeat(p *process, jobs *workload) *seat {
	consortium := p.simulation.consortium
	m, key := consortium.Manifest, consortium.SigningKeys[p.owner]
	t := &seat{
		process: p, workload: jobs, executor: executor.New(m), collector: checkpoint.NewCollector(m, p.owner, key, p.disk.ledgerHeight),
		mempool:        mempool.New(m, p.owner, key, func() { p.schedule(0, p.core.NotifyPayload) }),
		snapshotBodies: map[uint64][]byte{}, reportTimes: map[record.Digest]time.Duration{},
	}
	if p.disk.snapshot.body != nil {
		t.restoreSnapshot(p.disk.snapshot)
	}
	p.schedule(p.simulation.drawDuration(0, tickInterval), t.runTimers)
	return t
}

func (t *seat) getPosition() []byte { return t.installedPosition }

func (t *seat) takePayload(maxBytes int, backlogged bool) []byte {
	return t.mempool.TakePayload(maxBytes, backlogged)
}

func (t *seat) runTimers() {
	t.schedule(tickInterval, t.runTimers)
	status := t.core.GetStatus()
	if status.Resumed {
		t.collector.EnableSigning()
	}
	if status.CaughtUp {
		t.reconcileOwner()
	}
	t.collector.Tick(t.simulation.now)
	t.drainCollector()
}

func (t *seat) applyCommit(commit *consensus.Commit) {
	if commit.Index <= t.appliedIndex {
		return
	}
	t.appliedIndex = commit.Index
	requireNoError(commit.LoadPayloads(t.simulation.consortium.Manifest, t.disk))
	for _, block := range commit.Blocks {
		// Seats share decoded blocks, so each payload is verified once per run.
		if block.Attachment == nil && len(block.Payload) > 0 {
			block.Attachment = payload.Parse(t.simulation.consortium.Manifest, block.Header.Author, block.Payload)
		}
	}
	step := t.executor.Apply(commit)
	state := t.executor.GetScheduler()
	t.mempool.ApplyResult(step.Result, state.GetBudget(t.owner))
	t.core.SetJobsOpen(state.GetOpenJobCount() > 0)
	if step.Entry == nil {
		return
	}
	if t.isHonest() {
		t.simulation.checker.observeEntry(t.owner, step.Entry)
	}
	if step.SnapshotParts != nil {
		t.snapshotBodies[step.Entry.Checkpoint.Height] = slices.Concat(step.SnapshotParts...)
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
		t.sendCheckpoints(read.Peer, message)
	}
	for _, evidence := range output.Evidence {
		t.mempool.QueueEvidence(evidence)
	}
	for _, entry := range output.Final {
		t.publishEntry(entry)
	}
}

func (t *seat) sendCheckpoints(peer record.Owner, message *checkpoint.Message) {
	s := t.simulation
	for index := range message.Signed {
		s.checker.observeSentCheckpoint(&message.Signed[index])
	}
	if !t.isHonest() && t.adversary.isWithholdingFrom(peer) {
		return
	}
	s.network.send(t.node, peer, 0, func(receiver *process) {
		target := receiver.application.(*seat)
		target.collector.Receive(s.now, t.owner, message)
		target.drainCollector()
	})
}

// publishEntry stores a final entry. Devices see it at once, also through a faulty seat.
func (t *seat) publishEntry(entry *record.LedgerEntry) {
	t.disk.appendCheckpoint(entry.SignedCheckpoint)
	t.simulation.checker.observeFinalEntry(entry)
	if body := t.snapshotBodies[entry.Checkpoint.Height]; body != nil {
		delete(t.snapshotBodies, entry.Checkpoint.Height)
		t.saveSnapshot(snapshot{entry.SignedCheckpoint, body})
	}
}

func decodeSnapshotPosition(body []byte) consensus.Position {
	encoding, _, err := executor.SplitSnapshot(body)
	requireNoError(err)
	position, err := consensus.DecodePosition(encoding)
	requireNoError(err)
	return position
}

func (t *seat) saveSnapshot(saved snapshot) {
	if saved.checkpoint.Checkpoint.Height <= t.disk.snapshot.checkpoint.Checkpoint.Height {
		return
	}
	t.disk.snapshot = saved
	gcRound := decodeSnapshotPosition(saved.body).GCRound
	t.core.SetBaseRound(gcRound)
	t.savedGCRounds = append(t.savedGCRounds, gcRound)
	if len(t.savedGCRounds) > t.workload.retainedSnapshots {
		t.disk.prunedRound, t.savedGCRounds = t.savedGCRounds[0], t.savedGCRounds[1:]
		t.core.Prune(t.disk.prunedRound)
	}
}

func (t *seat) restoreSnapshot(restored snapshot) {
	m := t.simulation.consortium.Manifest
	requireNoError(executor.CheckSnapshot(m.ID(), &restored.checkpoint.Checkpoint, restored.body))
	var err error
	t.executor, t.installedPosition, err = executor.Restore(m, &restored.checkpoint.Checkpoint, restored.body)
	requireNoError(err)
	t.appliedIndex = decodeSnapshotPosition(restored.body).Index
	t.collector.SkipTo(restored.checkpoint)
}

// fetchSnapshot takes the snapshot of a reachable honest peer, after a transfer time.
func (t *seat) fetchSnapshot() {
	s := t.simulation
	var newest snapshot
	for _, peer := range s.listHonestNodes() {
		isReachable := peer.process != nil && !s.network.blocked[t.index][peer.index] && !s.network.blocked[peer.index][t.index]
		if isReachable && peer.disk.snapshot.checkpoint.Checkpoint.Height > newest.checkpoint.Checkpoint.Height {
			newest = peer.disk.snapshot
		}
	}
	t.schedule(s.drawDuration(time.Millisecond, 50*time.Millisecond), func() {
		if newest.checkpoint.Checkpoint.Height <= t.executor.GetHeight() {
			return
		}
		t.restoreSnapshot(newest)
		t.disk.appendCheckpoint(newest.checkpoint)
		t.saveSnapshot(newest)
		requireNoError(t.core.InstallPosition(t.installedPosition))
	})
}
