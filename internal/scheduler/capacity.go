package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// An owner's limit on open cost shrinks once its jobs run toleratedSlowdown times
	// longer than their cost, or wait toleratedDelayMs for their first vote.
	toleratedSlowdown = 2
	toleratedDelayMs  = 3000
	// slowRunMs is the delay of a single run from which a slowdown endangers the deadline.
	slowRunMs = 3500
	// lateInputFactor is how much more slowdown than other owners an owner with late inputs measures.
	lateInputFactor = 2
	// coldPercent applies until the speed is measured, slowFleetPercent while most jobs are overdue.
	coldPercent      = 15
	slowFleetPercent = 20
	// A fleet of at most smallOwnerSlots for each owner may be one machine, so its free slots prove nothing.
	smallOwnerSlots = 8
	// smallFleetCostMs, at three runs for each job, takes two cores 15 s.
	smallFleetCostMs = 10_000
)

// MeasureWork returns what request adds to the open work, which is nothing if it cannot run.
func MeasureWork(m *manifest.Manifest, request *record.Request) admission.Work {
	costMs, err := m.ComputeCostMs(request)
	if err != nil {
		return admission.Work{}
	}
	return admission.Work{JobCount: 1, CostMs: int64(costMs), InputBytes: int64(request.InputBytes)}
}

// getCapacity describes the fleet as it will be once pendingJobCount more jobs are assigned.
func (s *Scheduler) getCapacity(deviceOwner record.Owner, pendingJobCount int64) admission.Capacity {
	capacity := admission.Capacity{CostPercent: s.getCostPercent(deviceOwner, pendingJobCount)}
	capacity.OwnerSlots, capacity.SmallFleetLimitMs = s.ownerSlots, s.getSmallFleetLimitMs()
	if s.accounts[deviceOwner].IsThrottled() {
		// Only the throttle reads this field, which takes a sort.
		capacity.FreeSlots = s.getFreeSlots()
	}
	capacity.LacksSpareSlots = s.accounts[deviceOwner].HasExcessBacklog(s.ownerSlots) && s.classifyJob(deviceOwner) == classExcess && s.getFreeSlots() < 0
	if s.isSlowFor(deviceOwner) {
		for index := range s.manifest.Kernels {
			capacity.SlowCostMs = max(capacity.SlowCostMs, int64(s.manifest.Kernels[index].MaxCostMs))
		}
	}
	capacity.CertifiedPerSecond = s.owners[deviceOwner].certifiedRate.GetPerSecond()
	return capacity
}

// getSmallFleetLimitMs returns the limit on the open cost of a small fleet, or 0 for none. It applies while the
// speed is not measured or an honest owner measures a slowdown. With both it halves, so that a long job has
// time for a second run. isSlowFor reacts seconds later, because a run that is slowRunMs late must first finish.
func (s *Scheduler) getSmallFleetLimitMs() int64 {
	if s.ownerSlots > smallOwnerSlots {
		return 0
	}
	cold, slowCount := s.isCold(), 0
	for index := range s.owners {
		slowCount += countTrue(s.owners[index].standing.GetSlowdownPercent() > 100*toleratedSlowdown || cold && s.accounts[index].Stalled.JobCount > 0)
	}
	switch slow := slowCount > record.MaxFaultyOwners; {
	case cold && slow:
		return smallFleetCostMs / 2
	case cold || slow:
		return smallFleetCostMs
	}
	return 0
}

// isSlowFor reports whether runs take far longer than their cost, by deviceOwner's own jobs or by
// those of an honest owner. A slow log also looks like a slowdown, but its delay stays below slowRunMs.
// Until the speed is measured, overdue jobs are the only sign.
func (s *Scheduler) isSlowFor(deviceOwner record.Owner) bool {
	isSlow := func(owner record.Owner) bool {
		row := &s.owners[owner].standing
		return row.GetPeakDelayMs() > slowRunMs && row.GetSlowdownPercent() > 100*toleratedSlowdown && !s.hasLateInputs(owner)
	}
	slowCount := 0
	for owner := range record.Owner(record.OwnerCount) {
		slowCount += countTrue(isSlow(owner))
	}
	return isSlow(deviceOwner) || slowCount > record.MaxFaultyOwners || s.accounts.IsStalledWithOthers(deviceOwner) && s.isCold() ||
		s.accounts.IsStarved(s.ownerSlots)
}

// hasLateInputs reports whether deviceOwner's runs seem slow only because they wait for their inputs.
// All owners' jobs share the workers, so that is so if an honest owner now measures far less slowdown.
func (s *Scheduler) hasLateInputs(deviceOwner record.Owner) bool {
	slowdownPercent := s.owners[deviceOwner].standing.GetSlowdownPercent()
	if slowdownPercent <= 100*toleratedSlowdown {
		return false
	}
	fasterCount := 0
	for index := range s.owners {
		owner := &s.owners[index]
		otherPercent := owner.standing.GetSlowdownPercent()
		fasterCount += countTrue(owner.standing.IsWarm() && owner.certifiedRate.GetPerSecond() > 0 &&
			otherPercent <= 100*toleratedSlowdown && lateInputFactor*otherPercent <= slowdownPercent)
	}
	return fasterCount > record.MaxFaultyOwners
}

// getFreeSlots estimates the free slots as if each usable owner were as utilized as the median one.
func (s *Scheduler) getFreeSlots() int64 {
	var storage [record.OwnerCount]int64
	freeSlots := storage[:0]
	for index := range s.owners {
		if slots := s.owners[index].getUsableSlots(); slots > 0 {
			freeSlots = append(freeSlots, (slots-s.owners[index].fleet.runCount-s.owners[index].fleet.surplusRunCount)*s.ownerSlots/slots)
		}
	}
	if len(freeSlots) == 0 {
		return 0
	}
	slices.Sort(freeSlots)
	return freeSlots[len(freeSlots)/2] * int64(len(freeSlots))
}

// countSuspicions returns the number of rows in which owner is suspect.
func (s *Scheduler) countSuspicions(owner record.Owner) (suspicionCount int) {
	for index := range s.owners {
		suspicionCount += countTrue(s.owners[index].standing.IsSuspect(owner))
	}
	return suspicionCount
}

// classifyJob returns the class of deviceOwner's next job.
func (s *Scheduler) classifyJob(deviceOwner record.Owner) jobClass {
	class := classOrdinary
	if s.accounts.ExceedsOrdinaryRate(deviceOwner, s.ownerSlots) {
		class = classExcess
	} else if !s.owners[deviceOwner].silent && s.countSuspicions(deviceOwner) >= record.Quorum {
		class = classSuspect
	}
	if class != classOrdinary && !s.accounts.HasOwnersToProtect(deviceOwner, s.ownerSlots) {
		return classOrdinary
	}
	return class
}

// getFleet describes the fleet to the throttle. An owner's slots count up to twice the typical owner's,
// and not at all if an honest device owner suspects it. The measured slowdown is left out, because it
// includes the transfers of large inputs, which occupy no slot.
func (s *Scheduler) getFleet() admission.Fleet {
	var slotCount int64
	var withheld [record.OwnerCount]bool
	for owner := range record.Owner(record.OwnerCount) {
		if withheld[owner] = s.countSuspicions(owner) > record.MaxFaultyOwners || s.owners[owner].silent; !withheld[owner] {
			slotCount += min(s.owners[owner].getUsableSlots(), 2*s.ownerSlots)
		}
	}
	return admission.Fleet{OwnerSlots: s.ownerSlots, FreeSlots: s.getFreeSlots(), CostPerSecondMs: slotCount * 1000 / record.VoteQuorum, Withheld: withheld}
}

// getCostPercent scales the limit on open cost by what the log shows of the fleet's real speed.
func (s *Scheduler) getCostPercent(deviceOwner record.Owner, pendingJobCount int64) int64 {
	row, account := &s.owners[deviceOwner].standing, &s.accounts[deviceOwner]
	delayMs := max(row.GetRecentDelayMs(), toleratedDelayMs)
	percent := min(100*100*toleratedSlowdown/row.GetSlowdownPercent(), 100*toleratedDelayMs*toleratedDelayMs/(delayMs*delayMs))
	switch {
	case s.accounts.IsStalledWithOthers(deviceOwner):
		return min(percent, slowFleetPercent)
	case s.hasLateInputs(deviceOwner):
		return 100
	case percent == 100 && 4*account.Stalled.CostMs <= account.Open.CostMs && !s.hasLongQueues(pendingJobCount):
		// The open cost is mostly that of running jobs.
		return 2 * percent
	case s.isCold():
		return min(percent, coldPercent)
	}
	return percent
}

// isCold reports whether no device owner has yet measured the fleet's speed.
func (s *Scheduler) isCold() bool {
	for index := range s.owners {
		if s.owners[index].standing.IsWarm() {
			return false
		}
	}
	return true
}

// hasLongQueues reports whether the fleet has a quarter more runs than slots.
func (s *Scheduler) hasLongQueues(pendingJobCount int64) bool {
	runCount, slotCount := pendingJobCount*record.VoteQuorum, int64(0)
	for index := range s.owners {
		if slots := s.owners[index].getUsableSlots(); slots > 0 {
			runCount += s.owners[index].fleet.runCount + s.owners[index].fleet.surplusRunCount
			slotCount += slots
		}
	}
	return 4*runCount >= 5*slotCount
}
