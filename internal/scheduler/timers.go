package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// loadGraceMs covers a run's transfer and the commit of its vote.
	loadGraceMs = 100
	// An overdue run is a miss after missGraceMs and twice its duration more.
	missGraceMs = 300
	// backstopMs after its predicted end, a job gets a replica on every owner. That is at the latest when backstopMs
	// and its cost remain.
	backstopMs = 5000
	// unconfirmedDelayMs is the delay that a job accepts on one owner's word, such as a short queue on a single worker.
	unconfirmedDelayMs = 1000
	// maxOrderingMs bounds the time that a seat can attribute to the log instead of the runs.
	maxOrderingMs = 1000
)

func (r *run) getPredictedEndMs() int64 { return r.readyMs + r.waitMs + r.runMs }

// getCurrentDurationMs returns the time in the queue and the slot, at the speed that the worker declares now.
func (j *job) getCurrentDurationMs(r *run) int64 {
	if runMs := r.worker.EstimateRunMs(j.CostMs); runMs > r.runMs {
		return r.waitMs*runMs/max(r.runMs, 1) + runMs
	}
	return r.waitMs + r.runMs
}

// getUnloadMs returns when r ceases to be load. By then it has finished, or holds no slot because it lacks its
// input. So a job without input blocks no worker for long, whatever its owner claims.
func (j *job) getUnloadMs(r *run) int64 {
	if !r.isLoad {
		return neverMs
	}
	return r.readyMs + j.getCurrentDurationMs(r)*5/4 + r.waitMs + loadGraceMs
}

// getExpectedDurationMs returns the time from r.readyMs after which its vote is late. The wait is only an estimate,
// and counts twice.
func (j *job) getExpectedDurationMs(r *run) int64 {
	return 2*max(r.waitMs, r.weightedWaitMs) + r.runMs + j.sharedDelayMs
}

// getScoreTimerMs returns when r becomes overdue, or then a miss. Before the job's first vote, no run is late.
func (t *tracker) getScoreTimerMs(j *job, r *run) int64 {
	if r.score == scoreSettled || !j.hasVote() {
		return neverMs
	}
	expectedMs, currentMs := j.getExpectedDurationMs(r), j.getCurrentDurationMs(r)
	dueMs := r.readyMs + expectedMs + j.standing.GetOwnerSlackMs(r.worker.GetOwner(), expectedMs)
	if r.score == scoreOverdue {
		return dueMs + missGraceMs + 2*currentMs
	}
	// A worker that has slowed down by less than half its speed still finishes before a hedge would.
	if extraMs := currentMs - r.waitMs - r.runMs; 2*extraMs <= currentMs {
		dueMs += max(extraMs-j.sharedDelayMs, 0)
	}
	if r.waitMs > r.runMs {
		return dueMs
	}
	return min(dueMs, t.getLastDueMs(j, r))
}

// getLastHedgeMs returns the last time at which a hedge has time to finish.
func (t *tracker) getLastHedgeMs(j *job) int64 {
	return j.assignedMs + DeadlineMs - backstopMs - t.confirmedDelays.EstimateRunMs(&j.Demand)
}

// getLastDueMs is getLastHedgeMs, unless r has then had less time than the run of the job's first vote.
func (t *tracker) getLastDueMs(j *job, r *run) int64 {
	return max(t.getLastHedgeMs(j), j.firstVoteMs+r.readyMs-j.assignedMs+missGraceMs)
}

// limitEndMs bounds endMs, which rests on what the worker of r declares, by twice the duration that an honest owner
// confirms. The device's owner can delay only its own job, and needs no confirmation.
func (t *tracker) limitEndMs(j *job, r *run, endMs int64) int64 {
	if r.worker.GetOwner() == j.DeviceOwner {
		return endMs
	}
	return min(endMs, r.readyMs+2*t.confirmedDelays.EstimateDurationMs(&j.Demand)+unconfirmedDelayMs)
}

// getAwaitTimerMs returns when the job stops waiting for r, whatever queue or speed its worker declares. The run is
// still scored by its declared duration, so that slowness alone makes no suspect.
func (t *tracker) getAwaitTimerMs(j *job, r *run) int64 {
	if !r.isAwaited || !j.hasVote() || j.hasEnded {
		return neverMs
	}
	lastDueMs := t.getLastDueMs(j, r)
	if t.confirmedDelays.EstimateDurationMs(&j.Demand) > 2*t.confirmedDelays.EstimateRunMs(&j.Demand) {
		lastDueMs = max(lastDueMs, t.getLastHedgeMs(j)+backstopMs/2) // Honest workers have queues too, which a hedge lengthens.
	}
	return min(t.limitEndMs(j, r, j.assignedMs+DeadlineMs)+j.sharedDelayMs, lastDueMs)
}

// getBackstopMs returns when the job is asked of every owner. The slower its replicas, the longer it waits,
// because on a slow fleet more replicas only add load.
func (t *tracker) getBackstopMs(j *job) int64 {
	endMs := j.predictedEndMs + 2*j.sharedDelayMs
	for r := range j.iteratePendingRuns {
		if r.isAwaited {
			endMs = max(endMs, t.limitEndMs(j, r, r.readyMs+2*j.getCurrentDurationMs(r)-j.CostMs))
		}
	}
	if j.Class == priority.Penalized {
		endMs += 2 * backstopMs // Its runs may have to wait until workers promote them.
	}
	return min(endMs+backstopMs, j.getLastBackstopMs())
}

func (j *job) getLastBackstopMs() int64 { return j.assignedMs + DeadlineMs - backstopMs - j.CostMs }

func (t *tracker) computeWakeMs(j *job) int64 {
	wakeMs := int64(neverMs)
	if !j.hasEnded {
		if wakeMs = j.retryMs; j.shortage != record.ReasonAllOwners {
			wakeMs = min(wakeMs, t.getBackstopMs(j))
		}
	}
	for r := range j.iteratePendingRuns {
		wakeMs = min(wakeMs, j.getUnloadMs(r), t.getScoreTimerMs(j, r), t.getAwaitTimerMs(j, r))
	}
	return wakeMs
}

func (t *tracker) runTimers() {
	for j := t.table.oldest; j != nil && t.clock.nowMs-j.assignedMs >= DeadlineMs; j = j.next {
		if !j.hasEnded {
			t.failJob(j)
		}
		for r := range j.iteratePendingRuns {
			t.scoreMiss(j, r)
		}
		t.markChanged(j)
	}
	timerMs := t.clock.getTimerMs()
	for t.table.getCount() > 0 && t.table.timers.entries[0].wakeMs <= timerMs {
		j := t.table.timers.entries[0].job
		t.table.setTimer(j, neverMs)
		t.markChanged(j)
		t.observeSlowdown(j)
		for r := range j.iteratePendingRuns {
			t.checkRun(j, r, timerMs)
		}
	}
}

// observeSlowdown tells admission for how long a job that has no vote has had its input, less the time that its
// vote needs through the log.
func (t *tracker) observeSlowdown(j *job) {
	if j.hasVote() || j.hasEnded {
		return
	}
	for r := range j.iteratePendingRuns {
		elapsedMs := t.clock.getTimerMs() - r.readyMs - r.waitMs - loadGraceMs - j.orderingMs
		t.accounts.Owners[j.DeviceOwner].ObserveSlowdown(100 * elapsedMs / max(j.CostMs, addedRunDelayMs))
	}
}

func (t *tracker) checkRun(j *job, r *run, timerMs int64) {
	if r.isLoad && r.score == scoreOpen && r.worker.Loads.SumThrough(j.Class).RunCount > r.worker.Slots {
		// Runs that were assigned later may have taken or preempted its slot.
		r.waitMs = max(r.waitMs, r.worker.EstimateWaitMs(j.Class))
		t.updateWeightedWait(j, r)
	}
	if j.getUnloadMs(r) <= timerMs {
		t.updateRun(j, r, false, r.score)
		t.setStalled(j, !j.hasVote())
		if j.Class < priority.BestEffort {
			t.output.UpdatedTasks = append(t.output.UpdatedTasks, t.newTask(j, r.worker.Endpoint.Worker))
		}
	}
	if r.score == scoreOpen && t.getScoreTimerMs(j, r) <= timerMs {
		t.markOverdue(j, r)
	}
	if r.score == scoreOverdue && t.getScoreTimerMs(j, r) <= timerMs {
		t.scoreMiss(j, r)
		t.stopAwaiting(j, r, record.ReasonOverdue)
	}
	if t.getAwaitTimerMs(j, r) <= timerMs {
		t.stopAwaiting(j, r, record.ReasonOverdue)
	}
}
