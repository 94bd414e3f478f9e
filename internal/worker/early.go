package worker

import (
	"container/list"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/quota"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// earlyOfferTimeout is how long an offer waits for its task. It is below a sender's stall timeout.
	earlyOfferTimeout = 500 * time.Millisecond
	// maxEarlyBytes bounds the waiting offers, each of which counts earlyOfferBytes and its inline input.
	maxEarlyBytes   = 32 << 20
	earlyOfferBytes = 512
	// maxEarlyConnectionBytes keeps the junk on one connection from displacing the offers of others.
	maxEarlyConnectionBytes = maxEarlyBytes / 16
)

// earlyOffers holds the offers that arrived before their task. When it is full the oldest goes, since an
// honest offer waits for milliseconds. It is guarded by worker.mutex.
type earlyOffers struct {
	queue      list.List // Of earlyOffer, oldest first.
	byDigest   map[record.Digest][]*reception
	totalBytes int
	charges    map[any]earlyCharge // By upload.Offer.ConnectionKey.
	// timer is set for the oldest offer's deadline, or earlier.
	timer *time.Timer
}

type earlyOffer struct {
	*reception
	deadline time.Time
}

// earlyCharge is what the waiting offers of one connection hold. Inputs on credit are also in the input memory.
type earlyCharge struct{ queuedBytes, creditBytes int }

// addEarlyOfferLocked keeps r until its task comes. An input on credit arrives meanwhile.
func (w *worker) addEarlyOfferLocked(r *reception) {
	e, offer := &w.early, r.offer
	charge := e.charges[offer.ConnectionKey]
	if w.seat == nil || charge.queuedBytes >= maxEarlyConnectionBytes {
		w.finishReceptionLocked(r, upload.ErrUnknownJob)
		return
	}
	if offer.Mode == upload.StartOnCredit && r.buffer == nil {
		isCovered := offer.InputBytes <= upload.CreditBytes-charge.creditBytes
		if !isCovered || !w.allocateBufferLocked(r, quota.Account(offer.GetCreditOwner())) || !offer.Prefetch(r.buffer) {
			w.finishReceptionLocked(r, upload.ErrNoRoom)
			return
		}
	}
	for e.totalBytes >= maxEarlyBytes {
		w.rejectOldestOfferLocked()
	}
	if e.byDigest == nil {
		e.byDigest, e.charges = make(map[record.Digest][]*reception), make(map[any]earlyCharge)
	}
	e.chargeOffer(offer, 1)
	r.earlyElement = e.queue.PushBack(earlyOffer{r, time.Now().Add(earlyOfferTimeout)})
	e.byDigest[offer.RequestDigest] = append(e.byDigest[offer.RequestDigest], r)
	if e.timer == nil {
		e.timer = time.AfterFunc(earlyOfferTimeout, w.rejectExpiredOffers)
	}
}

// chargeOffer adds sign times the size of offer to the totals.
func (e *earlyOffers) chargeOffer(offer *upload.Offer, sign int) {
	charge, queuedBytes := e.charges[offer.ConnectionKey], earlyOfferBytes
	if offer.Inline != nil {
		queuedBytes += offer.InputBytes
	} else if offer.Mode == upload.StartOnCredit {
		charge.creditBytes += sign * offer.InputBytes
	}
	e.totalBytes += sign * queuedBytes
	if charge.queuedBytes += sign * queuedBytes; charge.queuedBytes == 0 {
		delete(e.charges, offer.ConnectionKey)
	} else {
		e.charges[offer.ConnectionKey] = charge
	}
}

// remove does nothing unless r is waiting.
func (e *earlyOffers) remove(r *reception) {
	if r.earlyElement == nil {
		return
	}
	e.queue.Remove(r.earlyElement)
	e.chargeOffer(r.offer, -1)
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

// appendAndRemove moves the offers for requestDigest to offers.
func (e *earlyOffers) appendAndRemove(offers []*reception, requestDigest record.Digest) []*reception {
	for len(e.byDigest[requestDigest]) > 0 {
		offers = append(offers, e.byDigest[requestDigest][0])
		e.remove(offers[len(offers)-1])
	}
	return offers
}

func (w *worker) rejectOldestOfferLocked() {
	w.finishReceptionLocked(w.early.queue.Front().Value.(earlyOffer).reception, upload.ErrUnknownJob)
}

func (w *worker) rejectExpiredOffers() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.early.queue.Len() > 0 {
		if remaining := time.Until(w.early.queue.Front().Value.(earlyOffer).deadline); remaining > 0 {
			w.early.timer.Reset(remaining)
			return
		}
		w.rejectOldestOfferLocked()
	}
	w.early.timer = nil
}

func (w *worker) rejectEarlyOffersLocked() {
	for w.early.queue.Len() > 0 {
		w.rejectOldestOfferLocked()
	}
}
