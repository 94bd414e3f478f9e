package worker

import (
	"container/list"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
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

// earlyOffers holds the offers that arrived before their task, because the own seat applied the commit
// later than others. When it is full the oldest goes, since an honest offer waits for milliseconds.
// It is guarded by worker.mutex.
type earlyOffers struct {
	queue           list.List // Of earlyOffer, oldest first.
	byDigest        map[record.Digest][]*list.Element
	totalBytes      int
	connectionBytes map[any]int // By upload.Offer.ConnectionKey.
	// timer is set for the oldest offer's deadline, or earlier.
	timer *time.Timer
}

type earlyOffer struct {
	*upload.Offer
	deadline time.Time
}

// add keeps offer. The caller holds lock, which expiry takes again.
func (e *earlyOffers) add(offer *upload.Offer, lock sync.Locker) {
	if e.connectionBytes[offer.ConnectionKey] >= maxEarlyConnectionBytes {
		offer.Finish(upload.ErrUnknownJob)
		return
	}
	for e.totalBytes >= maxEarlyBytes {
		e.rejectOldest()
	}
	if e.byDigest == nil {
		e.byDigest, e.connectionBytes = make(map[record.Digest][]*list.Element), make(map[any]int)
	}
	e.chargeOffer(offer, 1)
	element := e.queue.PushBack(earlyOffer{offer, time.Now().Add(earlyOfferTimeout)})
	e.byDigest[offer.RequestDigest] = append(e.byDigest[offer.RequestDigest], element)
	if e.timer == nil {
		e.timer = time.AfterFunc(earlyOfferTimeout, func() {
			lock.Lock()
			defer lock.Unlock()
			e.rejectExpired()
		})
	}
}

// chargeOffer adds sign times the size of offer to the totals.
func (e *earlyOffers) chargeOffer(offer *upload.Offer, sign int) {
	byteCount := earlyOfferBytes
	if offer.Inline != nil {
		byteCount += offer.InputBytes
	}
	e.totalBytes += sign * byteCount
	if e.connectionBytes[offer.ConnectionKey] += sign * byteCount; e.connectionBytes[offer.ConnectionKey] == 0 {
		delete(e.connectionBytes, offer.ConnectionKey)
	}
}

func (e *earlyOffers) removeElement(element *list.Element) *upload.Offer {
	offer := e.queue.Remove(element).(earlyOffer).Offer
	e.chargeOffer(offer, -1)
	return offer
}

// appendAndRemove moves the offers for requestDigest to offers.
func (e *earlyOffers) appendAndRemove(offers []*upload.Offer, requestDigest record.Digest) []*upload.Offer {
	for _, element := range e.byDigest[requestDigest] {
		offers = append(offers, e.removeElement(element))
	}
	delete(e.byDigest, requestDigest)
	return offers
}

func (e *earlyOffers) rejectOldest() {
	offer := e.removeElement(e.queue.Front())
	if rest := e.byDigest[offer.RequestDigest][1:]; len(rest) > 0 {
		e.byDigest[offer.RequestDigest] = rest
	} else {
		delete(e.byDigest, offer.RequestDigest)
	}
	offer.Finish(upload.ErrUnknownJob)
}

func (e *earlyOffers) rejectExpired() {
	for e.queue.Len() > 0 {
		if remaining := time.Until(e.queue.Front().Value.(earlyOffer).deadline); remaining > 0 {
			e.timer.Reset(remaining)
			return
		}
		e.rejectOldest()
	}
	e.timer = nil
}

func (e *earlyOffers) rejectAll() {
	for e.queue.Len() > 0 {
		e.rejectOldest()
	}
}
