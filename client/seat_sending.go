package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes a device's requests through the seats to their acks, if no relay does. The oldest request goes to one seat after
// another, followed by the later ones, until there is a proof, three refusals or a quorum's denial. The methods are called with the
// shard's mutex held.

const (
	// A refused device waits for the retry-after, from minRetryDelay to maxRetryDelay. Further refusals double it up to maxDoubledDelay.
	minRetryDelay   = 50 * time.Millisecond
	maxDoubledDelay = 800 * time.Millisecond
	maxRetryDelay   = 5 * time.Second
	// unreachableRetryAfter follows a round in which no seat gave an ack or a refusal.
	unreachableRetryAfter = 250 * time.Millisecond
)

var errOvertaken = errors.New("another seat served a request that this one had first")

// attempt is the state of the tries to get a device's oldest unacked request acked. A backoff starts a new round.
type attempt struct {
	tried, refusedBy, unauthorizedBy seatSet
	timeoutCount, backoffCount       int
	// waitingSince is the time of the last ack or change of seat.
	waitingSince time.Duration
}

func (d *Device) isSendingTo(seat record.Owner) bool {
	return d.state == stateSending && d.sentCount > 0 && d.seat == seat
}

// getNextRequest returns the job that the device would send in its turn, or nil. To return to a relay or to a better seat, it
// waits for the acks of what it has sent.
func (d *Device) getNextRequest() *Handle {
	if d.state != stateSending || d.sentCount == len(d.unacked) {
		return nil
	}
	next := d.unacked[d.sentCount]
	if d.sentCount > 0 && (d.sentLimit > 0 && d.sentCount >= d.sentLimit || next.prefersRelay() || !next.isInWindow && d.seat != d.chooseSeat(0)) {
		return nil
	}
	return next
}

// sendRequests sends what the sendWindow allows. A request that is in that window needs no turn.
func (d *Device) sendRequests() {
	for h := d.getNextRequest(); h != nil; h = d.getNextRequest() {
		if w := d.getSendWindow(); h.awaitsAck() && !h.isInWindow && (len(w.devices) > 0 || !h.fitsWindow()) {
			w.queueDevice(d)
			return
		}
		d.sendNextRequest()
	}
}

func (d *Device) sendNextRequest() {
	if d.sentCount == 0 {
		d.seat = d.chooseSeat(d.attempt.tried)
		d.awaitAck()
	}
	if h := d.unacked[d.sentCount]; h.awaitsAck() {
		h.hint = nil
		h.enterWindow()
		h.subscribe(d.seat)
	}
	d.sentCount++
}

// awaitAck starts the timeout of the oldest request at d.seat.
func (d *Device) awaitAck() {
	d.attempt.tried, d.attempt.waitingSince = d.attempt.tried.withSeat(d.seat), d.shard.now
	d.shard.scheduleDeadline(&d.deadline, d.computeAckTimeout())
}

// computeAckTimeout doubles with each timeout that two faulty seats cannot explain.
func (d *Device) computeAckTimeout() time.Duration {
	timeout := d.shard.client.getSeatTimeout()
	return max(timeout, min(timeout<<max(d.attempt.timeoutCount-record.MaxFaultyOwners, 0), silenceTimeout))
}

func (d *Device) handleDeadline() {
	switch remaining := d.attempt.waitingSince + d.computeAckTimeout() - d.shard.now; {
	case d.state == stateSending && remaining > 0:
		d.shard.scheduleDeadline(&d.deadline, remaining) // The client has measured its link meanwhile.
	case d.state == stateSending:
		d.shard.dropSilentStreams()
		d.attempt.timeoutCount++
		d.failOver("timeout")
	case d.shouldRelay():
		d.restartSending()
	default:
		d.state = stateSending
		d.sendRequests()
	}
}

// failOver sends the requests to a seat that this round has not tried, or ends the round with reason. The earlier seats may still answer.
func (d *Device) failOver(reason string) {
	if d.attempt.tried != allSeats {
		d.shard.stats.Failovers++
		d.sentCount = 0
		d.sendRequests()
		return
	}
	if d.attempt.refusedBy == 0 {
		d.lastRefusal = &hint{retryAfter: unreachableRetryAfter, reason: "no seat took the request; the last try ended with: " + reason}
	}
	d.startBackoff()
}

// startBackoff reports d.lastRefusal and waits for its retry-after. The oldest request may be in the log, so it stays in the
// sendWindow, unless it is small and no seat holds it.
func (d *Device) startBackoff() {
	s, previous := d.shard, d.attempt
	d.state, d.sentCount, d.sentLimit, d.attempt = stateBackoff, 0, 1, attempt{backoffCount: previous.backoffCount + 1}
	if previous.refusedBy.countSeats() < record.VoteQuorum && previous.tried != allSeats {
		d.attempt.tried, d.attempt.refusedBy = previous.refusedBy, previous.refusedBy // They may be liars.
	}
	for index, h := range d.unacked {
		if h.ack == nil && (index > 0 || h.listWatchedSeats() == 0 && h.getWindowBytes() < minWindowBytes) {
			h.leaveWindow(false)
		}
	}
	s.stats.Refusals++
	d.reportRefusal()
	delay := max(d.lastRefusal.retryAfter, min(max(d.lastRefusal.retryAfter, minRetryDelay)<<min(previous.backoffCount, 8), maxDoubledDelay))
	s.scheduleDeadline(&d.deadline, addJitter(min(delay, maxRetryDelay*2/3)))
}

// handleHint acts on an unproven answer to the oldest unacked request, from d.seat.
func (d *Device) handleHint(received *hint) {
	if current, w := &d.attempt, d.getSendWindow(); received.kind == deviceprotocol.AnswerRefused {
		// One of record.VoteQuorum refusals is honest. The owner's other devices then need not ask three seats.
		if current.refusedBy = current.refusedBy.withSeat(d.seat); current.refusedBy.countSeats() >= record.VoteQuorum {
			w.refusedUntil = d.shard.now + time.Second + min(received.retryAfter, maxRetryDelay)
		}
		if d.lastRefusal, d.sentLimit = received, 1; d.shard.now < w.refusedUntil {
			d.startBackoff()
			return
		}
	}
	d.failOver(received.reason)
}

// handleAck takes the first verified ack of h, which seat delivered.
func (d *Device) handleAck(h *Handle, seat record.Owner, ack *record.Ack) {
	s, entry := d.shard, ack.Record.EntrySeat
	if entry == seat { // Another seat could send the ack before it gets the query.
		s.client.roundTrip.addAck(seat, h.watches[seat].sentAt, s.now)
	}
	for other := range record.Owner(record.OwnerCount) {
		if h == d.unacked[0] && d.attempt.tried.withoutSeat(d.seat).contains(other) && (other != entry || h.watches[other].tag == 0) {
			s.avoidSeat(other, errOvertaken)
		}
		if other != seat && entry == seat {
			h.cancelWatch(other)
		}
	}
	if d.sentLimit > 0 {
		d.sentLimit++
	}
	d.recordAck(h, ack)
}

// examineOldest acts on what the seats have said about the oldest unacked request. Answers about
// later ones wait, since they are mostly consequences of this one.
func (d *Device) examineOldest() {
	h := d.unacked[0]
	switch received := h.hint; {
	case d.state == stateRebasing:
	case h.voidProof != nil || h.isArchived() || h.gapBy.countSeats() >= record.Quorum:
		d.startRebase(h)
	case d.attempt.unauthorizedBy.countSeats() >= record.Quorum: // An honest seat that lags behind an enrollment says this too.
		d.failUnauthorized()
	case received != nil && d.isSendingTo(received.seat):
		h.hint = nil
		d.handleHint(received)
	}
}

// isArchived reports whether a quorum lacks the records that would answer the request of h, and an honest
// seat among them has pruned them. The others may have lost their disks since.
func (h *Handle) isArchived() bool {
	return h.archivedBy.countSeats() >= record.VoteQuorum && (h.archivedBy|h.unknownTo&^h.provenBy).countSeats() >= record.Quorum
}

// handleRejection takes a final answer that did not ack h.
func (d *Device) handleRejection(h *Handle, seat record.Owner, answer *deviceprotocol.Answer) {
	received := &hint{kind: answer.Kind, seat: seat, reason: sanitizeText(answer.Reason), retryAfter: min(time.Duration(answer.RetryAfterMs)*time.Millisecond, maxRetryAfter)}
	switch answer.Kind {
	case deviceprotocol.AnswerConflict, deviceprotocol.AnswerWrongPrevious:
		h.voidProof = answer.Ack
	case deviceprotocol.AnswerGap:
		if h == d.unacked[0] {
			h.gapBy = h.gapBy.withSeat(seat)
		}
		received.reason = fmt.Sprintf("the seat expects sequence %d", answer.Sequence)
	case deviceprotocol.AnswerUnauthorized:
		if h == d.unacked[0] {
			d.attempt.unauthorizedBy = d.attempt.unauthorizedBy.withSeat(seat)
		}
	case deviceprotocol.AnswerArchived, deviceprotocol.AnswerUnknown:
		received.reason = "the seat does not have the device's records"
	}
	if seat == d.seat {
		h.hint = received
	}
	if h == d.unacked[0] {
		d.examineOldest()
	}
}
