package scheduler

import "github.com/kaldmark-port/tallyport/record"

// This file lets an owner whose seat was silent or lagged return to its usual work at once.

func (t *tracker) isAbsent(owner record.Owner) bool { return t.absences[owner].IsActive(t.clock.nowMs) }

// precedesReturn reports whether r was assigned before its owner's last return. Such a run is no longer scored.
func (t *tracker) precedesReturn(r *run) bool {
	return r.readyMs-addedRunDelayMs < t.absences[r.worker.GetOwner()].ReturnMs
}

// trackAbsence takes a vote that came latenessMs after its expected time. A lag counts only once most rows avoid the
// owner, since one faulty device owner can make any replica late.
func (t *tracker) trackAbsence(j *job, r *run, latenessMs int64) {
	owner := r.worker.GetOwner()
	if t.absences[owner].ObserveRun(t.clock.nowMs, latenessMs <= j.standing.GetSlackMs(0)) {
		t.restoreStanding(owner)
	} else if r.score == scoreOverdue && latenessMs >= silenceMs && t.isWidelyAvoided(owner) {
		t.absences[owner].Extend(t.clock.nowMs)
	}
}

func (t *tracker) isWidelyAvoided(owner record.Owner) bool {
	rowCount := 0
	for index := range t.standings {
		rowCount += countTrue(t.standings[index].DelaysMs[owner] > 0)
	}
	return rowCount > record.OwnerCount/2
}

func (t *tracker) restoreStanding(owner record.Owner) {
	for deviceOwner := range record.Owner(record.OwnerCount) {
		t.standings[deviceOwner].DropDelays(owner)
		for _, kernel := range t.userKernels {
			kernel.standings[deviceOwner].DropDelays(owner)
		}
		for _, w := range t.fleet[owner].Workers {
			w.CountTimelyRun(deviceOwner)
		}
	}
}
