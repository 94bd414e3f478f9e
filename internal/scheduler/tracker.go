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

// tracker takes each job from its assignment to its outcome. It keeps the open work, the load and the counts of overdue
// runs in the other parts equal to what its jobs imply. It knows nothing of blocks, budgets or signatures.
type tracker struct {
	clock               *logClock
	fleet               *fleet.Fleet
	accounts            *admission.Accounts
	standings           *[record.OwnerCount]standing.Row
	output              *output
	reportContradiction func(j *job, accused record.Owner)
	getLastBlockMs      func(author record.Owner) int64

	table    jobTable
	disputes disputeCounts
	// confirmedDelays bounds the timers that rest on what one worker declares.
	confirmedDelays fleet.ConfirmedDelays
	// absences is indexed by worker owner.
	absences [record.OwnerCount]standing.Absence
	// lastSerial counts assignments. It orders jobs, and seeds deterministic choices.
	lastSerial uint64
	// hedgeDebtsMicros, shadowSchedules and outputAccounts are indexed by device owner.
	hedgeDebtsMicros [record.OwnerCount]int64
	shadowSchedules  [record.OwnerCount]shadowSchedule
	outputAccounts   [record.OwnerCount]outputAccount
	userKernels      []*userKernel

	// No snapshot holds these two, so each commit must leave them empty. changedJobs need their replicas and timer
	// reviewed. needsSweep is set when the state of a worker or seat may affect any open job.
	changedJobs []*job
	needsSweep  bool
}

func (t *tracker) newTask(j *job, id record.WorkerID) Task {
	class := j.Class
	if j.isPendingOn(id) && !j.runs[id.Owner].isLoad {
		// Placement no longer sees this run, so it must not delay those that it does.
		class = max(class, priority.BestEffort)
	}
	return Task{
		Job: j.view, Worker: id, Runs: j.isPendingOn(id), Class: class, Share: t.accounts.GetWorkerWeight(j.DeviceOwner, id.Owner),
		AgeMs: uint16(min(t.clock.nowMs-j.assignedMs, DeadlineMs)),
	}
}

// countRun adds a pending run to the derived state, or with sign -1 removes it.
func (t *tracker) countRun(j *job, r *run, sign int64) {
	r.worker.PendingCount += sign
	load := fleet.Load{RunCount: sign, CostMs: sign * j.CostMs}
	if r.isLoad {
		t.fleet.AddLoad(r.worker, j.Class, load)
		r.worker.LoadCostsMs[j.DeviceOwner] += load.CostMs
	}
	if j.KernelDigest != nil {
		backlog := &r.worker.Backlogs[j.DeviceOwner]
		if backlog.Pending.Add(load); !r.isLoad {
			backlog.Stalled.Add(load)
		}
	}
	if r.score == scoreOverdue {
		j.standing.CountOverdue(r.worker.GetOwner(), sign)
	}
}

// updateRun changes the fields of a pending run on which derived state depends.
func (t *tracker) updateRun(j *job, r *run, isLoad bool, score scoreState) {
	t.countRun(j, r, -1)
	r.isLoad, r.score = isLoad, score
	t.countRun(j, r, 1)
}

// countWork adds the job to the open work and the disputes unless it has ended, or with sign -1 removes it.
func (t *tracker) countWork(j *job, sign int64) {
	if j.hasEnded {
		return
	}
	t.disputes.countJob(j, sign)
	t.outputAccounts[j.DeviceOwner].reservedBytes += sign * j.extraOutputBytes
	work, account := j.getWork().Multiply(sign), &t.accounts.Owners[j.DeviceOwner]
	stalled := work.Multiply(int64(countTrue(j.isStalled)))
	account.Open, account.Stalled, j.device.openWork = account.Open.Add(work), account.Stalled.Add(stalled), j.device.openWork.Add(work)
	if kernel := t.findUserKernel(j.KernelDigest); kernel != nil {
		usage := &kernel.usages[j.DeviceOwner]
		usage.Open, usage.Stalled = usage.Open.Add(work), usage.Stalled.Add(stalled)
	}
}

func (t *tracker) setStalled(j *job, isStalled bool) {
	if isStalled != j.isStalled {
		t.countWork(j, -1)
		j.isStalled = isStalled
		t.countWork(j, 1)
	}
}

// startRun assigns the job to w, whose owner must have neither voted nor a pending run. The worker is expected to get
// the input delayMs from now.
func (t *tracker) startRun(j *job, w *fleet.Worker, delayMs int64) *run {
	r := &j.runs[w.GetOwner()]
	*r = run{
		state: runPending, worker: w, workerIndex: w.Endpoint.Worker.Index, attemptCount: min(r.attemptCount, math.MaxUint8-1) + 1,
		isAwaited: true, isLoad: !j.isStalled,
		readyMs: t.clock.nowMs + delayMs, waitMs: w.EstimateWaitMs(j.Class), runMs: w.EstimateRunMs(j.CostMs),
	}
	if w.GetOwner() == j.DeviceOwner && r.waitMs > missGraceMs && j.Class < priority.BestEffort {
		// In these classes, an owner has far more runs in its own workers' queues than its weight serves.
		r.score = scoreSettled
	}
	t.updateWeightedWait(j, r)
	t.countRun(j, r, 1)
	t.fleet[w.GetOwner()].AssignedCostsMs[j.Class] += j.CostMs
	t.output.stats.Runs++
	return r
}

// updateWeightedWait bounds the wait of r in a long queue. That holds many runs of each owner, so the worker serves
// those of the job's owner only with its weight's part of the slots.
func (t *tracker) updateWeightedWait(j *job, r *run) {
	w := r.worker
	if r.waitMs <= missGraceMs || w.Slots == 0 {
		return
	}
	var totalWeight int64
	for owner := range record.Owner(record.OwnerCount) {
		if w.LoadCostsMs[owner] > 0 {
			totalWeight += int64(t.accounts.GetWorkerWeight(owner, w.GetOwner()))
		}
	}
	aloneMs := min(w.EstimateRunMs(w.LoadCostsMs[j.DeviceOwner])/w.Slots, DeadlineMs)
	r.weightedWaitMs = max(r.weightedWaitMs, aloneMs*totalWeight/int64(t.accounts.GetWorkerWeight(j.DeviceOwner, w.GetOwner())))
}

// closeRun takes a pending run to state.
func (t *tracker) closeRun(j *job, r *run, state runState) {
	t.countRun(j, r, -1)
	r.state, r.isAwaited = state, false
	if j.hasEnded {
		t.output.EndedTasks = append(t.output.EndedTasks, Task{Job: j.view, Worker: r.worker.Endpoint.Worker})
	}
}

// demotePenalizedJobs takes the guarantee from open jobs too, or an owner could fill the queues just before it loses it.
func (t *tracker) demotePenalizedJobs() {
	for j := t.table.oldest; j != nil; j = j.next {
		if j.hasEnded || j.Class == priority.Penalized || t.accounts.Owners[j.DeviceOwner].GetClass() != priority.Penalized {
			continue
		}
		for r := range j.iteratePendingRuns {
			t.countRun(j, r, -1)
		}
		j.Class = priority.Penalized
		for r := range j.iteratePendingRuns {
			t.countRun(j, r, 1)
			r.waitMs = max(r.waitMs, r.worker.EstimateWaitMs(j.Class))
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
		for r := range j.iteratePendingRuns {
			if j.hasEnded && r.score == scoreSettled {
				t.closeRun(j, r, runEnded)
			}
		}
		if !j.hasEnded {
			t.addMissingRuns(j)
		} else if !j.hasPendingRun() {
			t.table.remove(j)
			continue
		}
		t.table.setTimer(j, t.computeWakeMs(j))
	}
	t.changedJobs = slices.Delete(t.changedJobs, 0, len(t.changedJobs))
}
