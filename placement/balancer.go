package placement

import "github.com/kaldmark-port/tallyport/record"

const (
	// windowWorkers is the number of usable workers around a position that share its runs.
	windowWorkers = 12
	// A worker's weight falls linearly with its utilization, to nearly 0 at weightRange above its owner's.
	weightRange = fullUtilization / 3
	// Below lightUtilization, an owner's runs stay on the worker at their position until it is that full.
	lightUtilization = fullUtilization * 2 / 3
	// runCredit is what one run costs its worker.
	runCredit = 1 << 16
)

// balancer spreads runs over one owner's workers by smooth weighted round-robin. The view is a pass
// through the log old, and all seats share it. Taking its least loaded worker would overfill that one, and
// a random choice would add variance (journal/stale-load.md).
type balancer struct {
	// credits is indexed by record.WorkerID.Index.
	credits []int64
}

// chooseWorker returns a worker near position. If none is usable, it returns position and false.
func (b *balancer) chooseWorker(owner *OwnerView, deviceOwner record.Owner, position int) (int, bool) {
	index, credit, found := b.grantCredit(owner, deviceOwner, position)
	if found {
		b.credits[index] -= credit
	}
	return index, found
}

// repeatWorker charges the worker at index for a further run near position.
func (b *balancer) repeatWorker(owner *OwnerView, deviceOwner record.Owner, position, index int) {
	_, credit, _ := b.grantCredit(owner, deviceOwner, position)
	b.credits[index] -= credit
}

// grantCredit divides one run's credit among the workers near position, and returns the one that then has most.
func (b *balancer) grantCredit(owner *OwnerView, deviceOwner record.Owner, position int) (best int, grantedCredit int64, found bool) {
	b.credits = append(b.credits, make([]int64, max(len(owner.Workers)-len(b.credits), 0))...)
	mean := computeUtilization(owner.RunCount, owner.Slots)
	var indexes [windowWorkers]int
	var weights [windowWorkers]int64
	count, weightSum := 0, int64(0)
	for step := 0; step < len(owner.Workers) && count < windowWorkers; step++ {
		// The offsets are 0, -1, 1, -2, 2 and so on.
		index := (len(owner.Workers) + position + (step+1)/2*(1-step%2*2)) % len(owner.Workers)
		worker := &owner.Workers[index]
		if !worker.isUsable(deviceOwner) {
			continue
		}
		utilization := computeUtilization(worker.RunCount, worker.Slots)
		if max(mean, utilization) < lightUtilization {
			return index, 0, true
		}
		indexes[count], weights[count] = index, int64(worker.Slots)*max(mean+weightRange-utilization, 1)
		weightSum += weights[count]
		count++
	}
	if count == 0 {
		return position, 0, false
	}
	best = indexes[0]
	for rank, index := range indexes[:count] {
		credit := runCredit * weights[rank] / weightSum
		b.credits[index] += credit
		grantedCredit += credit
		if b.credits[index] > b.credits[best] {
			best = index
		}
	}
	return best, grantedCredit, true
}
