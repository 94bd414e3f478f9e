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
	ownerNoise = fullUtilization / 8
	// The device's owner takes a replica, and saves a transfer, below ownUtilization or within
	// ownMargin of the owner that it would displace.
	ownUtilization = fullUtilization * 7 / 8
	ownMargin      = fullUtilization / 16

	// Steps of the golden ratio return to a relay only after most others, unlike random choices. The
	// jitter keeps two seats from moving in step.
	positionStride = 0x9e3779b9 - positionJitter/2
	positionJitter = 1 << 25

	unusable = math.MaxInt64
)

func computeUtilization(runCount, slots uint32) int64 {
	return int64(runCount) * fullUtilization / int64(max(slots, 1))
}

// loadAwarePolicy has a balancer for each worker owner, and a group for each device owner.
type loadAwarePolicy struct {
	balancers [record.OwnerCount]balancer
	groups    [record.OwnerCount]group
	// relayPositions holds each device owner's last position in its fleet, as a fraction of 2^32.
	relayPositions [record.OwnerCount]uint32
}

func (p *loadAwarePolicy) proposeJob(random *rand.Rand, view *View, job *Job, proposal *Proposal) {
	switch current := &p.groups[job.DeviceOwner]; {
	case job.InputBytes > maxGroupedInputBytes:
		p.chooseWorkers(random, view, job, proposal)
	case current.addJob(view, job.DeviceOwner, proposal):
		for _, id := range proposal.Replicas {
			p.balancers[id.Owner].repeatWorker(&view.Owners[id.Owner], job.DeviceOwner, current.positions[id.Owner], int(id.Index))
		}
	default:
		current.positions = p.chooseWorkers(random, view, job, proposal)
		current.start(view, proposal)
	}
}

// chooseWorkers takes the least utilized owners that are not suspect. On each it takes a worker near a
// position that the relay determines, so a relay keeps few partners, and few connections.
func (p *loadAwarePolicy) chooseWorkers(random *rand.Rand, view *View, job *Job, proposal *Proposal) (positions [record.OwnerCount]int) {
	deviceOwner := job.DeviceOwner
	own := &view.Owners[deviceOwner]
	ownCount := max(len(own.Workers), 1)
	p.relayPositions[deviceOwner] += positionStride + random.Uint32N(positionJitter)
	positions[deviceOwner] = int(uint64(p.relayPositions[deviceOwner]) * uint64(ownCount) >> 32)
	relayIndex, hasRelay := p.balancers[deviceOwner].chooseWorker(own, deviceOwner, positions[deviceOwner])
	proposal.RelayIndex = uint16(relayIndex)

	ranks := rankOwners(random, view, deviceOwner)
	preferFastOwners(view, job.CostMs, &ranks)
	for len(proposal.Replicas) < cap(proposal.Replicas) {
		best := record.Owner(0)
		for owner := range record.Owner(record.OwnerCount) {
			if ranks[owner] < ranks[best] {
				best = owner
			}
		}
		if ranks[best] == unusable {
			break
		}
		ranks[best] = unusable
		index, found := relayIndex, hasRelay
		if owner := &view.Owners[best]; best != deviceOwner {
			positions[best] = choosePosition(random, relayIndex, ownCount, len(owner.Workers))
			index, found = p.balancers[best].chooseWorker(owner, deviceOwner, positions[best])
		}
		if found {
			proposal.Replicas = append(proposal.Replicas, record.WorkerID{Owner: best, Index: uint16(index)})
		}
	}
	return positions
}

// choosePosition scales relayIndex from a fleet of ownCount workers to one of workerCount. In a fleet that
// is several times larger, it takes any of the relay's share, or the balancer would not reach them all.
func choosePosition(random *rand.Rand, relayIndex, ownCount, workerCount int) int {
	if workerCount < 2*ownCount {
		return relayIndex * workerCount / ownCount
	}
	return (relayIndex*workerCount + random.IntN(workerCount)) / ownCount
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
			ranks[index] = utilization + int64(noise>>(8*index)%ownerNoise) - ownerNoise/2
		case utilization >= ownUtilization:
			// In a deep queue the margin grows with the queue.
			ranks[index] = utilization - ownMargin - max(utilization-fullUtilization, 0)/4
		default:
			ranks[index] = -fullUtilization
		}
	}
	return ranks
}
