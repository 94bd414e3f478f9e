package client

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives a device's unacked jobs to a relay or to the seats, and tells their callers why they wait. Its methods are called
// with the shard's mutex held.

const (
	// maxRetryAfter caps the retry-after that is reported to callers.
	maxRetryAfter = time.Minute
	// maxRefusalDelay, plus a round trip, is how long a job may lack an ack before its caller gets a refusal. It leaves
	// a margin to the 2 s in which a job is due an answer.
	maxRefusalDelay = 1200 * time.Millisecond
	// refusalCheckInterval batches those refusals.
	refusalCheckInterval = 20 * time.Millisecond
)

// sendState is what a device with unacked requests is doing.
type sendState uint8

const (
	// stateSending has its requests at the seats, or waits for its turn in the sendWindow.
	stateSending sendState = iota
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

// The refusals of a job that waits in its outbox.
var (
	refusalOfUnavailableRelays = &hint{retryAfter: defaultRetryAfter, reason: "no relay is available, and too few seats run or the uplink is too slow to use the seats"}
	refusalOfFullWindow        = &hint{retryAfter: defaultRetryAfter, reason: "earlier jobs of this client still wait for their acks"}
	refusalOfBusyUplink        = &hint{retryAfter: defaultRetryAfter, reason: "the uplink is busy with this input or those of earlier jobs"}
	refusalOfFallback          = &hint{retryAfter: defaultRetryAfter, reason: "earlier jobs of this client still wait for their acks, or for their uploads"}
)

func (h *Handle) awaitsAck() bool { return h.ack == nil && !h.ended }

func (d *Device) appendUnacked(h *Handle) {
	if s := d.shard; h.queuedAt == 0 {
		h.queuedAt, s.unanswered = max(s.now, 1), append(s.unanswered, h)
		s.reportLateAcks()
	}
	d.unacked = append(d.unacked, h)
}

// sendQueued sends newly queued requests. wasIdle is true if the device had no unacked one before.
func (d *Device) sendQueued(wasIdle bool) {
	if newest := len(d.unacked) - 1; newest > 0 && d.lastRefusal != nil && d.unacked[0].refusalReported {
		d.unacked[newest].reportRefusal()
	}
	switch {
	case len(d.unacked) == 0:
	case wasIdle || d.state == stateUnauthorized:
		d.restartSending()
	case d.state == stateRelaying:
		d.submitToRelay()
	default:
		d.sendRequests()
	}
}

// stopSending leaves the subscriptions at the seats, which may still answer.
func (d *Device) stopSending() {
	d.withdrawFromRelay()
	d.attempt, d.sentCount = attempt{}, 0
	d.deadline.cancel()
	for _, h := range d.unacked {
		if h.ack == nil {
			h.leaveWindow(false)
		}
	}
}

func (d *Device) shouldRelay() bool { return d.unacked[0].mayRelay() && d.unacked[0].prefersRelay() }

func (d *Device) restartSending() {
	if d.stopSending(); d.shouldRelay() {
		d.state = stateRelaying
		d.submitToRelay()
	} else {
		d.state = stateSending
		d.sendRequests()
	}
}

// recordAck takes the first verified ack of h, which is among d.unacked.
func (d *Device) recordAck(h *Handle, ack *record.Ack) {
	d.shard.stats.Acks++
	d.head.raiseTo(head{h.request.JobID.Sequence, h.digest})
	if h.acceptAck(ack); h == d.unacked[0] {
		d.advanceOutbox()
	}
	d.shard.reportLateAcks()
}

// acceptAck starts the upload and the wait for the outcome, unless a relay has the job.
func (h *Handle) acceptAck(ack *record.Ack) {
	h.ack, h.hint, h.voidProof, h.archivedBy, h.unauthorizedBy = ack, nil, nil, 0, 0
	h.device.shard.ackedJobs[h] = struct{}{}
	h.recordStep(jobtrace.Acked)
	h.emitEvent(Event{Kind: EventAck, Ack: ack})
	if fireSignal(&h.acked); h.relayed == nil {
		h.startUpload()
	}
}

// advanceOutbox drops the acked and ended requests at the front, and carries on with the next.
func (d *Device) advanceOutbox() {
	for len(d.unacked) > 0 && !d.unacked[0].awaitsAck() {
		d.relay.submittedCount, d.sentCount = max(d.relay.submittedCount-1, 0), max(d.sentCount-1, 0)
		d.unacked[0], d.unacked = nil, d.unacked[1:]
	}
	d.attempt, d.lastRefusal = attempt{}, nil
	d.deadline.cancel()
	switch {
	case len(d.unacked) == 0:
		d.unacked, d.sentLimit = nil, 0
	case d.state == stateRelaying:
		d.submitToRelay()
	case d.state == stateSending && (d.sentCount > 0 || !d.shouldRelay()):
		if d.sentCount > 0 {
			d.awaitAck()
		}
		d.sendRequests()
		d.examineOldest()
	case d.state != stateRebasing:
		d.restartSending()
	}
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

// reportLateAcks refuses each job that has had no answer for maxRefusalDelay, wherever it waits.
func (s *shard) reportLateAcks() {
	for ; len(s.unanswered) > 0; s.unanswered[0], s.unanswered = nil, s.unanswered[1:] {
		switch h := s.unanswered[0]; {
		case !h.awaitsAck() || h.refusalReported:
		case s.deadline.at != 0:
			return
		case s.now < h.queuedAt+maxRefusalDelay+s.client.roundTrip.get():
			s.scheduleDeadline(&s.deadline, max(h.queuedAt+maxRefusalDelay+s.client.roundTrip.get()-s.now, refusalCheckInterval))
			return
		default:
			h.reportRefusal()
		}
	}
	s.deadline.cancel()
}

func (s *shard) handleDeadline() { s.reportLateAcks() }
