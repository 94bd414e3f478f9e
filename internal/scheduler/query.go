package scheduler

import (
	"cmp"
	"iter"
	"math"

	"github.com/kaldmark-port/tallyport/internal/histogram"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// FindDevice returns a device that was ever enrolled.
func (s *Scheduler) FindDevice(id record.DeviceID) (Device, bool) {
	if found := s.directories[id.Owner].devices[id.Name]; found != nil {
		return found.getDevice(), true
	}
	return Device{}, false
}

// IterateDeviceKeys yields the name and key of each device of owner. The key of a revoked one is zero.
func (s *Scheduler) IterateDeviceKeys(owner record.Owner) iter.Seq2[string, record.PublicKey] {
	return func(yield func(string, record.PublicKey) bool) {
		for _, known := range s.directories[owner].principals {
			if known.role == record.RoleDevice && !yield(known.name, known.getDevice().Key) {
				return
			}
		}
	}
}

// FindPrincipalKey returns the key of a principal that its owner ever enrolled. It is zero if revoked.
func (s *Scheduler) FindPrincipalKey(principal record.Principal) (record.PublicKey, bool) {
	if s.isReserved(principal) {
		return record.PublicKey{}, false
	}
	return s.findKey(principal)
}

// MayBeFormerKey is true for every key of principal that was revoked or replaced, and rarely for another.
func (s *Scheduler) MayBeFormerKey(principal record.Principal, key record.PublicKey) bool {
	var former keyFilter
	if directory := &s.directories[principal.Owner]; principal.Role == record.RoleWorker {
		former = directory.formerWorkerKeys[principal.Name]
	} else if found := directory.getIndex(principal.Role)[principal.Name]; found != nil {
		former = found.formerKeys
	}
	return former.add(key) == former
}

// Worker is the log's view of one worker.
type Worker struct {
	// Endpoint has a zero TLSKey if the worker is revoked, and no Address before its first status.
	record.Endpoint
	Name  string
	State payload.WorkerState
	Slots uint16
	// SlowdownPercent and Kernels are those of the last payload.WorkerStatus.
	SlowdownPercent uint16
	Kernels         payload.KernelOffers
	// RunCount is the number of assigned, unfinished runs.
	RunCount int
	// IsDelegated is whether the log has the delegation to TLSKey, without which no vote of the worker counts.
	IsDelegated bool
}

// FindWorkerByKey returns owner's worker that is enrolled with key.
func (s *Scheduler) FindWorkerByKey(owner record.Owner, key record.PublicKey) (Worker, bool) {
	if found := s.fleet.Groups[owner].ByKey[key]; found != nil {
		return describeWorker(found), true
	}
	return Worker{}, false
}

func describeWorker(w *fleet.Worker) Worker {
	return Worker{
		Endpoint: *w.Endpoint, Name: w.Name, State: w.State, Slots: w.DeclaredSlots, SlowdownPercent: w.SlowdownPercent,
		Kernels: w.Kernels, RunCount: int(w.PendingCount),
		IsDelegated: w.Delegations.Find(w.Endpoint.TLSKey) != nil,
	}
}

// EstimateJobDelayMs returns how long jobs now wait for workers, in their queues or on shared cores. It is that of the device owner
// with the shortest wait among those with open jobs, so that no owner can raise it for another.
func (s *Scheduler) EstimateJobDelayMs() (delayMs int64) {
	for owner, ownerDelayMs := range s.output.voteDelaysMs {
		if s.accounts.Owners[owner].Open.JobCount > 0 {
			delayMs = min(cmp.Or(delayMs, math.MaxInt64), max(ownerDelayMs, 1))
		}
	}
	return delayMs
}

// GetPenalizedOwners marks the owners that were lately proven faulty, or flood the log with jobs that lack inputs.
func (s *Scheduler) GetPenalizedOwners() (isPenalized [record.OwnerCount]bool) {
	for index := range isPenalized {
		isPenalized[index] = s.accounts.Owners[index].HasPenalty()
	}
	return isPenalized
}

// ListWorkers returns owner's workers, by index.
func (s *Scheduler) ListWorkers(owner record.Owner) []Worker {
	workers := make([]Worker, len(s.fleet.Groups[owner].Workers))
	for index, w := range s.fleet.Groups[owner].Workers {
		workers[index] = describeWorker(w)
	}
	return workers
}

// ListTasks returns the tasks of worker that have not ended, oldest first. It scans all open jobs.
func (s *Scheduler) ListTasks(worker record.WorkerID) []Task {
	var tasks []Task
	for j := s.jobs.table.oldest; j != nil; j = j.next {
		relays := j.view.Relay != nil && j.view.Relay.Worker == worker
		if j.isPendingOn(worker) || !j.hasEnded && (relays || containsWorker(j.view.Replicas, worker)) {
			tasks = append(tasks, s.jobs.newTask(j, worker))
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
	j := s.jobs.table.byDigest[requestDigest]
	if j == nil || j.hasEnded {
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
	j := s.jobs.table.byDigest[requestDigest]
	return j != nil && j.acceptsVote(owner)
}

// GetClockMs returns the log time of the last commit.
func (s *Scheduler) GetClockMs() uint64 { return uint64(s.clock.nowMs) }

// GetOpenJobCount returns the number of jobs with a pending timer, for which the log clock must run.
func (s *Scheduler) GetOpenJobCount() int {
	return s.jobs.table.getCount()
}

// Status summarizes the state for operators.
type Status struct {
	ClockMs      uint64
	OpenJobCount int
	Owners       [record.OwnerCount]OwnerStatus
}

// OwnerStatus is one owner's part of a Status.
type OwnerStatus struct {
	DeviceCount int
	WorkerCount int
	// UpWorkerCount is 0 while the seat is silent: only that seat reports its workers' states, and passes on their votes.
	UpWorkerCount int
	// Slots is the sum over the workers that are up, at most the contract.
	Slots int
	// RunCount is the number of assigned, unfinished runs on the owner's workers.
	RunCount int
	// OpenWork is that of the owner's devices.
	OpenWork admission.Work
	// Throttled is true while the owner's new jobs are best-effort or penalized.
	Throttled  bool
	SeatSilent bool
	// ScoreMilli and Suspects are this device owner's row of standing. An owner that misses every run has standing.MissScore.
	ScoreMilli [record.OwnerCount]int64
	Suspects   [record.OwnerCount]bool
	// EvidenceCount is the number of evidence records against the owner.
	EvidenceCount uint64
}

// GetStatus returns a summary. Its cost does not depend on the number of devices or jobs.
func (s *Scheduler) GetStatus() Status {
	status := Status{ClockMs: uint64(s.clock.nowMs)}
	for index := range status.Owners {
		group, account, ownerStatus := &s.fleet.Groups[index], &s.accounts.Owners[index], &status.Owners[index]
		*ownerStatus = OwnerStatus{
			DeviceCount: len(s.directories[index].devices), WorkerCount: len(group.Workers),
			Slots: int(group.GetUsableSlots()), OpenWork: account.Open,
			Throttled: account.GetClass() >= priority.BestEffort, SeatSilent: group.IsSilent, EvidenceCount: s.accusations[index].evidenceCount,
		}
		for _, w := range group.Workers {
			ownerStatus.UpWorkerCount += countTrue(w.Slots > 0 && !group.IsSilent)
			ownerStatus.RunCount += int(w.PendingCount)
		}
		for other := range record.Owner(record.OwnerCount) {
			ownerStatus.ScoreMilli[other], ownerStatus.Suspects[other] = s.standing.GetScore(record.Owner(index), other), s.standing.IsSuspect(record.Owner(index), other)
		}
		status.OpenJobCount += int(ownerStatus.OpenWork.JobCount)
	}
	return status
}

// Stats counts events since New or Restore. They are not part of the snapshot.
type Stats struct {
	Assignments uint64
	Repairs     uint64
	// RelayedJobs counts the assignments that came in relay batches.
	RelayedJobs uint64
	// Runs counts the replicas of assignments and extensions.
	Runs uint64
	// Outcomes is indexed by record.Status, Extensions by record.ExtensionReason, Skips by SkipReason.
	Outcomes   [record.LastStatus + 1]uint64
	Extensions [record.ReasonAllOwners + 1]uint64
	Skips      [SkipStaleBatch + 1]uint64
	// CountedVotes and IgnoredVotes divide the votes with valid signatures.
	CountedVotes   uint64
	IgnoredVotes   uint64
	Contradictions uint64
	// JunkEntries and Deferrals are indexed by author.
	JunkEntries [record.OwnerCount]uint64
	Deferrals   [record.OwnerCount]uint64
	// BestEffortJobs counts, by device owner, the jobs that were best-effort or penalized.
	BestEffortJobs [record.OwnerCount]uint64
	// JobDuration is the log time from assignment to outcome, of the jobs that could run.
	JobDuration histogram.Histogram
}

// GetStats returns the counters.
func (s *Scheduler) GetStats() Stats {
	return s.output.stats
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

// CheckAdmission is the entry seat's admission test for request, which has work. It is slightly
// stricter than the log's, to keep refusals out of the log.
func (s *Scheduler) CheckAdmission(seat record.Owner, request *record.Request, work admission.Work, pending *Pending) (retryAfterMs uint32, admitted bool) {
	device := request.JobID.Device
	if s.authors[seat].budget.IsDrainedBy(device.Owner) {
		return budgetRetryAfterMs, false
	}
	if work.JobCount == 0 {
		return 0, true
	}
	query := admission.Query{Owner: device.Owner, Job: work, Device: pending.Device, Pending: &pending.Owners}
	if found := s.directories[device.Owner].devices[device.Name]; found != nil {
		query.Device = query.Device.Add(found.openWork)
	}
	proposal := new(placement.Proposal)
	demand := s.jobs.newDemand(request, s.findKernelDigest(request), work.CostMs, proposal)
	_, retryAfterMs = s.admitJob(request, &demand, &query, proposal, false)
	return retryAfterMs, retryAfterMs == 0
}

// OutputNeed says whether the log needs the bytes of a vote's large output.
type OutputNeed uint8

// The needs.
const (
	// OutputOfUnknownJob is that of a job that is not assigned yet, or that has ended.
	OutputOfUnknownJob OutputNeed = iota
	OutputNotNeeded
	// OutputMayBeNeeded is that of a vote that the log has not counted yet.
	OutputMayBeNeeded
	// OutputNeeded means that the vote would certify its job.
	OutputNeeded
)

// GetOutputNeed takes a vote with its output, which has outputDigest.
func (s *Scheduler) GetOutputNeed(vote *payload.Vote, outputDigest record.Digest) OutputNeed {
	j := s.jobs.table.byDigest[vote.RequestDigest]
	switch target, _ := s.findVoteTarget(vote); {
	case j == nil:
		return OutputOfUnknownJob
	case j.hasEnded || j.runs[vote.Worker.Owner].state == runVoted || !j.allowsOutput(vote):
		return OutputNotNeeded
	case target != nil && j.isCompletedBy(outputDigest):
		return OutputNeeded
	}
	return OutputMayBeNeeded
}
