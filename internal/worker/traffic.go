package worker

import (
	"errors"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

// This file tells the seat what moves over the worker's link.

// trafficBatchDelay lets the events of one job share a frame.
const trafficBatchDelay = 3 * time.Millisecond

// trafficReporter is guarded by worker.mutex.
type trafficReporter struct {
	next seatlink.Traffic
	// receivedBytes and sentBytes are the totals at the last message.
	receivedBytes, sentBytes               uint64
	isHeartbeatScheduled, isFlushScheduled bool
}

// scheduleHeartbeatLocked keeps one timer running while the worker has tasks.
func (w *worker) scheduleHeartbeatLocked() {
	if w.traffic.isHeartbeatScheduled || len(w.tasks) == 0 {
		return
	}
	w.traffic.isHeartbeatScheduled = true
	time.AfterFunc(seatlink.HeartbeatInterval, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.traffic.isHeartbeatScheduled = false
		for _, t := range w.tasks {
			w.reportInputLocked(t)
			w.reportRetriedFaultLocked(t)
			w.feedDeferredReplicasLocked(t)
			w.reviewOfferLocked(t)
		}
		w.reviewSlotsLocked()
		w.sendTrafficLocked()
		w.scheduleHeartbeatLocked()
	})
}

// scheduleFlushLocked follows each new event.
func (w *worker) scheduleFlushLocked() {
	switch next := &w.traffic.next; {
	case max(len(next.Arrivals), len(next.Deliveries)) == seatlink.MaxTrafficEvents:
		w.sendTrafficLocked()
	case !w.traffic.isFlushScheduled:
		w.traffic.isFlushScheduled = true
		time.AfterFunc(trafficBatchDelay, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.traffic.isFlushScheduled = false
			w.sendTrafficLocked()
		})
	}
}

func (w *worker) sendTrafficLocked() {
	next, receivedBytes, sentBytes := &w.traffic.next, w.Counters.inputBytesReceived.Load(), w.node.GetSentBytes()
	next.ReceivedBytes, next.SentBytes = receivedBytes-w.traffic.receivedBytes, sentBytes-w.traffic.sentBytes
	w.traffic.receivedBytes, w.traffic.sentBytes = receivedBytes, sentBytes
	for offer, r := range w.receptions {
		if r.task != nil && !r.isSuspended {
			next.IncomingBytes += uint64(offer.InputBytes)
		}
	}
	if w.seat != nil {
		seatlink.Send(w.seat, next, 256)
	}
	*next = seatlink.Traffic{Arrivals: next.Arrivals[:0], Deliveries: next.Deliveries[:0]}
}

// reportDeliveryLocked reports the end of a relay's push, which err describes.
func (w *worker) reportDeliveryLocked(t *task, p *push, err error) {
	lag := t.getLag(p)
	delivery := seatlink.Delivery{RequestDigest: t.RequestDigest, Replica: p.replica.Worker, LagMicroseconds: uint32(lag.Microseconds())}
	switch {
	case errors.Is(err, upload.ErrUnreachable) || errors.Is(err, upload.ErrStalled):
		delivery.Result = seatlink.DeliveryFailed
	case p.transfer != nil && (err == nil || t.ended && t.input != nil):
		delivery.Result = seatlink.DeliveryDirect
		w.chains.RecordLag(p.replica.Worker.Owner, t.getInputBytes(), lag)
	}
	w.traffic.next.Deliveries = append(w.traffic.next.Deliveries, delivery)
	w.scheduleFlushLocked()
}

func (w *worker) setLinkStateLocked(state seatlink.LinkState) {
	if state == seatlink.LinkUnreachable && w.linkState != state {
		go w.Logger.Warn("devices cannot reach this worker; check advertised_address and the firewall", "address", w.config.AdvertisedAddress)
	}
	if state == seatlink.LinkSlow && w.linkState != state {
		w.abortUploadsLocked()
	}
	w.linkState = state
}

// abortUploadsLocked makes devices upload to the replicas, since they cannot tell a slow worker from a slow uplink.
// It closes their connections, because a status would not remove the bytes that are queued on the link.
func (w *worker) abortUploadsLocked() {
	for offer, r := range w.receptions {
		if offer.IsDeviceStream() && !r.isComplete && r.isRepeatable() {
			go offer.CloseConnection()
		}
	}
}

// isRepeatable is false for an upload that began while the link was healthy. Its device is slow, and could not repeat it in time.
func (r *reception) isRepeatable() bool {
	const maxAge = 2 * time.Second
	return time.Since(r.offeredAt) < maxAge
}
