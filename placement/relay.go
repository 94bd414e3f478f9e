package placement

import (
	"math/rand/v2"
	"slices"
)

// This file chooses the worker that takes a device's upload.

const (
	// Steps of the golden ratio return to a relay only after most others, unlike random choices. The
	// jitter keeps two seats from moving in step.
	positionStride = 0x9e3779b9 - positionJitter/2
	positionJitter = 1 << 25
)

// chooseRelay returns the relay that the device has chosen if that can relay, and otherwise the next worker in turn.
func (p *loadAwarePolicy) chooseRelay(random *rand.Rand, own *OwnerView, job *Job) (index int, found bool) {
	if home := int(job.Uplink.HomeIndex); job.Uplink.HasHome && home < len(own.Workers) && own.Workers[home].canRelay() {
		return home, true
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

// canRunAtRelay reports whether a run on relay, which saves a transfer, starts about as soon as on any other worker of own.
func canRunAtRelay(own *OwnerView, relay *WorkerView, job *Job) bool {
	limit := max(fullUtilization, computeUtilization(own.RunCount, own.Slots)+ownerNoise)
	return relay.isUsable(job.DeviceOwner) && computeUtilization(relay.RunCount, relay.Slots) < limit
}
