package client

import (
	"math/rand/v2"
	"time"
)

const (
	// A timeout is timeoutMargin plus timeoutFactor times the latency estimate, or initialTimeout
	// before the first sample.
	timeoutMargin  = 30 * time.Millisecond
	timeoutFactor  = 2
	initialTimeout = 250 * time.Millisecond
	maxTimeout     = 5 * time.Second
	// decayTime is the time constant of an estimate's fastest fall.
	decayTime = time.Second
)

// latencyEstimate rises by a fifth on a larger sample and falls by a hundredth on a smaller one, but
// no faster than decayTime allows. So it follows the 95th percentile of rare samples, and the recent
// peak of frequent ones, and one outlier moves it little.
type latencyEstimate struct {
	// value is 0 before the first sample.
	value, updatedAt time.Duration
}

func (e *latencyEstimate) addSample(sample, now time.Duration) {
	sample = max(sample, time.Millisecond)
	switch {
	case e.value == 0:
		e.value = min(sample, time.Second)
	case sample > e.value:
		e.value = min(sample, e.value+e.value/5)
	default:
		e.value -= time.Duration(float64(e.value) * min(0.01, max(0, float64(now-e.updatedAt)/float64(decayTime))))
	}
	e.updatedAt = max(e.updatedAt, now)
}

func (e *latencyEstimate) computeTimeout() time.Duration {
	if e.value == 0 {
		return initialTimeout
	}
	return min(timeoutMargin+timeoutFactor*e.value, maxTimeout)
}

// budgetKind names a class of repeated work. Each has its own budget, so none starves another.
type budgetKind int

const (
	// budgetTimeouts is for resends after an ack timeout.
	budgetTimeouts budgetKind = iota
	// budgetRetries is for resends after a refusal.
	budgetRetries
	// budgetBusyRetries is a further one for the few devices that hold most of the waiting jobs.
	budgetBusyRetries
	// budgetHedges is for overdue collections.
	budgetHedges
	// budgetReoffers is for offering an input that its relay has confirmed.
	budgetReoffers
	budgetKindCount
)

// A budget holds budgetBurst tokens, and refills with time and with acks. So repeated work is a
// bounded share of useful work when everything is slow, and free for a client with few jobs.
const (
	budgetBurst           = 512
	budgetTokensPerSecond = 200
	budgetTokensPerAck    = 0.1
)

// budget is a token bucket. The zero value is full.
type budget struct {
	spent     float64
	ackCount  uint64
	updatedAt time.Duration
}

func (b *budget) takeToken(ackCount uint64, now time.Duration) bool {
	now = max(now, b.updatedAt)
	b.spent = max(0, b.spent-float64(ackCount-b.ackCount)*budgetTokensPerAck-(now-b.updatedAt).Seconds()*budgetTokensPerSecond)
	b.ackCount, b.updatedAt = ackCount, now
	if b.spent+1 > budgetBurst {
		return false
	}
	b.spent++
	return true
}

// addJitter returns a random duration from 1 to 1.5 times duration.
func addJitter(duration time.Duration) time.Duration { return duration + rand.N(duration/2+1) }
