package placement

import (
	"math/rand/v2"
	"slices"
)

// This file chooses the worker that takes a device's upload (journal/home-worker.md).

const (
	// A device leaves its home once that takes moveFactor times as long for its input as the best worker, plus
	// moveMarginMs and moveRoundTrips of the device, which the new home's announcement and handshake cost.
	moveFactor     = 1.5
	moveMarginMs   = 5
	moveRoundTrips = 3
	// One job in rebalanceInterval counts only a random part of the round trips, and leaves a home without a free slot if
	// that is below moveMarginMs. So a lasting imbalance is corrected, mostly by moving the busiest and nearest devices.
	rebalanceInterval = 16

	// A device uploads to the replicas itself if its relay would take directFactor times as long as they, plus directMarginMs.
	directFactor   = 4
	directMarginMs = 100

	// Steps of the golden ratio return to a relay only after most others, unlike random choices. The
	// jitter keeps two seats from moving in step.
	positionStride = 0x9e3779b9 - positionJitter/2
	positionJitter = 1 << 25
)

// chooseRelay returns the device's home if that is good enough, and otherwise its next home.
func (p *loadAwarePolicy) chooseRelay(random *rand.Rand, own *OwnerView, job *Job) (index int, found bool) {
	if job.Uplink.HasHome && keepsHome(random, own, job) {
		return int(job.Uplink.HomeIndex), true
	}
	position := &p.relayPositions[job.DeviceOwner]
	*position += positionStride + random.Uint32N(positionJitter)
	p.relayWindow.fill(own, job, int(uint64(*position)*uint64(len(own.Workers))>>32), true)
	if index, found = p.balancers[job.DeviceOwner].chooseWorker(own, &p.relayWindow); found {
		return index, true
	}
	// A worker whose runs are late can still relay.
	index = slices.IndexFunc(own.Workers, func(worker WorkerView) bool { return worker.canRelay() })
	return max(index, 0), index >= 0
}

func (w *WorkerView) canRelay() bool { return w.Slots > 0 && !w.Unreachable }

func keepsHome(random *rand.Rand, own *OwnerView, job *Job) bool {
	if int(job.Uplink.HomeIndex) >= len(own.Workers) {
		return false
	}
	home := &own.Workers[job.Uplink.HomeIndex]
	if !home.canRelay() || home.AvoidedBy[job.DeviceOwner] {
		return false
	}
	moveCostMs := moveRoundTrips * float64(job.Uplink.RoundTripMs)
	if random.IntN(rebalanceInterval) == 0 {
		if moveCostMs *= random.Float64(); moveCostMs < moveMarginMs && !canRunAtRelay(own, home, job) {
			return false
		}
	}
	delayMs, marginMs := home.estimateDelayMs(job), moveMarginMs+moveCostMs
	for index := 0; index < len(own.Workers) && delayMs > marginMs; index++ {
		other := &own.Workers[index]
		if !other.Unreachable && other.isUsable(job.DeviceOwner) && delayMs > moveFactor*other.estimateDelayMs(job)+marginMs {
			return false
		}
	}
	return true
}

// canRunAtRelay reports whether a run on relay, which saves a transfer, starts about as soon as on any other worker of own.
func canRunAtRelay(own *OwnerView, relay *WorkerView, job *Job) bool {
	limit := max(fullUtilization, computeUtilization(own.RunCount, own.Slots)+ownerNoise)
	return relay.isUsable(job.DeviceOwner) && computeUtilization(relay.RunCount, relay.Slots) < limit
}

// isRelayTooSlow compares relay with a transfer that takes directMs.
func isRelayTooSlow(relay *WorkerView, job *Job, directMs float64) bool {
	return job.Uplink.IsFast && relay.estimateDelayMs(job) > directFactor*directMs+directMarginMs
}
