package client

import (
	"math"
	"slices"
	"sort"
	"time"
)

// This file bounds the requests that a shard has in flight. Its methods are called with the shard's mutex held.

const (
	// A sendWindow is minSendWindow plus the acks of about the last targetAckDelay. So it doubles in each
	// round trip while acks are quick, and holds their delay near targetAckDelay if they are not. That is
	// above the delay which a seat's own window allows, so the seats decide the owners' shares. The
	// link's round trip is added to it.
	minSendWindow  = 128
	targetAckDelay = 500 * time.Millisecond
	// turnSize is how many requests a device sends before the next waiting device's turn.
	turnSize = 4
	// refusalCheckInterval batches the refusals that are due after maxRefusalDelay.
	refusalCheckInterval = 20 * time.Millisecond
)

// The refusals of a job that waits in its outbox.
var (
	refusalOfFullWindow = &hint{retryAfter: defaultRetryAfter, reason: "earlier jobs of this client still wait for their acks"}
	refusalOfBusyUplink = &hint{retryAfter: defaultRetryAfter, reason: "the uplink is busy with the inputs of earlier jobs"}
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
	uplink    uplinkWindow
	// devices wait for their turn.
	devices []*Device
	// resends holds the jobs that wait for the uplink although they were sent before, by firstSentAt. They may be
	// in the log, so they precede all devices.
	resends []*Handle
	// unanswered starts at the oldest job without an ack or a refusal. deadline is when that is due one.
	unanswered []*Handle
	deadline   deadline
}

// getRefusalDelay returns how long a job may lack an ack before its caller gets a refusal.
func (s *shard) getRefusalDelay() time.Duration { return maxRefusalDelay + s.client.roundTrip.get() }

func (w *sendWindow) isFull() bool { return w.sentCount >= minSendWindow+int(w.ackCount) }

// addAck takes an ack that came delay after its request was sent.
func (w *sendWindow) addAck(delay time.Duration) {
	w.uplink.ackDelay += (min(delay, w.shard.getRefusalDelay()) - w.uplink.ackDelay) / 16
	w.updateAckCount(1)
}

// updateAckCount averages over twice the delay if that is long, since a whole window can be acked in one burst.
func (w *sendWindow) updateAckCount(addedCount float64) {
	target := targetAckDelay + w.shard.client.roundTrip.get()
	now, period := w.shard.now, max(2*w.uplink.ackDelay, target).Seconds()
	w.ackCount = w.ackCount*math.Exp(-(now-w.decayedAt).Seconds()/period) + addedCount*target.Seconds()/period
	w.decayedAt = now
}

// mayBypassQueue reports whether a device may send a new request without waiting for its turn.
func (w *sendWindow) mayBypassQueue() bool {
	if w.sentCount == 0 {
		w.updateAckCount(0) // The acks before an idle time say nothing about the present.
	}
	return len(w.devices) == 0 && len(w.resends) == 0 && !w.isFull()
}

// maySend reports whether the request of h may be sent now. One that was sent before needs no turn: it
// may be in the log, and then its job needs the input.
func (w *sendWindow) maySend(h *Handle, hasTurn bool) bool {
	if h.firstSentAt == 0 {
		return (hasTurn && len(w.resends) == 0 || w.mayBypassQueue()) && w.uplink.hasRoomFor(&h.load)
	}
	return !h.load.needsRoom() || (len(w.resends) == 0 || h.firstSentAt <= w.resends[0].firstSentAt) && w.uplink.hasRoomFor(&h.load)
}

// queueDevice makes d wait until it may send its next request.
func (w *sendWindow) queueDevice(d *Device) {
	switch h := d.getNextRequest(); {
	case h == nil || h.firstSentAt == 0:
		if !d.awaitsTurn {
			d.awaitsTurn, w.devices = true, append(w.devices, d)
		}
	case !h.awaitsResend:
		index := sort.Search(len(w.resends), func(index int) bool { return w.resends[index].firstSentAt > h.firstSentAt })
		h.awaitsResend, w.resends = true, slices.Insert(w.resends, index, h)
	}
}

// serveDevices gives the free room to the resends, and then to the waiting devices in turn.
func (w *sendWindow) serveDevices() {
	for w.serveResends() && len(w.devices) > 0 && !w.isFull() {
		d := w.devices[0]
		if next := d.getNextRequest(); next != nil && !w.uplink.hasRoomFor(&next.load) {
			return
		}
		w.devices[0], w.devices, d.awaitsTurn = nil, w.devices[1:], false
		d.takeTurn()
	}
}

// serveResends reports whether none is left.
func (w *sendWindow) serveResends() bool {
	for len(w.resends) > 0 {
		h := w.resends[0]
		isNext := h.device.getNextRequest() == h
		if isNext && !w.uplink.hasRoomFor(&h.load) {
			return false
		}
		if w.resends[0], w.resends, h.awaitsResend = nil, w.resends[1:], false; isNext {
			h.device.takeTurn()
		} else {
			w.queueDevice(h.device)
		}
	}
	return true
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
