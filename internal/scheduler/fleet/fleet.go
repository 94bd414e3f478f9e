// Package fleet holds the workers with their pending runs, and finds workers for runs.
//
// Runs are counted from the log, never reported. An owner's word on its workers (slots, state, speed) can lower what
// it takes below its contract and steer runs within its own group, and nothing more.
package fleet

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/record"
)

// Fleet holds all workers.
type Fleet struct {
	// Groups is indexed by worker owner.
	Groups   [record.OwnerCount]Group
	Standing *standing.Matrix
}

// Group holds one owner's workers. The zero value has none.
type Group struct {
	// Workers is indexed by record.WorkerID.Index.
	Workers []*Worker
	ByName  map[string]*Worker
	ByKey   map[record.PublicKey]*Worker

	ContractedSlots int64
	// IsSilent is true while the log has no blocks of the owner's seat, so that only relays reach its workers.
	IsSilent bool
	// LastVoteMs is when a vote of one of its workers last counted.
	LastVoteMs int64
	// RetainedOffers are the approved kernels with a source that a worker has offered. One that loses their files fetches them again.
	RetainedOffers payload.KernelOffers
	// Weights divide each worker's slots among the device owners, and are positive.
	Weights [record.OwnerCount]int64
	// total is the sum over Workers.
	total Capacity
	// slowdownSum is the sum of the slots' slowdowns in percent.
	slowdownSum int64
}

// FindWorker returns the enrolled worker with id, or nil.
func (f *Fleet) FindWorker(id record.WorkerID) *Worker {
	if id.Owner >= record.OwnerCount || int(id.Index) >= len(f.Groups[id.Owner].Workers) {
		return nil
	}
	return f.Groups[id.Owner].Workers[id.Index]
}

// GetCapacity returns the sum over the workers, with at most the contracted slots.
func (g *Group) GetCapacity() Capacity {
	capacity := g.total
	capacity.LimitSlots(g.ContractedSlots)
	return capacity
}

// GetUsableSlots returns the slots of GetCapacity, or 0 while the seat is silent.
func (g *Group) GetUsableSlots() int64 {
	if g.IsSilent {
		return 0
	}
	return min(g.total.Slots, g.ContractedSlots)
}

// CountSlots returns the slots of w, scaled down if its group declares more than the contract.
func (g *Group) CountSlots(w *Worker) int64 {
	if g.total.Slots <= g.ContractedSlots || w.Slots == 0 {
		return w.Slots
	}
	// Rounding up a little keeps a small worker from losing a whole slot to a slight excess.
	return max((w.Slots*g.ContractedSlots+g.ContractedSlots/2)/g.total.Slots, 1)
}

// GetMeanSlowdownPercent returns the mean over the slots. Unlike that of the capacity, it shows a few slow workers among idle ones.
func (g *Group) GetMeanSlowdownPercent() int64 { return g.slowdownSum / max(g.total.Slots, 1) }

// IsSlowOutlier reports whether the runs of w take over 1.5 times as long as its group's mean.
func (g *Group) IsSlowOutlier(w *Worker) bool {
	return w.SlowdownPercent > 150 && 2*int64(w.SlowdownPercent) > 3*g.total.GetSlowdownPercent()
}

// AddWorker appends w, which has no load.
func (g *Group) AddWorker(w *Worker) {
	if g.Workers == nil {
		g.ByName, g.ByKey = map[string]*Worker{}, map[record.PublicKey]*Worker{}
	}
	g.Workers = append(g.Workers, w)
	g.ByName[w.Name] = w
	g.indexKey(w)
	g.updateSlots(w)
}

func (g *Group) indexKey(w *Worker) {
	if w.Endpoint.TLSKey != (record.PublicKey{}) {
		g.ByKey[w.Endpoint.TLSKey] = w
	}
}

// SetKey enrolls, re-keys or revokes a worker.
func (g *Group) SetKey(target record.Principal, key record.PublicKey) *Worker {
	w := g.ByName[target.Name]
	if w == nil {
		id := record.WorkerID{Owner: target.Owner, Index: uint16(len(g.Workers))}
		w = &Worker{Name: target.Name, Endpoint: &record.Endpoint{Worker: id, TLSKey: key}}
		g.AddWorker(w)
		return w
	}
	delete(g.ByKey, w.Endpoint.TLSKey)
	w.Endpoint = &record.Endpoint{Worker: w.Endpoint.Worker, Address: w.Endpoint.Address, TLSKey: key}
	g.indexKey(w)
	return w
}

// SetStatus applies the owner's report on w, other than its address.
func (g *Group) SetStatus(w *Worker, status *payload.WorkerStatus) {
	g.slowdownSum -= w.Slots * w.EstimateRunMs(100)
	if w.State = status.State; status.State != payload.WorkerDown {
		w.DeclaredSlots, w.SlowdownPercent, w.Kernels = status.Slots, status.SlowdownPercent, status.Kernels
	}
	g.updateSlots(w)
}

func (g *Group) updateSlots(w *Worker) {
	g.total.Add(Capacity{Slots: -w.Slots, speed: -w.speed})
	if w.Slots = 0; w.State == payload.WorkerUp {
		w.Slots = int64(w.DeclaredSlots)
	}
	w.speed = w.Slots * speedScale / w.EstimateRunMs(100)
	g.total.Add(w.Capacity)
	g.slowdownSum += w.Slots * w.EstimateRunMs(100)
}
