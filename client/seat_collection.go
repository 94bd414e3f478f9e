package client

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes a job from its ack to its outcome, if no relay does. Its methods are called with the shard's mutex held.

const (
	// An outcome is overdue after the job's cost, initialTimeout and a seat's timeout. The job then acts in each overdueInterval.
	overdueInterval = time.Second
	// Once record.VoteQuorum seats hold its subscriptions, it asks a further one only in each collectPeriod of those intervals.
	collectPeriod = 4
)

// applyAnswer takes a verified answer to the job's subscription at seat.
func (h *Handle) applyAnswer(seat record.Owner, answer *deviceprotocol.Answer) {
	if answer.Kind.IsFinal() {
		h.forgetWatch(seat)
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
		h.askedSeats = h.askedSeats.withSeat(seat)
		h.collectElsewhere()
	}
}

// computeCost returns the time of one run, or the request's own cost if the manifest lacks its kernel.
func (h *Handle) computeCost() time.Duration {
	costMs, _ := h.device.shard.client.GetManifest().ComputeCostMs(h.request)
	return time.Duration(max(costMs, h.request.CostMs)) * time.Millisecond
}

// scheduleOutcomeTimeout expects the outcome one run from now.
func (h *Handle) scheduleOutcomeTimeout() {
	s := h.device.shard
	s.scheduleDeadline(&h.deadline, h.computeCost()+initialTimeout+s.client.getSeatTimeout())
}

// collectElsewhere subscribes at a seat that this round has not asked, if there is one.
func (h *Handle) collectElsewhere() {
	if h.askedSeats |= h.listWatchedSeats(); h.askedSeats != allSeats {
		seat := h.device.chooseSeat(h.askedSeats)
		h.askedSeats = h.askedSeats.withSeat(seat)
		h.subscribe(seat)
	}
}

// handleDeadline runs when the outcome or an upload may be overdue.
func (h *Handle) handleDeadline() {
	s := h.device.shard
	if !h.uploads.isDelivered && h.countTimelyTransfers() > 0 {
		s.scheduleDeadline(&h.deadline, uploadCheckInterval)
		h.continueOffers()
		return
	}
	s.scheduleDeadline(&h.deadline, overdueInterval)
	s.dropSilentStreams()
	if h.overdueCount++; h.listWatchedSeats().countSeats() < record.VoteQuorum || h.overdueCount%collectPeriod == 0 {
		if h.askedSeats == allSeats {
			h.askedSeats = 0
		}
		h.collectElsewhere()
	}
	if h.overdueCount > 1 || !h.uploads.isDelivered {
		h.startOffers()
	}
}
