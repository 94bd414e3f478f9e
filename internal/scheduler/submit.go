package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/record"
)

func (s *Scheduler) applySubmissions(block *blockState) {
	submissions := block.entries.Submissions
	if len(submissions) == 0 {
		return
	}
	if !s.GetBudget(block.Author).Requests {
		s.openDeferral(block).Submissions = submissions
		return
	}
	budget := &s.owners[block.Author].budget
	budget.requests.chargeUnits(signatureUnits + len(submissions))
	if !block.Payload.VerifySubmissions() {
		s.chargeJunk(block.Author, &budget.requests, len(submissions))
		return
	}
	for index, digest := range block.Payload.GetRequestDigests() {
		submission := &submissions[index]
		if skip := s.applySubmission(block.Author, submission, digest); skip.Reason != 0 {
			skip.Author, skip.JobID, skip.RequestDigest = block.Author, submission.Request.JobID, digest
			s.result.Skips = append(s.result.Skips, skip)
			s.stats.Skips[skip.Reason]++
			budget.chargeSkip(skip.JobID.Device.Owner)
		}
	}
}

// applySubmission logs the request, or returns a Skip with a nonzero Reason.
func (s *Scheduler) applySubmission(author record.Owner, submission *payload.Submission, digest record.Digest) Skip {
	request := &submission.Request
	deviceOwner := request.JobID.Device.Owner
	device := s.owners[deviceOwner].directory.devices[request.JobID.Device.Name]
	switch {
	case device == nil:
		// Names are never removed, so an entry seat that checked its state cannot have proposed this.
		s.chargeJunk(author, &s.owners[author].budget.requests, 1)
		return Skip{Reason: SkipUnauthorized}
	case device.Key != submission.DeviceKey || device.Key == record.PublicKey{}:
		return Skip{Reason: SkipUnauthorized}
	case request.JobID.Sequence <= device.Sequence:
		return Skip{Reason: SkipDuplicate, HeadSequence: device.Sequence}
	case request.JobID.Sequence > device.Sequence+1:
		return Skip{Reason: SkipGap, HeadSequence: device.Sequence}
	case request.PreviousDigest != device.Digest:
		return Skip{Reason: SkipWrongPrevious, HeadSequence: device.Sequence}
	}
	if work := MeasureWork(s.manifest, request); work.JobCount == 0 {
		s.owners[author].budget.chargeSkip(deviceOwner)
		s.emitRecord(&record.Assignment{Request: *request, EntrySeat: author})
		s.emitRecord(&record.Outcome{JobID: request.JobID, RequestDigest: digest, Status: record.StatusInvalidRequest})
		s.stats.Outcomes[record.StatusInvalidRequest]++
	} else {
		query := admission.Query{Owner: deviceOwner, Device: device.openWork}
		if retryAfterMs, admitted := s.accounts.Check(s.getCapacity(deviceOwner, 0), query); !admitted {
			return Skip{Reason: SkipRefused, RetryAfterMs: retryAfterMs, HeadSequence: device.Sequence}
		}
		s.assignJob(author, submission, digest, &job{device: device, deviceOwner: deviceOwner, costMs: work.CostMs})
	}
	s.stats.Assignments++
	device.Sequence, device.Digest = request.JobID.Sequence, digest
	return Skip{}
}

// assignedJob holds in one allocation what an assignment publishes.
type assignedJob struct {
	assignment record.Assignment
	view       Job
	replicas   [record.VoteQuorum]record.Endpoint
}

func (s *Scheduler) assignJob(author record.Owner, submission *payload.Submission, digest record.Digest, j *job) {
	published := &assignedJob{assignment: record.Assignment{Request: submission.Request, EntrySeat: author}}
	assignment := &published.assignment
	s.jobSerial++
	j.view, j.serial, j.assignedMs, j.firstVoteMs, j.retryMs = &published.view, s.jobSerial, s.clockMs, neverMs, neverMs
	j.inputReadyMs, j.outputs = s.clockMs, j.outputStorage[:0]

	j.class = s.classifyJob(j.deviceOwner)
	s.accounts[j.deviceOwner].CountAdmitted(j.costMs)
	s.stats.SurplusJobs[j.deviceOwner] += uint64(countTrue(j.isSurplus()))
	if j.class != classExcess {
		s.accounts[j.deviceOwner].CountOrdinary(j.costMs)
	}
	assignment.Replicas = published.replicas[:0]
	early := isEarlyStart(author, submission)
	s.placeJob(j, &submission.Proposal, early, assignment)
	if relay := s.getWorker(getProposedRelay(submission)); early && relay.isUsable(author, s.clockMs) && !s.isContended(relay) {
		// The device is already uploading to it. A further transfer between workers costs less than a second upload.
		assignment.Relay = relay.endpoint
	}
	published.view = Job{Request: &assignment.Request, RequestDigest: digest, Relay: assignment.Relay, Replicas: assignment.Replicas}
	if early {
		s.backdateEarlyRuns(j, submission)
	}
	s.emitRecord(assignment)
	s.stats.Repairs += uint64(countTrue(assignment.Repaired))

	owner := &s.owners[j.deviceOwner]
	owner.standing.CountJob()
	owner.hedgeDebtMs = max(owner.hedgeDebtMs-getHedgePriceMs(j)/jobsPerHedge, 0)
	s.countWork(j, 1)
	s.restartInputTimers(j)
	s.hedgeProbes(j)
	s.addShadows(j)
	j.wakeMs = s.computeWakeMs(j)
	s.jobs.add(j)
	j.view.forEachWorker(func(id record.WorkerID) { s.result.NewTasks = append(s.result.NewTasks, s.newTask(j, id)) })
}
