package client

import (
	"math"
	"time"
)

// This file bounds the requests that a shard has in flight at the seats. Its methods are called with the shard's mutex held.

const (
	// A sendWindow is minSendWindow plus the acks of about the last targetAckDelay. So it doubles in each
	// round trip while acks are quick, and holds their delay near targetAckDelay if they are not. That is
	// above the delay which a seat's own window allows, so the seats decide the owners' shares. The
	// link's round trip is added to it.
	minSendWindow  = 128
	targetAckDelay = 500 * time.Millisecond
	// A job's deadline runs from its ack, so the unconfirmed inputs total at most minWindowBytes, which take 2 s on the slowest
	// supported uplink, plus the bytes confirmed in about the last minDrainTime and drainRoundTrips. One input always fits.
	minWindowBytes  = 32 << 10
	minDrainTime    = 2 * time.Second
	maxDrainTime    = 8 * time.Second
	drainRoundTrips = 6
	// turnSize is how many requests a device sends before the next waiting device's turn.
	turnSize = 4
	// refusalCheckInterval batches the refusals that are due after maxRefusalDelay.
	refusalCheckInterval = 20 * time.Millisecond
)

// The refusals of a job that waits in its outbox.
var (
	refusalOfFullWindow = &hint{retryAfter: defaultRetryAfter, reason: "earlier jobs of this client still wait for their acks"}
	refusalOfBusyUplink = &hint{retryAfter: defaultRetryAfter, reason: "the uplink is busy with this input or those of earlier jobs"}
)

// sendWindow is shared by the devices of one owner in one shard. What exceeds it stays in their outboxes,
// where it costs no signature and no time at a seat. Only proofs change its size (journal/overload.md).
type sendWindow struct {
	shard *shard
	// sentCount is the sum of the devices' sentCount.
	sentCount int
	// ackCount is a moving average of the acks in targetAckDelay. It
	// changes only at an ack, so a stall of the log does not shrink the window.
	ackCount  float64
	decayedAt time.Duration
	// ackDelay is a moving average of the time from sending a request to its ack.
	ackDelay time.Duration
	// pendingBytes sums the inputs of the jobs with isInWindow. confirmedBytes decays from confirmedAt on.
	pendingBytes   int
	confirmedBytes float64
	confirmedAt    time.Duration
	// devices wait for their turn.
	devices []*Device
	// unanswered starts at the oldest job without an ack or a refusal. deadline is when that is due one.
	unanswered []*Handle
	deadline   deadline
}

// getRefusalDelay returns how long a job may lack an ack before its caller gets a refusal.
func (s *shard) getRefusalDelay() time.Duration { return maxRefusalDelay + s.client.roundTrip.get() }

func (w *sendWindow) isFull() bool { return w.sentCount >= minSendWindow+int(w.ackCount) }

// addAck takes an ack that came delay after its request was sent.
func (w *sendWindow) addAck(delay time.Duration) {
	w.ackDelay += (min(delay, w.shard.getRefusalDelay()) - w.ackDelay) / 16
	w.updateAckCount(1)
}

// updateAckCount averages over twice the delay if that is long, since a whole window can be acked in one burst.
func (w *sendWindow) updateAckCount(addedCount float64) {
	target := targetAckDelay + w.shard.client.roundTrip.get()
	now, period := w.shard.now, max(2*w.ackDelay, target).Seconds()
	w.ackCount = w.ackCount*math.Exp(-(now-w.decayedAt).Seconds()/period) + addedCount*target.Seconds()/period
	w.decayedAt = now
}

// mayBypassQueue reports whether a device may send a new request without waiting for its turn.
func (w *sendWindow) mayBypassQueue() bool {
	if w.sentCount == 0 {
		w.updateAckCount(0) // The acks before an idle time say nothing about the present.
	}
	return len(w.devices) == 0 && !w.isFull()
}

func (w *sendWindow) getConfirmedBytes() float64 {
	drainTime := min(minDrainTime+drainRoundTrips*w.shard.client.roundTrip.get(), maxDrainTime)
	return w.confirmedBytes * math.Exp(-(w.shard.now-w.confirmedAt).Seconds()/drainTime.Seconds())
}

// hasRoomFor also leaves the link to a download of amendments, without which no ack can be verified.
func (w *sendWindow) hasRoomFor(h *Handle) bool {
	if w.shard.client.getEpochDownload() != nil {
		if w.deadline.position == 0 || w.deadline.at > w.shard.now+refusalCheckInterval {
			w.shard.scheduleDeadline(&w.deadline, refusalCheckInterval) // shard.unlock then asks again.
		}
		return h.isInWindow
	}
	return h.isInWindow || w.pendingBytes == 0 || float64(w.pendingBytes+len(h.input)) <= minWindowBytes+w.getConfirmedBytes()
}

func (w *sendWindow) addInput(h *Handle) {
	if !h.isInWindow {
		h.isInWindow, w.pendingBytes = true, w.pendingBytes+int(h.request.InputBytes)
	}
}

func (w *sendWindow) releaseInput(h *Handle, isConfirmed bool) {
	if !h.isInWindow {
		return
	}
	if h.isInWindow, w.pendingBytes = false, w.pendingBytes-int(h.request.InputBytes); isConfirmed {
		w.confirmedBytes, w.confirmedAt = w.getConfirmedBytes()+float64(h.request.InputBytes), w.shard.now
	}
}

// maySend reports whether the request of h may be sent now. One that was sent before needs no turn: it
// may be in the log, and then its job needs the input.
func (w *sendWindow) maySend(h *Handle, hasTurn bool) bool {
	return h.isInWindow || h.ack != nil || (hasTurn || w.mayBypassQueue()) && w.hasRoomFor(h)
}

// queueDevice makes d wait until it may send its next request.
func (w *sendWindow) queueDevice(d *Device) {
	if !d.awaitsTurn {
		d.awaitsTurn, w.devices = true, append(w.devices, d)
	}
}

// serveDevices gives the free room to the waiting devices in turn.
func (w *sendWindow) serveDevices() {
	for len(w.devices) > 0 && !w.isFull() {
		d := w.devices[0]
		if next := d.getNextRequest(); next != nil && !w.hasRoomFor(next) {
			return
		}
		w.devices[0], w.devices, d.awaitsTurn = nil, w.devices[1:], false
		d.takeTurn()
	}
}

// watchAck makes sure that h gets an ack or a refusal within maxRefusalDelay, wherever it waits.
func (w *sendWindow) watchAck(h *Handle) {
	w.dropAnswered()
	if w.unanswered = append(w.unanswered, h); w.deadline.position == 0 {
		w.shard.scheduleDeadline(&w.deadline, maxRefusalDelay)
	}
}

func (w *sendWindow) dropAnswered() {
	for len(w.unanswered) > 0 && (w.unanswered[0].ack != nil || w.unanswered[0].isDone() || w.unanswered[0].refusalReported) {
		w.unanswered[0], w.unanswered = nil, w.unanswered[1:]
	}
}

func (w *sendWindow) handleDeadline() {
	for w.dropAnswered(); len(w.unanswered) > 0; w.dropAnswered() {
		if remaining := w.unanswered[0].queuedAt + w.shard.getRefusalDelay() - w.shard.now; remaining > 0 {
			w.shard.scheduleDeadline(&w.deadline, max(remaining, refusalCheckInterval))
			return
		}
		w.unanswered[0].reportRefusal()
	}
}
