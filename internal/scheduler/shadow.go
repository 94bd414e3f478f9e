package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// One job in shadowInterval gets a shadow. A job with a run that queues for over loadGraceMs counts as queuedJobWeight
// jobs, so that workers return to use sooner while the fleet needs them.
const (
	shadowInterval  = 96
	queuedJobWeight = 8
	// An absent owner whose seat is live gets a shadow of any job while it has fewer than returnRunCount runs.
	returnRunCount = 4
)

// shadowSchedule spaces one device owner's shadows, and rotates them over the worker owners.
type shadowSchedule struct {
	jobCount  int64
	lastOwner record.Owner
}

// addShadow gives some jobs a further run, which they do not wait for, on a worker that placement avoids. That keeps its
// owner's score, its late runs and its measured speed current.
func (t *tracker) addShadow(j *job) {
	for owner := range record.Owner(record.OwnerCount) {
		isReturning := t.isAbsent(owner) && j.Class != priority.Penalized
		if isReturning && t.fleet[owner].CountLoadRuns() < returnRunCount && t.startShadow(j, owner) {
			return
		}
	}
	p, weight := &t.shadowSchedules[j.DeviceOwner], int64(1)
	for r := range j.iteratePendingRuns {
		if r.waitMs > loadGraceMs && j.Class != priority.Penalized {
			weight = queuedJobWeight
		}
	}
	if p.jobCount += weight; p.jobCount < shadowInterval {
		return
	}
	p.jobCount = 0
	for range record.OwnerCount {
		p.lastOwner = (p.lastOwner + 1) % record.OwnerCount
		if t.startShadow(j, p.lastOwner) {
			return
		}
	}
}

// startShadow reports whether owner has an avoided worker for the job.
func (t *tracker) startShadow(j *job, owner record.Owner) bool {
	w := t.findAvoidedWorker(j, owner)
	if w != nil {
		r := t.startRun(j, w, addedRunDelayMs)
		r.isAwaited, r.isShadow, r.outlivesJob = false, true, true
		t.recordExtension(j, record.ReasonShadow, []record.Endpoint{*w.Endpoint})
	}
	return w != nil
}

func (t *tracker) findAvoidedWorker(j *job, owner record.Owner) *fleet.Worker {
	if !j.isUnassigned(owner) || t.fleet[owner].IsSilent {
		return nil
	}
	return t.fleet[owner].FindNear(j.Position, func(w *fleet.Worker) bool {
		isSlowAndIdle := w.SlowdownPercent > 100 && w.PendingCount == 0
		return w.Accepts(&j.Demand) && (j.DelaysMs[owner] > 0 || w.IsStraggler(j.DeviceOwner) || isSlowAndIdle)
	})
}
