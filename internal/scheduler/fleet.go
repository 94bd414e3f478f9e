package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// assignedWindowMs is the time constant with which an owner's assigned cost decays.
	assignedWindowMs = 2000

	// A predicted wait lasts until departureMargin runs have finished, which bounds it for a worker
	// with a few slots and hardly matters for one with many.
	departureMargin = 4

	// searchWidth is the number of usable workers that findWorker compares.
	searchWidth = 6
	// searchedRunCount widens that search among full workers of a few slots.
	searchedRunCount = 64
)

// worker is one enrolled worker.
type worker struct {
	// endpoint is replaced, never modified, because records and tasks share it.
	endpoint *record.Endpoint
	name     string
	revision uint32
	state    payload.WorkerState
	// slots is what the owner declared; offeredSlots is the same while the worker is up, else 0.
	slots        uint16
	offeredSlots int64

	// The load is derived from the pending runs of jobs whose input is expected. pendingCounts, by device
	// owner, include the pending runs of all jobs.
	runCount       int64
	backlogMs      int64
	ownerRunCounts [record.OwnerCount]int32
	pendingCounts  [record.OwnerCount]int32
	// surplusRunCounts, by device owner, are not part of the load.
	surplusRunCounts [record.OwnerCount]int32
	// loadingJobs are the runCount jobs, in no defined order.
	loadingJobs slab[*job]
	// stopped is set during the commit that reports the worker down, even if it is then up again.
	stopped bool

	// These are indexed by device owner, so that a lying device cannot disable a worker for others.
	missCounts   [record.OwnerCount]uint8
	avoidUntilMs [record.OwnerCount]int64
}

func (w *worker) hasFreeSlot() bool { return w.runCount < w.offeredSlots }

func (w *worker) hasQueue() bool { return w.runCount > w.offeredSlots }

// estimateWaitMs estimates, from the mean cost, how long a new run of deviceOwner would queue. A worker shares its slots
// fairly among device owners, so the run waits for that owner's runs at that owner's share of slots.
func (w *worker) estimateWaitMs(deviceOwner record.Owner) int64 {
	if w.hasFreeSlot() || w.runCount == 0 {
		return 0
	}
	runCounts, slots := w.ownerRunCounts, max(w.offeredSlots, 1)
	runCounts[deviceOwner]++
	// The share is sharedSlots / sharerCount. Owners that need less keep only what they need.
	sharedSlots, sharerCount := slots, int64(record.OwnerCount)
	for range 3 {
		nextSlots, nextCount := slots, int64(0)
		for _, runCount := range runCounts {
			if int64(runCount)*sharerCount > sharedSlots {
				nextCount++
			} else {
				nextSlots -= int64(runCount)
			}
		}
		sharedSlots, sharerCount = max(nextSlots, 1), max(nextCount, 1)
	}
	meanCostMs := w.backlogMs / w.runCount
	ownQueueMs := meanCostMs * (int64(runCounts[deviceOwner])*sharerCount - sharedSlots) / sharedSlots
	return max(ownQueueMs, meanCostMs*min(departureMargin, w.runCount)/slots)
}

// fleet holds one owner's workers and their summed load.
type fleet struct {
	workers []*worker
	byName  map[string]*worker
	byKey   map[record.PublicKey]*worker

	contractedSlots int64
	offeredSlots    int64
	upCount         int
	freeWorkerCount int
	runCount        int64
	backlogMs       int64
	// surplusRunCount and surplusMs sum the runs of surplus jobs, which the two fields above leave out.
	surplusRunCount, surplusMs int64
	// assignedCostMs is the recently assigned cost, which early votes do not lower.
	assignedCostMs int64
}

func newFleet(contractedSlots int64) fleet {
	return fleet{contractedSlots: contractedSlots, byName: map[string]*worker{}, byKey: map[record.PublicKey]*worker{}}
}

// getSlots returns the owner's share. Its own word can only lower it.
func (f *fleet) getSlots() int64 { return min(f.offeredSlots, f.contractedSlots) }

// getLoad returns the owner's load in runs.
func (f *fleet) getLoad() int64 { return max(f.runCount, f.assignedCostMs/assignedWindowMs) }

func (f *fleet) decayAssignedCost(stepMs int64) {
	f.assignedCostMs = f.assignedCostMs * assignedWindowMs / (assignedWindowMs + stepMs)
}

func (f *fleet) predictWaitMs() int64 {
	if f.freeWorkerCount > 0 || f.runCount == 0 {
		return 0
	}
	slots := max(f.offeredSlots, 1)
	return f.backlogMs / f.runCount * min(max(f.runCount-slots, 0)+departureMargin, f.runCount) / slots
}

func (f *fleet) add(added *worker) {
	f.workers = append(f.workers, added)
	f.byName[added.name] = added
	f.indexKey(added)
}

func (f *fleet) indexKey(w *worker) {
	if w.endpoint.TLSKey != (record.PublicKey{}) {
		f.byKey[w.endpoint.TLSKey] = w
	}
}

// setKey enrolls, re-keys or revokes a worker.
func (f *fleet) setKey(target record.Principal, key record.PublicKey) *worker {
	w := f.byName[target.Name]
	if w == nil {
		id := record.WorkerID{Owner: target.Owner, Index: uint16(len(f.workers))}
		w = &worker{name: target.Name, endpoint: &record.Endpoint{Worker: id, TLSKey: key}}
		f.add(w)
		return w
	}
	delete(f.byKey, w.endpoint.TLSKey)
	w.endpoint = &record.Endpoint{Worker: w.endpoint.Worker, Address: w.endpoint.Address, TLSKey: key}
	f.indexKey(w)
	return w
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (f *fleet) setState(w *worker, state payload.WorkerState, slots uint16) {
	f.offeredSlots -= w.offeredSlots
	f.upCount -= countTrue(w.offeredSlots > 0)
	f.freeWorkerCount -= countTrue(w.hasFreeSlot())
	w.state, w.slots, w.offeredSlots = state, slots, 0
	if state == payload.WorkerUp {
		w.offeredSlots = int64(slots)
	}
	f.offeredSlots += w.offeredSlots
	f.upCount += countTrue(w.offeredSlots > 0)
	f.freeWorkerCount += countTrue(w.hasFreeSlot())
}

// addLoad adds runCount runs, which is 1 or -1, of the job to w.
func (f *fleet) addLoad(w *worker, j *job, runCount int64) {
	f.freeWorkerCount -= countTrue(w.hasFreeSlot())
	if r := &j.runs[w.endpoint.Worker.Owner]; runCount > 0 {
		r.loadIndex = w.loadingJobs.add(j)
	} else {
		w.loadingJobs.remove(r.loadIndex)
	}
	w.runCount += runCount
	w.ownerRunCounts[j.deviceOwner] += int32(runCount)
	w.backlogMs += runCount * j.costMs
	f.freeWorkerCount += countTrue(w.hasFreeSlot())
	f.runCount += runCount
	f.backlogMs += runCount * j.costMs
}

// findWorker returns the least loaded of owner's first searchWidth usable workers from start on, and
// looks further only for a free slot that is known to exist. If there is none, it returns the worker with
// the next departure, of up to searchedRunCount runs. It returns an avoided worker only if all are
// avoided, and nil if none is up.
func (s *Scheduler) findWorker(owner, deviceOwner record.Owner, start uint64) *worker {
	f := &s.owners[owner].fleet
	if f.upCount == 0 {
		return nil
	}
	var best, avoided *worker
	var comparedCount, runCount int64
	bestMs := int64(neverMs)
	index := int(start % uint64(len(f.workers)))
	for range f.workers {
		w := f.workers[index]
		if index++; index == len(f.workers) {
			index = 0
		}
		switch {
		case w.offeredSlots == 0:
		case w.isAvoided(deviceOwner, s.clockMs):
			avoided = pickLessLoaded(avoided, w)
		case f.freeWorkerCount > 0:
			best = pickLessLoaded(best, w)
			if comparedCount++; comparedCount >= searchWidth && best.hasFreeSlot() {
				return best
			}
		default:
			if waitMs := s.predictDepartureMs(w); waitMs < bestMs {
				best, bestMs = w, waitMs
			} else if waitMs == bestMs {
				best = pickLessLoaded(best, w)
			}
			comparedCount, runCount = comparedCount+1, runCount+w.runCount
			if comparedCount >= searchWidth && (bestMs == 0 || runCount >= searchedRunCount) {
				return best
			}
		}
	}
	if best == nil {
		return avoided
	}
	return best
}

func pickLessLoaded(best, candidate *worker) *worker {
	if best == nil || candidate.runCount*best.offeredSlots < best.runCount*candidate.offeredSlots {
		return candidate
	}
	return best
}

// getWorker returns the enrolled worker with id, or nil.
func (s *Scheduler) getWorker(id record.WorkerID) *worker {
	if id.Owner >= record.OwnerCount || int(id.Index) >= len(s.owners[id.Owner].fleet.workers) {
		return nil
	}
	return s.owners[id.Owner].fleet.workers[id.Index]
}

func (s *Scheduler) applyWorkerStatuses(block *blockState) {
	author := &s.owners[block.Author]
	for index, status := range block.entries.WorkerStatuses {
		if !s.GetBudget(block.Author).Votes {
			s.openDeferral(block).WorkerStatuses = block.entries.WorkerStatuses[index:]
			return
		}
		author.budget.votes.chargeUnits(workerStatusUnits)
		down := status.State == payload.WorkerDown
		switch w := s.getWorker(status.Worker); {
		case status.Worker.Owner != block.Author || !down && s.manifest.Owners[block.Author].ValidateWorkerAddress(status.Address) != nil:
			s.chargeJunk(block.Author, &author.budget.votes, 1)
		case w == nil:
		case down:
			s.stopWorker(w)
		case w.endpoint.TLSKey != record.PublicKey{}:
			if status.Address != w.endpoint.Address {
				// Its tasks name the old address, where no input can reach it.
				s.stopWorker(w)
				w.endpoint = &record.Endpoint{Worker: status.Worker, Address: status.Address, TLSKey: w.endpoint.TLSKey}
			}
			author.fleet.setState(w, status.State, status.Slots)
		}
	}
}

// stopWorker marks w as down. The sweep later in the commit moves its runs.
func (s *Scheduler) stopWorker(w *worker) {
	owner := &s.owners[w.endpoint.Worker.Owner]
	owner.fleet.setState(w, payload.WorkerDown, w.slots)
	if w.pendingCounts == [record.OwnerCount]int32{} {
		return
	}
	if !s.sweepNeeded {
		owner.budget.votes.chargeUnits(s.jobs.getCount() / sweptJobsPerUnit)
	}
	w.stopped, s.sweepNeeded = true, true
}

// getUsableSlots returns the owner's share, or 0 while its seat is silent.
func (o *ownerState) getUsableSlots() int64 {
	if o.silent {
		return 0
	}
	return o.fleet.getSlots()
}

// updateCapacity sets ownerSlots to the median share, which two owners cannot move outside the range
// of the others. With only three owners left it is half the smallest.
func (s *Scheduler) updateCapacity() {
	var shares [record.OwnerCount]int64
	for index := range s.owners {
		shares[index] = s.owners[index].getUsableSlots()
	}
	slices.Sort(shares[:])
	s.ownerSlots = max(shares[record.OwnerCount/2], (shares[record.OwnerCount-record.VoteQuorum]+1)/2)
}
