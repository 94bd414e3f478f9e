package transport

import (
	"cmp"
	"slices"
	"time"
)

const (
	// rankStepBytes is the resolution at which anonymous charges are compared. A device authenticates below it.
	rankStepBytes = 256 << 10
	// authenticationPeriod is how long a device on the slowest supported link may take to authenticate.
	authenticationPeriod = 5 * time.Second

	// evictionSampleSize is the number of an account's connections among which the least recently active is evicted.
	evictionSampleSize = 64
)

// selectAnonymousLocked considers the connections with the highest charge, of the sources with the highest
// charge. It returns the oldest if that has had time to authenticate, and otherwise the median by age. So
// at any arrival rate the older half can finish, and a new connection outlasts half as many arrivals as fit.
func (l *limiter) selectAnonymousLocked() *Lease {
	candidates := append(l.candidates, l.anonymous[0])
	for _, lease := range l.anonymous[1:] {
		order := cmp.Or(
			cmp.Compare(lease.group.chargedBytes/rankStepBytes, candidates[0].group.chargedBytes/rankStepBytes),
			cmp.Compare(lease.chargedBytes/rankStepBytes, candidates[0].chargedBytes/rankStepBytes))
		if order > 0 {
			candidates = slices.Delete(candidates, 0, len(candidates))
		}
		if order >= 0 {
			candidates = append(candidates, lease)
		}
	}
	victim := candidates[0]
	if time.Since(victim.acceptedAt) < authenticationPeriod {
		candidates = retainMajority(candidates)
		victim = candidates[(len(candidates)-1)/2]
	}
	l.candidates = slices.Delete(candidates, 0, len(candidates))
	return victim
}

// retainMajority keeps either the connections that have been answered or the others, whichever are more.
// A flood of empty connections therefore evicts no client that has started its handshake.
func retainMajority(leases []*Lease) []*Lease {
	answeredCount := 0
	for _, lease := range leases {
		if lease.isAnswered.Load() {
			answeredCount++
		}
	}
	retainsAnswered := 2*answeredCount > len(leases)
	return slices.DeleteFunc(leases, func(lease *Lease) bool { return lease.isAnswered.Load() != retainsAnswered })
}

// selectInactive returns a long inactive connection.
func (g *group) selectInactive() *Lease {
	return selectFromSample(g.leases, func(lease *Lease) float64 { return -float64(lease.lastActive.Load()) })
}

// selectLargest returns a connection with a large excess. weighsAge is for AccountShared, which a gateway's
// new connection passes through with its whole backlog, beside the connections of rivals.
func (g *group) selectLargest(weighsAge bool) *Lease {
	return selectFromSample(g.largeLeases, func(lease *Lease) float64 {
		if weighsAge {
			return float64(lease.getExcessLocked()) * float64(time.Since(lease.acceptedAt)+1)
		}
		return float64(lease.getExcessLocked())
	})
}

// selectFromSample returns the lease with the highest score among evictionSampleSize of leases.
func selectFromSample(leases map[*Lease]struct{}, getScore func(*Lease) float64) (victim *Lease) {
	sampleCount := 0
	for lease := range leases { // The iteration starts at a random element.
		if victim == nil || getScore(lease) > getScore(victim) {
			victim = lease
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	return victim
}
