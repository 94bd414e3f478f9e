package audit

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// sweepIntervalMs is the log time between two searches for jobs without an outcome.
const sweepIntervalMs = 1000

type deviceHead struct {
	sequence uint64
	digest   record.Digest
	// runHeight is the first height of the run that holds the head, and firstSequence is the
	// device's first sequence in that run.
	runHeight, firstSequence uint64
}

type observedVote struct {
	reference record.VoteReference
	// commitment is computed for a vote that its seat signed.
	commitment record.Digest
}

type trackedJob struct {
	id              record.JobID
	height, clockMs uint64
	kernel          kernelID
	costMs          uint32
	assigned        [record.OwnerCount]bool
	votes           []observedVote
}

// jobTracker follows devices and jobs through the log.
type jobTracker struct {
	manifest *manifest.Manifest
	report   *Report
	usage    *Usage
	heads    map[record.DeviceID]deviceHead
	// open holds the jobs that were assigned in this run and have not ended, by request digest.
	open map[record.Digest]*trackedJob

	runHeight, runClockMs uint64
	// inheritedVotes and inheritedEnded describe the jobs that were assigned before this run. They
	// are nil in a run from height 1, and once every such job must have ended.
	inheritedVotes map[record.Digest][]observedVote
	inheritedEnded map[record.JobID]bool

	sweepClockMs uint64
}

func newJobTracker(m *manifest.Manifest, report *Report, usage *Usage) jobTracker {
	return jobTracker{
		manifest: m, report: report, usage: usage, runHeight: 1,
		heads: map[record.DeviceID]deviceHead{}, open: map[record.Digest]*trackedJob{},
	}
}

func (t *jobTracker) startRun(first *record.Checkpoint) {
	t.runHeight, t.runClockMs = first.Height, first.ClockMs
	t.inheritedVotes, t.inheritedEnded = map[record.Digest][]observedVote{}, map[record.JobID]bool{}
}

func (t *jobTracker) endRun(last *record.Checkpoint) {
	t.sweepJobs(last)
	t.report.OpenJobCount += uint64(len(t.open))
	clear(t.open)
}

func (t *jobTracker) addJobViolation(kind ViolationKind, height uint64, id record.JobID, format string, arguments ...any) {
	t.report.addViolation(kind, height, "job %s: "+format, append([]any{t.manifest.FormatJobID(id)}, arguments...)...)
}

func (t *jobTracker) applyEntry(entry *record.LedgerEntry) {
	checkpoint := &entry.Checkpoint
	t.manifest = t.manifest.FindEpoch(checkpoint.Epoch)
	for _, item := range entry.Records {
		switch item := item.(type) {
		case *record.Assignment:
			t.applyAssignment(checkpoint, item)
		case *record.Extension:
			t.applyExtension(checkpoint.Height, item)
		case *record.VoteBatch:
			for _, vote := range item.Votes {
				t.applyVote(checkpoint.Height, vote.RequestDigest, vote.Worker, t.manifest.ID().ComputeCommitment(vote.RequestDigest, vote.Worker.Owner, vote.Output))
			}
		case *record.CountedVote:
			t.applyVote(checkpoint.Height, item.RequestDigest, item.Worker, item.Commitment)
		case *record.Evidence:
			t.report.EvidenceCount++
		}
	}
	// A vote reference names only a height, so an outcome may rest on any vote of its own entry.
	for _, item := range entry.Records {
		if outcome, ok := item.(*record.Outcome); ok {
			t.applyOutcome(checkpoint.Height, outcome)
		}
	}
	if checkpoint.ClockMs >= t.sweepClockMs+sweepIntervalMs {
		t.sweepJobs(checkpoint)
	}
}

// sweepJobs reports and forgets the jobs that are past their deadline.
func (t *jobTracker) sweepJobs(checkpoint *record.Checkpoint) {
	t.sweepClockMs = checkpoint.ClockMs
	if checkpoint.ClockMs > t.runClockMs+ledger.MaxJobAgeMs {
		t.inheritedVotes, t.inheritedEnded = nil, nil
	}
	var overdue []*trackedJob
	for digest, job := range t.open {
		if checkpoint.ClockMs > job.clockMs+ledger.MaxJobAgeMs {
			overdue = append(overdue, job)
			delete(t.open, digest)
		}
	}
	slices.SortFunc(overdue, func(a, b *trackedJob) int {
		return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.id.Device.Owner, b.id.Device.Owner),
			cmp.Compare(a.id.Device.Name, b.id.Device.Name), cmp.Compare(a.id.Sequence, b.id.Sequence))
	})
	for _, job := range overdue {
		t.addJobViolation(MissingOutcome, job.height, job.id, "no outcome at height %d, %d ms after the assignment", checkpoint.Height, checkpoint.ClockMs-job.clockMs)
	}
}

func (t *jobTracker) applyAssignment(checkpoint *record.Checkpoint, assignment *record.Assignment) {
	request := &assignment.Request
	digest := t.manifest.ID().Hash(request)
	t.advanceHead(checkpoint.Height, request, digest)
	job := &trackedJob{id: request.JobID, height: checkpoint.Height, clockMs: checkpoint.ClockMs, kernel: kernelID{request.Kernel, request.KernelVersion}}
	job.costMs = t.usage.computeCostMs(t.manifest, assignment)
	for _, replica := range assignment.Replicas {
		if job.assigned[replica.Worker.Owner] {
			t.addJobViolation(InvalidAssignment, checkpoint.Height, job.id, "two replicas are on %s", t.manifest.Owners[replica.Worker.Owner].Name)
		}
		job.assigned[replica.Worker.Owner] = true
	}
	t.open[digest] = job
	t.report.JobCount++
	t.usage.addSubmission(job)
}

func (t *jobTracker) advanceHead(height uint64, request *record.Request, digest record.Digest) {
	id := request.JobID
	head := t.heads[id.Device]
	// After a gap, or above height 1, the device may have had requests that were not read.
	maySkip := t.runHeight > 1 && head.runHeight != t.runHeight
	switch {
	case id.Sequence <= head.sequence || id.Sequence > head.sequence+1 && !maySkip:
		t.addJobViolation(DeviceOrder, height, id, "the device's previous sequence is %d", head.sequence)
	case id.Sequence == head.sequence+1 && request.PreviousDigest != head.digest:
		t.addJobViolation(DeviceOrder, height, id, "previous request digest is %s, expected %s", request.PreviousDigest, head.digest)
	}
	if head.runHeight != t.runHeight {
		head.runHeight, head.firstSequence = t.runHeight, id.Sequence
	}
	if id.Sequence > head.sequence {
		head.sequence, head.digest = id.Sequence, digest
	}
	t.heads[id.Device] = head
}

// findJob returns the open job, or nil. inherited is true if it may be open from before this run.
func (t *jobTracker) findJob(id record.JobID, digest record.Digest) (job *trackedJob, inherited bool) {
	if job := t.open[digest]; job != nil && job.id == id {
		return job, false
	}
	head := t.heads[id.Device]
	return nil, t.inheritedEnded != nil && !t.inheritedEnded[id] && (head.runHeight != t.runHeight || id.Sequence < head.firstSequence)
}

func (t *jobTracker) applyExtension(height uint64, extension *record.Extension) {
	job, inherited := t.findJob(extension.JobID, extension.RequestDigest)
	if job != nil {
		for _, replica := range extension.Replicas {
			job.assigned[replica.Worker.Owner] = true
		}
	} else if !inherited {
		t.addJobViolation(JobNotOpen, height, extension.JobID, "extension for request %s, which is not open", extension.RequestDigest)
	}
}

func (t *jobTracker) applyVote(height uint64, requestDigest record.Digest, worker record.WorkerID, commitment record.Digest) {
	observed := observedVote{record.VoteReference{Worker: worker, Height: height}, commitment}
	if job := t.open[requestDigest]; job != nil {
		job.votes = append(job.votes, observed)
	} else if t.inheritedVotes != nil {
		t.inheritedVotes[requestDigest] = append(t.inheritedVotes[requestDigest], observed)
	}
}

func (t *jobTracker) applyOutcome(height uint64, outcome *record.Outcome) {
	job, inherited := t.findJob(outcome.JobID, outcome.RequestDigest)
	var votes []observedVote
	switch {
	case job != nil:
		votes = job.votes
		delete(t.open, outcome.RequestDigest)
	case inherited:
		votes = t.inheritedVotes[outcome.RequestDigest]
		t.inheritedEnded[outcome.JobID] = true
		t.report.PartlyVerifiedCount++
	default:
		t.addJobViolation(JobNotOpen, height, outcome.JobID, "outcome for request %s, which was not assigned or has already ended", outcome.RequestDigest)
		return
	}
	if outcome.Status == record.StatusCertified {
		t.report.CertifiedCount++
		t.checkVotes(height, outcome, job, votes)
	} else if t.report.FailedCount++; len(outcome.Votes) > 0 || len(outcome.Output) > 0 {
		t.addJobViolation(InvalidOutcome, height, outcome.JobID, "status %s comes with an output or votes", outcome.Status)
	}
	t.usage.addOutcome(outcome, job)
}

// checkVotes checks the votes that a certified outcome names. job is nil for an inherited job.
func (t *jobTracker) checkVotes(height uint64, outcome *record.Outcome, job *trackedJob, votes []observedVote) {
	if len(outcome.Votes) != record.VoteQuorum {
		t.addJobViolation(InvalidOutcome, height, outcome.JobID, "outcome names %d votes, expected %d", len(outcome.Votes), record.VoteQuorum)
	}
	var counted [record.OwnerCount]bool
	for _, reference := range outcome.Votes {
		owner := reference.Worker.Owner
		name := t.manifest.Owners[owner].Name
		switch {
		case counted[owner]:
			t.addJobViolation(InvalidOutcome, height, outcome.JobID, "outcome names two votes of %s", name)
		case job != nil && !job.assigned[owner]:
			t.addJobViolation(InvalidOutcome, height, outcome.JobID, "outcome names a vote of %s, which is not assigned", name)
		case t.isKeyRetired(reference):
			t.addJobViolation(InvalidOutcome, height, outcome.JobID, "outcome names a vote under a retired key of the seat of %s", name)
		case job == nil && reference.Height < t.runHeight:
			// The vote precedes the run.
		case !slices.Contains(votes, observedVote{reference, t.manifest.ID().ComputeCommitment(outcome.RequestDigest, owner, outcome.Output)}):
			t.addJobViolation(InvalidOutcome, height, outcome.JobID, "height %d has no vote of worker %d of %s for this request and output", reference.Height, reference.Worker.Index, name)
		}
		counted[owner] = true
	}
}

func (t *jobTracker) isKeyRetired(vote record.VoteReference) bool {
	m := t.manifest
	for m.Epoch > 0 && vote.Height <= m.GetBaseHeight() {
		m = m.FindEpoch(m.Epoch - 1)
	}
	return m.Owners[vote.Worker.Owner].SeatSigningKey != t.manifest.Owners[vote.Worker.Owner].SeatSigningKey
}
