package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// applyInputReport takes a report on the job's input. Only the device's owner can change timers, load or scores with one, and
// only those of its own job and row. Other owners' reports only label a failure.
func (t *tracker) applyInputReport(j *job, author record.Owner, report payload.InputReport) {
	switch {
	case report.State == payload.InputPresent || report.State == payload.InputPresentWithoutKernel:
		if author == j.DeviceOwner || !j.isUnassigned(author) {
			j.inputStates[author] = max(j.inputStates[author], report.State)
		}
	case author != j.DeviceOwner:
	case report.State == payload.InputLateAtReplica:
		if r := &j.runs[report.Replica]; r.state == runPending {
			t.excuseRun(j, r)
		}
	case !j.hasVote() && !j.hasArrived:
		t.expectInput(j, min(int64(report.DurationMs), payload.MaxInputPendingMs))
	}
}

// excuseRun counts the lateness of r from now. It does not make the run load again.
func (t *tracker) excuseRun(j *job, r *run) {
	if r.score != scoreSettled && !r.isExcused {
		t.updateRun(j, r, r.isLoad, scoreOpen)
		r.readyMs, r.isExcused = max(r.readyMs, t.clock.nowMs), true
		t.markChanged(j)
	}
}

// anchorTimers makes the timers of the job's runs follow its first vote, which is that of first.
func (t *tracker) anchorTimers(j *job, first *run) {
	if j.isStalled && first.readyMs > t.clock.nowMs {
		// The input came sooner than its owner expected.
		t.expectInput(j, 0)
		for r := range j.iteratePendingRuns {
			r.readyMs -= first.runMs
		}
	}
	t.setStalled(j, false)
	j.firstVoteMs, j.sharedDelayMs = t.clock.nowMs, max(t.clock.nowMs-first.getPredictedEndMs(), 0)
	j.predictedEndMs = max(j.predictedEndMs, t.clock.nowMs)
}

// expectInput restarts the job's timers as if its input reached the relay in delayMs. Until then it is no load.
func (t *tracker) expectInput(j *job, delayMs int64) {
	j.hasArrived, j.predictedEndMs = delayMs == 0, t.clock.nowMs+delayMs
	t.setStalled(j, !j.hasArrived)
	for r := range j.iteratePendingRuns {
		t.updateRun(j, r, false, r.score)
		r.readyMs, r.waitMs = t.clock.nowMs+delayMs, r.worker.EstimateWaitMs(j.Class)
		t.updateRun(j, r, j.hasArrived, r.score)
		j.predictedEndMs = max(j.predictedEndMs, t.limitEndMs(j, r, r.getPredictedEndMs()))
	}
	t.markChanged(j)
}
