// Package fleet holds the workers with the load that the log has given them, and finds workers for runs.
//
// Load is derived from the log, never reported. An owner's word on its workers (slots, state, speed) can lower what
// it takes below its contract and steer runs within its own group, and nothing more.
package fleet

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

// assignedWindowMs is the time constant with which a group's assigned cost decays.
const assignedWindowMs = 2000

// Fleet is indexed by worker owner.
type Fleet [record.OwnerCount]Group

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
	// AssignedCostsMs holds the recently assigned cost of each class, which early votes do not lower.
	AssignedCostsMs [priority.ClassCount]int64
	// total is the sum over Workers.
	total Capacity
	// offered is the same sum without loads, by the digest of each offered kernel. It has no empty entry.
	offered map[record.Digest]Capacity
	// slotsByOffers sums the slots of the workers with equal Worker.Kernels. It has no entry of 0.
	slotsByOffers map[payload.KernelOffers]int64
}

// FindWorker returns the enrolled worker with id, or nil.
func (f *Fleet) FindWorker(id record.WorkerID) *Worker {
	if id.Owner >= record.OwnerCount || int(id.Index) >= len(f[id.Owner].Workers) {
		return nil
	}
	return f[id.Owner].Workers[id.Index]
}

// AddLoad adds load, which may be negative, to w.
func (f *Fleet) AddLoad(w *Worker, class priority.Class, load Load) {
	w.Loads[class].Add(load)
	f[w.GetOwner()].total.Loads[class].Add(load)
}

// AdvanceClock applies stepMs of log time, in which secondCount seconds have begun.
func (f *Fleet) AdvanceClock(stepMs, secondCount int64) {
	for owner := range f {
		group := &f[owner]
		for class, costMs := range group.AssignedCostsMs {
			group.AssignedCostsMs[class] = costMs * assignedWindowMs / (assignedWindowMs + stepMs)
		}
		for index := 0; secondCount > 0 && index < len(group.Workers); index++ {
			lateCounts := &group.Workers[index].lateCounts
			for deviceOwner, lateCount := range lateCounts {
				lateCounts[deviceOwner] = uint8(max(int64(lateCount)-secondCount, 0))
			}
		}
	}
}

// ReleaseCommonStragglers forgets a device owner's stragglers once they are over a third of the fleet. The cause is
// then common to all workers, and avoiding some would only overload the others.
func (f *Fleet) ReleaseCommonStragglers() {
	var stragglerCounts [record.OwnerCount]int
	workerCount := 0
	for w := range f.iterateWorkers {
		workerCount++
		for owner := record.Owner(0); owner < record.OwnerCount && w.lateCounts != [record.OwnerCount]uint8{}; owner++ {
			if w.IsStraggler(owner) {
				stragglerCounts[owner]++
			}
		}
	}
	for deviceOwner, stragglerCount := range stragglerCounts {
		if 3*stragglerCount > workerCount {
			for w := range f.iterateWorkers {
				w.CountTimelyRun(record.Owner(deviceOwner))
			}
		}
	}
}

// iterateWorkers is an iter.Seq of the workers that are up.
func (f *Fleet) iterateWorkers(yield func(*Worker) bool) {
	for owner := range f {
		for _, w := range f[owner].Workers {
			if w.Slots > 0 && !yield(w) {
				return
			}
		}
	}
}

// GetCapacity returns the sum over the workers, with at most the contracted slots.
func (g *Group) GetCapacity() Capacity {
	capacity := g.total
	capacity.LimitSlots(g.ContractedSlots)
	return capacity
}

// GetOfferedCapacity returns the part of GetCapacity, without its loads, that can run the kernel with digest.
func (g *Group) GetOfferedCapacity(digest *record.Digest) Capacity {
	capacity := g.offered[*digest]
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

// CountRuns returns the runs that one of class cannot preempt, or the number that their recently assigned cost implies
// if that is higher. So an owner that votes without computing attracts no further work.
func (g *Group) CountRuns(class priority.Class) int64 {
	var assignedMs int64
	for _, costMs := range g.AssignedCostsMs[:class+1] {
		assignedMs += costMs
	}
	return max(g.total.Loads.SumThrough(class).RunCount, assignedMs/assignedWindowMs)
}

// CountLoadRuns returns the runs of all classes that hold or await a slot.
func (g *Group) CountLoadRuns() int64 { return g.total.Loads.SumThrough(priority.Penalized).RunCount }

// IsSlowOutlier reports whether the runs of w take over 1.5 times as long as its group's mean.
func (g *Group) IsSlowOutlier(w *Worker) bool {
	return w.SlowdownPercent > 150 && 2*int64(w.SlowdownPercent) > 3*g.total.GetSlowdownPercent()
}

// AddWorker appends w, which has no load.
func (g *Group) AddWorker(w *Worker) {
	if g.Workers == nil {
		g.ByName, g.ByKey, g.offered = map[string]*Worker{}, map[record.PublicKey]*Worker{}, map[record.Digest]Capacity{}
		g.slotsByOffers = map[payload.KernelOffers]int64{}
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
	g.countOffers(w, -1)
	if w.State = status.State; status.State != payload.WorkerDown {
		w.DeclaredSlots, w.SlowdownPercent, w.Kernels = status.Slots, status.SlowdownPercent, status.Kernels
	}
	g.updateSlots(w)
}

func (g *Group) updateSlots(w *Worker) {
	g.total.Add(&Capacity{Slots: -w.Slots, speed: -w.speed})
	if w.Slots = 0; w.State == payload.WorkerUp {
		w.Slots = int64(w.DeclaredSlots)
	}
	w.speed = w.Slots * speedScale / w.EstimateRunMs(100)
	g.total.Add(&Capacity{Slots: w.Slots, speed: w.speed})
	g.countOffers(w, 1)
}
