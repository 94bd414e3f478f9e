package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// proposeAmendments has two seats propose competing drafts, again and again, until the faults have ended
// and one amendment is enacted.
func (w *workload) proposeAmendments() {
	s := w.simulation
	s.schedule(s.drawDuration(50*time.Millisecond, drawElement(s, 300*time.Millisecond, 2*time.Second)), func() {
		latest := s.consortium.Manifest.GetLatest()
		if s.now >= faultPhaseDuration && latest.Epoch > 0 {
			return
		}
		if s.now < faultPhaseDuration {
			w.submitJobs(2)
		}
		for range 2 {
			draft, proposer := testconsortium.Draft(latest, w.drawEdits()...), drawElement(s, s.nodes...)
			// The delay lets some of the jobs have votes when the epoch ends.
			s.schedule(s.drawDuration(0, 300*time.Millisecond), func() {
				if proposer.process != nil {
					s.counters["ProposedAmendments"]++
					proposer.process.application.(*seat).mempool.QueueAmendment(draft)
				}
			})
		}
		w.proposeAmendments()
	})
}

// drawEdits rotates the keys of some seats, and may replace an owner without devices.
func (w *workload) drawEdits() (edits []func(*manifest.Definition)) {
	s := w.simulation
	replaced, probability := record.Owner(s.random.IntN(2*record.OwnerCount)), drawElement(s, 0.15, 0.5, 1)
	for seat := range record.Owner(record.OwnerCount) {
		label := fmt.Sprint("owner-", s.random.Uint32())
		if seat == replaced && !slices.ContainsFunc(w.devices, func(d *device) bool { return d.id.Owner == seat }) {
			edits = append(edits, testconsortium.ReplaceOwner(seat, label))
		} else if s.drawChance(probability) {
			edits = append(edits, testconsortium.RotateSeatKeys(seat, label))
		}
	}
	return edits
}

// signWithRetiredKey makes a faulty seat sign in an honest owner's name, with that owner's previous key.
func (t *seat) signWithRetiredKey() {
	s, m := t.simulation, t.consortium.Manifest
	victim := drawElement(s, s.listHonestNodes()...).owner
	key := s.getEpoch(m.Epoch - 1).SigningKeys[victim]
	if key.Equal(t.consortium.SigningKeys[victim]) || t.adversary.behavior == BehaviorCorrect || !s.drawChance(0.2) {
		return
	}
	s.counters["RetiredKeySignatures"]++
	epoch := m.Epoch - uint32(s.random.IntN(2))
	var twins [2]*record.SignedBlockHeader
	for index := range twins {
		block := consensus.NewBlock(m, key, record.BlockHeader{Epoch: epoch, Round: 1, Author: victim, ClockMs: uint64(index)}, nil)
		if _, err := s.network.verified.DecodeMessage(m, consensus.KindProposal, consensus.EncodeProposal(block)); err == nil {
			s.checker.addViolation(ConcernRetiredKey, "a block under the retired key of seat %d is valid in epoch %d", victim, m.Epoch)
		}
		twins[index] = &block.SignedBlockHeader
	}
	t.reportEquivocation(twins)

	forged := record.Checkpoint{Epoch: epoch, Height: t.executor.GetHeight() + 1}
	signed := record.SignedCheckpoint{Checkpoint: forged, Signatures: []record.SeatSignature{{Seat: victim, Signature: m.ID().Sign(key, &forged)}}}
	t.deliverCheckpoints(drawElement(s, s.listHonestNodes()...).owner, &checkpoint.Message{Signed: []record.SignedCheckpoint{signed}})
}

// checkEpochEnd takes the last entry of an epoch when it first becomes final, which makes the next epoch known.
func (c *checker) checkEpochEnd(entry *record.LedgerEntry) {
	m := c.simulation.consortium.Manifest.FindEpoch(entry.Checkpoint.Epoch)
	requireNoError(certificate.NewVerifier(m).VerifyEntry(entry))
	c.simulation.counters["EnactedAmendments"]++
	next := m.FindEpoch(m.Epoch + 1)
	for vote := range c.jobs.votes {
		if seat := vote.reference.Worker.Owner; next.Owners[seat].SeatSigningKey != m.Owners[seat].SeatSigningKey {
			delete(c.jobs.votes, vote)
		}
	}
}
