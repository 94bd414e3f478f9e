package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// newDemand describes the next job. Its position is that of the proposed relay, or else scatters consecutive jobs.
func (t *tracker) newDemand(request *record.Request, kernelDigest *record.Digest, costMs int64, proposal *placement.Proposal) fleet.Demand {
	demand := fleet.Demand{DeviceOwner: request.JobID.Device.Owner, CostMs: costMs, KernelDigest: kernelDigest, Position: uint16(t.lastSerial * 0x9e3779b97f4a7c15 >> 48)}
	if count := len(t.fleet.Groups[demand.DeviceOwner].Workers); len(proposal.Replicas) > 0 && int(proposal.RelayIndex) < count {
		demand.Position = uint16((int(proposal.RelayIndex)<<16 + count - 1) / count)
	}
	return demand
}

// runPlan holds the workers of a job's first runs. The first proposedCount are those that the proposal names.
type runPlan struct {
	workers              [record.VoteQuorum + placement.MaxExtraReplicas]*fleet.Worker
	count, proposedCount int
	isRepaired           bool
}

func (p *runPlan) lacksOwner(owner record.Owner) bool {
	return !slices.ContainsFunc(p.workers[:p.count], func(w *fleet.Worker) bool { return w.GetOwner() == owner })
}

// planRuns takes the proposed workers that stand, and completes them. Admission has ensured that record.VoteQuorum owners have a worker.
func (t *tracker) planRuns(demand *fleet.Demand, proposed []record.WorkerID, isRelayed bool) (plan runPlan) {
	for _, id := range proposed[:min(len(proposed), len(plan.workers)-placement.MaxExtraReplicas*countTrue(isRelayed))] {
		if w := t.fleet.FindWorker(id); w.Accepts(demand) && plan.lacksOwner(id.Owner) && (isRelayed || t.isAdequate(w, demand, &plan)) {
			plan.workers[plan.count] = w
			plan.count++
		} else {
			plan.isRepaired = true
		}
	}
	for plan.proposedCount = plan.count; plan.count < record.VoteQuorum; plan.count++ {
		plan.workers[plan.count], plan.isRepaired = t.fleet.FindBest(demand, plan.lacksOwner), true
	}
	return plan
}

// isAdequate reports whether a run on w would end within twice its cost, or about as soon as on the best worker that plan could take.
// An extra replica needs a free slot.
func (t *tracker) isAdequate(w *fleet.Worker, demand *fleet.Demand, plan *runPlan) bool {
	rankMs, hasFreeSlot := t.fleet.ComputeRankMs(w, demand), w.PendingCount < t.fleet.Groups[w.GetOwner()].CountSlots(w)
	if isPrompt := hasFreeSlot && rankMs <= 2*demand.CostMs; isPrompt || plan.count >= record.VoteQuorum {
		return isPrompt
	}
	return rankMs <= t.fleet.ComputeRankMs(t.fleet.FindBest(demand, plan.lacksOwner), demand)*5/4
}

// assignedJob holds in one allocation what an assignment publishes.
type assignedJob struct {
	assignment record.Assignment
	view       Job
	replicas   [record.VoteQuorum]record.Endpoint
}

// assignJob starts an admitted job. relay is nil unless it has sent the request.
func (t *tracker) assignJob(j *job, plan *runPlan, author record.Owner, submission *payload.Submission, digest record.Digest, relay *fleet.Worker) {
	published := &assignedJob{assignment: record.Assignment{Request: submission.Request, EntrySeat: author, Repaired: plan.isRepaired}}
	assignment, account := &published.assignment, &t.accounts.Owners[j.DeviceOwner]
	t.lastSerial++
	j.view, j.serial, j.class, j.assignedMs, j.retryMs = &published.view, t.lastSerial, account.GetClass(), t.clock.nowMs, neverMs
	j.outputs, assignment.Replicas = j.outputStorage[:0], published.replicas[:0]
	for index, w := range plan.workers[:plan.count] {
		r := t.startRun(j, w)
		r.verdict, r.isBound = verdictNone, relay != nil && index < plan.proposedCount
		assignment.Replicas = append(assignment.Replicas, *w.Endpoint)
	}
	if relay != nil {
		assignment.Relay = relay.Endpoint
		t.output.stats.RelayedJobs++
	} else if submission.Proposal.RelayIndex != placement.NoRelay || author != j.DeviceOwner {
		assignment.Relay = t.chooseRelay(j)
	}
	published.view = Job{Request: &assignment.Request, RequestDigest: digest, Relay: assignment.Relay, Replicas: assignment.Replicas}
	t.output.emitRecord(assignment)
	t.output.stats.Repairs += uint64(countTrue(assignment.Repaired))
	t.output.stats.BestEffortJobs[j.DeviceOwner] += uint64(countTrue(j.class >= priority.BestEffort))

	account.ChargeJob(j.CostMs)
	t.countWork(j, 1)
	t.addShadow(j)
	j.wakeMs = t.computeWakeMs(j)
	t.table.add(j)
	j.view.forEachWorker(func(id record.WorkerID) {
		task := t.newTask(j, id)
		task.IsBound = relay != nil && !assignment.Repaired && len(j.view.Replicas) == record.VoteQuorum
		t.output.NewTasks = append(t.output.NewTasks, task)
	})
}

// chooseRelay returns the worker that takes the upload of a job without a relay: the replica of the device's owner, another of its
// workers, or nil.
func (t *tracker) chooseRelay(j *job) *record.Endpoint {
	switch group, own := &t.fleet.Groups[j.DeviceOwner], &j.runs[j.DeviceOwner]; {
	case own.state == runPending:
		return own.worker.Endpoint
	case group.GetUsableSlots() > 0:
		return group.FindNear(j.Position, (*fleet.Worker).IsUp).Endpoint
	}
	return nil
}
