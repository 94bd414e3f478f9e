package worker

import (
	"container/list"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file holds the uploads that precede their tasks. They occur without a relay, since a device may have its ack before the worker's seat has the job.

const (
	// earlyOfferTimeout is below a sender's stall timeout.
	earlyOfferTimeout = 500 * time.Millisecond
	// maxEarlyBytes bounds the waiting offers, each of which counts earlyOfferBytes and its inline input. Beyond it the oldest goes.
	maxEarlyBytes   = 32 << 20
	earlyOfferBytes = 512
	// maxEarlyConnectionBytes keeps the junk on one connection from displacing the offers of others.
	maxEarlyConnectionBytes = maxEarlyBytes / 16
)

// earlyOffers is guarded by worker.mutex.
type earlyOffers struct {
	queue      list.List // Of *reception, oldest first.
	byDigest   map[record.Digest][]*reception
	totalBytes int
	// connectionBytes is keyed by upload.Offer.ConnectionKey.
	connectionBytes map[any]int
}

func (w *worker) addEarlyOfferLocked(r *reception) {
	e, offer := &w.early, r.offer
	if w.seat == nil || offer.Mode == upload.StartAtOnce || e.connectionBytes[offer.ConnectionKey] >= maxEarlyConnectionBytes {
		w.finishReceptionLocked(r, upload.ErrUnknownJob)
		return
	}
	w.trimEarlyOffersLocked(maxEarlyBytes)
	e.chargeOffer(offer, 1)
	r.earlyElement, e.byDigest[offer.RequestDigest] = e.queue.PushBack(r), append(e.byDigest[offer.RequestDigest], r)
	r.earlyTimer = time.AfterFunc(earlyOfferTimeout, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if r.earlyElement != nil {
			w.finishReceptionLocked(r, upload.ErrUnknownJob)
		}
	})
}

// trimEarlyOffersLocked rejects the oldest offers until at most maxBytes are left.
func (w *worker) trimEarlyOffersLocked(maxBytes int) {
	for w.early.totalBytes > maxBytes {
		w.finishReceptionLocked(w.early.queue.Front().Value.(*reception), upload.ErrUnknownJob)
	}
}

// chargeOffer adds sign times the size of offer to the totals.
func (e *earlyOffers) chargeOffer(offer *upload.Offer, sign int) {
	byteCount := sign * earlyOfferBytes
	if offer.Inline != nil {
		byteCount += sign * offer.InputBytes
	}
	e.totalBytes += byteCount
	if e.connectionBytes[offer.ConnectionKey] += byteCount; e.connectionBytes[offer.ConnectionKey] == 0 {
		delete(e.connectionBytes, offer.ConnectionKey)
	}
}

// remove does nothing unless r is waiting.
func (e *earlyOffers) remove(r *reception) {
	if r.earlyElement == nil {
		return
	}
	e.queue.Remove(r.earlyElement)
	e.chargeOffer(r.offer, -1)
	r.earlyTimer.Stop()
	r.earlyElement = nil
	digest := r.offer.RequestDigest
	switch same := e.byDigest[digest]; {
	case len(same) == 1:
		delete(e.byDigest, digest)
	case same[0] == r:
		same[0], e.byDigest[digest] = nil, same[1:]
	default:
		e.byDigest[digest] = slices.DeleteFunc(same, func(other *reception) bool { return other == r })
	}
}

// takeOffers removes and returns the offers for requestDigest.
func (e *earlyOffers) takeOffers(requestDigest record.Digest) []*reception {
	offers := slices.Clone(e.byDigest[requestDigest])
	for _, r := range offers {
		e.remove(r)
	}
	return offers
}
