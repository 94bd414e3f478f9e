package scheduler

import "github.com/kaldmark-port/tallyport/record"

// This file turns the ends of runs into standing.

func (t *tracker) scoreVote(j *job, r *run) {
	if r.score == scoreSettled {
		return
	}
	if r.score == scoreOpen {
		r.worker.CountTimelyRun(j.DeviceOwner)
	}
	durationMs := j.getExpectedDurationMs(r)
	j.standing.ObserveVote(r.worker.GetOwner(), durationMs, t.clock.getTimerMs()-r.readyMs-durationMs)
}

func (t *tracker) scoreMiss(j *job, r *run) {
	if r.score != scoreSettled {
		j.standing.ObserveMiss(r.worker.GetOwner())
		t.updateRun(j, r, r.isLoad, scoreSettled)
	}
}

// scoreLostTime scores a run that was given up by the time that it cost its job, or an owner could decline or fall
// silent just before each due time for free.
func (t *tracker) scoreLostTime(j *job, r *run) {
	if r.score != scoreSettled && !j.isStalled {
		j.standing.ObserveDelay(r.worker.GetOwner(), t.clock.getTimerMs()-r.readyMs)
	}
	t.updateRun(j, r, r.isLoad, scoreSettled)
}

func (t *tracker) markOverdue(j *job, r *run) {
	t.updateRun(j, r, r.isLoad, scoreOverdue)
	r.outlivesJob = true
	t.stopAwaiting(j, r, record.ReasonOverdue)
	if r.waitMs == 0 && j.KernelDigest == nil { // Otherwise its start or its cost is only an estimate.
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
			case t.fleet[r.worker.GetOwner()].IsSilent && (r.isAwaited || r.score != scoreSettled):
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
