package admission

import (
	"math"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// A worker cannot tell a slow machine from a run whose cost is too low. So the slowdown that workers declare limits an
// owner's reserve only as far as that owner's jobs, or those of more owners than can be faulty, have been as slow.

// An observation is a lower bound. From conclusiveSlowdownPercent, it confirms whatever the workers declare.
const conclusiveSlowdownPercent = 300

// ObserveSlowdown notes that one of the owner's jobs has run for slowdownPercent of its cost without a vote.
func (a *Account) ObserveSlowdown(slowdownPercent int64) {
	a.observedSlowdownPercent = max(a.observedSlowdownPercent, min(slowdownPercent, math.MaxUint16))
}

// decaySlowdown applies for each certified job, and for each second without an open job.
func (a *Account) decaySlowdown() {
	a.observedSlowdownPercent -= a.observedSlowdownPercent / certifiedWindowSeconds
}

// CodeSlowdowns lists the observed slowdowns.
func (a *Accounts) CodeSlowdowns(c *codec.Codec) {
	for index := range a.Owners {
		c.Int64(&a.Owners[index].observedSlowdownPercent)
	}
}

// updateSlowdowns derives each account's slowdownPercent.
func (a *Accounts) updateSlowdowns() {
	var observedPercents [record.OwnerCount]int64
	for index := range a.Owners {
		observedPercents[index] = a.Owners[index].observedSlowdownPercent
	}
	confirmedPercent := fleet.SelectConfirmed(observedPercents)
	for index, observedPercent := range observedPercents {
		percent := max(observedPercent, confirmedPercent, toleratedSlowdownPercent)
		if percent >= conclusiveSlowdownPercent || percent > a.Capacity.SlowdownPercent {
			percent = a.Capacity.SlowdownPercent
		}
		a.Owners[index].slowdownPercent = percent
	}
}
