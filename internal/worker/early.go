package worker

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// earlyOfferTimeout is how long an offer waits for its task. It is below a sender's stall timeout.
	earlyOfferTimeout = 500 * time.Millisecond
	// maxEarlyOffers bounds the waiting inline inputs to 32 MiB.
	maxEarlyOffers = 1024
)

// earlyOffers holds the offers that arrived before their task, because the own seat applied the commit
// later than others. When it is full the oldest goes: an honest offer waits for milliseconds, so junk
// cannot keep it out. It is guarded by worker.mutex.
type earlyOffers struct {
	queue    list.List // Of earlyOffer, oldest first.
	byDigest map[record.Digest][]*list.Element
	// timer is set for the oldest offer's deadline, or earlier.
	timer *time.Timer
}

type earlyOffer struct {
	*upload.Offer
	deadline time.Time
}

// add keeps offer. The caller holds lock, which expiry takes again.
func (e *earlyOffers) add(offer *upload.Offer, lock sync.Locker) {
	if e.queue.Len() >= maxEarlyOffers {
		e.rejectOldest()
	}
	if e.byDigest == nil {
		e.byDigest = make(map[record.Digest][]*list.Element)
	}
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

// appendAndRemove moves the offers for requestDigest to offers.
func (e *earlyOffers) appendAndRemove(offers []*upload.Offer, requestDigest record.Digest) []*upload.Offer {
	for _, element := range e.byDigest[requestDigest] {
		offers = append(offers, e.queue.Remove(element).(earlyOffer).Offer)
	}
	delete(e.byDigest, requestDigest)
	return offers
}

func (e *earlyOffers) rejectOldest() {
	offer := e.queue.Remove(e.queue.Front()).(earlyOffer)
	if rest := slices.Delete(e.byDigest[offer.RequestDigest], 0, 1); len(rest) > 0 {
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
