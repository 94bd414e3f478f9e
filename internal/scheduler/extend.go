package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A device owner's hedge budget holds the cost that the fleet certifies in hedgeBurstMs, and at least
	// minHedgeBurstCostMs. It refills by one run for every jobsPerHedge jobs, and in hedgeRefillMs without any.
	hedgeBurstMs        = 750
	minHedgeBurstCostMs = 8000
	jobsPerHedge        = 16
	hedgeRefillMs       = 60_000
	// addedRunDelayMs is how much later than the first replicas an added one starts. It is also the least price of a hedge.
	addedRunDelayMs = 40
	// seatRestartMs is the silence up to which a long job expects a seat to return with its workers' votes.
	seatRestartMs = 3000

	// mismatchReplicaCount replicas include three honest ones.
	mismatchReplicaCount = record.VoteQuorum + record.MaxFaultyOwners
	// maxWorkersPerOwner bounds a job's replica list. Later attempts reuse the last worker.
	maxWorkersPerOwner = 4
)

func (t *tracker) getHedgeBurstMicros() int64 {
	return max(t.accounts.Capacity.CostPerSecondMs*hedgeBurstMs, minHedgeBurstCostMs*1000)
}

func (j *job) getHedgePriceMicros() int64 { return max(j.CostMs, addedRunDelayMs) * 1000 }

func (t *tracker) refillHedgeBudget(deviceOwner record.Owner, amountMicros int64) {
	t.hedgeDebtsMicros[deviceOwner] = max(t.hedgeDebtsMicros[deviceOwner]-amountMicros, 0)
}

func (t *tracker) refillHedgeBudgets(stepMs int64) {
	for owner := range record.Owner(record.OwnerCount) {
		t.refillHedgeBudget(owner, t.getHedgeBurstMicros()*stepMs/hedgeRefillMs)
	}
}

// stopAwaiting makes the job look for a replacement of a run that stays assigned.
func (t *tracker) stopAwaiting(j *job, r *run, reason record.ExtensionReason) {
	// A reason that needs no hedge budget stays in force, and replaces that of a hedge that has not started.
	if r.isAwaited && j.shortage == 0 || !r.isShadow && j.shortage == record.ReasonOverdue {
		j.shortage = reason
	}
	r.isAwaited = false
	t.markChanged(j)
}

// hedgeSuspectRuns makes the open jobs stop waiting for owner, if their row holds it suspect. Each would otherwise
// start its replacement only after the run's whole duration. The runs are still scored by their own timers.
func (t *tracker) hedgeSuspectRuns(owner record.Owner) {
	for j := t.table.oldest; j != nil; j = j.next {
		if r := &j.runs[owner]; r.isAwaited && j.standing.IsSuspect(owner) {
			r.outlivesJob = true
			t.stopAwaiting(j, r, record.ReasonOverdue)
		}
	}
}

// countMissingRuns returns how many more runs the job needs if all awaited runs vote correctly. An
// output that only shadows support is ignored.
func (j *job) countMissingRuns() int {
	var supported [record.OwnerCount]bool
	var awaitedCount, voteCount, outputCount, leadingCount int
	for index := range j.runs {
		r := &j.runs[index]
		awaitedCount += countTrue(r.isAwaited)
		if r.state == runVoted && !r.isShadow {
			voteCount++
			outputCount += countTrue(!supported[r.outputIndex])
			supported[r.outputIndex] = true
			leadingCount = max(leadingCount, j.countVotesFor(r.outputIndex))
		}
	}
	missingCount := record.VoteQuorum - leadingCount - awaitedCount
	if outputCount > 1 {
		return max(missingCount, mismatchReplicaCount-voteCount-awaitedCount)
	}
	return missingCount
}

// isCutOff reports whether the vote of r depends on a seat that is silent.
func (t *tracker) isCutOff(r *run) bool {
	return t.fleet[r.worker.GetOwner()].IsSilent && !r.isAccepted
}

// countLiveRuns returns the job's pending runs that can vote.
func (t *tracker) countLiveRuns(j *job) (runCount int) {
	for r := range j.iteratePendingRuns {
		runCount += countTrue(!t.isCutOff(r))
	}
	return runCount
}

// addMissingRuns adds the runs that the job lacks, and sets a retry for those that it cannot add now.
func (t *tracker) addMissingRuns(j *job) {
	timerMs, missingCount := t.clock.getTimerMs(), 0
	isBackstop := t.getBackstopMs(j) <= timerMs
	if isBackstop {
		j.shortage, missingCount = record.ReasonAllOwners, record.OwnerCount
		if j.Class == priority.Penalized {
			// Workers promote such old runs at once, so each retry adds only those that could complete the job.
			missingCount = record.VoteQuorum - j.countVotesFor(0)
		} else if j.CostMs > backstopMs {
			// Such jobs get here before they are overdue, so a run on every owner for each would overload the fleet.
			missingCount = mismatchReplicaCount - t.countOwners(j).leading - t.countLiveRuns(j)
		}
	} else if j.shortage != 0 {
		missingCount = j.countMissingRuns()
		if missingCount == 1 && j.countPendingRuns() == 1 && j.shortage == record.ReasonOverdue && t.isHedgeUrgent(j) {
			missingCount = record.MaxFaultyOwners // One hedge could go to the second faulty owner.
		}
	}
	isRetry := j.retryMs <= timerMs
	var added []record.Endpoint
	for len(added) < missingCount {
		w := t.findReplacement(j, isRetry)
		if w == nil || !t.admitReplacement(j, w) {
			break
		}
		t.startRun(j, w, addedRunDelayMs)
		added = append(added, *w.Endpoint)
	}
	if len(added) > 0 {
		t.extendJob(j, j.shortage, added)
	}
	if len(added) >= missingCount && !isBackstop {
		j.shortage, j.retryMs = 0, neverMs
	} else if isRetry || j.retryMs == neverMs {
		j.retryMs = t.clock.nowMs + max(addedRunDelayMs, (t.clock.nowMs-j.assignedMs)/8)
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

// admitReplacement reports whether the job may have a run on w, and charges for it. A run that is certainly needed is free.
// A hedge takes budget. So does a run of a job that seems to lack its input, or a flood of those would multiply, unless
// it only restores record.VoteQuorum live runs: without runs, the job gets no vote that could end its stall.
func (t *tracker) admitReplacement(j *job, w *fleet.Worker) bool {
	if j.shortage == record.ReasonAllOwners && t.isBackstopDeferred(j) || j.shortage == record.ReasonSeatSilent && t.canAwaitSeatRestart(j) {
		return false
	}
	if j.shortage == record.ReasonOverdue && !t.isHedgeUrgent(j) {
		// A hedge that a queue or a slow worker delays by over half of the job's cost and lateness is unlikely to finish first.
		delayMs := t.fleet.EstimateDelayMs(w, &j.Demand) + w.EstimateRunMs(j.CostMs) - j.CostMs
		if j.standing.IsCongested() || 2*delayMs > max(t.clock.nowMs-j.predictedEndMs, 0)+j.CostMs {
			return false
		}
	} else if !j.isStalled || t.countLiveRuns(j) < record.VoteQuorum {
		return true
	}
	debtMicros := &t.hedgeDebtsMicros[j.DeviceOwner]
	if *debtMicros >= t.getHedgeBurstMicros() {
		return false
	}
	*debtMicros += j.getHedgePriceMicros()
	return true
}

// isBackstopDeferred reports whether further runs would only slow down an honest replica on shared cores. With two votes,
// the one awaited run may be faulty. The deferral pauses for the last backstopMs in which a run can start and still finish.
func (t *tracker) isBackstopDeferred(j *job) bool {
	sinceLastHedgeMs := t.clock.nowMs - t.getLastHedgeMs(j)
	isSlow := t.accounts.Capacity.MayShareCores() && t.confirmedDelays.EstimateRunMs(&j.Demand) > 2*j.CostMs
	return isSlow && j.countMissingRuns() <= 0 && j.countVotesFor(0) < record.VoteQuorum-1 &&
		(sinceLastHedgeMs < 0 || sinceLastHedgeMs > backstopMs)
}

// canAwaitSeatRestart reports whether a job of over backstopMs has enough timely runs if the seats that have just fallen
// silent return. Those runs keep their slots, so replacing them at each step of a rolling restart would overload the fleet.
func (t *tracker) canAwaitSeatRestart(j *job) bool {
	if j.CostMs <= backstopMs || len(j.outputs) > 1 {
		return false
	}
	expectedVoteCount := j.countVotesFor(0)
	for r := range j.iteratePendingRuns {
		silentMs := t.clock.nowMs - t.getLastBlockMs(r.worker.GetOwner())
		expectedVoteCount += countTrue(!r.isShadow && r.score != scoreOverdue && silentMs < seatRestartMs)
	}
	return expectedVoteCount >= record.VoteQuorum
}

// isHedgeUrgent reports whether at most two hedges can still run in turn, and the first vote is a quarter of a run
// old, which no queue explains. Where runs take seconds, the usual conditions of a hedge would hold only too late.
func (t *tracker) isHedgeUrgent(j *job) bool {
	runMs := t.confirmedDelays.EstimateRunMs(&j.Demand)
	isQueued := slices.ContainsFunc(j.runs[:], func(r run) bool { return r.state == runPending && r.waitMs > 0 }) &&
		t.confirmedDelays.EstimateDurationMs(&j.Demand) > runMs
	return j.hasVote() && !isQueued && t.clock.nowMs >= t.getLastHedgeMs(j)-runMs && 4*(t.clock.nowMs-j.firstVoteMs) >= runMs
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
	t.output.emitRecord(&record.Extension{JobID: j.Request.JobID, RequestDigest: j.view.RequestDigest, Reason: reason, Replicas: added})
	t.output.stats.Extensions[reason]++
	view := *j.view
	view.Replicas = slices.DeleteFunc(slices.Clone(view.Replicas), func(old record.Endpoint) bool { return containsWorker(added, old.Worker) })
	view.Replicas = append(view.Replicas, added...)
	j.view = &view
}
