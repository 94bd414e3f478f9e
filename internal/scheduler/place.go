package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// isEarlyStart reports whether workers may start author's submission before its commit. An author
// speaks only for its own devices, whose keys it controls, so the signature need not be checked first.
func isEarlyStart(author record.Owner, submission *payload.Submission) bool {
	return submission.HeadStartMs != 0 && submission.Request.JobID.Device.Owner == author && len(submission.Proposal.Replicas) >= record.VoteQuorum
}

// getProposedRelay returns the worker that is the relay unless the proposal is repaired.
func getProposedRelay(submission *payload.Submission) record.WorkerID {
	deviceOwner := submission.Request.JobID.Device.Owner
	for _, id := range submission.Proposal.Replicas {
		if id.Owner == deviceOwner && submission.Proposal.RelayIndex != placement.NoRelay {
			return id
		}
	}
	return record.WorkerID{Owner: deviceOwner, Index: submission.Proposal.RelayIndex}
}

// assignedJob holds in one allocation what an assignment publishes.
type assignedJob struct {
	assignment record.Assignment
	view       Job
	replicas   [record.VoteQuorum]record.Endpoint
}

// newDemand describes the next job of the request's owner.
func (t *tracker) newDemand(request *record.Request, kernelDigest *record.Digest, costMs int64) fleet.Demand {
	owner := request.JobID.Device.Owner
	return fleet.Demand{
		Request: request, DeviceOwner: owner, CostMs: costMs, Class: t.accounts.Owners[owner].GetClass(),
		KernelDigest: kernelDigest, DelaysMs: &t.findStanding(owner, kernelDigest).DelaysMs,
	}
}

// assignJob starts an admitted job. relay is nil unless it has sent the request.
func (t *tracker) assignJob(author record.Owner, submission *payload.Submission, digest record.Digest, relay *fleet.Worker, device *principal, kernelDigest *record.Digest, costMs, extraOutputBytes int64) {
	published := &assignedJob{assignment: record.Assignment{Request: submission.Request, EntrySeat: author}}
	assignment := &published.assignment
	t.lastSerial++
	t.retainUserKernel(kernelDigest)
	j := &job{
		Demand: t.newDemand(&assignment.Request, kernelDigest, costMs), view: &published.view, device: device, serial: t.lastSerial, extraOutputBytes: extraOutputBytes,
		assignedMs: t.clock.nowMs, retryMs: neverMs, standing: t.findStanding(assignment.Request.JobID.Device.Owner, kernelDigest),
	}
	j.outputs, j.Position, assignment.Replicas = j.outputStorage[:0], t.choosePosition(j, &submission.Proposal), published.replicas[:0]
	if author == j.DeviceOwner || relay != nil {
		j.orderingMs = min(int64(submission.HeadStartMs), maxOrderingMs)
	}
	if relay == nil {
		t.placeRuns(j, submission.Proposal.Replicas, isEarlyStart(author, submission), assignment)
		assignment.Relay = t.chooseRelay(j, author, submission)
	} else {
		t.startAcceptedRuns(j, submission.Proposal.Replicas, assignment)
		t.placeRuns(j, nil, false, assignment)
		assignment.Relay = relay.Endpoint
		t.output.stats.RelayedJobs++
	}
	published.view = Job{Request: j.Request, RequestDigest: digest, Relay: assignment.Relay, Replicas: assignment.Replicas}
	t.output.emitRecord(assignment)
	t.output.stats.Repairs += uint64(countTrue(assignment.Repaired))
	t.output.stats.BestEffortJobs[j.DeviceOwner] += uint64(countTrue(j.Class >= priority.BestEffort))

	t.accounts.Owners[j.DeviceOwner].ChargeJob(costMs)
	j.standing.CountJob()
	t.refillHedgeBudget(j.DeviceOwner, j.getHedgePriceMicros()/jobsPerHedge)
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

// choosePosition returns the position of the proposed relay, or else scatters consecutive jobs.
func (t *tracker) choosePosition(j *job, proposal *placement.Proposal) uint16 {
	if count := len(t.fleet[j.DeviceOwner].Workers); len(proposal.Replicas) > 0 && int(proposal.RelayIndex) < count {
		return uint16((int(proposal.RelayIndex)<<16 + count - 1) / count)
	}
	return uint16(j.serial * 0x9e3779b97f4a7c15 >> 48)
}

// startFirstRun adds w to assignment.
func (t *tracker) startFirstRun(j *job, w *fleet.Worker, delayMs int64, assignment *record.Assignment) *run {
	r := t.startRun(j, w, delayMs)
	r.outlivesJob, j.predictedEndMs = r.waitMs == 0, max(j.predictedEndMs, t.limitEndMs(j, r, r.getPredictedEndMs()))
	assignment.Replicas = append(assignment.Replicas, *w.Endpoint)
	return r
}

// startAcceptedRuns starts the runs that a relay has bound. A worker knows its queue better than the log does.
func (t *tracker) startAcceptedRuns(j *job, accepted []record.WorkerID, assignment *record.Assignment) {
	for _, id := range accepted[:min(len(accepted), record.VoteQuorum)] {
		if w := t.fleet.FindWorker(id); w.Accepts(&j.Demand) && j.isUnassigned(id.Owner) {
			t.startFirstRun(j, w, 0, assignment).isAccepted = true
		}
	}
}

// placeRuns completes the job's first runs: the proposed ones that stand, and the scheduler's own choice for the
// rest. Admission has ensured that record.VoteQuorum owners have a worker.
func (t *tracker) placeRuns(j *job, proposed []record.WorkerID, isEarly bool, assignment *record.Assignment) {
	// A run that has started early loses that lead if it moves.
	moveMs := addedRunDelayMs * int64(countTrue(isEarly))
	for _, id := range proposed[:min(len(proposed), record.VoteQuorum+placement.MaxExtraReplicas)] {
		w := t.checkReplica(j, id, moveMs, len(assignment.Replicas) >= record.VoteQuorum)
		isRepaired := w == nil || w.Endpoint.Worker != id
		if assignment.Repaired = assignment.Repaired || isRepaired; w != nil {
			t.startFirstRun(j, w, moveMs*int64(countTrue(isRepaired)), assignment)
		}
	}
	for len(assignment.Replicas) < record.VoteQuorum {
		assignment.Repaired = true
		t.startFirstRun(j, t.fleet.FindBest(&j.Demand, j.isUnassigned), moveMs, assignment)
	}
}

// checkReplica returns the proposed worker, an adequate worker of the same owner, or nil.
func (t *tracker) checkReplica(j *job, id record.WorkerID, toleranceMs int64, isExtra bool) *fleet.Worker {
	if id.Owner >= record.OwnerCount || !j.isUnassigned(id.Owner) {
		return nil
	}
	w := t.fleet.FindWorker(id)
	if !t.fleet.IsAdequate(w, &j.Demand, toleranceMs) {
		if w = t.fleet.FindInGroup(id.Owner, &j.Demand); !t.fleet.IsAdequate(w, &j.Demand, 0) {
			return nil
		}
	}
	if isExtra && !t.hasSpareSlot(w) {
		return nil
	}
	return w
}

// hasSpareSlot limits extra replicas to slots that no job needs.
func (t *tracker) hasSpareSlot(w *fleet.Worker) bool {
	group := &t.fleet[w.GetOwner()]
	return w.HasFreeSlot(priority.Penalized) && 8*group.CountRuns(priority.Penalized) < 7*group.GetUsableSlots()
}

// chooseRelay keeps a relay to which the device is already uploading, since a further transfer between workers costs
// less than a second upload. Otherwise it prefers the replica of the device's owner. It returns nil if there is none,
// or if that owner itself asks for none.
func (t *tracker) chooseRelay(j *job, author record.Owner, submission *payload.Submission) *record.Endpoint {
	group, w := &t.fleet[j.DeviceOwner], t.fleet.FindWorker(getProposedRelay(submission))
	switch own := &j.runs[j.DeviceOwner]; {
	case submission.Proposal.RelayIndex == placement.NoRelay && author == j.DeviceOwner:
		return nil
	case isEarlyStart(author, submission) && w.CanRelay():
	case own.state == runPending:
		w = own.worker
	case group.GetUsableSlots() == 0:
		return nil
	case len(submission.Proposal.Replicas) == 0 || !w.CanRelay():
		if w = group.FindNear(j.Position, (*fleet.Worker).CanRelay); w == nil {
			w = group.FindNear(j.Position, func(w *fleet.Worker) bool { return w.Slots > 0 })
		}
	}
	return w.Endpoint
}
