package fleet

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// A worker is a straggler for a device owner from stragglerLateCount late runs in a row. The count falls by one
// each second, so a worker is tried again within maxLateCount seconds.
const (
	stragglerLateCount = 2
	maxLateCount       = 16
)

// Backlog holds the pending runs of one device owner. Stalled is the part of Pending that is no load.
type Backlog struct{ Pending, Stalled Load }

// Worker is one enrolled worker.
type Worker struct {
	// Endpoint is replaced, never modified, because records and tasks share it.
	Endpoint *record.Endpoint
	Name     string
	Revision uint32
	// State, DeclaredSlots, SlowdownPercent and Kernels are those of the owner's last report. Group.SetStatus sets them.
	State           payload.WorkerState
	DeclaredSlots   uint16
	SlowdownPercent uint16
	Kernels         payload.KernelOffers
	Delegations     Delegations
	// lateCounts is indexed by device owner, so that a lying device cannot disable a worker for others.
	lateCounts [record.OwnerCount]uint8

	Capacity
	// PendingCount counts the pending runs, also those that are no load.
	PendingCount int64
	// LoadCostsMs divides the cost of Loads by device owner.
	LoadCostsMs [record.OwnerCount]int64
	// Backlogs holds those of users' kernels, by device owner.
	Backlogs [record.OwnerCount]Backlog
	// IsStopped is set during the commit that reports the worker down, even if it is then up again.
	IsStopped bool
}

// CodeIdentity lists the fields that every snapshot version has.
func (w *Worker) CodeIdentity(c *codec.Codec) {
	codec.Pointer(c, "endpoint", &w.Endpoint, (*record.Endpoint).Code)
	c.Text("worker name", &w.Name, record.MaxNameBytes)
	c.Uint32(&w.Revision)
	codec.Enum(c, "worker state", &w.State, payload.WorkerDown, payload.WorkerDraining)
	c.Uint16(&w.DeclaredSlots)
}

// Code lists the fields that do not follow from the open jobs.
func (w *Worker) Code(c *codec.Codec) {
	w.CodeIdentity(c)
	c.Uint16(&w.SlowdownPercent)
	w.Kernels.Code(c)
	c.Fixed(w.lateCounts[:])
}

// GetOwner returns the worker's owner.
func (w *Worker) GetOwner() record.Owner { return w.Endpoint.Worker.Owner }

// Accepts reports whether w exists and can take a run of demand. Every placement of a run tests it.
func (w *Worker) Accepts(demand *Demand) bool {
	return w != nil && w.Slots > 0 && (demand.KernelDigest == nil || w.Kernels.Contains(demand.KernelDigest))
}

// CanRelay reports whether w exists, is up, and is no straggler for its own owner's jobs.
func (w *Worker) CanRelay() bool { return w != nil && w.Slots > 0 && !w.IsStraggler(w.GetOwner()) }

// EstimateRunMs returns how long a run of costMs holds a slot. No worker counts as faster than the cost.
func (w *Worker) EstimateRunMs(costMs int64) int64 {
	return costMs * max(int64(w.SlowdownPercent), 100) / 100
}

// IsStraggler reports whether the jobs of deviceOwner avoid w.
func (w *Worker) IsStraggler(deviceOwner record.Owner) bool {
	return w.lateCounts[deviceOwner] >= stragglerLateCount
}

// CountLateRun notes a run of deviceOwner that is overdue or was declined.
func (w *Worker) CountLateRun(deviceOwner record.Owner) {
	w.lateCounts[deviceOwner] = min(w.lateCounts[deviceOwner]+1, maxLateCount)
}

// CountTimelyRun notes a vote on a job of deviceOwner that came before its due time.
func (w *Worker) CountTimelyRun(deviceOwner record.Owner) { w.lateCounts[deviceOwner] = 0 }
