package fleet

import (
	"math"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A search takes a suspect, and then a silent owner, only if no other has a worker.
	suspectRankMs = 1 << 35
	silentRankMs  = 1 << 36
	// A run of over maxSuspensionMs that another such run suspends could miss its deadline, so the latter counts only on half of its owner's share.
	maxSuspensionMs = 6500
	// searchWidth is the most workers of one owner that a search compares.
	searchWidth = 32
)

// Demand describes the runs of one job.
type Demand struct {
	DeviceOwner record.Owner
	CostMs      int64
	// Position is where searches start, in 65,536ths of each group. Workers at similar positions are already
	// connected, so replacing many runs causes no storm of TLS handshakes.
	Position uint16
	// KernelDigest is that of a user's kernel, and nil for a built-in one.
	KernelDigest *record.Digest
}

// ComputeWaitMs returns how long a new run of deviceOwner and costMs would queue on w, which divides its slots by weight. That is until it has
// served the owner's pending runs, and meanwhile each other owner's part and one further run. Slots beyond the contract do not count.
func (f *Fleet) ComputeWaitMs(w *Worker, deviceOwner record.Owner, costMs int64) int64 {
	group := &f.Groups[w.GetOwner()]
	slots := group.CountSlots(w)
	if w.PendingCount < slots {
		return 0
	}
	own, weight := w.Pending[deviceOwner], group.Weights[deviceOwner]
	aheadMs, totalMs, totalWeight := own.CostMs, own.CostMs, weight
	for owner, other := range &w.Pending {
		if owner != int(deviceOwner) && other.RunCount > 0 {
			aheadMs += min(other.CostMs, own.CostMs*group.Weights[owner]/weight+other.CostMs/other.RunCount)
			totalMs, totalWeight = totalMs+other.CostMs, totalWeight+group.Weights[owner]
		}
	}
	if min(costMs, totalMs/w.PendingCount) > maxSuspensionMs {
		aheadMs, totalWeight = totalMs, 0
		for _, other := range group.Weights {
			totalWeight += 2 * other
		}
	}
	if (own.RunCount+1)*totalWeight <= slots*weight {
		return 0
	}
	return min(w.EstimateRunMs(aheadMs), 2*aheadMs) / slots // Jobs whose costs are too low can cause any declared slowdown.
}

// ComputeRankMs returns the time in which a new run of demand on w would end, or far more if the job should avoid its owner.
func (f *Fleet) ComputeRankMs(w *Worker, demand *Demand) int64 {
	rankMs := f.ComputeWaitMs(w, demand.DeviceOwner, demand.CostMs) + w.EstimateRunMs(demand.CostMs) + f.Standing.ExcessesMs[demand.DeviceOwner][w.GetOwner()]
	if f.Standing.IsSuspect(demand.DeviceOwner, w.GetOwner()) {
		rankMs += suspectRankMs
	}
	if f.Groups[w.GetOwner()].IsSilent {
		rankMs += silentRankMs
	}
	return rankMs
}

// FindBest returns the worker of the lowest rank among the eligible owners, or nil. Ties go to the device's owner,
// which saves a transfer, and then to the least utilized worker.
func (f *Fleet) FindBest(demand *Demand, isEligible func(record.Owner) bool) (best *Worker) {
	bestRank := int64(math.MaxInt64)
	for offset := range record.OwnerCount {
		owner, comparedCount := record.Owner((int(demand.Position)+offset)%record.OwnerCount), 0
		if !isEligible(owner) {
			continue
		}
		group := &f.Groups[owner]
		group.FindNear(demand.Position, func(w *Worker) bool {
			if !w.Accepts(demand) {
				return false
			}
			slots := group.CountSlots(w)
			rank, hasFreeSlot := f.ComputeRankMs(w, demand)<<16, w.PendingCount < slots
			if owner != demand.DeviceOwner || !hasFreeSlot {
				rank += min((w.PendingCount+1)<<12/slots, 1<<16-1)
			}
			if rank < bestRank {
				best, bestRank = w, rank
			}
			comparedCount++
			return comparedCount == searchWidth || hasFreeSlot && !group.IsSlowOutlier(w)
		})
	}
	return best
}

// FindNear returns the first worker from position on that matches, or nil.
func (g *Group) FindNear(position uint16, matches func(*Worker) bool) *Worker {
	start := int(position) * len(g.Workers) >> 16
	for _, workers := range [][]*Worker{g.Workers[start:], g.Workers[:start]} {
		for _, w := range workers {
			if matches(w) {
				return w
			}
		}
	}
	return nil
}
