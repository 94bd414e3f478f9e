package sender

import (
	"cmp"
	"container/heap"
	"math"
	"time"
)

// timer is an entry of a timerHeap. Its target embeds it.
type timer struct {
	at time.Duration
	// position is the heap index plus 1, or 0 if the timer is not set.
	position int
	target   interface{ handleTimer(*Sender) }
}

func (t *timer) isSet() bool { return t.position != 0 }

type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(a, b int) bool { return h[a].at < h[b].at }

func (h timerHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].position, h[b].position = a+1, b+1
}

func (h *timerHeap) Push(item any) {
	*h = append(*h, item.(*timer))
	item.(*timer).position = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	(*h)[last], *h, item.position = nil, (*h)[:last], 0
	return item
}

func (h *timerHeap) schedule(t *timer, at time.Duration) {
	if t.at = at; t.isSet() {
		heap.Fix(h, t.position-1)
	} else {
		heap.Push(h, t)
	}
}

func (h *timerHeap) cancel(t *timer) {
	if t.isSet() {
		heap.Remove(h, t.position-1)
	}
}

// GetNextDeadline returns when HandleDeadlines is due, or 0 if it never is.
func (s *Sender) GetNextDeadline() time.Duration {
	if len(s.timers) == 0 {
		return 0
	}
	return s.timers[0].at
}

// HandleDeadlines acts on every timeout up to now.
func (s *Sender) HandleDeadlines(now time.Duration) {
	for s.now = now; len(s.timers) > 0 && s.timers[0].at <= now; {
		heap.Pop(&s.timers).(*timer).target.handleTimer(s)
	}
}

// addJitter returns a random duration from 1 to 1.5 times duration.
func (s *Sender) addJitter(duration time.Duration) time.Duration {
	return duration + time.Duration(s.random.Int64N(int64(duration)/2+1))
}

const (
	// initialRoundTrip applies until the first sample.
	initialRoundTrip = 50 * time.Millisecond
	maxRoundTrip     = 5 * time.Second
	// peakMemory is the time constant with which an estimate returns to its base.
	peakMemory = 10 * time.Second
)

// roundTripEstimate is the recent peak of the time in which relays answer. Samples are rare while all is well, so it falls with time.
type roundTripEstimate struct {
	// base is 0 before the first sample. excess is what the estimate had above it at peakAt.
	base, excess, peakAt time.Duration
}

func (e *roundTripEstimate) getBase() time.Duration { return cmp.Or(e.base, initialRoundTrip) }

func (e *roundTripEstimate) get(now time.Duration) time.Duration {
	return e.getBase() + time.Duration(float64(e.excess)*math.Exp(-(now-e.peakAt).Seconds()/peakMemory.Seconds()))
}

func (e *roundTripEstimate) addSample(now, sample time.Duration) {
	if sample = min(max(sample, 1), maxRoundTrip); e.base == 0 || sample < e.base {
		e.base = sample
	}
	e.base += (sample - e.base) / 16
	e.raiseTo(now, sample)
}

// lowerTo takes the duration of an exchange that needs at least a round trip. The only sample may be that of a handshake on a busy machine.
func (e *roundTripEstimate) lowerTo(limit time.Duration) { e.base = min(e.base, max(limit, 1)) }

func (e *roundTripEstimate) raiseTo(now, peak time.Duration) {
	if peak = min(peak, maxRoundTrip); peak > e.get(now) {
		e.excess, e.peakAt = peak-e.getBase(), now
	}
}
