package admission

import (
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// An owner's ordinary jobs may exceed its ordinary rate by ordinaryBurstMsPerSlot for each slot of a typical
	// owner, plus minBurstMs. Two such bursts fit into the slots that the peak leaves free on five owners.
	ordinaryBurstMsPerSlot = 16
	// ordinaryCatchUpMs is the time for which they may make up the owner's steady rate.
	ordinaryCatchUpMs = 250
	// ordinarySurgePercent of its established rate is ordinary for any owner.
	ordinarySurgePercent = 125
)

// CountOrdinary notes that an admitted job of costMs is within the ordinary rate.
func (a *Account) CountOrdinary(costMs int64) { a.throttle.ordinaryMs += costMs }

// HasExcessBacklog reports whether the owner's jobs beyond its ordinary rate alone fill its reserve.
func (a *Account) HasExcessBacklog(ownerSlots int64) bool {
	return a.ExcessCostMs >= ownerSlots*reserveCostMs
}

// ExceedsOrdinaryRate reports whether owner's next job should give way to others. The throttle alone
// tolerates bursts that fill every queue, and any rate that grows slowly.
func (a *Accounts) ExceedsOrdinaryRate(owner record.Owner, ownerSlots int64) bool {
	if a[owner].throttle.ordinaryMs < getOrdinaryBurstMs(ownerSlots) || a.isGeneralSurge((*throttle).getRecentMs) {
		return false
	}
	// Owners that surge alike share the wait.
	var percents [record.OwnerCount]int64
	for index := range a {
		percents[index] = a[index].throttle.getRecentMs() * 100 / max(a[index].throttle.establishedMs, 1)
	}
	ownPercent := percents[owner]
	slices.Sort(percents[:])
	return ownPercent > percents[record.OwnerCount/2]*ordinarySurgePercent/100
}

// drainOrdinary advances owner's bucket of ordinary cost by stepMs. An owner that adds no workers to the fleet has
// no claim on an equal share of it, and makes up only for gaps between commits.
func (a *Accounts) drainOrdinary(owner record.Owner, fleet Fleet, stepMs, gapMs int64) {
	t, catchUpMs := &a[owner].throttle, gapMs
	rateMs := max(t.establishedMs*ordinarySurgePercent/100, a.getHeadroomMs(owner, fleet))
	if !fleet.Withheld[owner] {
		rateMs, catchUpMs = max(rateMs, fleet.getEqualShareMs()), max(gapMs, ordinaryCatchUpMs)
	}
	t.ordinaryMs = t.drainBucket(min(t.ordinaryMs, 2*getOrdinaryBurstMs(fleet.OwnerSlots)), rateMs, stepMs, catchUpMs)
}

// updateEstablishedRate follows the steady rate, but beyond an equal share only into the capacity that the
// other owners leave.
func (a *Accounts) updateEstablishedRate(owner record.Owner, fleet Fleet, isSurge bool) {
	t := &a[owner].throttle
	if isSurge {
		t.establishedMs = t.steadyMs
	}
	t.establishedMs = min(t.steadyMs, max(t.establishedMs, fleet.getEqualShareMs(), a.getHeadroomMs(owner, fleet)))
}

// getHeadroomMs returns the cost per second that owner could have without using the headroom for bursts.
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
