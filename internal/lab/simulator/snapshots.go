package simulator

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
)

func decodeSnapshotPosition(body []byte) consensus.Position {
	encoding, _, err := executor.SplitSnapshot(body)
	requireNoError(err)
	position, err := consensus.DecodePosition(encoding)
	requireNoError(err)
	return position
}

// queueSnapshot saves a final snapshot after the one that is being saved. It replaces any other that waits.
func (t *seat) queueSnapshot(final snapshot) {
	if final.epoch > t.disk.walEpoch {
		t.disk.provenEpoch = max(t.disk.provenEpoch, final.epoch)
		t.enterEpoch(final)
	} else if t.unsavedSnapshots = append(t.unsavedSnapshots[:min(len(t.unsavedSnapshots), 1)], final); len(t.unsavedSnapshots) == 1 {
		t.startSave()
	}
}

func (t *seat) startSave() {
	t.schedule(t.simulation.drawDuration(0, t.simulation.maxSaveDuration), func() {
		t.saveSnapshot(t.unsavedSnapshots[0])
		t.core.SetBaseRound(decodeSnapshotPosition(t.unsavedSnapshots[0].body).GCRound)
		savedHeight := t.unsavedSnapshots[0].checkpoint.Checkpoint.Height
		if t.unsavedSnapshots = t.unsavedSnapshots[1:]; len(t.unsavedSnapshots) > 0 {
			t.startSave()
		}
		t.reportSync(savedHeight)
	})
}

func (t *seat) saveSnapshot(saved snapshot) {
	if saved.checkpoint.Checkpoint.Height <= t.disk.snapshot.checkpoint.Checkpoint.Height {
		return
	}
	t.disk.snapshot = saved
	gcRound := decodeSnapshotPosition(saved.body).GCRound
	t.savedGCRounds = append(t.savedGCRounds, gcRound)
	if len(t.savedGCRounds) > t.simulation.retainedSnapshots {
		t.disk.prunedRound, t.savedGCRounds = t.savedGCRounds[0], t.savedGCRounds[1:]
		t.core.Prune(t.disk.prunedRound)
	}
}

func (t *seat) restoreSnapshot(restored snapshot) {
	m := t.consortium.Manifest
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
		if t.canReach(peer) && peer.disk.snapshot.checkpoint.Checkpoint.Height > newest.checkpoint.Checkpoint.Height {
			newest = peer.disk.snapshot
		}
	}
	t.schedule(s.drawDuration(time.Millisecond, 50*time.Millisecond), func() {
		if newest.checkpoint.Checkpoint.Height <= t.executor.GetHeight() || newest.epoch != t.disk.walEpoch {
			return
		}
		t.restoreSnapshot(newest)
		t.disk.appendCheckpoint(newest.checkpoint)
		t.saveSnapshot(newest)
		requireNoError(t.core.InstallPosition(t.installedPosition))
		t.resendTasks()
		t.carrier.Disconnect()
	})
}

func (n *node) canReach(peer *node) bool {
	blocked := &n.simulation.network.blocked
	return peer.process != nil && !blocked[n.index][peer.index] && !blocked[peer.index][n.index]
}
