package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// The workers of an owner whose seat is silent count until they have had no vote for votingTimeoutMs.
	votingTimeoutMs = 1000
	// An owner counts for at most maxOwnerSlotsFactor times the typical owner's slots, since it can run only one replica of each job.
	maxOwnerSlotsFactor = 2
)

// updateDerivedState finds the suspects, and divides the other owners' capacity into shares.
func (s *Scheduler) updateDerivedState() (hasNewPenalty bool) {
	s.standing.Update()
	ownerSlots := s.computeOwnerSlots()
	var sum fleet.Capacity
	var slowdownsPercent [record.OwnerCount]int64
	for owner := range record.Owner(record.OwnerCount) {
		group, account := &s.fleet.Groups[owner], &s.accounts.Owners[owner]
		account.Weight = int64(s.manifest.Owners[owner].GetShare()) * s.standing.GetKeptPercent(owner)
		account.IsSuspect, account.IsForger = s.standing.IsWidelySuspect(owner), s.standing.IsForger(owner)
		capacity := group.GetCapacity()
		capacity.LimitSlots(maxOwnerSlotsFactor * ownerSlots)
		if !account.IsSuspect && (!group.IsSilent || s.clock.nowMs-group.LastVoteMs < votingTimeoutMs) {
			sum.Add(capacity)
			slowdownsPercent[owner] = group.GetMeanSlowdownPercent()
		}
	}
	hasNewPenalty = s.accounts.Update(admission.Capacity{
		OwnerSlots: ownerSlots, Slots: sum.Slots, CostPerSecondMs: sum.GetCostPerSecondMs() / record.VoteQuorum,
		SlowdownPercent: standing.SelectConfirmed(slowdownsPercent),
	})
	for workerOwner := range record.Owner(record.OwnerCount) {
		for owner := range record.Owner(record.OwnerCount) {
			weight := &s.fleet.Groups[workerOwner].Weights[owner]
			if *weight = int64(s.accounts.GetWorkerWeight(owner, workerOwner)); s.accounts.Owners[owner].HasPenalty() {
				*weight = 1 // Its runs yield to all others.
			}
		}
	}
	return hasNewPenalty
}

// computeOwnerSlots returns the median of the usable slots, which two owners cannot move outside the range
// of the others. With only three owners left it is half the smallest.
func (s *Scheduler) computeOwnerSlots() int64 {
	var slots [record.OwnerCount]int64
	for index := range slots {
		slots[index] = s.fleet.Groups[index].GetUsableSlots()
	}
	slices.Sort(slots[:])
	return max(slots[record.OwnerCount/2], (slots[record.OwnerCount-record.VoteQuorum]+1)/2)
}

// GetOwnerSlots returns the slots of a typical owner, which two owners cannot move.
func (s *Scheduler) GetOwnerSlots() int64 { return s.accounts.Capacity.OwnerSlots }
