package scheduler

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// The workers of an owner whose seat is silent count until they have had no vote for votingTimeoutMs.
const votingTimeoutMs = 1000

// applyStanding updates the derived state, and applies its changes to the open jobs.
func (s *Scheduler) applyStanding() {
	wasExcluded := s.isExcluded
	for owner := range record.Owner(record.OwnerCount) {
		s.accounts.Owners[owner].DetectFlood(wasExcluded[owner] || s.jobs.isWidelyAvoided(owner))
	}
	if s.updateDerivedState() {
		s.jobs.demotePenalizedJobs()
	}
	for owner := range record.Owner(record.OwnerCount) {
		if s.isExcluded[owner] && !wasExcluded[owner] {
			s.jobs.hedgeSuspectRuns(owner)
		}
	}
}

// updateDerivedState turns scores into expected delays and suspects, and divides the remaining owners' capacity into shares.
// An owner's workers do not count if most rows, and so two honest ones, hold it suspect.
func (s *Scheduler) updateDerivedState() (hasNewPenalty bool) {
	var isSilent [record.OwnerCount]bool
	for index := range s.fleet {
		isSilent[index] = s.fleet[index].IsSilent && s.clock.nowMs-s.fleet[index].LastVoteMs >= votingTimeoutMs
	}
	isForger := s.jobs.disputes.markForgers()
	for index := range s.standings {
		s.standings[index].IsForger = isForger
		s.standings[index].Update(&isSilent)
		for _, kernel := range s.jobs.userKernels {
			kernel.standings[index].Update(&isSilent)
		}
	}
	for owner := range record.Owner(record.OwnerCount) {
		rowCount := 0
		for index := range s.standings {
			rowCount += countTrue(s.standings[index].IsSuspect(owner))
		}
		isSuspect := rowCount > record.OwnerCount/2
		s.isExcluded[owner] = isSilent[owner] || isSuspect
		s.accounts.Owners[owner].SetSuspicion(isSuspect, s.jobs.isAbsent(owner))
	}
	s.jobs.confirmedDelays.Update(&s.fleet)
	return s.accounts.Update(s.measureCapacity((*fleet.Group).GetCapacity), &isForger)
}

// capacityGetter selects all of an owner's workers, or some.
type capacityGetter func(*fleet.Group) fleet.Capacity

func (s *Scheduler) measureCapacity(getCapacity capacityGetter) admission.Capacity {
	ownerSlots := s.computeOwnerSlots(getCapacity)
	sum := s.sumCapacity(ownerSlots, getCapacity)
	return admission.Capacity{
		OwnerSlots: ownerSlots, Slots: sum.Slots, SlowdownPercent: sum.GetSlowdownPercent(), CostPerSecondMs: sum.GetCostPerSecondMs() / record.VoteQuorum,
	}
}

// computeOwnerSlots returns the median of the usable slots, which two owners cannot move outside the range
// of the others. With only three owners left it is half the smallest.
func (s *Scheduler) computeOwnerSlots(getCapacity capacityGetter) int64 {
	var slots [record.OwnerCount]int64
	for index := range s.fleet {
		if !s.fleet[index].IsSilent {
			slots[index] = getCapacity(&s.fleet[index]).Slots
		}
	}
	slices.Sort(slots[:])
	return max(slots[record.OwnerCount/2], (slots[record.OwnerCount-record.VoteQuorum]+1)/2)
}

// An owner counts for at most maxOwnerSlotsFactor times the typical owner's slots, since it can run only one replica of each job.
const maxOwnerSlotsFactor = 2

func (s *Scheduler) sumCapacity(ownerSlots int64, getCapacity capacityGetter) (sum fleet.Capacity) {
	for index := range s.fleet {
		if !s.isExcluded[index] {
			capacity := getCapacity(&s.fleet[index])
			capacity.LimitSlots(maxOwnerSlotsFactor * ownerSlots)
			sum.Add(&capacity)
		}
	}
	return sum
}

// checkQuota takes the digest of a user's kernel, or nil.
func (s *Scheduler) checkQuota(query admission.Query, request *record.Request, kernelDigest *record.Digest) (retryAfterMs uint32, admitted bool) {
	if slices.Contains(s.departingOwners, query.Owner) {
		return departureRetryAfterMs, false
	}
	if retryAfterMs, admitted = s.checkOutputQuota(request); !admitted {
		return retryAfterMs, false
	}
	query.Loads, query.GapMs = s.sumCapacity(s.GetOwnerSlots(), (*fleet.Group).GetCapacity).Loads, s.clock.gapMs
	retryAfterMs, admitted = s.accounts.Check(&query)
	if admitted && kernelDigest != nil {
		capacity := s.measureOfferedCapacity(kernelDigest)
		// Without OwnerSlots the job cannot run, and applySubmission says why.
		if capacity.OwnerSlots > 0 && capacity.Slots < s.accounts.Capacity.Slots {
			retryAfterMs, admitted = s.accounts.CheckSubset(query, capacity, s.sumSharedUsages(kernelDigest))
			if admitted && (s.hasDominantOwner(kernelDigest, capacity) || s.hasPartialOverlap(kernelDigest)) {
				return s.checkOfferingOwners(query, kernelDigest, capacity.OwnerSlots)
			}
		}
	}
	return retryAfterMs, admitted
}

// hasDominantOwner reports whether capacity, that of the kernel with digest, counts more slots of one owner than one run of each job can use.
func (s *Scheduler) hasDominantOwner(digest *record.Digest, capacity admission.Capacity) bool {
	var maxSlots int64
	for index := range s.fleet {
		if !s.isExcluded[index] {
			maxSlots = max(maxSlots, s.fleet[index].GetOfferedCapacity(digest).Slots)
		}
	}
	return record.VoteQuorum*min(maxSlots, maxOwnerSlotsFactor*capacity.OwnerSlots) > capacity.Slots
}

// hasPartialOverlap reports whether a kernel with open jobs has some of its slots, but not all, on the workers that offer digest.
// A kernel on the whole fleet does not count, since placement moves its runs off any full queue.
func (s *Scheduler) hasPartialOverlap(digest *record.Digest) bool {
	return slices.ContainsFunc(s.jobs.userKernels, func(kernel *userKernel) bool {
		if !kernel.hasOpenJobs() || s.measureOfferedCapacity(&kernel.digest).Slots >= s.accounts.Capacity.Slots {
			return false
		}
		percent := s.computeSharedPercent(digest, &kernel.digest)
		return percent > 0 && percent < 100
	})
}

// checkOfferingOwners admits a job if record.VoteQuorum owners each have room for a run on their workers that offer the
// kernel with digest. A sum over the owners hides a full queue at one that the job cannot avoid.
func (s *Scheduler) checkOfferingOwners(query admission.Query, digest *record.Digest, ownerSlots int64) (retryAfterMs uint32, admitted bool) {
	admittingCount := 0
	for index := range s.fleet {
		group := &s.fleet[index]
		offered := group.GetOfferedCapacity(digest)
		if group.IsSilent || offered.Slots == 0 {
			continue
		}
		if ownerRetryAfterMs, hasRoom := s.accounts.CheckGroup(query, &offered, ownerSlots, new(group.SumBacklogs(digest))); !hasRoom {
			retryAfterMs = min(cmp.Or(retryAfterMs, ownerRetryAfterMs), ownerRetryAfterMs)
		} else if admittingCount++; admittingCount == record.VoteQuorum {
			return 0, true
		}
	}
	return retryAfterMs, false
}

func (s *Scheduler) measureOfferedCapacity(digest *record.Digest) admission.Capacity {
	return s.measureCapacity(func(group *fleet.Group) fleet.Capacity { return group.GetOfferedCapacity(digest) })
}

// sumSharedUsages returns the open work of users' kernels on the workers that offer the kernel with digest, by device owner.
// Each kernel's work counts by the fraction of its slots that those workers have.
func (s *Scheduler) sumSharedUsages(digest *record.Digest) *[record.OwnerCount]admission.Usage {
	var sums [record.OwnerCount]admission.Usage
	for _, kernel := range s.jobs.userKernels {
		if !kernel.hasOpenJobs() {
			continue
		}
		percent := s.computeSharedPercent(digest, &kernel.digest)
		for owner, usage := range kernel.usages {
			sum := &sums[owner]
			sum.Open, sum.Stalled = sum.Open.Add(usage.Open.Multiply(percent)), sum.Stalled.Add(usage.Stalled.Multiply(percent))
		}
	}
	for owner, sum := range sums {
		sums[owner] = admission.Usage{Open: sum.Open.Divide(100), Stalled: sum.Stalled.Divide(100)}
	}
	return &sums
}

// computeSharedPercent returns the percentage of the slots of the kernel with otherDigest whose workers also offer digest.
func (s *Scheduler) computeSharedPercent(digest, otherDigest *record.Digest) int64 {
	if *digest == *otherDigest {
		return 100
	}
	other := s.measureOfferedCapacity(otherDigest)
	shared := s.sumCapacity(other.OwnerSlots, func(group *fleet.Group) fleet.Capacity {
		return fleet.Capacity{Slots: group.CountSharedSlots(digest, otherDigest)}
	})
	return 100 * shared.Slots / max(other.Slots, 1)
}

// GetOwnerSlots returns the slots of a typical owner, which two owners cannot move.
func (s *Scheduler) GetOwnerSlots() int64 { return s.accounts.Capacity.OwnerSlots }
