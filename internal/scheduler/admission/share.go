package admission

import (
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// An owner is within its share until its admitted cost is ahead of its rate by burstMs of that rate plus
	// minBurstCostMs. The latter covers random arrivals, whose excess does not shrink with the fleet.
	burstMs        = 250
	minBurstCostMs = 16_000
	// penaltyDurationMs is how long an owner loses its guarantee.
	penaltyDurationMs = 60_000
	// penalizedDivisor shrinks a penalized owner's reserve and pool, since its jobs may have to drain through few spare slots.
	penalizedDivisor = 5
)

// Update divides capacity by the shares of the owners that keep their guarantee. isSuspect marks those that
// withhold their part of the fleet. It reports whether an owner has just lost its guarantee.
func (a *Accounts) Update(capacity Capacity, isSuspect *[record.OwnerCount]bool) (hasNewPenalty bool) {
	a.Capacity = capacity
	a.isOversubscribed = capacity.SlowdownPercent >= oversubscribedPercent || a.isOversubscribed && capacity.MayShareCores()
	a.updateSlowdowns()
	var totalShare, guaranteedShare int64
	for index := range a.Owners {
		account := &a.Owners[index]
		totalShare += account.Share
		isPenalized := isSuspect[index] || account.HasPenalty()
		hasNewPenalty = hasNewPenalty || isPenalized && !account.isPenalized
		if account.isPenalized = isPenalized; !isPenalized {
			guaranteedShare += account.Share
		}
	}
	for index := range a.Owners {
		account, divisor := &a.Owners[index], guaranteedShare
		if account.isPenalized {
			divisor = totalShare * penalizedDivisor
		}
		account.rateMs = capacity.CostPerSecondMs*capacity.SlowdownPercent/account.slowdownPercent*account.Share/divisor + 1
		account.slots = capacity.Slots*account.Share/divisor + 1
	}
	runCounts := a.countRuns(new(Query))
	for index := range a.Owners {
		a.Owners[index].fairSlots = a.computeFairSlots(index, runCounts)
	}
	return hasNewPenalty
}

// countRuns returns each owner's demand for slots, with the pending work of query.
func (a *Accounts) countRuns(query *Query) (runCounts [record.OwnerCount]int64) {
	for owner := range record.Owner(record.OwnerCount) {
		if account := &a.Owners[owner]; !account.isPenalized && !account.LacksInputs() {
			runCounts[owner] = convertWork(account.Open.Subtract(account.Stalled).Add(query.getPending(owner))).RunCount
		}
	}
	return runCounts
}

// computeFairSlots returns the slots that a weighted max-min division gives owner if it demands all, and each other
// owner its entry of runCounts.
func (a *Accounts) computeFairSlots(owner int, runCounts [record.OwnerCount]int64) int64 {
	spareSlots, totalShare := a.Capacity.Slots, a.Owners[owner].Share
	runCounts[owner] = 0
	for index, runCount := range runCounts {
		if runCount > 0 {
			totalShare += a.Owners[index].Share
		}
	}
	// Each pass settles the owners whose demand is within their part, which raises the parts of the rest.
	for previousShare := int64(0); totalShare != previousShare; {
		previousShare = totalShare
		for index, runCount := range runCounts {
			if share := a.Owners[index].Share; runCount > 0 && runCount*totalShare <= spareSlots*share {
				spareSlots, totalShare, runCounts[index] = spareSlots-runCount, totalShare-share, 0
			}
		}
	}
	return spareSlots * a.Owners[owner].Share / totalShare
}

func (a *Account) getBurstMicros() int64 { return a.rateMs*burstMs + minBurstCostMs*1000 }

func (a *Account) getFairBurstMicros() int64 { return 2 * a.getBurstMicros() }

// GetClass returns the class of the owner's next job. Borrowing is bounded by open jobs as well as by cost, so that a flood of
// short jobs without inputs cannot hide the real load of that class from placement.
func (a *Account) GetClass() priority.Class {
	switch {
	case a.isPenalized:
		return priority.Penalized
	case a.hasBacklog():
	case a.backlogMicros <= a.getBurstMicros():
		return priority.Guaranteed
	case a.fairBacklogMicros <= a.getFairBurstMicros() && a.Open.JobCount-a.Stalled.JobCount <= a.fairSlots && !a.LacksInputs():
		return priority.Borrowed
	}
	return priority.BestEffort
}

// hasBacklog reports whether the owner's jobs fill most of its reserve. Its admitted cost then understates its demand.
func (a *Account) hasBacklog() bool {
	return countPoolMs(convertWork(a.Open.Subtract(a.Stalled)))/record.VoteQuorum > max(a.getReserveCostMs()*3/4, minBurstCostMs)
}

// ChargeJob counts a job against the share. Jobs of lower classes count too, so an owner that stays
// beyond its share has only those. It still gets its share of the slots, because workers serve each class by weight.
func (a *Account) ChargeJob(costMs int64) {
	a.backlogMicros = min(a.backlogMicros+costMs*1000, 2*a.getBurstMicros())
	a.fairBacklogMicros = min(a.fairBacklogMicros+costMs*1000, 2*a.getFairBurstMicros())
}

// Penalize takes the owner's guarantee for penaltyDurationMs.
func (a *Account) Penalize() { a.penaltyMs = penaltyDurationMs }

// HasPenalty reports whether the time of the last Penalize still runs.
func (a *Account) HasPenalty() bool { return a.penaltyMs > 0 }
