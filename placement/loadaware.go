package placement

import (
	"math"
	"math/rand/v2"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// fullUtilization is the utilization at which runs equal slots.
	fullUtilization = 1 << 10
	// ownerNoise blurs the owners' ranking, so that seats with the same stale view do not all choose
	// the same owners.
	ownerNoise = fullUtilization / 16
	// The device's owner takes a replica, and saves a transfer, below ownUtilization or within
	// ownMargin of the owner that it would displace.
	ownUtilization = fullUtilization * 7 / 8
	ownMargin      = fullUtilization / 16
	// maxComparedWorkers bounds the search in one owner's fleet. The scheduler finds a free slot that
	// the search misses.
	maxComparedWorkers = 12

	unusable = math.MaxInt64
)

func computeUtilization(runCount, slots uint32) int64 {
	return int64(runCount) * fullUtilization / int64(max(slots, 1))
}

// proposeByLoad takes the least utilized owners that are not suspect. On each it takes the first
// lightly loaded worker from a position that the relay determines, so a relay keeps few partners, and
// few connections, until those fill up.
func proposeByLoad(random *rand.Rand, view *View, deviceOwner record.Owner, proposal *Proposal) {
	own := &view.Owners[deviceOwner]
	ownCount := max(len(own.Workers), 1)
	relayIndex, _ := findWorker(own, deviceOwner, random.IntN(ownCount))
	proposal.RelayIndex = uint16(relayIndex)

	ranks := rankOwners(random, view, deviceOwner)
	for len(proposal.Replicas) < cap(proposal.Replicas) {
		best := record.Owner(0)
		for owner := range record.Owner(record.OwnerCount) {
			if ranks[owner] < ranks[best] {
				best = owner
			}
		}
		if ranks[best] == unusable {
			return
		}
		ranks[best] = unusable
		owner := &view.Owners[best]
		if index, found := findWorker(owner, deviceOwner, relayIndex*len(owner.Workers)/ownCount); found {
			proposal.Replicas = append(proposal.Replicas, record.WorkerID{Owner: best, Index: uint16(index)})
		}
	}
}

// rankOwners gives the lowest rank to the owner that should take the first replica.
func rankOwners(random *rand.Rand, view *View, deviceOwner record.Owner) (ranks [record.OwnerCount]int64) {
	noise := random.Uint64()
	for index := range view.Owners {
		owner := &view.Owners[index]
		utilization := computeUtilization(owner.RunCount, owner.Slots)
		switch {
		case owner.Slots == 0 || view.Owners[deviceOwner].Suspects[index]:
			ranks[index] = unusable
		case index != int(deviceOwner):
			ranks[index] = utilization + int64(noise>>(8*index)%ownerNoise)
		case utilization >= ownUtilization:
			// In a deep queue the margin grows with the queue.
			ranks[index] = utilization - ownMargin - max(utilization-fullUtilization, 0)/4
		default:
			ranks[index] = -1
		}
	}
	return ranks
}

// findWorker returns the first worker from start on whose utilization is not much above its owner's,
// or else the least utilized of those compared. If none is usable, it returns start and false.
func findWorker(owner *OwnerView, deviceOwner record.Owner, start int) (int, bool) {
	mean := computeUtilization(owner.RunCount, owner.Slots)
	limit := mean + max(fullUtilization-mean, 0)/2
	index, lowest, comparedCount := start, int64(unusable), 0
	for offset := 0; offset < len(owner.Workers) && comparedCount < maxComparedWorkers; offset++ {
		position := (start + offset) % len(owner.Workers)
		worker := &owner.Workers[position]
		if worker.Slots == 0 || worker.AvoidedBy[deviceOwner] {
			continue
		}
		comparedCount++
		if utilization := computeUtilization(worker.RunCount, worker.Slots); utilization < limit {
			return position, true
		} else if utilization < lowest {
			index, lowest = position, utilization
		}
	}
	return index, comparedCount > 0
}
