package simulator

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/endorser"
	"github.com/kaldmark-port/tallyport/record"
)

// This file runs the product's endorser, and judges each direct certificate that could exist, also if nobody has assembled it.

// tripleStore is the endorser.Store of a disk. A seat flushes after the time of a sync, so each write is durable at once.
type tripleStore struct {
	batches      map[uint64][]*record.Triple
	lastPosition uint64
	isIncomplete bool
}

func (s *tripleStore) Append(triples []*record.Triple) (uint64, error) {
	if s.lastPosition++; s.batches == nil {
		s.batches = map[uint64][]*record.Triple{}
	}
	s.batches[s.lastPosition] = triples
	return s.lastPosition, nil
}

func (s *tripleStore) Prune(position uint64) error {
	maps.DeleteFunc(s.batches, func(stored uint64, _ []*record.Triple) bool { return stored < position })
	return nil
}

func (s *tripleStore) IsIncomplete() bool { return s.isIncomplete }

func (s *tripleStore) SetComplete() error {
	s.isIncomplete = false
	return nil
}

func (s *tripleStore) clone() tripleStore {
	return tripleStore{maps.Clone(s.batches), s.lastPosition, s.isIncomplete}
}

// observedStore tells the checker of each triple, whose endorsement leaves next.
type observedStore struct {
	*tripleStore
	seat *seat
}

func (s observedStore) Append(triples []*record.Triple) (uint64, error) {
	for _, triple := range triples {
		if s.seat.isHonest() {
			s.seat.simulation.checker.observeEndorsement(s.seat, triple)
		}
	}
	return s.tripleStore.Append(triples)
}

func (t *seat) startEndorser() {
	t.endorser = endorser.New(endorser.Config{
		Manifest: t.consortium.Manifest, Owner: t.owner, Store: observedStore{&t.disk.triples, t}, Queue: t.queueCloses,
		ReadLog:        func(read func(*scheduler.Scheduler, uint64)) { read(t.executor.GetScheduler(), t.executor.GetHeight()) },
		HasReplayed:    func() bool { return t.confirmationTime != 0 },
		FindSigningKey: func(uint32) ed25519.PrivateKey { return t.consortium.SigningKeys[t.owner] },
	})
	for _, position := range slices.Sorted(maps.Keys(t.disk.triples.batches)) {
		for _, triple := range t.disk.triples.batches[position] {
			t.endorser.Restore(position, triple)
		}
	}
	t.schedule(endorser.SweepInterval, t.sweepTriples)
}

func (t *seat) sweepTriples() {
	requireNoError(t.endorser.Sweep())
	t.core.SetNeedsAllAuthors(t.endorser.AreClosesOverdue())
	t.schedule(endorser.SweepInterval, t.sweepTriples)
}

// scheduleFlush follows each event of the seat.
func (t *seat) scheduleFlush() {
	if t.endorser.IsFlushDue() {
		t.armTimer(&t.flushAt, cmp.Or(t.flushAt, t.getUptime()+t.simulation.drawSyncDuration()), func(time.Duration) { requireNoError(t.endorser.Flush()) })
	}
}

// queueCloses lets a liar withhold closes only while no honest seat has lost its triples, which would be a third fault.
func (t *seat) queueCloses(closes []payload.Close) {
	s := t.simulation
	for index := range closes {
		if closes[index].Triple != nil && s.drawLie(t.owner, lieFalseCloses) {
			closes[index].Triple = nil
		} else if closes[index].Triple != nil {
			s.counters["ShownTriples"]++
		}
	}
	s.counters["Closes"] += uint64(len(closes))
	if slices.ContainsFunc(s.listHonestNodes(), func(member *node) bool { return member.disk.triples.isIncomplete }) || !s.drawLie(t.owner, lieWithheldCloses) {
		t.mempool.QueueCloses(closes)
	}
}

func (w *worker) handleEndorsements(seat record.Owner, message *relayprotocol.Endorsements) {
	header := &message.Batch.Header
	if w.relay.AwaitsEndorsements(message) && header.Owner == seat && w.simulation.consortium.Manifest.FindEpoch(header.Epoch).VerifySeatSignature(seat, header, message.Batch.Signature) {
		w.relay.HandleEndorsements(w.getUptime(), message)
	}
}

// falsifyDirectDelivery keeps a triple from the log and from some seats, or gives them false ones.
func (w *worker) falsifyDirectDelivery(delivery *relayprotocol.Delivery) {
	s := w.simulation
	if len(delivery.Votes) > 0 && s.drawLie(w.owner, lieHiddenVotes) {
		delivery.Votes = nil
	}
	for index := range delivery.EndorsementQueries {
		if query := &delivery.EndorsementQueries[index]; s.drawLie(w.owner, lieFalseTriples) && s.drawChance(0.4) {
			query.Triple = new(*query.Triple)
			vote := &query.Triple.Votes[s.random.IntN(record.VoteQuorum)]
			*drawElement(s, &vote.Signature[0], &vote.AcceptanceNonce[0], &vote.Commitment[0], &vote.DelegationSignature[0]) ^= 1
		}
	}
}

// endorsedTriple is a valid triple with the honest seats that have endorsed it in one epoch.
type endorsedTriple struct {
	*record.Triple
	epoch     uint32
	endorsers map[record.Owner]bool
}

func (c *checker) observeEndorsement(t *seat, triple *record.Triple) {
	s, epoch := c.simulation, t.consortium.Manifest.Epoch
	index := slices.IndexFunc(c.endorsed, func(known endorsedTriple) bool {
		return known.RequestDigest == triple.RequestDigest && known.epoch == epoch && reflect.DeepEqual(known.Triple, triple)
	})
	if index < 0 && s.workload.verifier.VerifyTriple(epoch, triple) != nil {
		s.counters["EndorsedFalseTriples"]++
		return
	} else if index < 0 {
		index, c.endorsed = len(c.endorsed), append(c.endorsed, endorsedTriple{triple, epoch, map[record.Owner]bool{}})
	}
	c.endorsed[index].endorsers[t.owner] = true
}

// checkDirectCertificates ends a run. With the liars' endorsements, each triple that has a quorum must be its job's outcome, if that has one.
func (c *checker) checkDirectCertificates() {
	for _, known := range c.endorsed {
		logged := c.jobs.loggedByDigest[known.RequestDigest]
		if len(known.endorsers)+record.OwnerCount-len(c.simulation.listHonestOwners()) < record.Quorum || logged == nil || logged.outcome == nil {
			continue
		}
		expected := record.NewDirectCertificate(&logged.getAssignment().Request, known.Triple, []record.Endorsement{{Batch: new(record.SignedVoteBatchHeader)}}).Outcome.Record
		if !reflect.DeepEqual(expected, logged.outcome.OmitHeights()) {
			c.addViolation(ConcernOneOutcome, "job %v can have the direct certificate %+v, but the log has the outcome %+v", expected.JobID, expected, logged.outcome)
		}
	}
}

// checkPendingAnswers requires that fewer than a quorum of seats would call a job pending whose direct certificate a device has just accepted.
func (c *checker) checkPendingAnswers(j *job) {
	pendingCount := countMatches(c.simulation.nodes[:record.OwnerCount], func(member *node) bool {
		if !member.isHonest() || member.process == nil {
			return !member.isHonest()
		}
		return member.process.application.(*seat).endorser.MayDenyOutcome(j.digest)
	})
	if c.simulation.counters["DirectCertificates"]++; pendingCount >= record.Quorum {
		c.addViolation(ConcernDeviceView, "%d seats would call job %v pending, whose device has a certificate", pendingCount, j.request.JobID)
	}
}
