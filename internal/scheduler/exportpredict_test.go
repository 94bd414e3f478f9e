package scheduler

import (
	"math"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives the model the runs that a relay starts before their assignment.

// maxContendedSlots is the size up to which a worker has no room for a short queue.
const maxContendedSlots = 5

// isContended reports whether another job will probably take the free slot of w first, so that the run would move.
func (s *Scheduler) isContended(w *fleet.Worker, class priority.Class) bool {
	group := &s.fleet[w.GetOwner()]
	return w.Slots <= maxContendedSlots && 4*group.CountRuns(class) >= 3*group.GetUsableSlots()
}

// PredictTask returns the task that a submission in an uncommitted block of author will give to a
// worker of workerOwner. It predicts none if the proposal would now be repaired.
func (s *Scheduler) PredictTask(author, workerOwner record.Owner, submission *payload.Submission, digest record.Digest) (Task, bool) {
	request, relayID := &submission.Request, getProposedRelay(submission)
	task := Task{Worker: relayID}
	for _, id := range submission.Proposal.Replicas {
		if id.Owner == workerOwner {
			task.Worker, task.Runs = id, true
		}
	}
	if task.Worker.Owner != workerOwner || !isEarlyStart(author, submission) {
		return Task{}, false
	}
	relay, device, work := s.fleet.FindWorker(relayID), s.directories[author].devices[request.JobID.Device.Name], MeasureWork(s.manifest, request)
	if !relay.CanRelay() || device == nil || request.JobID.Sequence <= device.Sequence || work.JobCount == 0 {
		return Task{}, false
	}
	kernelDigest := s.findKernelDigest(request)
	// On a slow fleet an early start gains little, and a canceled one takes time from other runs.
	if _, admitted := s.checkQuota(admission.Query{Owner: author, CostMs: work.CostMs}, request, kernelDigest); !admitted || s.accounts.Capacity.MayShareCores() {
		return Task{}, false
	}
	demand := s.jobs.newDemand(request, kernelDigest, work.CostMs)
	task.Class, task.Share = demand.Class, s.accounts.GetWorkerWeight(author, workerOwner)
	task.Job = &Job{Request: request, RequestDigest: digest, Relay: relay.Endpoint, Replicas: make([]record.Endpoint, len(submission.Proposal.Replicas))}
	var isProposed [record.OwnerCount]bool
	for index, id := range submission.Proposal.Replicas {
		w := s.fleet.FindWorker(id)
		if !s.fleet.IsAdequate(w, &demand, addedRunDelayMs) || isProposed[id.Owner] || s.isContended(w, demand.Class) {
			return Task{}, false
		}
		isProposed[id.Owner], task.Replicas[index] = true, *w.Endpoint
	}
	return task, true
}

// ComputeEarlyRunLimits returns how many unassigned runs of deviceOwner the owner of worker takes, and worker itself.
func (s *Scheduler) ComputeEarlyRunLimits(deviceOwner record.Owner, worker record.WorkerID) (ownerLimit, workerLimit int64) {
	if deviceOwner == worker.Owner {
		return max(s.GetOwnerSlots(), 64), math.MaxInt64
	}
	var totalShare int64
	for index := range s.accounts.Owners {
		totalShare += s.accounts.Owners[index].Share
	}
	sharePercent, slots := max(100*record.OwnerCount*s.accounts.Owners[deviceOwner].Share/totalShare, 100), s.fleet.FindWorker(worker).Slots
	return max(s.GetOwnerSlots()*sharePercent/800, 8), min(2+slots*sharePercent/800, slots)
}
