package admission

import "github.com/kaldmark-port/tallyport/record"

const (
	// An owner's ordinary jobs may exceed its committed rate by ordinaryBurstMsPerSlot for each slot of a typical
	// owner, plus minBurstMs. Two such bursts fit into the slots that the peak leaves free on five owners.
	ordinaryBurstMsPerSlot = 16
	// ordinaryCatchUpMs is the time for which they may make up the owner's steady rate.
	ordinaryCatchUpMs = 250
	// withheldSurgePercent replaces surgeFactor for an owner in Fleet.Withheld.
	withheldSurgePercent = 125
)

// CountOrdinary notes that an admitted job of costMs does not give way to others.
func (a *Account) CountOrdinary(costMs int64) { a.throttle.ordinaryMs += costMs }

// ExceedsOrdinaryRate reports whether owner's next job should give way to others. The throttle alone
// tolerates bursts that fill every queue.
func (a *Accounts) ExceedsOrdinaryRate(owner record.Owner, ownerSlots int64) bool {
	return a[owner].throttle.ordinaryMs >= getOrdinaryBurstMs(ownerSlots) && !a.isGeneralSurge((*throttle).getRecentMs)
}

// drainOrdinary advances owner's bucket of ordinary cost by stepMs. An owner that adds no workers to the fleet has
// no claim on an equal share of it, and makes up only for gaps between commits.
func (a *Accounts) drainOrdinary(owner record.Owner, fleet Fleet, committedMs, stepMs, gapMs int64) {
	t, catchUpMs := &a[owner].throttle, max(gapMs, ordinaryCatchUpMs)
	if fleet.Withheld[owner] {
		committedMs, catchUpMs = max(t.steadyMs*withheldSurgePercent/100, a.getHeadroomMs(owner, fleet)), gapMs
	}
	t.ordinaryMs = t.drainBucket(min(t.ordinaryMs, 2*getOrdinaryBurstMs(fleet.OwnerSlots)), committedMs, stepMs, catchUpMs)
}

// getHeadroomMs returns the cost per second that owner could add without using the headroom for bursts.
func (a *Accounts) getHeadroomMs(owner record.Owner, fleet Fleet) int64 {
	rateMs := fleet.CostPerSecondMs*(targetPercent-headroomPercent)/100 + a[owner].throttle.getRecentMs()
	for index := range a {
		rateMs -= a[index].throttle.getRecentMs()
	}
	return rateMs
}

func getOrdinaryBurstMs(ownerSlots int64) int64 {
	return ownerSlots*ordinaryBurstMsPerSlot + minBurstMs
}
