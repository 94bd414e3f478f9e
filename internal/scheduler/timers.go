package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

// The timers of a job follow from its cost and from its own first vote, which shows what delays all of its runs alike.
const (
	// overdueGraceMs covers a vote's way through the log.
	overdueGraceMs = 250
	// lateGraceMs applies to a job's first vote, and to a missed run. A run that gets its task from a seat, which may lag, has
	// seatGraceMs instead. One that workers may suspend until they promote it has suspendedGraceMs.
	// A worker may accept a borrowed run with a wait of lateGraceMs, which guaranteed runs then lengthen. So that has borrowedGraceMs.
	lateGraceMs      = 1000
	borrowedGraceMs  = 3000
	seatGraceMs      = 5000
	suspendedGraceMs = 10_000
	// A job is asked of every owner at escalationMs, or once only the time of one run and escalationMarginMs remain.
	escalationMs       = 15_000
	escalationMarginMs = 2500
)

// markFirstVote precedes the job's first vote.
func (t *tracker) markFirstVote(j *job) {
	j.firstVoteMs = t.clock.nowMs
	meanMs := &t.output.voteDelaysMs[j.DeviceOwner]
	*meanMs += (t.clock.getTimerMs() - j.assignedMs - j.CostMs - *meanMs) >> 3
}

// getLateMs returns when the job's first vote is late. Once its owner's jobs are slow they are few, and even a small delay shows shared cores.
func (t *tracker) getLateMs(j *job) int64 {
	switch {
	case j.isLate || j.hasVote():
		return neverMs
	case t.accounts.IsSlow(j.DeviceOwner):
		return j.assignedMs + j.CostMs*3/2 + overdueGraceMs/2
	}
	return j.assignedMs + j.CostMs*3/2 + lateGraceMs
}

// getRunMs returns the time that the job's first vote took, and at least its cost.
func (j *job) getRunMs() int64 {
	if !j.hasVote() {
		return j.CostMs
	}
	return max(j.firstVoteMs-j.assignedMs, j.CostMs)
}

// getOverdueMs returns when r has had a quarter more time than the job's first vote. Before that vote, no run is overdue.
func (j *job) getOverdueMs(r *run) int64 {
	if !j.hasVote() {
		return neverMs
	}
	return r.startMs + j.getRunMs()*5/4 + overdueGraceMs
}

// getMissMs returns when r has had twice the time of the job's first vote.
func (j *job) getMissMs(r *run) int64 {
	switch missMs := r.startMs + 2*j.getRunMs(); {
	case !j.hasVote():
		return neverMs
	case j.class >= priority.BestEffort:
		return missMs + suspendedGraceMs
	case j.isRelayed && j.class == priority.Borrowed:
		return missMs + borrowedGraceMs
	case j.isRelayed:
		return missMs + lateGraceMs
	default:
		return missMs + seatGraceMs
	}
}

// getCutOffMs returns when the job gives up a run whose vote depends on a silent seat. A long job waits for that seat to restart,
// or each step of a rolling restart would add a run to it.
func (t *tracker) getCutOffMs(j *job, r *run) int64 {
	if owner := r.worker.GetOwner(); t.fleet.Groups[owner].IsSilent && !r.isBound {
		return t.getLastBlockMs(owner) + j.CostMs/3
	}
	return neverMs
}

func (j *job) getEscalationMs() int64 {
	return j.assignedMs + min(escalationMs, DeadlineMs-escalationMarginMs-j.getRunMs())
}

// computeWakeMs returns the job's next timer that has not expired.
func (t *tracker) computeWakeMs(j *job) int64 {
	wakeMs := int64(neverMs)
	addTimers := func(timesMs ...int64) {
		for _, atMs := range timesMs {
			if atMs > t.clock.getTimerMs() {
				wakeMs = min(wakeMs, atMs)
			}
		}
	}
	for r := range j.iteratePendingRuns {
		addTimers(j.getOverdueMs(r), j.getMissMs(r), t.getCutOffMs(j, r))
	}
	if j.hasEnded {
		return wakeMs
	}
	addTimers(j.getEscalationMs())
	return min(wakeMs, j.retryMs, t.getLateMs(j))
}

// runTimers leaves the rest to the review of each job whose timer has expired.
func (t *tracker) runTimers() {
	for j := t.table.oldest; j != nil && t.clock.nowMs-j.assignedMs >= DeadlineMs; j = j.next {
		if !j.hasEnded {
			t.failJob(j)
		}
		for r := range j.iteratePendingRuns {
			t.closeRun(j, r, runEnded)
		}
		t.markChanged(j)
	}
	for t.table.getCount() > 0 && t.table.timers.entries[0].wakeMs <= t.clock.getTimerMs() {
		j := t.table.timers.entries[0].job
		t.table.setTimer(j, neverMs)
		t.markChanged(j)
	}
}

// judgeRuns counts what has become late or missed.
func (t *tracker) judgeRuns(j *job) {
	timerMs := t.clock.getTimerMs()
	if !j.hasEnded && t.getLateMs(j) <= timerMs {
		j.isLate = true
		t.accounts.Owners[j.DeviceOwner].LateCount++
	}
	for r := range j.iteratePendingRuns {
		if j.getMissMs(r) <= timerMs {
			t.markMissed(j, r)
		} else if j.getOverdueMs(r) <= timerMs {
			t.markLate(j, r)
		}
		if j.hasEnded && r.verdict >= verdictMissed {
			t.closeRun(j, r, runEnded)
		}
	}
}

// abandonRun ends a run that was declined or lost with its worker.
func (t *tracker) abandonRun(j *job, r *run, reason record.ExtensionReason) {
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
			if r.worker.IsStopped {
				t.abandonRun(j, r, record.ReasonWorkerDown)
			} else if t.getCutOffMs(j, r) != neverMs {
				// Its vote may only be delayed, so it is no miss even if the seat returns.
				r.verdict, j.shortage = verdictExempt, record.ReasonSeatSilent
				t.markChanged(j)
			}
		}
	}
	for index := range t.fleet.Groups {
		for _, w := range t.fleet.Groups[index].Workers {
			w.IsStopped = false
		}
	}
}
