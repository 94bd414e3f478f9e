package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// busyDelayMs is what owners add, in their links and in brief queues, once they are three quarters full.
const busyDelayMs = 10

// FillView overwrites view with the current state for seat's policy, reusing its slices. The run counts leave out
// the classes that the next job of seat's own devices would preempt, unless the fleet has room for both.
func (s *Scheduler) FillView(seat record.Owner, view *placement.View) {
	view.Seat = seat
	ownClass := s.accounts.Owners[seat].GetClass()
	class := max(ownClass, s.findLowestSparedClass(seat))
	for owner := range record.Owner(record.OwnerCount) {
		group, ownerView := &s.fleet[owner], &view.Owners[owner]
		capacity, runCount := group.GetCapacity(), group.CountRuns(ownClass)
		// Lower classes only make an owner look busy. If they made it look full, jobs would go to slower owners.
		if busyCount := countBusySlots(group.GetUsableSlots()); group.CountRuns(class) >= busyCount {
			runCount = max(runCount, busyCount)
		}
		ownerView.Slots, ownerView.RunCount = uint32(group.GetUsableSlots()), uint32(runCount)
		ownerView.SlowdownPercent, ownerView.Suspects = uint32(capacity.GetSlowdownPercent()), s.markAvoidedOwners(owner)
		ownerView.Workers = ownerView.Workers[:0]
		for _, w := range group.Workers {
			workerView := placement.WorkerView{Slots: uint32(group.CountSlots(w)), RunCount: uint32(w.Loads.SumThrough(class).RunCount)}
			isSlow := group.IsSlowOutlier(w)
			for deviceOwner := range record.Owner(record.OwnerCount) {
				workerView.AvoidedBy[deviceOwner] = isSlow || w.IsStraggler(deviceOwner)
			}
			ownerView.Workers = append(ownerView.Workers, workerView)
		}
	}
}

// findLowestSparedClass returns the lowest class whose runs the jobs of deviceOwner can avoid preempting. While an owner
// lacks inputs, the best-effort load says little about the slots.
func (s *Scheduler) findLowestSparedClass(deviceOwner record.Owner) priority.Class {
	class, preferred := priority.BestEffort, s.fleet.SumPreferredCapacity(&s.standings[deviceOwner].DelaysMs)
	for index := range s.accounts.Owners {
		if s.accounts.Owners[index].LacksInputs() {
			class = priority.Borrowed
		}
	}
	for class > priority.Guaranteed && preferred.Loads.SumThrough(class).RunCount >= countBusySlots(preferred.Slots) {
		class--
	}
	return class
}

// countBusySlots returns the run count from which a further run probably finds no free slot.
func countBusySlots(slots int64) int64 { return slots - slots/8 }

// markAvoidedOwners marks the worker owners whose expected delay for deviceOwner exceeds the wait at the others.
func (s *Scheduler) markAvoidedOwners(deviceOwner record.Owner) (isAvoided [record.OwnerCount]bool) {
	delaysMs := &s.standings[deviceOwner].DelaysMs
	preferred := s.fleet.SumPreferredCapacity(delaysMs)
	class := s.accounts.Owners[deviceOwner].GetClass()
	toleratedMs := preferred.EstimateWaitMs(class)
	if 4*preferred.Loads.SumThrough(class).RunCount > 3*preferred.Slots {
		toleratedMs += busyDelayMs
	}
	for owner, delayMs := range delaysMs {
		isAvoided[owner] = delayMs > toleratedMs
	}
	// Avoiding its own workers costs an owner a further transfer of each input.
	isAvoided[deviceOwner] = delaysMs[deviceOwner] > toleratedMs+busyDelayMs
	return isAvoided
}

// FillRelayView is FillView for the relays of owner. Those reach a worker whether or not its seat is silent.
// It returns the delay that is expected of each worker owner.
func (s *Scheduler) FillRelayView(owner record.Owner, view *placement.View) (delaysMs [record.OwnerCount]int64) {
	s.FillView(owner, view)
	delaysMs = s.standings[owner].DelaysMs
	for index := range view.Owners {
		view.Owners[index].Slots = uint32(s.fleet[index].GetCapacity().Slots)
		// The standing does not rank a silent owner.
		if s.standings[owner].IsForger[index] {
			view.Owners[owner].Suspects[index], delaysMs[index] = true, DeadlineMs
		}
	}
	return delaysMs
}

// GetPriority returns the class and share that the next job of deviceOwner has on the workers of workerOwner.
func (s *Scheduler) GetPriority(deviceOwner, workerOwner record.Owner) (class priority.Class, share uint32) {
	return s.accounts.Owners[deviceOwner].GetClass(), s.accounts.GetWorkerWeight(deviceOwner, workerOwner)
}
