package client

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes a job from its ack to its outcome. Its methods are called with the shard's mutex held.

const (
	// overdueInterval separates the re-offers of an overdue job.
	overdueInterval = time.Second
	// maxReofferDelay is how long an overdue job waits for the budget of re-offers.
	maxReofferDelay = 6 * time.Second
	// maxCollectInterval is the longest time between two collections of an overdue job.
	maxCollectInterval = 4 * time.Second
	// A job that is overdue by quietStreamTimeout does not rely on a stream that has been quiet for as long.
	quietStreamTimeout = 2 * maxCollectInterval
)

// collection is the state of the wait for an outcome.
type collection struct {
	// dueAt is when the job's own compute can have ended.
	dueAt        time.Duration
	overdueCount int
	// asked holds the seats that this round of collections has used.
	asked       seatSet
	lastAskedAt time.Duration
	// immediateCount counts the collections that did not wait for a deadline.
	immediateCount int
}

// applyAnswer takes a verified answer to the job's subscription at seat.
func (h *Handle) applyAnswer(seat record.Owner, answer *deviceprotocol.Answer) {
	s, sentAt := h.device.shard, h.watches[seat].sentAt
	if answer.Kind.IsFinal() {
		s.forgetWatch(h, seat)
	}
	switch answer.Kind {
	case deviceprotocol.AnswerAck, deviceprotocol.AnswerFullAck:
		if h.ack == nil {
			h.device.handleAck(h, seat, answer.Ack)
		}
		return
	case deviceprotocol.AnswerExtension:
		h.addReplicas(answer.Extension)
		return
	case deviceprotocol.AnswerOutcome:
		h.judgeSeats(seat, sentAt, answer.Certificate)
		h.endJob(newResult(answer.Certificate), nil)
		return
	case deviceprotocol.AnswerArchived:
		h.archivedBy = h.archivedBy.withSeat(seat)
	case deviceprotocol.AnswerUnknown:
		h.unknownTo = h.unknownTo.withSeat(seat)
	case deviceprotocol.AnswerUnauthorized:
		h.unauthorizedBy = h.unauthorizedBy.withSeat(seat)
	}
	switch {
	case h.ack == nil:
		h.device.handleRejection(h, seat, answer)
	case h.unauthorizedBy.countSeats() >= record.Quorum:
		h.endJob(nil, h.device.describeUnauthorized())
	case h.archivedBy.countSeats() >= record.Quorum:
		h.endJob(nil, ErrArchived)
	default:
		h.collection.asked = h.collection.asked.withSeat(seat)
		h.leaveSeat(seat)
	}
}

// acceptAck starts the upload and the wait for the outcome, unless a relay has the job.
func (h *Handle) acceptAck(ack *record.Ack) {
	h.ack, h.hint, h.voidProof, h.archivedBy, h.unauthorizedBy = ack, nil, nil, 0, 0
	h.device.shard.ackedJobs[h] = struct{}{}
	h.recordStep(jobtrace.Acked)
	h.emitEvent(Event{Kind: EventAck, Ack: ack})
	fireSignal(&h.acked)
	if h.relayed != nil {
		h.collection.dueAt = h.device.shard.now + h.relayed.Cost
		return
	}
	h.device.getSendWindow().addInput(h)
	h.scheduleOutcomeTimeout()
	h.startUpload()
}

func (h *Handle) computeOutcomeSlack() time.Duration {
	health := h.device.shard.client.health
	return min(health.getTimeout(&health.outcomeDelay), overdueInterval)
}

// computeReofferDelay returns how overdue the outcome must be for a re-offer. If the relay has the
// input and other jobs are as late, the replicas are probably just queueing.
func (h *Handle) computeReofferDelay() time.Duration {
	if health := h.device.shard.client.health; h.uploads.relayHoldsInput {
		return max(health.getTimeout(&health.outcomeDelay), overdueInterval)
	}
	return overdueInterval
}

// scheduleOutcomeTimeout expects the outcome one run from now.
func (h *Handle) scheduleOutcomeTimeout() {
	s, cost := h.device.shard, time.Duration(h.request.CostMs)*time.Millisecond
	h.collection.dueAt = s.now + cost
	s.scheduleDeadline(&h.deadline, cost+h.computeOutcomeSlack())
}

// judgeSeats learns from an outcome that seat delivered, to a subscription from sentAt.
//
// A prompt answer to a collection is no latency sample: its time shows when the client asked, not when
// the job ended. Otherwise each timeout that a withholding seat causes would lengthen the next one.
func (h *Handle) judgeSeats(seat record.Owner, sentAt time.Duration, proof *record.Certificate) {
	s, health := h.device.shard, h.device.shard.client.health
	wasStored := h.collection.asked.contains(seat) && s.now-sentAt < health.getAckTimeout(seat, s.now)/timeoutFactor
	switch {
	case wasStored && h.collection.overdueCount > 0 && sentAt == h.collection.lastAskedAt:
		// The seats that were asked earlier withheld the outcome or lag, unless it is new.
		suspected := h.listWatchedSeats()
		for _, other := range s.links {
			if suspected.contains(other.seat) && other.excuseLag(proof.Outcome.Checkpoint.Checkpoint.Height) {
				suspected = suspected.withoutSeat(other.seat)
			}
		}
		s.strikeSeats(suspected)
	case !wasStored:
		h.recordOutcomeDelay(proof)
	}
}

func (h *Handle) recordOutcomeDelay(proof *record.Certificate) {
	if s := h.device.shard; proof.Outcome.Record.Status == record.StatusCertified && !h.resumed {
		s.client.health.recordLatency(&s.client.health.outcomeDelay, s.now-h.collection.dueAt, s.now)
	}
}

func (h *Handle) listWatchedSeats() (watched seatSet) {
	for seat := range record.Owner(record.OwnerCount) {
		if h.watches[seat].tag != 0 {
			watched = watched.withSeat(seat)
		}
	}
	return watched
}

// leaveSeat makes the job independent of a seat that is avoided, or has ended its subscription, if a
// better one exists.
func (h *Handle) leaveSeat(seat record.Owner) {
	d := h.device
	avoided := d.shard.client.health.listAvoided()
	switch {
	case h.ended:
	case h.ack == nil:
		if d.isSendingTo(seat) && avoided|d.attempt.tried != allSeats {
			d.failOver("the seat is avoided")
		}
	case h.listWatchedSeats()&^avoided == 0 && avoided != allSeats && h.collection.immediateCount < 2*record.OwnerCount:
		h.collection.immediateCount++
		h.collectElsewhere()
	}
}

// collectElsewhere subscribes at the next seat in turn. It keeps at most record.VoteQuorum
// subscriptions, one of which is then at an honest seat.
func (h *Handle) collectElsewhere() {
	s, state, watched := h.device.shard, &h.collection, h.listWatchedSeats()
	if watched.countSeats() >= record.VoteQuorum {
		oldest := record.Owner(record.OwnerCount)
		for seat := range record.Owner(record.OwnerCount) {
			if watched.contains(seat) && (oldest == record.OwnerCount || h.watches[seat].sentAt < h.watches[oldest].sentAt) {
				oldest = seat
			}
		}
		s.cancelWatch(h, oldest)
		state.asked, watched = state.asked.withSeat(oldest), watched.withoutSeat(oldest)
	}
	if state.asked|watched == allSeats {
		state.asked = 0
	}
	seat, _ := s.client.health.chooseSeat(&h.device.route, state.asked|watched, false, s.now)
	state.asked, state.lastAskedAt = state.asked.withSeat(seat), s.now
	s.subscribeJob(h, seat)
	if state.overdueCount > 0 && s.now-state.dueAt >= quietStreamTimeout {
		s.links[seat].replaceQuietStream(quietStreamTimeout)
	}
}

// handleDeadline runs when the outcome is overdue, and then each overdueInterval.
func (h *Handle) handleDeadline() {
	s, state := h.device.shard, &h.collection
	if h.uploads.awaitsResumption {
		h.resumeAtRelay()
	}
	if h.uploads.firstDuration == 0 && slices.ContainsFunc(h.uploads.transfers, h.isOnTime) {
		h.scheduleOutcomeTimeout()
		return
	}
	state.overdueCount++
	// Two liars are behind at most two quick collections. Later ones look for a lost subscription.
	sinceLast, interval := s.now-max(state.lastAskedAt, state.dueAt), overdueInterval
	if state.overdueCount == 1 {
		interval = h.computeOutcomeSlack()
	}
	if sinceLast >= maxCollectInterval || h.listWatchedSeats().countSeats() < record.VoteQuorum && s.client.health.takeToken(budgetHedges, s.now) {
		h.collectElsewhere()
	}
	if h.mayReoffer() {
		h.startOffers()
	}
	s.scheduleDeadline(&h.deadline, interval)
}

// mayReoffer reports whether the job is late enough for its input to be offered again. When many jobs
// are late although their relays have the input, the cause is load, which more uploads would add to.
func (h *Handle) mayReoffer() bool {
	s := h.device.shard
	overdue := s.now - h.collection.dueAt
	return overdue >= h.computeReofferDelay() &&
		(!h.uploads.relayHoldsInput || overdue >= maxReofferDelay || s.client.health.takeToken(budgetReoffers, s.now))
}
