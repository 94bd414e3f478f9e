package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/record"
)

// These are the terms of the credit that docs/relays.md promises. They are not imported, so that a change of the product's shows.
const (
	creditPerSlot      = time.Second
	minRunPrice        = 5 * time.Millisecond
	pricePerInputByte  = 8 * time.Nanosecond
	loggedPriceDivisor = 16
)

// ownerMatrix is indexed by the owner of a node, and then by the owner that a counter names.
type ownerMatrix[T any] = [record.OwnerCount][record.OwnerCount]T

// sumCounters adds the counters whose names are prefix and an owner's index, over the nodes of kind.
func (c *checker) sumCounters(kind faults.TargetKind, prefix string) (sums ownerMatrix[uint64]) {
	for _, host := range c.Hosts {
		for _, measured := range host.Nodes {
			if target := new(faults.Target); target.UnmarshalText([]byte(measured.Name)) == nil && target.Kind == kind {
				for owner := range record.OwnerCount {
					sums[target.Owner][owner] += measured.Counters[fmt.Sprint(prefix, owner)]
				}
			}
		}
	}
	return sums
}

// checkUnloggedWork compares the runs that each honest owner's workers completed for each rival with those in the log.
func (c *checker) checkUnloggedWork() {
	recovered := c.listRecoveredSeats()
	index := slices.IndexFunc(c.Ledgers, func(digest *history.Ledger) bool { return slices.Contains(recovered, digest.Seat) })
	if index < 0 {
		return
	}
	completedMs := c.sumCounters(faults.TargetWorker, history.CounterOwnerCostMsPrefix)
	for workerOwner := range record.Owner(record.OwnerCount) {
		credit, isBounded := c.computeCredit(workerOwner)
		for deviceOwner, logged := range c.Ledgers[index].Runs[workerOwner] {
			loggedCost := time.Duration(logged.CostMs) * time.Millisecond
			unlogged := time.Duration(completedMs[workerOwner][deviceOwner])*time.Millisecond - loggedCost
			if !c.honest[workerOwner] || deviceOwner == int(workerOwner) || unlogged <= 0 {
				continue
			}
			c.report.ByWorkerOwner[int(workerOwner)].UnloggedSeconds += unlogged.Seconds()
			loggedPrice := loggedCost + time.Duration(logged.InputBytes)*pricePerInputByte + time.Duration(logged.Count)*minRunPrice
			if limit := credit + loggedPrice/loggedPriceDivisor; isBounded && unlogged > limit {
				c.addViolation(NoUnloggedWork, nil, "the workers of owner %d ran %v for owner %d beyond the log's %v; the credit is %v", workerOwner, unlogged, deviceOwner, loggedCost, limit)
			}
		}
	}
}

// computeCredit includes the one job with which each worker may exceed its credit. There is no bound if a worker is
// killed, since it then forgets its debts and repeats logged runs.
func (c *checker) computeCredit(workerOwner record.Owner) (credit time.Duration, isBounded bool) {
	var maxCostMs uint32
	for _, kernel := range c.Layout.Manifest.Kernels {
		maxCostMs = max(maxCostMs, kernel.MaxCostMs)
	}
	for _, worker := range c.Layout.ListWorkers() {
		target := faults.Target{Kind: faults.TargetWorker, Owner: worker.Owner, WorkerIndex: worker.Index}
		if worker.Owner != workerOwner {
			continue
		} else if slices.ContainsFunc(c.Faults, func(fault faults.Fault) bool { return fault.Action == faults.Kill && fault.Target.Includes(target) }) {
			return 0, false
		}
		credit += time.Duration(c.Layout.Slots)*creditPerSlot + time.Duration(maxCostMs)*time.Millisecond
	}
	return credit, true
}

// checkPenalties requires that no honest seat has seen an honest owner penalized, or has restricted one.
func (c *checker) checkPenalties() {
	for _, sanction := range []struct{ prefix, verb string }{{history.CounterPenalizedPrefix, "penalized"}, {history.CounterRestrictedPrefix, "restricted"}} {
		counts := c.sumCounters(faults.TargetSeat, sanction.prefix)
		for owner := range record.OwnerCount {
			var seats []int
			for seat := range record.OwnerCount {
				if c.honest[seat] && counts[seat][owner] > 0 {
					seats = append(seats, seat)
				}
			}
			if len(seats) == 0 {
				continue
			}
			c.report.Sanctions[sanction.verb] = append(c.report.Sanctions[sanction.verb], owner)
			if c.honest[owner] {
				c.addViolation(NoHonestPenalty, nil, "honest owner %d was %s at the seats %v", owner, sanction.verb, seats)
			}
		}
	}
}
