package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// Scheduler is the state machine. Apply needs exclusive access; all other methods only read.
type Scheduler struct{}

// New returns the state before the first commit.
func New(m *manifest.Manifest) *Scheduler { return &Scheduler{} }

// Restore is the inverse of AppendSnapshot.
func Restore(m *manifest.Manifest, snapshot []byte) (*Scheduler, error) { return &Scheduler{}, nil }

// AppendSnapshot appends the canonical encoding of the state to buffer.
func (s *Scheduler) AppendSnapshot(buffer []byte) []byte { return buffer }

// Apply advances the state by one commit.
func (s *Scheduler) Apply(commit Commit) *Result { return &Result{} }

// Device is a device's key and the head of its request chain.
type Device struct {
	// Key is zero if the device is revoked.
	Key record.PublicKey
	// Sequence and Digest are those of the last logged request, or zero.
	Sequence uint64
	Digest   record.Digest
}

// FindDevice returns a device that was ever enrolled.
func (s *Scheduler) FindDevice(id record.DeviceID) (Device, bool) { return Device{}, false }

// FindPrincipalKey returns the key of a principal that is enrolled and not revoked.
func (s *Scheduler) FindPrincipalKey(principal record.Principal) (record.PublicKey, bool) {
	return record.PublicKey{}, false
}

// CheckEnrollment returns why the scheduler would ignore enrollment now, or nil. An enrollment that
// changes nothing passes, and yields no record.
func (s *Scheduler) CheckEnrollment(enrollment *record.Enrollment) error { return nil }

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
	return Worker{}, false
}

// ListWorkers returns owner's workers, by index.
func (s *Scheduler) ListWorkers(owner record.Owner) []Worker { return nil }

// ListTasks returns the tasks of worker that have not ended, oldest first. It scans all open jobs.
func (s *Scheduler) ListTasks(worker record.WorkerID) []Task { return nil }

// JobState is the progress of an open job.
type JobState struct {
	*Job
	// AssignedMs is the log clock at the assignment.
	AssignedMs uint64
	// Voted marks the owners whose vote was counted.
	Voted [record.OwnerCount]bool
}

// FindJob returns the job with requestDigest, if it has no outcome yet.
func (s *Scheduler) FindJob(requestDigest record.Digest) (JobState, bool) { return JobState{}, false }

// GetOpenJobCount returns the number of jobs with a pending timer, for which the log clock must run.
func (s *Scheduler) GetOpenJobCount() int { return 0 }

// MeasureWork returns what request adds to the open work, which is nothing if it cannot run.
func MeasureWork(m *manifest.Manifest, request *record.Request) admission.Work {
	return admission.Work{}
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
	return 0, true
}

// FillView overwrites view with the current state for seat's policy, reusing its slices.
func (s *Scheduler) FillView(seat record.Owner, view *placement.View) {}

// Budget says which parts of an author's next payload the scheduler would look at. A seat checks
// signatures ahead of the commit, and proposes entries, only for those parts.
type Budget struct {
	// Requests covers submissions, enrollments and evidence.
	Requests bool
	// Votes covers votes, declines, holds and worker statuses.
	Votes bool
}

// GetBudget returns what author has budget left for.
func (s *Scheduler) GetBudget(author record.Owner) Budget { return Budget{true, true} }

// NeedsEvidence reports whether the scheduler would record valid evidence of kind against accused now.
func (s *Scheduler) NeedsEvidence(accused record.Owner, kind record.EvidenceKind) bool { return true }

// Status summarizes the state for operators.
type Status struct {
	ClockMs      uint64
	OpenJobCount int
	// SlackMs is the lateness that hedge timers allow.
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
	OpenWork   admission.Work
	SeatSilent bool
	// ScoreMilli and Suspects are this device owner's row of the standing matrix. A miss adds 1,000.
	ScoreMilli [record.OwnerCount]int64
	Suspects   [record.OwnerCount]bool
	// EvidenceCount is the number of evidence records against the owner.
	EvidenceCount uint64
}

// GetStatus returns a summary. Its cost does not depend on the number of devices or jobs.
func (s *Scheduler) GetStatus() Status { return Status{} }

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
}

// GetStats returns the counters.
func (s *Scheduler) GetStats() Stats { return Stats{} }
