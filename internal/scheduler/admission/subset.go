package admission

import (
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// shortQueueMs is the open work of a subset of the workers below which stalled jobs never count in full. It exceeds
// what one device can stall, so that device does not lock out its owner's other devices.
const shortQueueMs = maxSubsetReserveMs / 2

// Usage is the part of Account.Open and Account.Stalled that a subset of the workers must run.
type Usage struct{ Open, Stalled Work }

// CheckSubset is Check for a fleet that has only the workers of capacity, and only the jobs of usages, by device owner.
//
// Stalled jobs need those workers once their inputs arrive. So unless the workers have little open work, an owner that has
// such jobs must pass a second test, in which all inputs have arrived and its reserve has the maximum size.
func (a *Accounts) CheckSubset(query Query, capacity Capacity, usages *[record.OwnerCount]Usage) (retryAfterMs uint32, admitted bool) {
	if retryAfterMs, admitted = a.checkUsages(query, capacity, usages); !admitted || usages[query.Owner].Stalled.CostMs == 0 {
		return retryAfterMs, admitted
	}
	var arrivedUsages [record.OwnerCount]Usage
	var openCostMs int64
	for owner, usage := range usages {
		arrivedUsages[owner].Open = usage.Open
		openCostMs += usage.Open.CostMs
	}
	if openCostMs < capacity.CostPerSecondMs*shortQueueMs/1000 {
		return 0, true
	}
	query.assumesInputs = true
	if stalled := usages[query.Owner].Stalled; stalled.JobCount == 1 {
		query.soleStalledCostMs = stalled.CostMs
	}
	return a.checkUsages(query, capacity, &arrivedUsages)
}

func (a *Accounts) checkUsages(query Query, capacity Capacity, usages *[record.OwnerCount]Usage) (retryAfterMs uint32, admitted bool) {
	subset, load := *a, Work{}
	var isPenalized [record.OwnerCount]bool
	for index, usage := range usages {
		account := &subset.Owners[index]
		account.Open, account.Stalled, account.isSubset = usage.Open, usage.Stalled, true
		if isPenalized[index] = account.isPenalized; !account.isPenalized {
			load = load.Add(usage.Open.Subtract(usage.Stalled))
		}
	}
	subset.Update(capacity, &isPenalized)
	// The work of a device, and that which is not yet ordered, may be for any workers.
	device, open := query.Device, usages[query.Owner].Open
	query.Device = Work{min(device.JobCount, open.JobCount), min(device.CostMs, open.CostMs), min(device.InputBytes, open.InputBytes)}
	if query.Pending != nil {
		query.Pending = new([record.OwnerCount]Work)
	}
	query.Loads = fleet.Loads{priority.Guaranteed: convertWork(load)}
	return subset.Check(&query)
}

// CheckGroup is CheckSubset for one run on workers of a single owner, which have the capacity offered and the runs of backlogs.
// The limits count record.VoteQuorum runs for each job, so it tests a fleet of that many such owners.
func (a *Accounts) CheckGroup(query Query, offered *fleet.Capacity, ownerSlots int64, backlogs *[record.OwnerCount]fleet.Backlog) (retryAfterMs uint32, admitted bool) {
	var usages [record.OwnerCount]Usage
	for owner, backlog := range backlogs {
		usages[owner] = Usage{
			Open:    Work{JobCount: backlog.Pending.RunCount, CostMs: backlog.Pending.CostMs},
			Stalled: Work{JobCount: backlog.Stalled.RunCount, CostMs: backlog.Stalled.CostMs},
		}
	}
	capacity := Capacity{
		OwnerSlots: ownerSlots, Slots: record.VoteQuorum * offered.Slots,
		SlowdownPercent: offered.GetSlowdownPercent(), CostPerSecondMs: offered.GetCostPerSecondMs(),
	}
	query.isGroup = true
	return a.CheckSubset(query, capacity, &usages)
}
