package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/histogram"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// FindDevice returns a device that was ever enrolled.
func (s *Scheduler) FindDevice(id record.DeviceID) (Device, bool) {
	if found := s.owners[id.Owner].directory.devices[id.Name]; found != nil {
		return found.Device, true
	}
	return Device{}, false
}

// FindPrincipalKey returns the key of a principal that was ever enrolled. It is zero if revoked.
func (s *Scheduler) FindPrincipalKey(principal record.Principal) (record.PublicKey, bool) {
	return s.findKey(principal)
}

// Worker is the log's view of one worker.
type Worker struct {
	// Endpoint has a zero TLSKey if the worker is revoked, and no Address before its first status.
	record.Endpoint
	Name  string
	State payload.WorkerState
	Slots uint16
	// RunCount is the number of assigned, unfinished runs.
	RunCount int
}

// FindWorkerByKey returns owner's worker that is enrolled with key.
func (s *Scheduler) FindWorkerByKey(owner record.Owner, key record.PublicKey) (Worker, bool) {
	if found := s.owners[owner].fleet.byKey[key]; found != nil {
		return found.getDescription(), true
	}
	return Worker{}, false
}

func (w *worker) getDescription() Worker {
	return Worker{Endpoint: *w.endpoint, Name: w.name, State: w.state, Slots: w.slots, RunCount: int(w.runCount)}
}

// EstimateJobDelayMs returns how long jobs now wait for workers, in their queues or on shared cores.
// Two liars raise it only while their jobs count as load.
func (s *Scheduler) EstimateJobDelayMs() int64 {
	if s.GetOpenJobCount() == 0 {
		return 0
	}
	var queueWaitsMs [record.OwnerCount]int64
	var firstVoteDelayMs int64 // The least of any device owner that has one.
	for index := range s.owners {
		queueWaitsMs[index] = s.owners[index].fleet.predictWaitMs()
		if delayMs := s.owners[index].standing.GetRecentDelayMs(); delayMs > 0 && (firstVoteDelayMs == 0 || delayMs < firstVoteDelayMs) {
			firstVoteDelayMs = delayMs
		}
	}
	slices.Sort(queueWaitsMs[:])
	return max(queueWaitsMs[record.OwnerCount/2], firstVoteDelayMs)
}

// GetAbusiveOwners marks the owners that are proven faulty, or are throttled while their jobs lack inputs.
func (s *Scheduler) GetAbusiveOwners() (abusive [record.OwnerCount]bool) {
	for owner := range abusive {
		abusive[owner] = s.accounts[owner].HasProvenFault() || s.accounts[owner].IsThrottled() && s.accounts[owner].LacksInputs(s.owners[owner].certifiedRate.GetPerSecond())
	}
	return abusive
}

// ListWorkers returns owner's workers, by index.
func (s *Scheduler) ListWorkers(owner record.Owner) []Worker {
	workers := make([]Worker, len(s.owners[owner].fleet.workers))
	for index, w := range s.owners[owner].fleet.workers {
		workers[index] = w.getDescription()
	}
	return workers
}

// ListTasks returns the tasks of worker that have not ended, oldest first. It scans all open jobs.
func (s *Scheduler) ListTasks(worker record.WorkerID) []Task {
	var tasks []Task
	for j := s.jobs.oldest; j != nil; j = j.next {
		relays := j.view.Relay != nil && j.view.Relay.Worker == worker
		if j.isPendingOn(worker) || !j.ended && (relays || containsWorker(j.view.Replicas, worker)) {
			tasks = append(tasks, s.newTask(j, worker))
		}
	}
	return tasks
}

// JobState is the progress of an open job.
type JobState struct {
	*Job
	// AssignedMs is the log clock at the assignment.
	AssignedMs uint64
	// Voted marks the owners whose vote was counted.
	Voted [record.OwnerCount]bool
}

// FindJob returns the job with requestDigest, if it has no outcome yet.
func (s *Scheduler) FindJob(requestDigest record.Digest) (JobState, bool) {
	j := s.jobs.byDigest[requestDigest]
	if j == nil || j.ended {
		return JobState{}, false
	}
	state := JobState{Job: j.view, AssignedMs: uint64(j.assignedMs)}
	for index := range j.runs {
		state.Voted[index] = j.runs[index].state == runVoted
	}
	return state, true
}

// AcceptsVote reports whether a vote of owner for requestDigest would count. Unlike FindJob, it
// covers the runs that are judged after their job's outcome.
func (s *Scheduler) AcceptsVote(requestDigest record.Digest, owner record.Owner) bool {
	j := s.jobs.byDigest[requestDigest]
	return j != nil && j.acceptsVote(owner)
}

// GetOpenJobCount returns the number of jobs with a pending timer, for which the log clock must run.
func (s *Scheduler) GetOpenJobCount() int {
	return s.jobs.getCount()
}

// FillView overwrites view with the current state for seat's policy, reusing its slices.
func (s *Scheduler) FillView(seat record.Owner, view *placement.View) {
	view.Seat = seat
	for index := range s.owners {
		owner, ownerView := &s.owners[index], &view.Owners[index]
		ownerView.Slots, ownerView.RunCount = uint32(owner.getUsableSlots()), uint32(owner.fleet.getLoad())
		for other := range record.Owner(record.OwnerCount) {
			ownerView.Suspects[other] = owner.standing.IsSuspect(other)
		}
		ownerView.Workers = ownerView.Workers[:0]
		for _, w := range owner.fleet.workers {
			workerView := placement.WorkerView{Slots: uint32(w.offeredSlots), RunCount: uint32(w.runCount)}
			if w.missCounts != [record.OwnerCount]uint8{} {
				for deviceOwner := range record.Owner(record.OwnerCount) {
					workerView.AvoidedBy[deviceOwner] = w.isAvoided(deviceOwner, s.clockMs)
				}
			}
			ownerView.Workers = append(ownerView.Workers, workerView)
		}
	}
}

// Status summarizes the state for operators.
type Status struct {
	ClockMs      uint64
	OpenJobCount int
	// SlackMs is the least lateness that any device owner's hedge timers allow.
	SlackMs int64
	Owners  [record.OwnerCount]OwnerStatus
}

// OwnerStatus is one owner's part of a Status.
type OwnerStatus struct {
	DeviceCount   int
	WorkerCount   int
	UpWorkerCount int
	// Slots is the sum over the workers that are up, at most the contract.
	Slots int
	// RunCount is the number of assigned, unfinished runs on the owner's workers.
	RunCount int
	// OpenWork is that of the owner's devices.
	OpenWork admission.Work
	// Throttled is true while the owner's devices get only their steady rate and the spare capacity.
	Throttled  bool
	SeatSilent bool
	// ScoreMilli and Suspects are this device owner's row of the standing matrix. A miss adds 1,000.
	ScoreMilli [record.OwnerCount]int64
	Suspects   [record.OwnerCount]bool
	// EvidenceCount is the number of evidence records against the owner.
	EvidenceCount uint64
}

// GetStatus returns a summary. Its cost does not depend on the number of devices or jobs.
func (s *Scheduler) GetStatus() Status {
	status := Status{ClockMs: uint64(s.clockMs)}
	for index := range s.owners {
		owner, ownerStatus := &s.owners[index], &status.Owners[index]
		*ownerStatus = OwnerStatus{
			DeviceCount: len(owner.directory.devices), WorkerCount: len(owner.fleet.workers), UpWorkerCount: owner.fleet.upCount,
			Slots: int(owner.fleet.getSlots()), RunCount: int(owner.fleet.runCount), OpenWork: s.accounts[index].Open,
			Throttled: s.accounts[index].IsThrottled(), SeatSilent: owner.silent, EvidenceCount: owner.evidenceCount,
		}
		for other := range record.Owner(record.OwnerCount) {
			ownerStatus.ScoreMilli[other], ownerStatus.Suspects[other] = owner.standing.GetScore(other), owner.standing.IsSuspect(other)
		}
		status.OpenJobCount += int(ownerStatus.OpenWork.JobCount)
		if slackMs := owner.standing.GetTiming(0).SlackMs; index == 0 || slackMs < status.SlackMs {
			status.SlackMs = slackMs
		}
	}
	return status
}

// GetTiming returns the timers that apply now to a run of costMs for a device of deviceOwner.
func (s *Scheduler) GetTiming(deviceOwner record.Owner, costMs int64) standing.Timing {
	return s.owners[deviceOwner].standing.GetTiming(costMs)
}

// Stats counts events since New or Restore. They are not part of the snapshot.
type Stats struct {
	Assignments uint64
	Repairs     uint64
	// Runs counts the replicas of assignments and extensions.
	Runs uint64
	// Outcomes is indexed by record.Status, Extensions by record.ExtensionReason, Skips by SkipReason.
	Outcomes   [record.StatusDeadlineExceeded + 1]uint64
	Extensions [record.ReasonAllOwners + 1]uint64
	Skips      [SkipUnauthorized + 1]uint64
	// CountedVotes and IgnoredVotes divide the votes of valid batches.
	CountedVotes   uint64
	IgnoredVotes   uint64
	Contradictions uint64
	// JunkEntries and Deferrals are indexed by author.
	JunkEntries [record.OwnerCount]uint64
	Deferrals   [record.OwnerCount]uint64
	// SurplusJobs is indexed by device owner.
	SurplusJobs [record.OwnerCount]uint64
	// JobDuration is the log time from assignment to outcome, of the jobs that could run.
	JobDuration histogram.Histogram
}

// GetStats returns the counters.
func (s *Scheduler) GetStats() Stats {
	return s.stats
}

// budgetRetryAfterMs is the retry-after of an entry seat that is out of budget.
const budgetRetryAfterMs = 250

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
