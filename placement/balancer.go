package placement

import "math"

const (
	// windowWorkers is the number of usable workers around a position that share its runs.
	windowWorkers = 12
	// A worker's weight falls linearly with its utilization, to nearly 0 at weightRange above its owner's.
	weightRange = fullUtilization / 3
	// Below lightUtilization, an owner's runs stay on the worker at their position until it is that full.
	lightUtilization = fullUtilization * 2 / 3
	// runCredit is what one run costs its worker.
	runCredit = 1 << 16

	// The workers within delayFactor times the lowest delay of their window, plus delayToleranceMs, share its runs.
	delayFactor      = 1.25
	delayToleranceMs = 2
	// fullWorkerDelayMs is added to the link delay of a worker without a free slot.
	fullWorkerDelayMs = 100
)

// balancer spreads runs over one owner's workers by smooth weighted round-robin. The view is a pass
// through the log old, and all seats share it. Taking its least loaded worker would overfill that one, and
// a random choice would add variance (journal/stale-load.md).
type balancer struct {
	// credits is indexed by record.WorkerID.Index.
	credits []int64
}

// window holds the workers of one owner that suit a job: those near a position whose links are about the least loaded.
type window struct {
	// indexes and delaysMs list the workers from the position outward.
	indexes  []int
	delaysMs []float64
	// linkDelayMs is the link delay of the best worker, or infinite if there is none.
	linkDelayMs float64
}

func (w *window) fill(owner *OwnerView, job *Job, position int, isForRelay bool) {
	w.indexes, w.delaysMs, w.linkDelayMs = w.indexes[:0], w.delaysMs[:0], math.Inf(1)
	lowestMs, utilization := math.Inf(1), int64(0)
	for step := 0; step < len(owner.Workers) && len(w.indexes) < windowWorkers; step++ {
		// The offsets are 0, -1, 1, -2, 2 and so on.
		index := (len(owner.Workers) + position + (step+1)/2*(1-step%2*2)) % len(owner.Workers)
		worker := &owner.Workers[index]
		if !worker.isUsable(job.DeviceOwner) || isForRelay && worker.Unreachable {
			continue
		}
		linkDelayMs, slotDelayMs := worker.estimateDelayMs(job), 0.0
		if worker.RunCount >= worker.Slots {
			slotDelayMs = fullWorkerDelayMs
		}
		if w.indexes, w.delaysMs = append(w.indexes, index), append(w.delaysMs, linkDelayMs); linkDelayMs+slotDelayMs < lowestMs {
			lowestMs, w.linkDelayMs, utilization = linkDelayMs+slotDelayMs, linkDelayMs, computeUtilization(worker.RunCount, worker.Slots)
		}
	}
	// The fuller the fastest worker, the slower may be those that relieve it.
	utilization = min(max(utilization, computeUtilization(owner.RunCount, owner.Slots)), fullUtilization)
	toleranceMs, kept := delayToleranceMs+fullWorkerDelayMs*float64(max(utilization-lightUtilization, 0))/fullUtilization, w.indexes[:0]
	for rank, index := range w.indexes {
		if w.delaysMs[rank] <= delayFactor*w.linkDelayMs+toleranceMs {
			kept = append(kept, index)
		}
	}
	w.indexes = kept
}

// chooseWorker divides one run's credit among the workers of candidates, and charges it to the one that then has most.
func (b *balancer) chooseWorker(owner *OwnerView, candidates *window) (best int, found bool) {
	if len(candidates.indexes) == 0 {
		return 0, false
	}
	b.credits = append(b.credits, make([]int64, max(len(owner.Workers)-len(b.credits), 0))...)
	mean := computeUtilization(owner.RunCount, owner.Slots)
	var weights [windowWorkers]int64
	var weightSum, grantedCredit int64
	for rank, index := range candidates.indexes {
		worker := &owner.Workers[index]
		utilization := computeUtilization(worker.RunCount, worker.Slots)
		if max(mean, utilization) < lightUtilization {
			return index, true
		}
		weights[rank] = int64(worker.Slots) * max(mean+weightRange-utilization, 1)
		weightSum += weights[rank]
	}
	best = candidates.indexes[0]
	for rank, index := range candidates.indexes {
		credit := runCredit * weights[rank] / weightSum
		b.credits[index] += credit
		grantedCredit += credit
		if b.credits[index] > b.credits[best] {
			best = index
		}
	}
	b.credits[best] -= grantedCredit
	return best, true
}
