package simulator

import (
	"cmp"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

// This file models how package seat crosses epochs. An ended epoch serves nothing here, and a seat enters the
// next one as a new process.

// confirmationDuration and replayTimeout are those of package seat.
const (
	confirmationDuration = time.Second
	replayTimeout        = 500 * time.Millisecond
)

// qualifyByEpoch makes the rounds or commit indexes of different epochs distinct and ordered.
func qualifyByEpoch(epoch uint32, number uint64) uint64 { return uint64(epoch)<<54 | number }

// getEpoch returns the manifest and keys of a proven epoch.
func (s *simulation) getEpoch(epoch uint32) *testconsortium.Consortium {
	if epoch == 0 {
		return s.consortium
	}
	return testconsortium.WrapManifest(s.consortium.Manifest.FindEpoch(epoch))
}

// prepareWAL gives the disk an empty WAL if its snapshot is of a later epoch.
func (n *node) prepareWAL() {
	if d := n.disk; d.snapshot.epoch > d.walEpoch {
		d.walEpoch, d.writes, d.blocksByRound, d.prunedRound = d.snapshot.epoch, []walWrite{{recovering: d.isUnconfirmed}}, nil, 0
		d.syncedCount = len(d.writes)
		n.simulation.counters[map[bool]string{false: "TrustedEpochStarts", true: "MarkedEpochStarts"}[d.isUnconfirmed]]++
	}
}

func (t *seat) confirmEpoch(status *consensus.Status) {
	if status.Resumed && t.resumeRound == 0 {
		t.resumeRound = max(status.QuorumRound, 1)
	}
	switch now := t.simulation.now; {
	case t.resumeRound == 0 || t.commitRound < t.resumeRound:
		t.disk.isUnconfirmed = t.disk.isUnconfirmed || status.Recovering
	case t.confirmationTime == 0:
		t.disk.isUnconfirmed, t.confirmationTime = false, now
	case now >= t.confirmationTime+confirmationDuration && t.disk.provenEpoch <= t.disk.walEpoch:
		t.precedesNextEpoch = true
	}
}

// followPeers takes the proofs and then the snapshot of a later epoch from any peer that gives them.
func (t *seat) followPeers() {
	s, epoch := t.simulation, t.disk.walEpoch
	var newest snapshot
	informedCount := 0
	for _, peer := range s.nodes[:record.OwnerCount] {
		if peer.owner != t.owner && t.canReach(peer) && (peer.isHonest() || !peer.adversary.isWithholdingFrom(s, t.owner)) {
			t.disk.provenEpoch = max(t.disk.provenEpoch, peer.disk.provenEpoch)
			if peer.disk.provenEpoch > epoch {
				informedCount++
			}
			if peer.disk.snapshot.checkpoint.Checkpoint.Height > newest.checkpoint.Checkpoint.Height {
				newest = peer.disk.snapshot
			}
		}
	}
	if t.disk.provenEpoch <= epoch {
		return
	}
	t.proofTime = cmp.Or(t.proofTime, s.now)
	t.collector.AddLastCheckpoint(t.consortium.Manifest.FindEpoch(epoch + 1).GetProof().Checkpoint)
	if newest.epoch < t.disk.provenEpoch {
		return
	}
	if t.isReplacedBy(newest.epoch) && informedCount > record.MaxFaultyOwners {
		s.counters["Newcomers"]++
		// A newcomer runs no epoch without a snapshot, also if it crashes before enterEpoch ends.
		t.disk, t.joinEpoch, t.precedesNextEpoch = &disk{provenEpoch: newest.epoch, walEpoch: epoch, snapshot: newest}, newest.epoch, false
		t.disk.appendCheckpoint(newest.checkpoint)
		t.enterEpoch(newest)
	} else if s.now >= t.proofTime+replayTimeout {
		s.counters["FetchedEpochs"]++
		t.enterEpoch(newest)
	}
}

// isReplacedBy reports whether the node's owner has left by epoch. The node then becomes the newcomer's machine.
func (n *node) isReplacedBy(epoch uint32) bool {
	return n.simulation.consortium.Manifest.FindEpoch(epoch).GetJoinEpoch(n.owner) > n.joinEpoch
}

// enterEpoch pauses the process, and replaces it once the snapshot is stored, unless it crashes first.
func (t *seat) enterEpoch(first snapshot) {
	s := t.simulation
	if t.isReplacedBy(first.epoch) {
		return
	}
	t.pauseTime = s.now + time.Hour
	s.schedule(s.drawSyncDuration(), func() {
		if t.node.process != t.process {
			return
		}
		t.confirmEpoch(new(t.core.GetStatus()))
		t.disk.appendCheckpoint(first.checkpoint)
		t.disk.snapshot = first
		t.stop(false)
		if t.isHonest() {
			s.network.disconnectNode(t.node)
		}
		t.startProcess(t.precedesNextEpoch)
	})
}
