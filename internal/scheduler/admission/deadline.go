package admission

import (
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// maxDurationMs is the part of a job's time until its deadline that its wait, its run and a replacement of that run may take.
const maxDurationMs = 20_000

// fitsDeadline reports whether the new job finds free slots among its owner's fair slots, or else a queue that leaves time for
// two runs in turn. The reserve and the pool ensure that only for jobs whose cost the pool counts in full.
func (a *Accounts) fitsDeadline(query *Query) bool {
	if query.CostMs <= maxCountedMs {
		return true
	}
	load, runCounts := a.getOpenLoad(query.Owner, query), a.countRuns(query)
	// Account.fairSlots omits the jobs of the current commit, which may hold the bursts of all owners.
	fairSlots := a.computeFairSlots(int(query.Owner), runCounts)
	var fleetLoad fleet.Load
	for owner := range record.Owner(record.OwnerCount) {
		if runCounts[owner] > 0 || owner == query.Owner {
			fleetLoad.Add(a.getOpenLoad(owner, query))
		}
	}
	if fairSlots < record.VoteQuorum {
		// The fleet has no slots for one job of each owner, so the new job also waits for the others.
		load, fairSlots = fleetLoad, a.Capacity.Slots
	}
	// Beyond its share an owner takes only idle slots, since a long run that it displaced could miss the deadline.
	freeSlots := max(a.Owners[query.Owner].slots-load.RunCount, min(fairSlots-load.RunCount, a.Capacity.Slots-fleetLoad.RunCount))
	runTimeMs := 2 * query.CostMs
	if query.isGroup && a.overtakesQueue(query, fleetLoad) {
		runTimeMs = query.CostMs
	}
	return freeSlots >= record.VoteQuorum || load.CostMs <= fairSlots*max(maxDurationMs-runTimeMs, poolMs)
}

// overtakesQueue reports whether the new job is its owner's only run on a group of several slots, and load consists of shorter runs
// on average. Workers serve the owners in turn, so it starts before most of load, which leaves the time for its replacement.
func (a *Accounts) overtakesQueue(query *Query, load fleet.Load) bool {
	return a.Owners[query.Owner].Open.JobCount == 0 && a.Capacity.Slots > record.VoteQuorum && load.CostMs < load.RunCount*query.CostMs
}

func (a *Accounts) getOpenLoad(owner record.Owner, query *Query) fleet.Load {
	return convertWork(a.Owners[owner].Open.Add(query.getPending(owner)))
}
