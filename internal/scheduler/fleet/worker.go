package fleet

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// Load is an amount of runs.
type Load struct{ RunCount, CostMs int64 }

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

	Capacity
	// Pending holds the runs without a vote, by device owner. PendingCount counts them all.
	Pending      [record.OwnerCount]Load
	PendingCount int64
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
	w.Delegations.Code(c)
}

// GetOwner returns the worker's owner.
func (w *Worker) GetOwner() record.Owner { return w.Endpoint.Worker.Owner }

// Accepts reports whether w exists and can take a run of demand. Every placement of a run tests it.
func (w *Worker) Accepts(demand *Demand) bool {
	return w.IsUp() && (demand.KernelDigest == nil || w.Kernels.Contains(demand.KernelDigest))
}

// IsUp reports whether w exists and takes work.
func (w *Worker) IsUp() bool { return w != nil && w.Slots > 0 }

// EstimateRunMs returns how long a run of costMs holds a slot. No worker counts as faster than the cost.
func (w *Worker) EstimateRunMs(costMs int64) int64 {
	return costMs * max(int64(w.SlowdownPercent), 100) / 100
}
