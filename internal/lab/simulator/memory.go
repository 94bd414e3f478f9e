package simulator

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/worker/quota"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

// This file divides a worker's input memory with the product's quota.Quota. A task is charged once, to its device's owner, from its
// first byte on. A relay always takes the input of its own device.

func (t *task) getAccount() quota.Account { return quota.Account(t.Request.JobID.Device.Owner) }

// claimMemory reports whether t may take its input. It evicts the inputs that no run needs, and then those of the owners that hold the most.
func (w *worker) claimMemory(t *task) bool {
	s, inputBytes := w.simulation, int(t.Request.InputBytes)
	if s.inputMemoryBytes == 0 || t.holdsMemory {
		return true
	}
	if w.memory == nil {
		w.memory = quota.New(s.inputMemoryBytes, int64(slices.Max(s.workload.inputSizes)))
	}
	for t.holdsMemory = w.memory.AcquireGuaranteed(t.getAccount(), inputBytes); !t.holdsMemory && w.evictInput(t); {
		t.holdsMemory = w.memory.AcquireGuaranteed(t.getAccount(), inputBytes)
	}
	if !t.holdsMemory && t.isRelay(w.publicKey) {
		t.holdsMemory = true
		w.memory.Charge(t.getAccount(), inputBytes)
	}
	if !t.holdsMemory {
		s.counters["FullMemories"]++
	}
	return t.holdsMemory
}

// evictInput reports whether it has freed an input for claimant.
func (w *worker) evictInput(claimant *task) bool {
	var victim *task
	for _, t := range w.tasks {
		switch isUnused := t.input != nil && t.run == nil; {
		case !t.holdsMemory || t.isRelay(w.publicKey):
		case isUnused && (t.getAccount() == claimant.getAccount() || w.memory.ExceedsReserve(t.getAccount())):
			w.dropInput(t)
			return true
		case t.input != nil && w.memory.ComputeExcessBytes(t.getAccount(), claimant.getAccount(), int(claimant.Request.InputBytes)) > 0:
			victim = t
		}
	}
	if victim != nil {
		w.stopRun(victim)
		w.dropInput(victim)
		w.declineTask(victim)
	}
	return victim != nil
}

func (w *worker) dropInput(t *task) {
	w.simulation.counters["EvictedInputs"]++
	t.input = nil
	t.deletePushes(func(p *push) bool { return !p.isFinished })
	w.simulation.checker.removeCopy(w, t)
	w.releaseMemory(t)
}

func (w *worker) releaseMemory(t *task) {
	if t.holdsMemory {
		t.holdsMemory = false
		w.memory.Release(t.getAccount(), int(t.Request.InputBytes))
	}
}

func (w *worker) declineTask(t *task) {
	if t.Runs && !t.isDeclined && t.vote == nil {
		t.isDeclined = true
		w.seat.send(&seatlink.Report{Kind: seatlink.ReportDecline, RequestDigest: t.RequestDigest})
	}
}
