package admission

import (
	"sort"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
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
		account.rateMs = capacity.CostPerSecondMs*account.Share/divisor + 1
		account.slots = capacity.Slots*account.Share/divisor + 1
	}
	return hasNewPenalty
}

// computeFairRatesMs returns the weighted max-min division of the capacity for the next stepMs. Each owner gets at least
// its share. One that is penalized or lacks inputs gets no more, and takes nothing from the others.
func (a *Accounts) computeFairRatesMs(stepMs int64) (ratesMs [record.OwnerCount]int64) {
	var demandsMs [record.OwnerCount]int64
	spareMs, totalShare := a.Capacity.CostPerSecondMs, int64(0)
	for index := range a.Owners {
		account := &a.Owners[index]
		if ratesMs[index] = account.rateMs; account.isPenalized || account.LacksInputs() {
			continue
		}
		if demandsMs[index] = account.fairBacklogMicros/stepMs + 1; account.hasBacklog(Work{}) {
			demandsMs[index] = a.Capacity.CostPerSecondMs + 1
		}
		totalShare += account.Share
	}
	// Each pass settles the owners whose demand is within their part, which raises the parts of the rest.
	for previousShare := int64(0); totalShare != previousShare; {
		previousShare = totalShare
		for index, demandMs := range demandsMs {
			if demandMs == 0 {
				continue
			}
			partMs := spareMs * a.Owners[index].Share / totalShare
			if ratesMs[index] = max(ratesMs[index], partMs); demandMs <= partMs {
				spareMs, totalShare, demandsMs[index] = spareMs-demandMs, totalShare-a.Owners[index].Share, 0
			}
		}
	}
	return ratesMs
}

func (a *Account) getBurstMicros() int64 { return a.rateMs*burstMs + minBurstCostMs*1000 }

func (a *Account) getFairBurstMicros() int64 { return 2 * a.getBurstMicros() }

// GetClass returns the class of the owner's next job.
func (a *Account) GetClass() priority.Class { return a.getClassAfter(Work{}) }

func (a *Account) getClassAfter(pending Work) priority.Class {
	switch {
	case a.isPenalized:
		return priority.Penalized
	case a.hasBacklog(pending):
	case a.backlogMicros+pending.CostMs*1000 <= a.getBurstMicros():
		return priority.Guaranteed
	case a.fairBacklogMicros+pending.CostMs*1000 <= a.getFairBurstMicros() && !a.LacksInputs():
		return priority.Borrowed
	}
	return priority.BestEffort
}

// addPendingLoads adds the runs of pending to loads, each in the class that the log will give its job.
func (a *Account) addPendingLoads(loads *fleet.Loads, pending Work) {
	var added Work
	for added.JobCount < pending.JobCount {
		class, prefix := a.getClassAfter(added), pending
		if a.getClassAfter(pending) != class {
			jobCount := sort.Search(int(pending.JobCount), func(jobCount int) bool { return a.getClassAfter(pending.takeJobs(jobCount)) > class })
			prefix = pending.takeJobs(jobCount)
		}
		loads[class].Add(convertWork(prefix.Subtract(added)))
		added = prefix
	}
}

// hasBacklog reports whether the owner's jobs fill most of its reserve. Its admitted cost then understates its demand.
func (a *Account) hasBacklog(pending Work) bool {
	return countPoolMs(convertWork(a.Open.Add(pending).Subtract(a.Stalled)))/record.VoteQuorum > max(a.getReserveCostMs()*3/4, minBurstCostMs)
}

// ChargeJob counts a job against the share. Best-effort jobs count too, so an owner that stays
// beyond its share has only those. It still gets its share of the slots, because workers serve each class by weight.
func (a *Account) ChargeJob(costMs int64) {
	a.backlogMicros = min(a.backlogMicros+costMs*1000, 2*a.getBurstMicros())
	a.fairBacklogMicros = min(a.fairBacklogMicros+costMs*1000, 2*a.getFairBurstMicros())
}

// Penalize takes the owner's guarantee for penaltyDurationMs.
func (a *Account) Penalize() { a.penaltyMs = penaltyDurationMs }

// HasPenalty reports whether the time of the last Penalize still runs.
func (a *Account) HasPenalty() bool { return a.penaltyMs > 0 }
