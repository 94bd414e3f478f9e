package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file estimates the load for the placement policies of one seat. None of it is replicated.

const (
	// loadGraceMs covers a run's transfer and the commit of its vote.
	loadGraceMs      = 100
	scannedJobsPerMs = 100
)

// classCounts holds a number of runs for each priority.Class.
type classCounts [priority.ClassCount]uint32

// sumThrough returns the runs that one of class cannot preempt.
func (c *classCounts) sumThrough(class priority.Class) (runCount uint32) {
	for _, count := range c[:class+1] {
		runCount += count
	}
	return runCount
}

// fleetLoad holds the runs that probably hold or await a slot, by worker owner.
type fleetLoad struct {
	workers [record.OwnerCount][]classCounts
	owners  [record.OwnerCount]classCounts
}

// measureLoad scans the open jobs. A run counts for twice its run time at most, so one without an input soon ceases to. It counts for its
// cost at least, so an owner that votes without computing attracts no further work.
func (s *Scheduler) measureLoad() (load fleetLoad) {
	for owner := range load.workers {
		load.workers[owner] = make([]classCounts, len(s.fleet.Groups[owner].Workers))
	}
	for j := s.jobs.table.oldest; j != nil; j = j.next {
		for owner := range j.runs {
			r := &j.runs[owner]
			if ageMs := s.clock.nowMs - r.startMs; r.state == runPending && ageMs < 2*r.worker.EstimateRunMs(j.CostMs)+loadGraceMs {
				load.workers[owner][r.workerIndex][j.class]++
				load.owners[owner][j.class]++
			} else if r.state == runVoted && ageMs < j.CostMs {
				load.owners[owner][j.class]++
			}
		}
	}
	return load
}

// FillView overwrites view with the current state for seat's policy, reusing its slices. The run counts leave out
// the classes that the next job of seat's own devices would preempt, unless the fleet has room for both.
func (s *Scheduler) FillView(seat record.Owner, view *placement.View) {
	view.Seat = seat
	load, ownClass := s.measureLoad(), s.accounts.Owners[seat].GetClass()
	class := max(ownClass, s.findLowestSparedClass(seat, &load))
	for owner := range record.Owner(record.OwnerCount) {
		group, ownerView := &s.fleet.Groups[owner], &view.Owners[owner]
		ownerView.Slots, ownerView.RunCount = uint32(group.GetUsableSlots()), load.owners[owner].sumThrough(ownClass)
		// Lower classes only make an owner look busy. If they made it look full, jobs would go to slower owners.
		if busyCount := countBusySlots(ownerView.Slots); load.owners[owner].sumThrough(class) >= busyCount {
			ownerView.RunCount = max(ownerView.RunCount, busyCount)
		}
		ownerView.SlowdownPercent, ownerView.Suspects = uint32(new(group.GetCapacity()).GetSlowdownPercent()), s.markAvoidedOwners(owner, &load)
		ownerView.Workers = ownerView.Workers[:0]
		for index, w := range group.Workers {
			workerView := placement.WorkerView{Slots: uint32(group.CountSlots(w)), RunCount: load.workers[owner][index].sumThrough(class)}
			for deviceOwner := range workerView.AvoidedBy {
				workerView.AvoidedBy[deviceOwner] = group.IsSlowOutlier(w)
			}
			ownerView.Workers = append(ownerView.Workers, workerView)
		}
	}
}

// sumPreferredLoad sums over the owners that are not silent, and have no excess in the row of deviceOwner.
func (s *Scheduler) sumPreferredLoad(deviceOwner record.Owner, load *fleetLoad, class priority.Class) (runCount, slots uint32) {
	for owner, excessMs := range s.standing.ExcessesMs[deviceOwner] {
		if group := &s.fleet.Groups[owner]; excessMs == 0 && !group.IsSilent {
			runCount, slots = runCount+load.owners[owner].sumThrough(class), slots+uint32(group.GetUsableSlots())
		}
	}
	return runCount, slots
}

// findLowestSparedClass returns the lowest class whose runs the jobs of deviceOwner can avoid preempting.
func (s *Scheduler) findLowestSparedClass(deviceOwner record.Owner, load *fleetLoad) priority.Class {
	for class := priority.BestEffort; class > priority.Guaranteed; class-- {
		if runCount, slots := s.sumPreferredLoad(deviceOwner, load, class); runCount < countBusySlots(slots) {
			return class
		}
	}
	return priority.Guaranteed
}

// markAvoidedOwners marks the suspects of deviceOwner, and while the preferred owners have free slots, all that have an excess.
func (s *Scheduler) markAvoidedOwners(deviceOwner record.Owner, load *fleetLoad) (isAvoided [record.OwnerCount]bool) {
	runCount, slots := s.sumPreferredLoad(deviceOwner, load, s.accounts.Owners[deviceOwner].GetClass())
	for owner := range record.Owner(record.OwnerCount) {
		isAvoided[owner] = s.standing.IsSuspect(deviceOwner, owner) || s.standing.ExcessesMs[deviceOwner][owner] > 0 && runCount < slots
	}
	return isAvoided
}

// countBusySlots returns the run count from which a further run probably finds no free slot.
func countBusySlots(slots uint32) uint32 { return slots - slots/8 }

// FillRelayView is FillView for the relays of owner. Those reach a worker whether or not its seat is silent.
// It returns the delay that is expected of each worker owner.
func (s *Scheduler) FillRelayView(owner record.Owner, view *placement.View) (delaysMs [record.OwnerCount]int64) {
	s.FillView(owner, view)
	for index := range view.Owners {
		view.Owners[index].Slots = uint32(s.fleet.Groups[index].GetCapacity().Slots)
	}
	return s.standing.ExcessesMs[owner]
}

// GetPriority returns the class and share that the next job of deviceOwner has on the workers of workerOwner.
func (s *Scheduler) GetPriority(deviceOwner, workerOwner record.Owner) (class priority.Class, share uint32) {
	return s.accounts.Owners[deviceOwner].GetClass(), s.accounts.GetWorkerWeight(deviceOwner, workerOwner)
}

// RefreshView is FillView unless view, which was filled at *filledMs of log time, is recent. That bounds the time spent on scans to
// about a hundredth. Meanwhile a policy's own additions keep the view current.
func (s *Scheduler) RefreshView(seat record.Owner, view *placement.View, filledMs *int64) {
	if *filledMs == 0 || s.clock.nowMs-*filledMs > int64(s.jobs.table.getCount()/scannedJobsPerMs) {
		s.FillView(seat, view)
		*filledMs = s.clock.nowMs
	}
}
