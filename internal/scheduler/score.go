package scheduler

import "github.com/kaldmark-port/tallyport/record"

// This file turns the ends of runs into standing, and into the counts of delivered work.

func (t *tracker) scoreVote(j *job, r *run) {
	owner := r.worker.GetOwner()
	if j.KernelDigest == nil {
		t.accounts.Owners[owner].Delivery.CountVote(j.DeviceOwner, j.CostMs)
	}
	if r.score == scoreSettled || t.precedesReturn(r) {
		return
	}
	if r.score == scoreOpen {
		r.worker.CountTimelyRun(j.DeviceOwner)
	}
	durationMs := j.getExpectedDurationMs(r)
	latenessMs := t.clock.getTimerMs() - r.readyMs - durationMs
	j.standing.ObserveVote(owner, durationMs, latenessMs)
	t.trackAbsence(j, r, latenessMs)
}

func (t *tracker) scoreMiss(j *job, r *run) {
	if r.score == scoreSettled {
		return
	}
	owner := r.worker.GetOwner()
	if owner == j.DeviceOwner && r.waitMs > 0 {
		t.scoreLostTime(j, r) // It is probably still queued behind its owner's other runs.
		return
	}
	if j.KernelDigest == nil && j.hasVote() && !t.fleet[owner].IsSilent {
		t.accounts.Owners[owner].Delivery.CountMiss(j.DeviceOwner, j.CostMs)
	}
	if !t.precedesReturn(r) {
		j.standing.ObserveMiss(owner)
		t.absences[owner].ObserveRun(t.clock.nowMs, false)
	}
	t.updateRun(j, r, r.isLoad, scoreSettled)
}

// scoreLostTime scores a run that was given up by the time that it cost its job, or an owner could decline or fall
// silent just before each due time for free.
func (t *tracker) scoreLostTime(j *job, r *run) {
	if r.score != scoreSettled && !j.isStalled && !t.precedesReturn(r) {
		j.standing.ObserveDelay(r.worker.GetOwner(), t.clock.getTimerMs()-r.readyMs)
	}
	t.updateRun(j, r, r.isLoad, scoreSettled)
}

func (t *tracker) markOverdue(j *job, r *run) {
	t.updateRun(j, r, r.isLoad, scoreOverdue)
	r.outlivesJob = true
	if !r.isAccepted { // Its relay hedges it. If that has failed too, the log does so at the miss.
		t.stopAwaiting(j, r, record.ReasonOverdue)
	}
	if r.waitMs == 0 && j.KernelDigest == nil && !t.precedesReturn(r) { // Otherwise its start or its cost is only an estimate.
		r.worker.CountLateRun(j.DeviceOwner)
	}
}

// abandonRun ends a run that was declined or lost with its worker.
func (t *tracker) abandonRun(j *job, r *run, reason record.ExtensionReason) {
	if reason == record.ReasonDeclined {
		if r.kernelFault == 0 {
			r.worker.CountLateRun(j.DeviceOwner)
		}
		if !j.isStalled && t.clock.getTimerMs() > r.getPredictedEndMs() {
			t.scoreMiss(j, r) // It has cost the job as much as a withheld vote.
		}
	}
	t.scoreLostTime(j, r)
	j.shortage = reason
	t.closeRun(j, r, runEnded)
	t.markChanged(j)
}

// sweepRuns finds the runs on stopped workers and on silent seats.
func (t *tracker) sweepRuns() {
	if !t.needsSweep {
		return
	}
	t.needsSweep = false
	for j := t.table.oldest; j != nil; j = j.next {
		for r := range j.iteratePendingRuns {
			switch {
			case r.worker.IsStopped:
				t.abandonRun(j, r, record.ReasonWorkerDown)
			case t.isCutOff(r) && (r.isAwaited || r.score != scoreSettled):
				// Each run counts once. Otherwise a seat that falls silent again would exempt its jobs' hedges from the budget.
				t.scoreLostTime(j, r)
				t.stopAwaiting(j, r, record.ReasonSeatSilent)
			}
		}
	}
	for index := range t.fleet {
		for _, w := range t.fleet[index].Workers {
			w.IsStopped = false
		}
	}
}
