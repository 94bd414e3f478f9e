package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/record"
)

// EarlyStartTimeoutMs is how long a run that started before its assignment waits for it.
const EarlyStartTimeoutMs = 500

// A worker too small for a queue often loses its free slot to another job once its owner's utilization
// reaches contendedUtilization.
const contendedUtilization = utilizationScale * 3 / 4

// isEarlyStart reports whether workers may start author's submission before its commit. An author
// speaks only for its own devices, whose keys it controls, so the signature need not be checked first.
func isEarlyStart(author record.Owner, submission *payload.Submission) bool {
	return submission.HeadStartMs != 0 && submission.Request.JobID.Device.Owner == author && len(submission.Proposal.Replicas) >= record.VoteQuorum
}

// getProposedRelay returns the worker that is the relay unless the proposal is repaired.
func getProposedRelay(submission *payload.Submission) record.WorkerID {
	deviceOwner := submission.Request.JobID.Device.Owner
	for _, id := range submission.Proposal.Replicas {
		if id.Owner == deviceOwner {
			return id
		}
	}
	return record.WorkerID{Owner: deviceOwner, Index: submission.Proposal.RelayIndex}
}

func (w *worker) getShortQueueLength() int64 {
	return int64(slots.GetShortQueueLength(int(w.offeredSlots)))
}

// acceptsEarlyRun tolerates a short queue. Such a wait is shorter than the pass
// through the log that moving the run would cost.
func (w *worker) acceptsEarlyRun(deviceOwner record.Owner, clockMs int64) bool {
	return w.runCount < w.offeredSlots+w.getShortQueueLength() && !w.isAvoided(deviceOwner, clockMs)
}

// isContended reports whether w is too small for a queue, and will probably lose its free slot.
func (s *Scheduler) isContended(w *worker) bool {
	return w.getShortQueueLength() == 0 && s.owners[w.endpoint.Worker.Owner].fleet.getUtilization() >= contendedUtilization
}

// PredictTask returns the task that a submission in an uncommitted block of author will give to a
// worker of workerOwner. It predicts none unless every proposed replica can start soon, since the
// proposal may otherwise be repaired.
func (s *Scheduler) PredictTask(author, workerOwner record.Owner, submission *payload.Submission, digest record.Digest) (Task, bool) {
	if !isEarlyStart(author, submission) {
		return Task{}, false
	}
	request, relayID := &submission.Request, getProposedRelay(submission)
	task := Task{Worker: relayID}
	var proposed [record.OwnerCount]bool
	for _, id := range submission.Proposal.Replicas {
		w := s.getWorker(id)
		if w == nil || proposed[id.Owner] || !w.acceptsEarlyRun(author, s.clockMs) || s.owners[author].standing.IsSuspect(id.Owner) {
			return Task{}, false
		}
		if s.isContended(w) {
			return Task{}, false
		}
		if proposed[id.Owner] = true; id.Owner == workerOwner {
			task.Worker, task.Runs = id, true
		}
	}
	if task.Worker.Owner != workerOwner {
		return Task{}, false
	}
	relay, device := s.getWorker(relayID), s.owners[author].directory.devices[request.JobID.Device.Name]
	if !relay.isUsable(author, s.clockMs) || device == nil || request.JobID.Sequence <= device.Sequence || MeasureWork(s.manifest, request).JobCount == 0 {
		return Task{}, false
	}
	task.Background = s.classifyJob(author) != classOrdinary
	task.Job = &Job{Request: request, RequestDigest: digest, Relay: relay.endpoint, Replicas: make([]record.Endpoint, len(submission.Proposal.Replicas))}
	for index, id := range submission.Proposal.Replicas {
		task.Replicas[index] = *s.getWorker(id).endpoint
	}
	return task, true
}

// GetOwnerSlots returns the share of a typical owner, which two owners cannot move.
func (s *Scheduler) GetOwnerSlots() int64 { return s.ownerSlots }

// backdateEarlyRuns moves the start of the runs that began before the commit, so that the learned
// overhead also holds for those that did not. A vote waits for the commit, so at most the cost is saved.
func (s *Scheduler) backdateEarlyRuns(j *job, submission *payload.Submission) {
	headStartMs := int64(submission.HeadStartMs)
	// Beyond the timeout, the runs were canceled.
	if relay := j.view.Relay; relay == nil || relay.Worker != getProposedRelay(submission) || headStartMs > EarlyStartTimeoutMs {
		return
	}
	for _, id := range submission.Proposal.Replicas {
		if id.Owner < record.OwnerCount && j.isPendingOn(id) && !j.runs[id.Owner].queued {
			j.runs[id.Owner].startMs = s.clockMs - min(headStartMs, j.costMs)
		}
	}
}
