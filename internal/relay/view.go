package relay

import (
	"context"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file asks the placement policy, with the seat's view as a prior and the relay's own measurements over it.

const (
	// After viewTimeout, the seat is down or the fleet is idle. Of its view, only the slots and the suspects still count.
	viewTimeout = time.Second
	// At leniency 0, a job avoids single workers and suspect owners. From 1 on it avoids no single worker, and each further step
	// clears the least delayed of the suspects.
	maxLeniency = record.OwnerCount
)

// proposeWorkers returns, best first, workers of distinct owners that have no run of j and have not refused it.
func (r *Relay) proposeWorkers(j *job, includesBusy bool, leniency int) (proposed []*record.Endpoint) {
	self := r.Directory.GetSelf()
	if self == nil {
		return nil
	}
	view := r.buildView(self.Worker, leniency)
	r.Directory.excludeWorkersWithoutKernel(view, self.Worker, &j.Request)
	isExcluded := r.excludeWorkers(view, j, includesBusy, leniency)
	described := placement.NewJob(&j.Request)
	described.CostMs, described.Uplink = j.getCostMs(), placement.Uplink{HasHome: true, HomeIndex: self.Worker.Index}
	proposals, err := r.Policy.Propose(context.Background(), view, []placement.Job{described})
	if err != nil {
		return nil
	}
	for _, id := range proposals[0].Replicas {
		if endpoint := r.Directory.FindWorker(id); endpoint != nil && !isExcluded[id.Owner] && hasSlots(view, id) {
			proposed, isExcluded[id.Owner] = append(proposed, endpoint), true
		}
	}
	return proposed
}

func hasSlots(view *placement.View, id record.WorkerID) bool {
	workers := view.Owners[id.Owner].Workers
	return int(id.Index) < len(workers) && workers[id.Index].Slots > 0
}

// excludeWorkers takes from view what j cannot use, and returns the owners that it has taken entirely.
func (r *Relay) excludeWorkers(view *placement.View, j *job, includesBusy bool, leniency int) (isExcluded [record.OwnerCount]bool) {
	excluded := slices.Concat(j.failedWorkers, j.silentWorkers)
	if !includesBusy {
		excluded = slices.Concat(excluded, j.busyWorkers)
	}
	var failureCounts [record.OwnerCount]int
	for _, id := range excluded {
		if hasSlots(view, id) {
			view.Owners[id.Owner].Workers[id.Index].Slots = 0
		}
		failureCounts[id.Owner]++
	}
	for _, open := range j.runs {
		failureCounts[open.Worker.Owner] = maxFailuresPerOwner
	}
	// Only a new job tries a doubtful owner, and only while that leaves budget for the hedges that jobs need.
	mayTryDoubtful := leniency > 0 || j.boundAt == 0 && r.hedger.debt < minHedgeBurst/2
	for owner, count := range failureCounts {
		if !mayTryDoubtful && r.delays.isDoubtful(record.Owner(owner)) && record.Owner(owner) != r.Directory.owner {
			count = maxFailuresPerOwner
		}
		if isExcluded[owner] = count >= maxFailuresPerOwner; isExcluded[owner] {
			view.Owners[owner].Slots = 0
		}
	}
	return isExcluded
}

func (r *Relay) buildView(self record.WorkerID, leniency int) *placement.View {
	view, logged := &r.Directory.policyView, &r.Directory.view.View
	view.Seat = self.Owner
	isStale := r.now-r.Directory.viewAt >= viewTimeout
	r.delays.advanceTo(r.now)
	for owner := range record.Owner(record.OwnerCount) {
		workers := append(view.Owners[owner].Workers[:0], logged.Owners[owner].Workers...)
		view.Owners[owner] = logged.Owners[owner]
		if view.Owners[owner].Workers = workers; isStale {
			view.Owners[owner].RunCount, view.Owners[owner].SlowdownPercent = 0, 100
		}
		for index := range workers {
			id, worker := record.WorkerID{Owner: owner, Index: uint16(index)}, &workers[index]
			if isStale {
				*worker = placement.WorkerView{Slots: worker.Slots}
			}
			r.describeWorker(id, worker)
			worker.Unreachable = owner == self.Owner && id != self // The input is here already.
			worker.AvoidedBy[self.Owner] = worker.AvoidedBy[self.Owner] && leniency == 0
		}
	}
	suspects, delaysMs := &view.Owners[self.Owner].Suspects, r.Directory.view.DelaysMs
	suspects[self.Owner] = false // The own run needs no transfer, and its worker answers from its real queue.
	for range leniency - 1 {
		best := -1
		for owner, isSuspect := range suspects {
			if isSuspect && (best < 0 || delaysMs[owner] < delaysMs[best]) {
				best = owner
			}
		}
		suspects[max(best, 0)] = false
	}
	return view
}

func (r *Relay) describeWorker(id record.WorkerID, worker *placement.WorkerView) {
	known := r.binder.findWorker(id)
	if r.Directory.FindWorker(id) == nil {
		worker.Slots = 0
	}
	if known.reportedAt != 0 && r.now-known.reportedAt < replyValidity {
		worker.RunCount = known.runCount
	}
	worker.AvoidedBy[r.Directory.owner] = worker.AvoidedBy[r.Directory.owner] || r.now < known.avoidedUntil
	// No worker counts as better than its owner's mean, or all relays would choose the one with the luckiest samples.
	delay := max(r.getWorkerDelay(id), r.getOwnerDelay(id.Owner), time.Microsecond)
	worker.DelayMicroseconds, worker.BytesInFlight = uint32(delay.Microseconds()), known.bytesInFlight
	worker.LinkBytesPerSecond = uint64(latencyBytes / delay.Seconds())
}
