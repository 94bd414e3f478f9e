package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// budgetRetryAfterMs is the retry-after of an entry seat that is out of budget.
	budgetRetryAfterMs = 250

	// An owner's limit on open cost shrinks once its jobs run toleratedSlowdown times
	// longer than their cost, or wait toleratedDelayMs for their first vote.
	toleratedSlowdown = 2
	toleratedDelayMs  = 3000
	// slowRunMs is the delay of a single run from which a slowdown endangers the deadline.
	slowRunMs = 3500
	// lateInputFactor is how much more slowdown than other owners an owner with late inputs measures.
	lateInputFactor = 2
	// coldPercent applies until the speed is measured, slowFleetPercent while most jobs are overdue.
	coldPercent      = 15
	slowFleetPercent = 20
	// A fleet of at most smallOwnerSlots for each owner may be one machine, so its free slots prove nothing.
	smallOwnerSlots = 8
)

// MeasureWork returns what request adds to the open work, which is nothing if it cannot run.
func MeasureWork(m *manifest.Manifest, request *record.Request) admission.Work {
	costMs, err := m.ComputeCostMs(request)
	if err != nil {
		return admission.Work{}
	}
	return admission.Work{JobCount: 1, CostMs: int64(costMs), InputBytes: int64(request.InputBytes)}
}

// Pending is the work that an entry seat has accepted and the log has not yet ordered.
type Pending struct {
	// Owners is indexed by device owner.
	Owners [record.OwnerCount]admission.Work
	// Device is the part that belongs to the device under test.
	Device admission.Work
}

// CheckAdmission is the entry seat's admission test for a job of device with work. It is slightly
// stricter than the log's, to keep refusals out of the log.
func (s *Scheduler) CheckAdmission(seat record.Owner, device record.DeviceID, work admission.Work, pending *Pending) (retryAfterMs uint32, admitted bool) {
	if s.owners[seat].budget.isDrainedBy(device.Owner) {
		return budgetRetryAfterMs, false
	}
	if work.JobCount == 0 {
		return 0, true
	}
	query := admission.Query{Owner: device.Owner, Device: pending.Device, Pending: &pending.Owners}
	if found := s.owners[device.Owner].directory.devices[device.Name]; found != nil {
		query.Device = query.Device.Add(found.openWork)
	}
	var pendingJobCount int64
	for _, pendingWork := range pending.Owners {
		pendingJobCount += pendingWork.JobCount
	}
	return s.accounts.Check(s.getCapacity(device.Owner, pendingJobCount), query)
}

// getCapacity describes the fleet as it will be once pendingJobCount more jobs are assigned.
func (s *Scheduler) getCapacity(deviceOwner record.Owner, pendingJobCount int64) admission.Capacity {
	capacity := admission.Capacity{CostPercent: s.getCostPercent(deviceOwner, pendingJobCount)}
	capacity.OwnerSlots, capacity.MayShareCores = s.ownerSlots, s.ownerSlots <= smallOwnerSlots && s.isCold()
	if s.accounts[deviceOwner].IsThrottled() {
		// Only the throttle reads this field, which takes a sort.
		capacity.FreeSlots = s.getFreeSlots()
	}
	capacity.LacksSpareSlots = s.accounts[deviceOwner].HasSurplusBacklog(s.ownerSlots) && s.isSurplus(deviceOwner) && s.getFreeSlots() < 0
	if s.isSlowFor(deviceOwner) {
		for index := range s.manifest.Kernels {
			capacity.SlowCostMs = max(capacity.SlowCostMs, int64(s.manifest.Kernels[index].MaxCostMs))
		}
	}
	capacity.CertifiedPerSecond = s.owners[deviceOwner].certifiedRate.GetPerSecond()
	return capacity
}

// isSlowFor reports whether runs take far longer than their cost, by deviceOwner's own jobs or by
// those of an honest owner. A slow log also looks like a slowdown, but its delay stays below slowRunMs.
// Until the speed is measured, overdue jobs are the only sign.
func (s *Scheduler) isSlowFor(deviceOwner record.Owner) bool {
	isSlow := func(owner record.Owner) bool {
		row := &s.owners[owner].standing
		return row.GetPeakDelayMs() > slowRunMs && row.GetSlowdownPercent() > 100*toleratedSlowdown && !s.hasLateInputs(owner)
	}
	slowCount := 0
	for owner := range record.Owner(record.OwnerCount) {
		slowCount += countTrue(isSlow(owner))
	}
	return isSlow(deviceOwner) || slowCount > record.MaxFaultyOwners || s.accounts.IsStalledWithOthers(deviceOwner) && s.isCold() ||
		s.accounts.IsStarved(s.ownerSlots)
}

// hasLateInputs reports whether deviceOwner's runs seem slow only because they wait for their inputs.
// All owners' jobs share the workers, so that is so if an honest owner now measures far less slowdown.
func (s *Scheduler) hasLateInputs(deviceOwner record.Owner) bool {
	slowdownPercent := s.owners[deviceOwner].standing.GetSlowdownPercent()
	if slowdownPercent <= 100*toleratedSlowdown {
		return false
	}
	fasterCount := 0
	for index := range s.owners {
		owner := &s.owners[index]
		otherPercent := owner.standing.GetSlowdownPercent()
		fasterCount += countTrue(owner.standing.IsWarm() && owner.certifiedRate.GetPerSecond() > 0 &&
			otherPercent <= 100*toleratedSlowdown && lateInputFactor*otherPercent <= slowdownPercent)
	}
	return fasterCount > record.MaxFaultyOwners
}

// getFreeSlots estimates the free slots as if each usable owner were as utilized as the median one.
func (s *Scheduler) getFreeSlots() int64 {
	var storage [record.OwnerCount]int64
	freeSlots := storage[:0]
	for index := range s.owners {
		if slots := s.owners[index].getUsableSlots(); slots > 0 {
			freeSlots = append(freeSlots, (slots-s.owners[index].fleet.runCount-s.owners[index].fleet.surplusRunCount)*s.ownerSlots/slots)
		}
	}
	if len(freeSlots) == 0 {
		return 0
	}
	slices.Sort(freeSlots)
	return freeSlots[len(freeSlots)/2] * int64(len(freeSlots))
}

// countSuspicions returns the number of rows in which owner is suspect.
func (s *Scheduler) countSuspicions(owner record.Owner) (suspicionCount int) {
	for index := range s.owners {
		suspicionCount += countTrue(s.owners[index].standing.IsSuspect(owner))
	}
	return suspicionCount
}

// isSurplus reports whether the next job of deviceOwner may use only the slots that others leave. That is so
// beyond its rate, and while three honest owners suspect it although its seat is up, since it then withholds its part of the fleet.
func (s *Scheduler) isSurplus(deviceOwner record.Owner) bool {
	return (!s.owners[deviceOwner].silent && s.countSuspicions(deviceOwner) >= record.Quorum || s.accounts.ExceedsOrdinaryRate(deviceOwner, s.ownerSlots)) &&
		s.accounts.HasOwnersToProtect(deviceOwner, s.ownerSlots)
}

// getFleet describes the fleet to the throttle. An owner's slots count up to twice the typical owner's,
// and not at all if an honest device owner suspects it. The measured slowdown is left out, because it
// includes the transfers of large inputs, which occupy no slot.
func (s *Scheduler) getFleet() admission.Fleet {
	var slotCount int64
	var withheld [record.OwnerCount]bool
	for owner := range record.Owner(record.OwnerCount) {
		if withheld[owner] = s.countSuspicions(owner) > record.MaxFaultyOwners || s.owners[owner].silent; !withheld[owner] {
			slotCount += min(s.owners[owner].getUsableSlots(), 2*s.ownerSlots)
		}
	}
	return admission.Fleet{OwnerSlots: s.ownerSlots, FreeSlots: s.getFreeSlots(), CostPerSecondMs: slotCount * 1000 / record.VoteQuorum, Withheld: withheld}
}

// getCostPercent scales the limit on open cost by what the log shows of the fleet's real speed.
func (s *Scheduler) getCostPercent(deviceOwner record.Owner, pendingJobCount int64) int64 {
	row, account := &s.owners[deviceOwner].standing, &s.accounts[deviceOwner]
	delayMs := max(row.GetRecentDelayMs(), toleratedDelayMs)
	percent := min(100*100*toleratedSlowdown/row.GetSlowdownPercent(), 100*toleratedDelayMs*toleratedDelayMs/(delayMs*delayMs))
	switch {
	case s.accounts.IsStalledWithOthers(deviceOwner):
		return min(percent, slowFleetPercent)
	case s.hasLateInputs(deviceOwner):
		return 100
	case percent == 100 && 4*account.Stalled.CostMs <= account.Open.CostMs && !s.hasLongQueues(pendingJobCount):
		// The open cost is mostly that of running jobs.
		return 2 * percent
	case s.isCold():
		return min(percent, coldPercent)
	}
	return percent
}

// isCold reports whether no device owner has yet measured the fleet's speed.
func (s *Scheduler) isCold() bool {
	for index := range s.owners {
		if s.owners[index].standing.IsWarm() {
			return false
		}
	}
	return true
}

// hasLongQueues reports whether the fleet has a quarter more runs than slots.
func (s *Scheduler) hasLongQueues(pendingJobCount int64) bool {
	runCount, slotCount := pendingJobCount*record.VoteQuorum, int64(0)
	for index := range s.owners {
		if slots := s.owners[index].getUsableSlots(); slots > 0 {
			runCount += s.owners[index].fleet.runCount + s.owners[index].fleet.surplusRunCount
			slotCount += slots
		}
	}
	return 4*runCount >= 5*slotCount
}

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

	j.surplus = s.isSurplus(j.deviceOwner)
	s.accounts[j.deviceOwner].CountAdmitted(j.costMs)
	if j.surplus {
		s.stats.SurplusJobs[j.deviceOwner]++
	} else {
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
	s.addShadows(j)
	j.wakeMs = s.computeWakeMs(j)
	s.jobs.add(j)
	j.view.forEachWorker(func(id record.WorkerID) { s.result.NewTasks = append(s.result.NewTasks, s.newTask(j, id)) })
}
