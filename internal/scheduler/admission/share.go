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
	// A best-effort owner that has had less than behindPercent of its share certified has twice its weight.
	behindPercent = 95
	// penaltyDurationMs is how long an owner loses its guarantee.
	penaltyDurationMs = 60_000
	// maxFloodMs lets a backlog drain that has formed behind a slow seat.
	maxFloodMs = 10_000
	// One of a job's runs is at its own owner, and the rest are spread over all the others. So an owner needs
	// ownWorkerFactor times as much of its own workers as of another owner's, once weights decide its throughput.
	ownWorkerFactor = (record.OwnerCount - 1) / (record.VoteQuorum - 1)
	// penalizedDivisor shrinks a penalized owner's share, since its jobs may have to drain through few spare slots.
	penalizedDivisor = 8
)

// GetWorkerWeight returns the weight by which the workers of workerOwner give their slots to the runs of deviceOwner.
func (a *Accounts) GetWorkerWeight(deviceOwner, workerOwner record.Owner) uint32 {
	weight := a.Owners[deviceOwner].Weight
	if a.Owners[deviceOwner].GetClass() < priority.BestEffort {
		return uint32(weight)
	}
	if deviceOwner == workerOwner {
		weight *= ownWorkerFactor
	}
	if a.Owners[deviceOwner].isBehind {
		weight *= 2
	}
	return uint32(weight)
}

// Update divides capacity by the weights of the owners that keep their guarantee. It reports whether an owner has just lost that.
func (a *Accounts) Update(capacity Capacity) (hasNewPenalty bool) {
	a.Capacity = capacity
	a.updateSlowness()
	var totalWeight, guaranteedWeight int64
	a.certifiedMicros = 0
	var runCounts [record.OwnerCount]int64
	for index := range a.Owners {
		account := &a.Owners[index]
		totalWeight, a.certifiedMicros = totalWeight+account.Weight, a.certifiedMicros+account.certifiedMicros
		hasNewPenalty = hasNewPenalty || account.HasPenalty() && !account.isPenalized
		if account.isPenalized = account.HasPenalty(); !account.isPenalized {
			guaranteedWeight += account.Weight
			runCounts[index] = account.Open.JobCount * record.VoteQuorum
		}
	}
	for index := range a.Owners {
		account := &a.Owners[index]
		if account.totalWeight = guaranteedWeight; account.isPenalized {
			account.totalWeight = totalWeight * penalizedDivisor
		}
		account.rateMs, account.slots = account.computeShare(capacity.CostPerSecondMs), account.computeShare(capacity.Slots)
		account.fairSlots, account.isBehind = a.computeFairSlots(index, runCounts), account.certifiedMicros < account.computeShare(a.certifiedMicros)*behindPercent/100
	}
	return hasNewPenalty
}

// computeShare returns the owner's part of amount, rounded up.
func (a *Account) computeShare(amount int64) int64 {
	return amount*(a.Weight*1_000_000/a.totalWeight)/1_000_000 + 1
}

// computeFairSlots returns the slots that a weighted max-min division gives owner if it demands all, and each other
// owner its entry of runCounts.
func (a *Accounts) computeFairSlots(owner int, runCounts [record.OwnerCount]int64) int64 {
	spareSlots, totalWeight := a.Capacity.Slots, a.Owners[owner].Weight
	runCounts[owner] = 0
	for index, runCount := range runCounts {
		if runCount > 0 {
			totalWeight += a.Owners[index].Weight
		}
	}
	// Each pass settles the owners whose demand is within their part, which raises the parts of the rest.
	for previousWeight := int64(0); totalWeight != previousWeight; {
		previousWeight = totalWeight
		for index, runCount := range runCounts {
			if weight := a.Owners[index].Weight; runCount > 0 && runCount*totalWeight <= spareSlots*weight {
				spareSlots, totalWeight, runCounts[index] = spareSlots-runCount, totalWeight-weight, 0
			}
		}
	}
	return spareSlots * a.Owners[owner].Weight / totalWeight
}

func (a *Account) getBurstMicros() int64 { return a.rateMs*burstMs + minBurstCostMs*1000 }

// isWithinShare also requires that the owner's runs do not queue for its slots, since in an overload the admitted cost understates the demand.
func (a *Account) isWithinShare() bool {
	return a.backlogMicros <= a.getBurstMicros() && (!a.exceedsSlots(a.slots) || a.Open.CostMs*1000 <= a.getBurstMicros()/2+a.rateMs*burstMs)
}

// exceedsSlots allows half as many runs again, which are in transit.
func (a *Account) exceedsSlots(slots int64) bool {
	return 2*record.VoteQuorum*a.Open.JobCount > 3*slots
}

// GetClass returns the class of the owner's next job.
func (a *Account) GetClass() priority.Class {
	switch {
	case a.isPenalized:
		return priority.Penalized
	case a.IsSuspect:
	case a.isWithinShare():
		return priority.Guaranteed
	case !a.exceedsSlots(a.fairSlots):
		return priority.Borrowed
	}
	return priority.BestEffort
}

// ChargeJob counts a job against the share. Jobs of lower classes count too, so an owner that stays
// beyond its share has only those. It still gets its share of the slots, because workers serve each class by weight.
func (a *Account) ChargeJob(costMs int64) {
	a.backlogMicros = min(a.backlogMicros+costMs*1000, 2*a.getBurstMicros())
}

// CountLostInput adds a job that failed without its input. Many of those are a flood, since they only look like load to the others.
func (a *Account) CountLostInput(costMs int64) {
	if a.lostMicros += costMs * 1000; a.lostMicros > max(a.rateMs*1000, minBurstCostMs*1000/4, a.certifiedMicros/4) {
		a.Penalize()
	}
}

// advancePenalty penalizes a suspect that stays beyond its share: it takes the others' slots, and gives none.
func (a *Account) advancePenalty(stepMs int64) {
	a.penaltyMs = max(a.penaltyMs-stepMs, 0)
	if !a.IsSuspect || a.isWithinShare() {
		stepMs = -stepMs
	}
	if a.floodMs = min(max(a.floodMs+stepMs, 0), maxFloodMs); a.floodMs == maxFloodMs {
		a.Penalize()
	}
}

// Penalize takes the owner's guarantee for penaltyDurationMs.
func (a *Account) Penalize() { a.penaltyMs = penaltyDurationMs }

// HasPenalty reports whether the owner is a forger, or the time of a Penalize still runs.
func (a *Account) HasPenalty() bool { return a.IsForger || a.penaltyMs > 0 }
