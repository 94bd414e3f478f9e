package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file chooses between a relay and the seats, and takes a device's requests through the seats to their acks. Its methods
// are called with the shard's mutex held.

const (
	// A device has at most window requests awaiting their acks. A refusal shrinks the window, so that
	// a retry costs the seat one signature check. The next ack restores half of it, or a device with a
	// backlog would spend most of its time in round trips. Each further ack widens it by one.
	maxWindow   = 1024
	probeWindow = 16
	// minDirectoryWindow is the lowest value that replaces minSendWindow for a directory with at least minBusyBacklog unacked requests.
	minDirectoryWindow = 4

	// A refused device waits for the retry-after, within these bounds.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// maxRetryAfter caps the retry-after that is reported to callers.
	maxRetryAfter = time.Minute
	// unreachableRetryAfter follows a round in which no seat gave an ack or a refusal.
	unreachableRetryAfter = 250 * time.Millisecond
	// maxRefusalDelay is how long a job may lack an ack before its caller gets a refusal, whatever the
	// seats have said. It leaves a margin to the 2 s in which a job is due an answer.
	maxRefusalDelay = 1200 * time.Millisecond
	// minBusyBacklog is the number of unacked requests from which a device may use budgetBusyRetries.
	minBusyBacklog = 32
	// budgetRecheckDelay is how long an attempt waits for its token.
	budgetRecheckDelay = 100 * time.Millisecond

	// returnInterval is how often a device that is never idle reconsiders its seat.
	returnInterval = time.Second
	// connectTimeoutFactor is the number of ack timeouts that TCP and TLS may take.
	connectTimeoutFactor = 2
	// An honest seat answers a submission within about a second. One that has sent nothing at all for
	// silenceTimeout is avoided; after twice that, its connection is replaced.
	silenceTimeout = 1300 * time.Millisecond
)

// sendState is what a device with unacked requests is doing.
type sendState uint8

const (
	stateSending sendState = iota
	// stateQueued has nothing in flight, and waits for its turn in the sendWindow.
	stateQueued
	// stateBackoff waits for the deadline.
	stateBackoff
	// stateRebasing waits for the device's proven head.
	stateRebasing
	// stateUnauthorized waits for the next call, or for the deadline.
	stateUnauthorized
	// stateRelaying has its requests in the sender.Sender, and none at a seat.
	stateRelaying
)

// hint is an unproven final answer.
type hint struct {
	kind       deviceprotocol.AnswerKind
	seat       record.Owner
	retryAfter time.Duration
	reason     string
}

// attempt is the state of the tries to get a device's oldest unacked request acked.
type attempt struct {
	// tried and suspected are reset by a backoff. The suspected seats get a strike if another acks promptly.
	tried, suspected          seatSet
	refusedBy, unauthorizedBy seatSet
	timeoutCount              int
	// refusalDueAt is 0 until the first timeout. Before it, the log may only be stalling briefly.
	refusalDueAt     time.Duration
	backoffStartedAt time.Duration
	holdsRetryToken  bool
}

func (d *Device) isSendingTo(seat record.Owner) bool {
	return len(d.unacked) > 0 && d.state == stateSending && d.seat == seat
}

func (d *Device) appendUnacked(h *Handle) {
	if h.queuedAt == 0 {
		h.queuedAt = max(d.shard.now, 1)
		d.getSendWindow().watchAck(h)
	}
	d.unacked = append(d.unacked, h)
}

// sendQueued sends newly queued requests. wasIdle is true if the device had no unacked one before.
func (d *Device) sendQueued(wasIdle bool) {
	s := d.shard
	if newest := len(d.unacked) - 1; newest > 0 && d.lastRefusal != nil && d.unacked[0].refusalReported {
		d.unacked[newest].reportRefusal()
	}
	switch {
	case len(d.unacked) == 0:
	case wasIdle || d.state == stateUnauthorized:
		d.restartSending()
	case d.state == stateRelaying:
		d.submitToRelay()
	case d.state == stateSending && d.seat != d.id.Owner && s.now-d.movedAt > returnInterval && d.attempt.suspected == 0:
		d.movedAt = s.now
		if seat, usable := s.client.health.chooseSeat(&d.route, 0, true, s.now); usable && seat != d.seat {
			d.resendTo(seat)
		}
		d.fillWindow()
	default:
		d.fillWindow()
	}
}

func (d *Device) getSendWindow() *sendWindow { return &d.shard.windows[d.id.Owner] }

// getWindow returns how many requests may await their acks. Those of a directory's backlog start slowly, since their proofs
// alone can fill a slow link, and each timeout then makes another seat send them too.
func (d *Device) getWindow() int {
	if d.hasRelays() {
		return 1 // The next job returns to a relay.
	}
	if d.directory == nil || len(d.unacked) < minBusyBacklog {
		return d.window
	}
	// A handshake has about the bytes of a job's proofs, so the link carries at least one job in each measured round trip.
	minWindow := minDirectoryWindow
	if roundTrip := d.shard.client.roundTrip.get(); roundTrip > 0 {
		minWindow = max(minWindow, int(targetAckDelay/roundTrip))
	}
	return min(d.window, minWindow+int(d.getSendWindow().ackCount))
}

// getNextRequest returns the job that the device would send in its turn, or nil.
func (d *Device) getNextRequest() *Handle {
	if (d.state == stateSending || d.state == stateQueued) && d.sentCount < min(len(d.unacked), d.getWindow()) {
		return d.unacked[d.sentCount]
	}
	return nil
}

func (d *Device) setSentCount(count int) {
	d.getSendWindow().sentCount += count - d.sentCount
	d.sentCount = count
}

// stopSending leaves the subscriptions at the seats, which may still answer.
func (d *Device) stopSending() {
	d.withdrawFromRelay()
	d.attempt = attempt{}
	d.setSentCount(0)
	d.shard.cancelDeadline(&d.deadline)
	for _, h := range d.unacked {
		if h.ack == nil {
			d.getSendWindow().releaseInput(h, false)
		}
	}
}

func (d *Device) shouldRelay() bool { return d.unacked[0].mayRelay() && d.hasRelays() }

func (d *Device) restartSending() {
	if d.stopSending(); d.shouldRelay() {
		d.state = stateRelaying
		d.submitToRelay()
		return
	}
	if !d.getSendWindow().maySend(d.unacked[0], false) {
		d.waitForTurn()
		return
	}
	seat, _ := d.shard.client.health.chooseSeat(&d.route, 0, true, d.shard.now)
	d.resendTo(seat)
}

func (d *Device) waitForTurn() {
	d.state = stateQueued
	d.setSentCount(0)
	d.shard.cancelDeadline(&d.deadline)
	d.getSendWindow().queueDevice(d)
}

// takeTurn sends up to turnSize requests that have waited for the sendWindow.
func (d *Device) takeTurn() {
	if d.state == stateQueued && len(d.unacked) > 0 {
		seat, _ := d.shard.client.health.chooseSeat(&d.route, d.attempt.refusedBy, true, d.shard.now)
		d.resendTo(seat)
	}
	d.sendRequests(d.sentCount + turnSize)
}

// resendTo sends all unacked requests, in order, to seat. Their subscriptions at other seats stay.
// The oldest has passed maySend.
func (d *Device) resendTo(seat record.Owner) {
	d.state, d.seat, d.movedAt = stateSending, seat, d.shard.now
	d.setSentCount(0)
	d.attempt.tried = d.attempt.tried.withSeat(seat)
	d.sendNextRequest()
	d.fillWindow()
	d.scheduleAckTimeout()
	d.skipUnresponsiveSeat()
}

// skipUnresponsiveSeat fails over without a timeout, since an earlier request has already waited for one. The
// seat keeps the requests, so that its answer shows when it is back.
func (d *Device) skipUnresponsiveSeat() {
	s := d.shard
	if !s.links[d.seat].isUnresponsive {
		return
	}
	if slices.ContainsFunc(s.links[:], func(other *link) bool { return !other.isUnresponsive && !d.attempt.tried.contains(other.seat) }) {
		d.attempt.suspected = d.attempt.suspected.withSeat(d.seat)
		d.failOver("the seat is unresponsive")
	}
}

// markUnresponsiveSeats follows the ack of h, which is the oldest unacked request.
func (d *Device) markUnresponsiveSeats(h *Handle) {
	for _, target := range d.shard.links {
		if d.attempt.suspected.contains(target.seat) && target.awaitingSince != 0 && target.awaitingSince <= h.watches[target.seat].sentAt {
			target.isUnresponsive = true
		}
	}
}

func (d *Device) fillWindow() { d.sendRequests(0) }

// sendRequests sends what the device's window allows. The first grantedCount requests have their turn in the sendWindow.
func (d *Device) sendRequests(grantedCount int) {
	for d.state == stateSending && d.getNextRequest() != nil {
		if shared := d.getSendWindow(); !shared.maySend(d.unacked[d.sentCount], d.sentCount < grantedCount) {
			shared.queueDevice(d)
			return
		}
		d.sendNextRequest()
	}
}

func (d *Device) sendNextRequest() {
	if h := d.unacked[d.sentCount]; h.ack == nil && !h.ended {
		h.hint = nil
		d.getSendWindow().addInput(h)
		d.shard.subscribeJob(h, d.seat)
	}
	d.setSentCount(d.sentCount + 1)
}

// computeAckTimeout doubles with each timeout that two faulty seats cannot explain.
func (d *Device) computeAckTimeout() time.Duration {
	timeout := d.shard.client.health.getAckTimeout(d.seat, d.shard.now)
	doublings := min(max(d.attempt.timeoutCount-record.MaxFaultyOwners, 0), 8)
	return max(timeout, min(timeout<<doublings, silenceTimeout))
}

func (d *Device) scheduleAckTimeout() {
	timeout, elapsed := d.computeAckTimeout(), d.shard.now-d.unacked[0].watches[d.seat].sentAt
	d.shard.scheduleDeadline(&d.deadline, max(timeout-elapsed, timeout/2))
}

// computeConnectAllowance returns how much longer the oldest request may wait because its link had
// to connect first. It is not positive once that time is over.
func (d *Device) computeConnectAllowance() time.Duration {
	s, timeout := d.shard, d.computeAckTimeout()
	if connectedAt := s.links[d.seat].connectedAt; connectedAt != 0 {
		return connectedAt + timeout - s.now
	}
	return min(d.movedAt+connectTimeoutFactor*timeout-s.now, timeout)
}

// computeProgressAllowance doubles the timeout while the own seat still delivers proofs. Then the whole
// log is probably slow, and another seat would only be a liar more often.
func (d *Device) computeProgressAllowance() time.Duration {
	s, timeout := d.shard, d.computeAckTimeout()
	if provenAt := s.links[d.seat].provenAt; d.seat == d.id.Owner && provenAt != 0 {
		return min(provenAt+timeout/2, d.unacked[0].watches[d.seat].sentAt+2*timeout) - s.now
	}
	return 0
}

// failOver moves to a seat that this round has not tried, or ends the round with reason.
func (d *Device) failOver(reason string) {
	s, current := d.shard, &d.attempt
	if current.tried != allSeats {
		seat, _ := s.client.health.chooseSeat(&d.route, current.tried, false, s.now)
		s.stats.Failovers++
		d.resendTo(seat)
		return
	}
	if current.refusedBy == 0 {
		s.remeasureRoundTrip()
		d.lastRefusal = &hint{retryAfter: unreachableRetryAfter, reason: "no seat took the request; the last try ended with: " + reason}
	}
	if s.now < current.refusalDueAt && current.refusedBy.countSeats() <= record.MaxFaultyOwners {
		// The seats that timed out still hold the request.
		s.scheduleDeadline(&d.deadline, current.refusalDueAt-s.now)
		return
	}
	d.startBackoff()
}

// startBackoff reports d.lastRefusal and waits for its retry-after.
func (d *Device) startBackoff() {
	s := d.shard
	d.state, d.window = stateBackoff, 1
	d.setSentCount(0)
	d.attempt = attempt{refusedBy: d.attempt.refusedBy, backoffStartedAt: s.now}
	if d.attempt.refusedBy.countSeats() >= record.VoteQuorum {
		d.attempt.refusedBy = 0
	}
	s.stats.Refusals++
	d.reportRefusal()
	s.scheduleDeadline(&d.deadline, addJitter(min(max(d.lastRefusal.retryAfter, minRetryDelay), maxRetryDelay*2/3)))
}

// reportRefusal tells the oldest job each time, and the jobs behind it once.
func (d *Device) reportRefusal() {
	d.unacked[0].reportRefusal()
	for index := len(d.unacked) - 1; index > 0 && !d.unacked[index].refusalReported; index-- {
		if d.unacked[index].ack == nil {
			d.unacked[index].reportRefusal()
		}
	}
}

func (d *Device) handleDeadline() {
	switch d.state {
	case stateBackoff, stateUnauthorized:
		d.endBackoff()
	default:
		d.handleAckTimeout()
	}
}

func (d *Device) endBackoff() {
	s, current := d.shard, &d.attempt
	if d.shouldRelay() {
		d.restartSending()
		return
	}
	current.holdsRetryToken = s.client.health.takeToken(budgetRetries, s.now)
	mayRetry := current.holdsRetryToken || len(d.unacked) >= minBusyBacklog && s.client.health.takeToken(budgetBusyRetries, s.now)
	if remaining := current.backoffStartedAt + maxRetryDelay - s.now; !mayRetry && remaining > 0 {
		s.scheduleDeadline(&d.deadline, min(addJitter(2*budgetRecheckDelay), remaining))
		return
	}
	if !d.getSendWindow().maySend(d.unacked[0], true) {
		d.waitForTurn()
		return
	}
	// The seats that refused are left out, so that two liars cannot hold a device back.
	seat, _ := s.client.health.chooseSeat(&d.route, current.refusedBy, true, s.now)
	d.resendTo(seat)
}

func (d *Device) handleAckTimeout() {
	s, current, health := d.shard, &d.attempt, d.shard.client.health
	if allowance := max(d.computeConnectAllowance(), d.computeProgressAllowance()); allowance > 0 {
		s.scheduleDeadline(&d.deadline, allowance)
		return
	}
	d.checkSilence()
	current.refusalDueAt = d.unacked[0].queuedAt + s.getRefusalDelay()
	if !health.listAvoided().contains(d.seat) && !health.takeToken(budgetTimeouts, s.now) {
		s.scheduleDeadline(&d.deadline, addJitter(budgetRecheckDelay))
		return
	}
	current.suspected = current.suspected.withSeat(d.seat)
	current.timeoutCount++
	d.failOver("timeout")
}

// checkSilence acts on a seat that has sent nothing to any device of the shard for too long.
func (d *Device) checkSilence() {
	s, target := d.shard, d.shard.links[d.seat]
	silence := s.now - target.awaitingSince - coldRoundTrips*s.client.roundTrip.get()
	if target.awaitingSince == 0 || silence < silenceTimeout {
		return
	}
	if s.client.health.avoidSeat(d.seat, errSilent, s.now) {
		s.failOverFromSeat(d.seat)
	}
	if target.connectedAt != 0 && silence > 2*max(silenceTimeout, s.client.health.getAckTimeout(d.seat, s.now)) {
		target.abort(errSilent)
	}
}

// handleHint acts on an unproven answer to the oldest unacked request, from the current seat.
func (d *Device) handleHint(received *hint) {
	current, health := &d.attempt, d.shard.client.health
	switch received.kind {
	case deviceprotocol.AnswerRefused:
		// One of record.VoteQuorum refusals is honest. The owner's other devices then need not probe.
		var overloadedUntil time.Duration
		if current.refusedBy = current.refusedBy.withSeat(received.seat); current.refusedBy.countSeats() >= record.VoteQuorum {
			overloadedUntil = d.shard.now + time.Second + min(received.retryAfter, maxRetryDelay)
		}
		d.resumeWindow = max(d.resumeWindow, d.window/2)
		d.lastRefusal, d.window = received, min(d.window, probeWindow)
		if health.checkOverloaded(d.id.Owner, overloadedUntil, d.shard.now) {
			d.startBackoff()
			return
		}
	case deviceprotocol.AnswerUnauthorized:
		// An honest seat that lags behind an enrollment says this too, so three are not yet enough.
		if current.unauthorizedBy = current.unauthorizedBy.withSeat(received.seat); current.unauthorizedBy.countSeats() >= record.Quorum {
			d.failUnauthorized()
			return
		}
	}
	current.suspected = current.suspected.withSeat(received.seat)
	d.failOver(received.reason)
}

// handleAck takes the first verified ack of h, which seat delivered.
func (d *Device) handleAck(h *Handle, seat record.Owner, ack *record.Ack) {
	s, sentAt := d.shard, h.watches[seat].sentAt
	s.stats.Acks++
	if ack.Record.EntrySeat == seat { // Another seat could send the ack before it gets the query.
		s.client.roundTrip.addAnswer(s.now - sentAt)
	}
	d.getSendWindow().addAck(s.now - sentAt)
	if d.attempt.suspected != 0 && h == d.unacked[0] {
		d.markUnresponsiveSeats(h)
		// A censor that passes on the ack of a request that another seat logged has not served it.
		server, suspected := seat, d.attempt.suspected
		if entry := ack.Record.EntrySeat; h.watches[entry].tag != 0 && !suspected.contains(entry) {
			server = entry
		} else if suspected.contains(entry) && s.links[entry].excuseLag(ack.Checkpoint.Checkpoint.Height) {
			suspected = suspected.withoutSeat(entry)
		}
		if s.now-h.watches[server].sentAt < s.client.health.getAckTimeout(server, s.now) {
			s.strikeSeats(suspected.withoutSeat(server))
		}
	}
	s.client.health.recordAck(seat, sentAt, s.now, ack.Record.EntrySeat == seat)
	if seat == d.id.Owner && ack.Record.EntrySeat == seat {
		// The timeouts were needless, and the other seats may not have spent anything on the request yet.
		for other := range record.Owner(record.OwnerCount) {
			if other != seat {
				s.cancelWatch(h, other)
			}
		}
	}
	d.head.raiseTo(head{h.request.JobID.Sequence, h.digest})
	d.window, d.resumeWindow = min(max(d.window+1, d.resumeWindow), maxWindow), 0
	h.acceptAck(ack)
	if h == d.unacked[0] {
		d.advanceOutbox()
	}
}

// advanceOutbox drops the acked and ended requests at the front, and carries on with the next.
func (d *Device) advanceOutbox() {
	for len(d.unacked) > 0 && (d.unacked[0].ack != nil || d.unacked[0].ended) {
		d.relay.submittedCount = max(d.relay.submittedCount-1, 0)
		d.unacked[0], d.unacked = nil, d.unacked[1:]
		d.setSentCount(max(d.sentCount-1, 0))
	}
	if d.attempt.holdsRetryToken {
		d.shard.client.health.returnToken(budgetRetries)
	}
	d.attempt, d.lastRefusal = attempt{tried: seatSet(0).withSeat(d.seat)}, nil
	switch {
	case len(d.unacked) == 0:
		d.unacked = nil
		d.shard.cancelDeadline(&d.deadline)
	case d.state == stateRelaying:
		d.submitToRelay()
	case d.state == stateSending && (d.sentCount > 0 || !d.shouldRelay()):
		if d.fillWindow(); d.sentCount == 0 {
			d.attempt = attempt{}
			d.waitForTurn()
			return
		}
		d.scheduleAckTimeout()
		d.examineOldest()
	case d.state != stateRebasing:
		d.restartSending()
	}
}

// examineOldest acts on what the seats have said about the oldest unacked request. Answers about
// later ones wait, since they are mostly consequences of this one.
func (d *Device) examineOldest() {
	h := d.unacked[0]
	switch received := h.hint; {
	case d.state == stateRebasing:
	case h.voidProof != nil || h.isArchived() || h.gapBy.countSeats() >= record.Quorum:
		d.startRebase(h)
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
	case deviceprotocol.AnswerArchived, deviceprotocol.AnswerUnknown:
		received.reason = "the seat does not have the device's records"
	}
	if seat == d.seat {
		h.hint = received
	}
	if answer.Kind == deviceprotocol.AnswerRefused && h == d.unacked[0] && !h.refusalReported && d.attempt.refusalDueAt != 0 {
		d.lastRefusal = received
	}
	if h == d.unacked[0] {
		d.examineOldest()
	}
}
