package placement

import (
	"math"
	"math/rand/v2"
	"slices"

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

	// rankPerDelayMs weighs the delay of an owner's best link against its utilization.
	rankPerDelayMs = fullUtilization / 128

	unusable = math.MaxInt64
)

func computeUtilization(runCount, slots uint32) int64 {
	return int64(runCount) * fullUtilization / int64(max(slots, 1))
}

// loadAwarePolicy has a balancer for each worker owner.
type loadAwarePolicy struct {
	balancers [record.OwnerCount]balancer
	// relayPositions holds each device owner's last position in its fleet, as a fraction of 2^32.
	relayPositions [record.OwnerCount]uint32
	// windows, by worker owner, and relayWindow are those of the current job.
	windows     [record.OwnerCount]window
	relayWindow window
	damper      damper
}

// proposeJob takes the owners with the most room in their slots and links that are not suspect.
func (p *loadAwarePolicy) proposeJob(random *rand.Rand, view *View, job *Job, proposal *Proposal) {
	own := &view.Owners[job.DeviceOwner]
	relayIndex, hasRelay := p.chooseRelay(random, own, job)
	ranks := p.rankOwners(random, view, job.DeviceOwner)
	preferFastOwners(view, job.CostMs, &ranks)
	p.rankLinks(random, view, job, relayIndex, &ranks)
	if proposal.RelayIndex = uint16(relayIndex); !hasRelay {
		proposal.RelayIndex = NoRelay
	}
	// A replica of the device's owner is the relay, so a chosen relay without a free slot only relays.
	if !hasRelay || job.Uplink.HasHome && !canRunAtRelay(own, &own.Workers[relayIndex], job) {
		ranks[job.DeviceOwner] = max(ranks[job.DeviceOwner], unusable-1)
	}
	for len(proposal.Replicas) < cap(proposal.Replicas) {
		best := record.Owner(slices.Index(ranks[:], slices.Min(ranks[:])))
		if ranks[best] == unusable {
			break
		}
		ranks[best] = unusable
		index, found := relayIndex, true
		if best != job.DeviceOwner || !hasRelay {
			index, found = p.balancers[best].chooseWorker(&view.Owners[best], &p.windows[best])
		}
		if found {
			proposal.Replicas = append(proposal.Replicas, record.WorkerID{Owner: best, Index: uint16(index)})
		}
	}
	p.damper.addProposal(view, job, proposal)
}

// rankLinks fills each owner's window near a position that the relay determines, so that a relay keeps few
// partners and warm connections. It adds the other owners' link delays to ranks.
func (p *loadAwarePolicy) rankLinks(random *rand.Rand, view *View, job *Job, relayIndex int, ranks *[record.OwnerCount]int64) {
	var delaysMs [record.OwnerCount]float64
	for index := range record.Owner(record.OwnerCount) {
		if delaysMs[index] = math.Inf(1); ranks[index] == unusable {
			continue
		}
		owner, candidates := &view.Owners[index], &p.windows[index]
		candidates.fill(owner, job, choosePosition(random, relayIndex, max(len(view.Owners[job.DeviceOwner].Workers), 1), len(owner.Workers)), false)
		if index != job.DeviceOwner {
			delaysMs[index] = candidates.linkDelayMs
		}
	}
	lowestMs := slices.Min(delaysMs[:])
	for index, delayMs := range delaysMs {
		if !math.IsInf(delayMs, 1) {
			ranks[index] += int64((delayMs - lowestMs) * rankPerDelayMs)
		}
	}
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
func (p *loadAwarePolicy) rankOwners(random *rand.Rand, view *View, deviceOwner record.Owner) (ranks [record.OwnerCount]int64) {
	noise := random.Uint64()
	for index := range view.Owners {
		owner := &view.Owners[index]
		utilization := computeUtilization(owner.RunCount, owner.Slots)
		switch {
		case owner.Slots == 0 || view.Owners[deviceOwner].Suspects[index]:
			ranks[index] = unusable
		case index != int(deviceOwner):
			ranks[index] = utilization + p.damper.getRank(record.Owner(index)) + int64(noise>>(8*index)%ownerNoise) - ownerNoise/2
		case utilization >= ownUtilization:
			// In a deep queue the margin grows with the queue.
			ranks[index] = utilization - ownMargin - max(utilization-fullUtilization, 0)/4
		default:
			ranks[index] = -fullUtilization
		}
	}
	return ranks
}
