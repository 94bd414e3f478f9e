package scheduler

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/record"
)

// tracker takes each job from its assignment to its outcome. It keeps the open work and the pending
// runs in the other parts equal to what its jobs imply. It knows nothing of blocks, budgets or signatures.
type tracker struct {
	clock               *logClock
	fleet               *fleet.Fleet
	accounts            *admission.Accounts
	standing            *standing.Matrix
	output              *output
	reportContradiction func(j *job, accused record.Owner)
	getLastBlockMs      func(author record.Owner) int64

	table jobTable
	// lastSerial counts assignments. It orders jobs, and seeds deterministic choices.
	lastSerial uint64
	// These are indexed by device owner. hedgedCounts counts the open jobs with isHedged.
	hedgedCounts, nextShadowsMs [record.OwnerCount]int64
	outputAccounts              [record.OwnerCount]outputAccount

	// No snapshot holds these two, so each commit must leave them empty. changedJobs need their replicas and timer
	// reviewed. needsSweep is set when the state of a worker or seat may affect any open job.
	changedJobs []*job
	needsSweep  bool
}

func (t *tracker) newTask(j *job, id record.WorkerID) Task {
	return Task{
		Job: j.view, Worker: id, Runs: j.isPendingOn(id), Class: j.class, Share: t.accounts.GetWorkerWeight(j.DeviceOwner, id.Owner),
		AgeMs: uint16(min(t.clock.nowMs-j.assignedMs, DeadlineMs)),
	}
}

// countRun adds a pending run to its worker, or with sign -1 removes it.
func (j *job) countRun(r *run, sign int64) {
	load := &r.worker.Pending[j.DeviceOwner]
	load.RunCount, load.CostMs, r.worker.PendingCount = load.RunCount+sign, load.CostMs+sign*j.CostMs, r.worker.PendingCount+sign
}

// countWork adds the job to the open work unless it has ended, or with sign -1 removes it.
func (t *tracker) countWork(j *job, sign int64) {
	if j.hasEnded {
		return
	}
	t.outputAccounts[j.DeviceOwner].reservedBytes += sign * j.extraOutputBytes
	t.hedgedCounts[j.DeviceOwner] += sign * int64(countTrue(j.isHedged))
	work, account := j.getWork().Multiply(sign), &t.accounts.Owners[j.DeviceOwner]
	account.LateCount += sign * int64(countTrue(j.isLate))
	account.Open, j.device.openWork = account.Open.Add(work), j.device.openWork.Add(work)
}

// startRun assigns the job to w, whose owner must have neither voted nor a pending run.
func (t *tracker) startRun(j *job, w *fleet.Worker) *run {
	r := &j.runs[w.GetOwner()]
	*r = run{state: runPending, verdict: verdictExempt, worker: w, workerIndex: w.Endpoint.Worker.Index, attemptCount: min(r.attemptCount, math.MaxUint8-1) + 1, startMs: t.clock.nowMs}
	j.countRun(r, 1)
	t.output.stats.Runs++
	return r
}

// closeRun takes a pending run to state.
func (t *tracker) closeRun(j *job, r *run, state runState) {
	j.countRun(r, -1)
	if r.state = state; j.hasEnded {
		t.output.EndedTasks = append(t.output.EndedTasks, Task{Job: j.view, Worker: r.worker.Endpoint.Worker})
	}
}

// demotePenalizedJobs takes the guarantee from open jobs too, or an owner could fill the queues just before it loses it.
func (t *tracker) demotePenalizedJobs() {
	for j := t.table.oldest; j != nil; j = j.next {
		if j.hasEnded || j.class == priority.Penalized || t.accounts.Owners[j.DeviceOwner].GetClass() != priority.Penalized {
			continue
		}
		j.class = priority.Penalized
		for r := range j.iteratePendingRuns {
			t.output.UpdatedTasks = append(t.output.UpdatedTasks, t.newTask(j, r.worker.Endpoint.Worker))
		}
	}
}

// markChanged schedules a review of the job after the commit's timers.
func (t *tracker) markChanged(j *job) {
	if !j.isChanged {
		j.isChanged = true
		t.changedJobs = append(t.changedJobs, j)
	}
}

// reviewChangedJobs removes finished jobs, and extends and reschedules the others.
func (t *tracker) reviewChangedJobs() {
	for _, j := range t.changedJobs {
		j.isChanged = false
		t.failWithoutPossibleQuorum(j)
		t.judgeRuns(j)
		if !j.hasEnded {
			t.addMissingRuns(j)
		} else if j.countPendingRuns() == 0 {
			t.table.remove(j)
			continue
		}
		t.table.setTimer(j, t.computeWakeMs(j))
	}
	t.changedJobs = slices.Delete(t.changedJobs, 0, len(t.changedJobs))
}
