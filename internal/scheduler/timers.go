package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxLateSteps is the number of times that one late run is scored.
	maxLateSteps = 4
	// Where run times vary by many seconds, a limit on the slack leaves a hedge time to finish. It falls
	// from shortJobSlackMs to longJobSlackMs, by slackPerCost times the job's cost.
	shortJobSlackMs = 6000
	longJobSlackMs  = 2000
	slackPerCost    = 4
	// A job without any vote is taken to lack its input missingInputSteps after its last run was due.
	missingInputSteps = 2

	// allOwnersOverdueMs after a job is due, but at most allOwnersLimitMs after its assignment, it gets a
	// replica on every owner. Owners that decline are asked again every allOwnersRetryMs.
	allOwnersOverdueMs = 5000
	allOwnersLimitMs   = 12_000
	allOwnersRetryMs   = 2000
	// While other jobs take about as long, more replicas would only add load. Then the job
	// waits, until it has allOwnersLastMs and the time of one run left.
	allOwnersLastMs = 5000
	// On a slow fleet the job also waits for its first vote, and tests for it every firstVotePollMs. Without
	// a fault, the other votes mostly arrive before the next test.
	firstVotePollMs = 250

	// A hold that lasts beyond longUploadMs after the assignment takes the job's load off its workers.
	// A hold later than holdLimitMs is ignored.
	longUploadMs = 1000
	holdLimitMs  = 20_000

	// lostMsPerMiss converts the time that a job lost to an abandoned run into score.
	lostMsPerMiss = 10
)

func (s *Scheduler) getTiming(j *job) standing.Timing {
	return s.owners[j.deviceOwner].standing.GetTiming(j.costMs)
}

// getExpectedMs returns when the vote of r should arrive. Counting from the job's first vote cancels
// the delays that all replicas share, such as a slow upload. Before that vote, no run is late.
func (j *job) getExpectedMs(r *run, timing standing.Timing) int64 {
	return max(r.startMs+timing.RunMs, j.firstVoteMs)
}

// getNextStepMs returns when r is next scored as late.
func (j *job) getNextStepMs(r *run, timing standing.Timing) int64 {
	if r.state != runPending || r.lateSteps == maxLateSteps || !j.hasVote() {
		return neverMs
	}
	slackMs := min(timing.SlackMs, max(longJobSlackMs, shortJobSlackMs-slackPerCost*j.costMs))
	return j.getExpectedMs(r, timing) + slackMs + int64(r.lateSteps)*timing.StepMs
}

// restartInputTimers sets the timers that follow from the start times of the job's pending runs.
func (s *Scheduler) restartInputTimers(j *job) {
	startMs := s.clockMs
	for index := range j.runs {
		if j.runs[index].state == runPending {
			startMs = max(startMs, j.runs[index].startMs)
		}
	}
	timing := s.getTiming(j)
	dueMs := startMs + timing.RunMs + timing.SlackMs
	j.allOwnersMs = min(dueMs+allOwnersOverdueMs, j.assignedMs+allOwnersLimitMs)
	if !j.hasVote() {
		j.inputDueMs = dueMs + missingInputSteps*timing.StepMs
	}
}

// getLastAllOwnersMs returns the latest time at which to give the job a replica on every owner, if a run takes runMs.
func (j *job) getLastAllOwnersMs(runMs int64) int64 {
	return j.assignedMs + DeadlineMs - allOwnersLastMs - runMs
}

// getUnloadMs returns when a job of an owner that lacks inputs stops loading its workers, unless it
// has a vote by then. It counts for its cost, as it does in the throttle. Until its due time it would count
// for longer the more jobs are predicted to queue, so that jobs without input would fill every worker.
func (s *Scheduler) getUnloadMs(j *job) int64 {
	owner := &s.owners[j.deviceOwner]
	if !owner.lacksInputs || j.input != inputExpected || j.hasVote() {
		return neverMs
	}
	return j.inputReadyMs + j.costMs
}

func (s *Scheduler) computeWakeMs(j *job) int64 {
	wakeMs := int64(neverMs)
	if !j.ended {
		wakeMs = min(j.inputDueMs, j.allOwnersMs, j.retryMs, s.getUnloadMs(j))
	}
	if j.hasVote() {
		timing := s.getTiming(j)
		for index := range j.runs {
			wakeMs = min(wakeMs, j.getNextStepMs(&j.runs[index], timing))
		}
	}
	return wakeMs
}

func (s *Scheduler) runTimers() {
	for j := s.jobs.oldest; j != nil && s.clockMs-j.assignedMs >= DeadlineMs; j = j.next {
		if !j.ended {
			s.failJob(j)
		}
		for owner := range record.Owner(record.OwnerCount) {
			if j.runs[owner].state == runPending {
				s.closeRun(j, owner, runEnded)
			}
		}
		s.markChanged(j)
	}
	timerClockMs := s.getTimerClockMs()
	for s.jobs.getCount() > 0 && s.jobs.timers.entries[0].wakeMs <= timerClockMs {
		j := s.jobs.timers.entries[0].job
		s.jobs.setTimer(j, neverMs)
		s.markChanged(j)
		if !j.ended && j.inputDueMs <= timerClockMs {
			j.inputDueMs = neverMs
			s.setInput(j, inputMissing)
		} else if !j.ended && s.getUnloadMs(j) <= timerClockMs {
			s.setInput(j, inputUnconfirmed)
		}
		timing := s.getTiming(j)
		for owner := range record.Owner(record.OwnerCount) {
			if j.getNextStepMs(&j.runs[owner], timing) <= timerClockMs {
				s.judgeLateRun(j, owner)
			}
		}
	}
}

// judgeLateRun scores one more step of lateness. The score grows with the delay, so a brief stall of
// an honest seat costs little and a withheld vote costs most. The start of a queued run is only an
// estimate, so it is hedged like any other but scored at the last step alone.
func (s *Scheduler) judgeLateRun(j *job, owner record.Owner) {
	row, r, w := &s.owners[j.deviceOwner].standing, &j.runs[owner], s.getRunWorker(j, owner)
	// Later runs whose input came sooner may have taken the slot that was free at the assignment.
	r.queued = r.queued || r.lateSteps == 0 && w.hasQueue()
	r.lateSteps++
	missStep := uint8(1)
	if r.queued {
		missStep = maxLateSteps
	}
	// An owner's runs stay on its own workers even in a long queue, whose wait is often underestimated.
	scored := (!r.queued || owner != j.deviceOwner) && !s.isIsolatedStraggler(w, j.deviceOwner)
	if scored && r.lateSteps == missStep {
		row.ObserveMiss(owner)
	}
	if scored && r.lateSteps >= max(missStep, 2) {
		row.AddScore(owner, standing.LateStepScore)
	}
	if r.lateSteps == max(missStep, 2) {
		w.observeLateRun(j.deviceOwner, s.clockMs)
		if row.IsSuspect(owner) {
			s.owners[owner].fleet.resetStragglerMajority(j.deviceOwner)
		}
	}
	switch r.lateSteps {
	case 1:
		r.outlivesJob = true
		s.stopAwaiting(j, owner, record.ReasonOverdue)
	case maxLateSteps:
		row.ObserveLateness(owner, j.costMs, DeadlineMs)
		if j.ended {
			s.closeRun(j, owner, runEnded)
		}
	}
}

// judgeVote learns from the vote of a pending run.
func (s *Scheduler) judgeVote(j *job, owner record.Owner) {
	row, r := &s.owners[j.deviceOwner].standing, &j.runs[owner]
	timing := s.getTiming(j)
	var latenessMs int64
	if j.hasVote() {
		latenessMs = s.getTimerClockMs() - j.getExpectedMs(r, timing)
	} else if !r.shadow && s.gapMs < timing.RunMs/4 {
		row.ObserveDelay(j.costMs, s.clockMs-j.inputReadyMs)
		if !r.queued {
			row.ObserveRunTime(j.costMs, s.clockMs-r.startMs)
		}
	}
	if r.lateSteps < maxLateSteps {
		row.ObserveLateness(owner, j.costMs, latenessMs)
	}
	if r.lateSteps == 0 {
		row.ObserveTimelyVote(owner, latenessMs > timing.SlowMs && !r.queued)
		s.getRunWorker(j, owner).observeTimelyRun(j.deviceOwner)
	}
}

// abandonRun ends a run that was declined or lost with its worker. It is scored by the time that it
// cost the job, or an owner could decline just before each due time for free.
func (s *Scheduler) abandonRun(j *job, owner record.Owner, reason record.ExtensionReason) {
	if r := &j.runs[owner]; r.lateSteps == 0 && j.input == inputExpected {
		row := &s.owners[j.deviceOwner].standing
		lostMs := max(s.getTimerClockMs()-r.startMs, 0)
		row.ObserveMiss(owner)
		row.AddScore(owner, min(lostMs*standing.MissScore/lostMsPerMiss, (maxLateSteps-1)*standing.LateStepScore))
	}
	if reason == record.ReasonDeclined {
		s.getRunWorker(j, owner).observeLateRun(j.deviceOwner, s.clockMs)
	}
	j.shortage = reason
	s.closeRun(j, owner, runEnded)
	s.markChanged(j)
}

func (s *Scheduler) applyDeclinesAndHolds(block *blockState) {
	entries := block.entries
	if len(entries.Declines)+len(entries.Holds) == 0 {
		return
	}
	if !s.GetBudget(block.Author).Votes {
		deferred := s.openDeferral(block)
		deferred.Declines, deferred.Holds = entries.Declines, entries.Holds
		return
	}
	s.owners[block.Author].budget.votes.chargeUnits(2 * (len(entries.Declines) + len(entries.Holds)))
	for _, decline := range entries.Declines {
		if j := s.jobs.byDigest[decline.RequestDigest]; j != nil && decline.Worker.Owner == block.Author && j.isPendingOn(decline.Worker) {
			s.abandonRun(j, block.Author, record.ReasonDeclined)
		}
	}
	for _, hold := range entries.Holds {
		switch j := s.jobs.byDigest[hold.RequestDigest]; {
		case j == nil || j.deviceOwner != block.Author && j.runs[block.Author].state == runUnassigned:
		case hold.Cause != payload.HoldAwaitsInput:
			j.holdCauses[block.Author] = max(j.holdCauses[block.Author], hold.Cause)
		case j.deviceOwner != block.Author && j.runs[block.Author].state == runPending:
			s.countRun(j, block.Author, -1)
			j.runs[block.Author].lateInput = true
			s.countRun(j, block.Author, 1)
		case j.deviceOwner == block.Author && !j.ended && s.clockMs-j.assignedMs < holdLimitMs:
			s.holdJob(j, min(int64(hold.DurationMs), payload.MaxHoldMs))
		}
	}
}

// holdJob restarts the job's timers as if its input arrived in durationMs.
func (s *Scheduler) holdJob(j *job, durationMs int64) {
	if durationMs > 0 && !j.hasVote() && s.clockMs-j.assignedMs > longUploadMs {
		s.setInput(j, inputUnconfirmed)
	} else {
		s.setInput(j, inputExpected)
	}
	for owner := range record.Owner(record.OwnerCount) {
		if r := &j.runs[owner]; r.state == runPending {
			var waitMs int64
			if j.isSurplus() {
				waitMs = s.owners[owner].fleet.estimateSurplusWaitMs()
			} else if w := s.getRunWorker(j, owner); w.hasQueue() {
				waitMs = w.estimateWaitMs(j.deviceOwner) * 3 / 2
			}
			s.setRunStart(j, r, durationMs+waitMs)
		}
	}
	j.inputReadyMs = s.clockMs + durationMs
	allOwnersMs := j.allOwnersMs
	s.restartInputTimers(j)
	// More replicas cannot help before the upload ends, so allOwnersLimitMs does not apply.
	heldMs := min(j.inputReadyMs+j.costMs+allOwnersOverdueMs, j.getLastAllOwnersMs(j.costMs))
	j.allOwnersMs = max(j.allOwnersMs, allOwnersMs, heldMs)
	s.markChanged(j)
}
