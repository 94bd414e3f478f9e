package scheduler

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// mismatchReplicaCount replicas include three honest ones.
	mismatchReplicaCount = record.VoteQuorum + record.MaxFaultyOwners
	// maxWorkersPerOwner bounds a job's replica list. Later attempts reuse the last worker.
	maxWorkersPerOwner = 4
	// The log hedges at most hedgeDivisor jobs of an owner at a time, plus one in hedgeDivisor of its open ones.
	hedgeDivisor = 8
	// One job of a device owner in shadowIntervalMs has shadows, and one in shadowJobInterval at most.
	shadowIntervalMs  = 1000
	shadowJobInterval = 17
	// An overdue run counts as lost if its owner has an excess of lostExcessMs, as when most of its runs are late and few of the others'.
	lostExcessMs = 250
	// minRetryMs spaces the searches of a job that lacks a run.
	minRetryMs = 40
)

// countMissingRuns returns how many more runs the job needs if expectedCount pending ones vote for the leading output.
func (j *job) countMissingRuns(expectedCount int) int {
	var voteCount, leadingCount int
	for index := range j.outputs {
		count := j.countVotesFor(uint8(index))
		voteCount, leadingCount = voteCount+count, max(leadingCount, count)
	}
	missingCount := record.VoteQuorum - leadingCount
	if len(j.outputs) > 1 {
		missingCount = max(missingCount, mismatchReplicaCount-voteCount)
	}
	return max(missingCount-expectedCount, 0)
}

// findShortage returns how many runs the job must get, how many it may get as hedges, and why.
func (t *tracker) findShortage(j *job) (requiredCount, maxCount int, reason record.ExtensionReason) {
	var liveCount, timelyCount, lostCount int
	timerMs := t.clock.getTimerMs()
	for r := range j.iteratePendingRuns {
		isOverdue, isUnreliable := j.getOverdueMs(r) <= timerMs, t.standing.ExcessesMs[j.DeviceOwner][r.worker.GetOwner()] > lostExcessMs
		if !r.isShadow && t.getCutOffMs(j, r) > timerMs {
			liveCount, timelyCount = liveCount+1, timelyCount+countTrue(!isOverdue)
			lostCount += countTrue(isUnreliable && (isOverdue || j.getEscalationMs() <= timerMs))
		}
	}
	requiredCount, maxCount = j.countMissingRuns(liveCount-lostCount), j.countMissingRuns(timelyCount)
	// Workers promote runs of this age at once, so those of a penalized job would displace the others.
	isEscalated := j.getEscalationMs() <= timerMs && j.class != priority.Penalized
	switch {
	case isEscalated && maxCount > 0:
		return maxCount + 1, record.OwnerCount, record.ReasonAllOwners // One may go to the second faulty owner.
	case isEscalated:
		return 0, record.OwnerCount, record.ReasonAllOwners
	case j.countMissingRuns(liveCount) == 0:
		return requiredCount, maxCount, record.ReasonOverdue
	case len(j.outputs) > 1:
		return requiredCount, maxCount, record.ReasonMismatch
	}
	return requiredCount, maxCount, cmp.Or(j.shortage, record.ReasonSeatSilent)
}

// addMissingRuns adds the runs that the job lacks, and sets a retry for those that it cannot add now.
func (t *tracker) addMissingRuns(j *job) {
	requiredCount, maxCount, reason := t.findShortage(j)
	isRetry := j.retryMs <= t.clock.getTimerMs()
	var added []record.Endpoint
	for len(added) < maxCount {
		w := t.findReplacement(j, isRetry)
		if w == nil || len(added) >= requiredCount && !t.admitHedge(j, w, reason) {
			break
		}
		t.startRun(j, w)
		added = append(added, *w.Endpoint)
	}
	if len(added) > 0 {
		t.extendJob(j, reason, added)
	}
	if len(added) == maxCount {
		j.retryMs = neverMs
	} else if isRetry || j.retryMs == neverMs {
		j.retryMs = t.clock.nowMs + max(minRetryMs, (t.clock.nowMs-j.assignedMs)/8)
	}
}

// findReplacement returns the best worker among the owners that the job has not asked, or nil. With isRetry, it falls
// back to those whose run has ended without a vote.
func (t *tracker) findReplacement(j *job, isRetry bool) *fleet.Worker {
	w := t.fleet.FindBest(&j.Demand, j.isUnassigned)
	if !isRetry || w != nil {
		return w
	}
	j.Position += 1 << 16 / maxWorkersPerOwner // The next attempt goes to another worker.
	isExhausted := func(r *run) bool { return r.attemptCount >= maxWorkersPerOwner }
	w = t.fleet.FindBest(&j.Demand, func(owner record.Owner) bool {
		r := &j.runs[owner]
		return r.state == runEnded && r.kernelFault == 0 && (!isExhausted(r) || r.worker.Accepts(&j.Demand))
	})
	if w != nil && isExhausted(&j.runs[w.GetOwner()]) {
		return j.runs[w.GetOwner()].worker
	}
	return w
}

// admitHedge reports whether the job may have a run on w that it may not need, and charges it to the owner's share. In an overload,
// on shared cores and on saturated links, many runs are overdue, and a hedge for each would only add to the cause. So until a run is
// missed, a hedge needs a free slot, and a relay decides for its own jobs.
func (t *tracker) admitHedge(j *job, w *fleet.Worker, reason record.ExtensionReason) bool {
	account, isEscalated := &t.accounts.Owners[j.DeviceOwner], reason == record.ReasonAllOwners
	hasBudget := j.isHedged || isEscalated || t.hedgedCounts[j.DeviceOwner] < hedgeDivisor+account.Open.JobCount/hedgeDivisor
	hasMiss := slices.ContainsFunc(j.runs[:], func(r run) bool {
		return r.state == runPending && !r.isShadow && j.getMissMs(&r) <= t.clock.getTimerMs()
	})
	// On shared cores, a run is free only at the last time at which it can still finish.
	spareMs := j.assignedMs + DeadlineMs - t.clock.nowMs - w.EstimateRunMs(j.CostMs)
	isFree := (isEscalated || !j.isRelayed) && (!t.accounts.IsSlow(j.DeviceOwner) || spareMs > 0 && spareMs < 2*escalationMarginMs) && t.fleet.ComputeWaitMs(w, j.DeviceOwner, j.CostMs) == 0
	if !hasBudget || !isFree && !hasMiss {
		return false
	}
	t.hedgedCounts[j.DeviceOwner] += int64(countTrue(!j.isHedged))
	j.isHedged = true
	account.ChargeJob(j.CostMs / record.VoteQuorum)
	return true
}

// addShadow gives a new job a further run on each avoided owner, for which it does not wait. That keeps their counters current.
func (t *tracker) addShadow(j *job) {
	nextMs := &t.nextShadowsMs[j.DeviceOwner]
	if t.clock.nowMs < *nextMs || j.serial%shadowJobInterval != 0 || j.KernelDigest != nil {
		return
	}
	*nextMs = t.clock.nowMs + shadowIntervalMs
	for owner := range record.Owner(record.OwnerCount) {
		group := &t.fleet.Groups[owner]
		if t.standing.ExcessesMs[j.DeviceOwner][owner] == 0 || t.standing.IsForger(owner) || group.IsSilent || !j.isUnassigned(owner) {
			continue
		}
		if w := group.FindNear(j.Position, (*fleet.Worker).IsUp); w != nil {
			r := t.startRun(j, w)
			r.isShadow, r.verdict = true, verdictNone
			t.recordExtension(j, record.ReasonShadow, []record.Endpoint{*w.Endpoint})
		}
	}
}

// extendJob records the runs that were started on added, and tells the job's workers.
func (t *tracker) extendJob(j *job, reason record.ExtensionReason, added []record.Endpoint) {
	t.recordExtension(j, reason, added)
	j.view.forEachWorker(func(id record.WorkerID) {
		if containsWorker(added, id) {
			t.output.NewTasks = append(t.output.NewTasks, t.newTask(j, id))
		} else {
			t.output.UpdatedTasks = append(t.output.UpdatedTasks, t.newTask(j, id))
		}
	})
}

func (t *tracker) recordExtension(j *job, reason record.ExtensionReason, added []record.Endpoint) {
	t.output.emitRecord(&record.Extension{JobID: j.view.Request.JobID, RequestDigest: j.view.RequestDigest, Reason: reason, Replicas: added})
	t.output.stats.Extensions[reason]++
	view := *j.view
	view.Replicas = slices.DeleteFunc(slices.Clone(view.Replicas), func(old record.Endpoint) bool { return containsWorker(added, old.Worker) })
	view.Replicas = append(view.Replicas, added...)
	j.view = &view
}
