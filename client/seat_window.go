package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// This file keeps the client's traffic with the seats within what its link and the log deliver.

const (
	// minWindowBytes take 2 s on the slowest supported link.
	minWindowBytes = 32 << 10
	// A window's content takes about minDrainTime and drainRoundTrips, and at most maxDrainTime.
	minDrainTime    = 2 * time.Second
	maxDrainTime    = 8 * time.Second
	drainRoundTrips = 6
	// proofBytes is about what one seat sends for a job.
	proofBytes = 4 << 10
)

// window admits minWindowBytes plus the bytes that were delivered in about the last drain time, and always one item.
// So it doubles in each round trip while deliveries are quick, and shrinks while there are none.
type window struct {
	pendingBytes int
	// deliveredBytes decays from deliveredAt on.
	deliveredBytes float64
	deliveredAt    time.Duration
}

func (w *window) getDeliveredBytes(c *Client) float64 {
	drainTime := min(minDrainTime+drainRoundTrips*c.roundTrip.get(), maxDrainTime)
	return w.deliveredBytes * math.Exp(-(c.getTime()-w.deliveredAt).Seconds()/drainTime.Seconds())
}

func (w *window) hasRoom(c *Client, itemBytes int) bool {
	return w.pendingBytes == 0 || float64(w.pendingBytes+itemBytes) <= minWindowBytes+w.getDeliveredBytes(c)
}

func (w *window) release(c *Client, itemBytes int, isDelivered bool) {
	if w.pendingBytes -= itemBytes; isDelivered {
		w.deliveredBytes, w.deliveredAt = w.getDeliveredBytes(c)+float64(itemBytes), c.getTime()
	}
}

// readWindow is the window of the reads that the client makes by itself, such as a restarted gateway's for its devices' heads.
type readWindow struct {
	// freed has mutex as its Locker, which guards window.
	freed sync.Cond
	mutex sync.Mutex
	window
}

// acquireReadWindow waits until a read of responseBytes fits, or until ctx ends. A read that outlasts rebaseTimeout leaves the window.
func (c *Client) acquireReadWindow(ctx context.Context, responseBytes int) (release func(isDelivered bool)) {
	w := &c.readWindow
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer context.AfterFunc(ctx, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.freed.Broadcast()
	})()
	for !w.hasRoom(c, responseBytes) && ctx.Err() == nil {
		w.freed.Wait()
	}
	w.pendingBytes += responseBytes
	w.freed.Signal() // The next read may fit too.
	timer := time.AfterFunc(rebaseTimeout+coldRoundTrips*c.roundTrip.get(), func() { c.releaseReadWindow(responseBytes, false) })
	return func(isDelivered bool) {
		if timer.Stop() {
			c.releaseReadWindow(responseBytes, isDelivered)
		}
	}
}

func (c *Client) releaseReadWindow(responseBytes int, isDelivered bool) {
	w := &c.readWindow
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.release(c, responseBytes, isDelivered)
	w.freed.Signal()
}

// sendWindow holds the jobs of one owner's devices in one shard, from a request to a seat until a worker has the input. Their deadlines
// may be running. The other jobs stay in their outboxes, unsigned. The shard's mutex guards it.
type sendWindow struct {
	window
	// devices wait for their turn.
	devices []*Device
	// refusedUntil is how long one seat's refusal counts as that of record.VoteQuorum.
	refusedUntil time.Duration
}

func (d *Device) getSendWindow() *sendWindow { return &d.shard.windows[d.id.Owner] }

func (h *Handle) getWindowBytes() int { return int(h.request.InputBytes) + proofBytes }

func (h *Handle) fitsWindow() bool {
	return h.device.getSendWindow().hasRoom(h.device.shard.client, h.getWindowBytes())
}

func (h *Handle) enterWindow() {
	if !h.isInWindow {
		h.isInWindow = true
		h.device.getSendWindow().pendingBytes += h.getWindowBytes()
	}
}

func (h *Handle) leaveWindow(isDelivered bool) {
	if h.isInWindow {
		h.isInWindow = false
		h.device.getSendWindow().release(h.device.shard.client, h.getWindowBytes(), isDelivered)
	}
}

// queueDevice puts a retry before the first tries, since a refused request may be in the log.
func (w *sendWindow) queueDevice(d *Device) {
	if d.awaitsTurn {
		return
	}
	index := len(w.devices)
	if d.attempt.backoffCount > 0 {
		index = slices.IndexFunc(append(w.devices, d), func(other *Device) bool { return other == d || other.attempt.backoffCount == 0 })
	}
	d.awaitsTurn, w.devices = true, slices.Insert(w.devices, index, d)
}

// serveDevices lets the waiting devices send one request each in turn.
func (w *sendWindow) serveDevices() {
	for len(w.devices) > 0 {
		d := w.devices[0]
		next := d.getNextRequest()
		if next != nil && !next.fitsWindow() {
			return
		}
		if w.devices[0], w.devices, d.awaitsTurn = nil, w.devices[1:], false; next != nil {
			d.sendNextRequest()
			d.sendRequests()
		}
	}
}
