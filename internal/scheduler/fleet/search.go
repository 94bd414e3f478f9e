package fleet

import (
	"math"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

// Workers are compared by the time in which they are expected to vote. The delays that standing predicts are part of that time, so neither
// standing nor silence ever blocks a placement.
const (
	stragglerDelayMs = 500
	silentDelayMs    = 1 << 30
	// searchWidth is the most workers of one owner that a search compares.
	searchWidth = 32
)

// Demand describes the runs of one job.
type Demand struct {
	Request     *record.Request
	DeviceOwner record.Owner
	Class       priority.Class
	CostMs      int64
	// Position is where searches start, in 65,536ths of each group. Workers at similar positions are already
	// connected, so replacing many runs causes no storm of TLS handshakes.
	Position uint16
	// KernelDigest is that of a user's kernel, and nil for a built-in one.
	KernelDigest *record.Digest
	// DelaysMs holds the delay that each worker owner's standing predicts for DeviceOwner.
	DelaysMs *[record.OwnerCount]int64
}

// EstimateWaitMs returns how long a new run of class on w would queue. Slots beyond the contract do not count.
func (f *Fleet) EstimateWaitMs(w *Worker, class priority.Class) int64 {
	slots := f[w.GetOwner()].CountSlots(w)
	if slots == w.Slots {
		return w.EstimateWaitMs(class)
	}
	capacity := w.Capacity
	capacity.LimitSlots(slots)
	return capacity.EstimateWaitMs(class)
}

// EstimateDelayMs returns how much later than its run time a new run of demand on w is expected to vote.
func (f *Fleet) EstimateDelayMs(w *Worker, demand *Demand) int64 {
	delayMs := f.EstimateWaitMs(w, demand.Class) + demand.DelaysMs[w.GetOwner()]
	if w.IsStraggler(demand.DeviceOwner) {
		delayMs += stragglerDelayMs
	}
	if f[w.GetOwner()].IsSilent {
		delayMs += silentDelayMs
	}
	return delayMs
}

// SumPreferredCapacity sums over the owners that are not silent and have no expected delay.
func (f *Fleet) SumPreferredCapacity(delaysMs *[record.OwnerCount]int64) (sum Capacity) {
	for owner := range f {
		if !f[owner].IsSilent && delaysMs[owner] == 0 {
			sum.Add(new(f[owner].GetCapacity()))
		}
	}
	return sum
}

// IsAdequate reports whether a proposal of w stands without a search: w accepts the run, and is within toleranceMs of
// 1.25 times the typical wait and of twice the typical run time. A policy may know more than the log, such as the links.
func (f *Fleet) IsAdequate(w *Worker, demand *Demand, toleranceMs int64) bool {
	if !w.Accepts(demand) {
		return false
	}
	delayMs, runMs := f.EstimateDelayMs(w, demand), w.EstimateRunMs(demand.CostMs)
	if delayMs <= toleranceMs && runMs <= 2*demand.CostMs {
		return true
	}
	typical := f.SumPreferredCapacity(demand.DelaysMs)
	delayMs += max(runMs-2*demand.CostMs*typical.GetSlowdownPercent()/100, 0)
	toleratedMs := typical.EstimateWaitMs(demand.Class) * 5 / 4
	if w.GetOwner() == demand.DeviceOwner {
		toleratedMs *= 3 // That replica saves a transfer.
	}
	return delayMs <= toleranceMs+toleratedMs
}

// FindBest returns the worker that would vote first among the eligible owners, or nil. Ties go to the device's owner,
// which saves a transfer, and then to the least utilized.
func (f *Fleet) FindBest(demand *Demand, isEligible func(record.Owner) bool) (best *Worker) {
	bestRank := int64(math.MaxInt64)
	for offset := range record.OwnerCount {
		owner := record.Owner((int(demand.Position) + offset) % record.OwnerCount)
		if !isEligible(owner) {
			continue
		}
		w := f.FindInGroup(owner, demand)
		if w == nil {
			continue
		}
		runCount := f[owner].CountRuns(demand.Class) + 1
		if owner == demand.DeviceOwner {
			runCount = 0
		}
		rank := computeRank(f.EstimateDelayMs(w, demand)+w.EstimateRunMs(demand.CostMs), runCount, f[owner].GetUsableSlots())
		if rank < bestRank {
			best, bestRank = w, rank
		}
	}
	return best
}

// FindInGroup returns the first worker of owner near demand.Position that has nothing against it, or else the one
// that would vote first. It returns nil if none accepts the run.
func (f *Fleet) FindInGroup(owner record.Owner, demand *Demand) (best *Worker) {
	bestMs, comparedCount := int64(math.MaxInt64), 0
	f[owner].FindNear(demand.Position, func(w *Worker) bool {
		if !w.Accepts(demand) {
			return false
		}
		delayMs := f.EstimateDelayMs(w, demand)
		if voteMs := delayMs + w.EstimateRunMs(demand.CostMs); voteMs < bestMs {
			best, bestMs = w, voteMs
		}
		comparedCount++
		return comparedCount == searchWidth || delayMs == demand.DelaysMs[owner] && !f[owner].IsSlowOutlier(w)
	})
	return best
}

// computeRank orders by voteMs, and then by utilization.
func computeRank(voteMs, runCount, slots int64) int64 {
	return voteMs<<16 + min(runCount<<12/max(slots, 1), 1<<16-1)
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
