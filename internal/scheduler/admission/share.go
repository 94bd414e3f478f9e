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
	// forgeryPenaltyDurationMs covers the time for which placement avoids a forger's workers.
	forgeryPenaltyDurationMs = 900_000
	// After maxFloodMs, workers promote a flood's runs, which then delay the owners that borrow.
	maxFloodMs = 10_000
	// One of a job's runs is at its own owner, and the rest are spread over all the others. So an owner needs
	// ownWorkerFactor times as much of its own workers as of another owner's, once weights decide its throughput.
	ownWorkerFactor = (record.OwnerCount - 1) / (record.VoteQuorum - 1)
	// penalizedDivisor shrinks a penalized owner's reserve and pool, since its jobs may have to drain through few spare slots.
	penalizedDivisor = 5
)

// getWeight returns the share less its loss, in hundredths.
func (a *Account) getWeight() int64 { return a.Share * a.Delivery.getKeptPercent() }

// GetWorkerWeight returns the weight by which the workers of workerOwner give their slots to the runs of deviceOwner.
func (a *Accounts) GetWorkerWeight(deviceOwner, workerOwner record.Owner) uint32 {
	weight := a.Owners[deviceOwner].getWeight()
	if deviceOwner == workerOwner && a.Owners[deviceOwner].GetClass() >= priority.BestEffort {
		weight *= ownWorkerFactor
	}
	return uint32(weight)
}

// SetSuspicion notes whether the owner's votes are missing now, and whether its seat's absence explains that.
func (a *Account) SetSuspicion(isSuspect, isAbsent bool) {
	a.isWithholding, a.isFlooding = isSuspect && !isAbsent, isSuspect && a.isFlooding
}

// DetectFlood marks an owner that withholds its votes and demands more than it may borrow. The next Update penalizes it.
// A seat that applies the log seconds late sends no votes either, and then its devices' backlog enters at other seats. So
// the demand must also exceed the share over the whole time for which placement has avoided the owner, or last for maxFloodMs.
func (a *Account) DetectFlood(isAvoided bool) {
	if !isAvoided {
		a.excessMicros = a.Open.CostMs * 1000
	} else if a.mayFlood() && (a.excessMicros > a.getBurstMicros() || a.floodMs >= maxFloodMs) {
		a.isFlooding = true
	}
}

func (a *Account) mayFlood() bool {
	return a.isWithholding && a.classifyDemand() == priority.BestEffort
}

// Update divides capacity by the weights of the owners that keep their guarantee. isForger marks those that the open
// jobs prove faulty. It reports whether an owner has just lost its guarantee.
func (a *Accounts) Update(capacity Capacity, isForger *[record.OwnerCount]bool) (hasNewPenalty bool) {
	a.Capacity = capacity
	a.isOversubscribed = capacity.SlowdownPercent >= oversubscribedPercent || a.isOversubscribed && capacity.MayShareCores()
	a.updateSlowdowns()
	var totalWeight, guaranteedWeight int64
	for index := range a.Owners {
		account := &a.Owners[index]
		totalWeight += account.getWeight()
		isPenalized := isForger[index] || account.isFlooding || account.HasPenalty()
		hasNewPenalty = hasNewPenalty || isPenalized && !account.isPenalized
		if account.isPenalized = isPenalized; !isPenalized {
			guaranteedWeight += account.getWeight()
		}
	}
	for index := range a.Owners {
		account, divisor := &a.Owners[index], guaranteedWeight
		if account.isPenalized {
			divisor = totalWeight * penalizedDivisor
		}
		account.rateMs = capacity.CostPerSecondMs*capacity.SlowdownPercent/account.slowdownPercent*account.getWeight()/divisor + 1
		account.slots = capacity.Slots*account.getWeight()/divisor + 1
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
		if account := &a.Owners[owner]; !account.isPenalized && !account.isWithholding && !account.LacksInputs() {
			runCounts[owner] = convertWork(account.Open.Subtract(account.Stalled).Add(query.getPending(owner))).RunCount
		}
	}
	return runCounts
}

// computeFairSlots returns the slots that a weighted max-min division gives owner if it demands all, and each other
// owner its entry of runCounts.
func (a *Accounts) computeFairSlots(owner int, runCounts [record.OwnerCount]int64) int64 {
	spareSlots, totalWeight := a.Capacity.Slots, a.Owners[owner].getWeight()
	runCounts[owner] = 0
	for index, runCount := range runCounts {
		if runCount > 0 {
			totalWeight += a.Owners[index].getWeight()
		}
	}
	// Each pass settles the owners whose demand is within their part, which raises the parts of the rest.
	for previousWeight := int64(0); totalWeight != previousWeight; {
		previousWeight = totalWeight
		for index, runCount := range runCounts {
			if weight := a.Owners[index].getWeight(); runCount > 0 && runCount*totalWeight <= spareSlots*weight {
				spareSlots, totalWeight, runCounts[index] = spareSlots-runCount, totalWeight-weight, 0
			}
		}
	}
	return spareSlots * a.Owners[owner].getWeight() / totalWeight
}

func (a *Account) getBurstMicros() int64 { return a.rateMs*burstMs + minBurstCostMs*1000 }

func (a *Account) getFairBurstMicros() int64 { return 2 * a.getBurstMicros() }

// GetClass returns the class of the owner's next job.
func (a *Account) GetClass() priority.Class {
	switch {
	case a.isPenalized:
		return priority.Penalized
	case a.isWithholding:
		return priority.BestEffort
	}
	return a.classifyDemand()
}

// classifyDemand returns the class that the owner's own traffic earns. Borrowing is bounded by open jobs as well as by cost,
// so that a flood of short jobs without inputs cannot hide the real load of that class from placement.
func (a *Account) classifyDemand() priority.Class {
	switch {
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
	a.excessMicros += costMs * 1000
}

// Penalize takes the owner's guarantee for penaltyDurationMs.
func (a *Account) Penalize() { a.penaltyMs = max(a.penaltyMs, penaltyDurationMs) }

// PenalizeForgery takes it for forgeryPenaltyDurationMs.
func (a *Account) PenalizeForgery() { a.penaltyMs = forgeryPenaltyDurationMs }

// HasPenalty reports whether the time of a Penalize or PenalizeForgery still runs.
func (a *Account) HasPenalty() bool { return a.penaltyMs > 0 }
