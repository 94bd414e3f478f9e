package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

// Commit is one step of the log.
type Commit struct {
	// Height is the checkpoint height that the commit's records get. It repeats after a commit
	// without records.
	Height uint64
	// ClockMs is the log clock.
	ClockMs uint64
	// WallTimeMs is that of the checkpoint. It decides nothing.
	WallTimeMs uint64
	// Blocks must include those with an empty payload, which show that their author's seat is live.
	Blocks []Block
}

// Block is one delivered block.
type Block struct {
	Author record.Owner
	Round  uint64
	// Payload may be nil if it is empty.
	Payload *payload.Parsed
}

// Result is what one commit changed. It is immutable, and the caller may retain any part of it.
type Result struct {
	// Height is Commit.Height.
	Height uint64
	// Records are in log order. A counted vote precedes the outcome that rests on it.
	Records []record.Record

	// NewTasks, UpdatedTasks and EndedTasks cover the workers of all owners, and apply in this order.
	// NewTasks may name a worker and job again: a relay that became a replica, or a worker that
	// declined or went down and is asked once more.
	NewTasks []Task
	// UpdatedTasks are the earlier tasks of jobs that gained replicas, and those that have become priority.Penalized.
	UpdatedTasks []Task
	// EndedTasks tell workers to stop a run and drop its input. Each worker that got a task gets
	// its end, whether it has voted or not.
	EndedTasks []Task

	// Skips are the submissions that did not take their sequence, other than junk and those in Deferrals.
	Skips []Skip
	// Deferrals hold the entries that were over their author's budget.
	Deferrals []Deferral
	// CarriedEntries counts the votes and hedges that took effect, by the seat that proposed them, and then by the owner of their jobs' devices.
	CarriedEntries [record.OwnerCount][record.OwnerCount]uint32
	// LargeOutputDigests has the output digest of each counted vote whose output is large, by the vote's commitment.
	LargeOutputDigests map[record.Digest]record.Digest
	// Contradictions are rate-limited for each accused owner.
	Contradictions []Contradiction
}

// Job is an immutable description of an open job. An extension yields a new value.
type Job struct {
	Request       *record.Request
	RequestDigest record.Digest
	// Relay is nil if the device must upload to the replicas.
	Relay *record.Endpoint
	// Replicas are those of the assignment and then of each extension, each worker once.
	Replicas []record.Endpoint
}

// Task is one worker's part in a job.
type Task struct {
	*Job
	Worker record.WorkerID
	// Runs is false if the worker only relays or serves the input: it is not a replica, or the log
	// already has its owner's vote.
	Runs bool
	// IsBound marks the first tasks of a job whose workers are exactly those that its relay has bound.
	IsBound bool
	// Class and Share, the weight of the device's owner, decide which runs get the worker's slots.
	Class priority.Class
	Share uint32
	// AgeMs is the log time since the job's assignment.
	AgeMs uint16
}

// SkipReason says why a submission did not take its sequence.
type SkipReason uint8

// The reasons for a skip.
const (
	// SkipRefused is admission's answer. Skip.RetryAfterMs is set.
	SkipRefused SkipReason = iota + 1
	// SkipGap means that the sequence is beyond the next one, which is Skip.HeadSequence + 1.
	SkipGap
	// SkipWrongPrevious means that the previous digest is not that of the device's head.
	SkipWrongPrevious
	// SkipDuplicate means that the sequence is used, by this request or by another.
	SkipDuplicate
	// SkipUnauthorized means that the device is not enrolled with the submission's key.
	SkipUnauthorized
	// SkipStaleBatch means that the relay batch has expired, or that its relay is not enrolled with its key.
	SkipStaleBatch
)

// Skip reports a submission that did not take its sequence.
type Skip struct {
	Author        record.Owner
	JobID         record.JobID
	RequestDigest record.Digest
	Reason        SkipReason
	RetryAfterMs  uint32
	// HeadSequence is the device's last used sequence.
	HeadSequence uint64
}

// Deferral holds entries that the scheduler did not look at, because their author was over its
// budget. The author proposes them again.
type Deferral struct {
	Author  record.Owner
	Round   uint64
	Entries *payload.Payload
}

// Contradiction reports a counted vote whose output differs from its job's certified one. The seat
// builds record.EvidenceForgedVote from it once the commit's height is final.
type Contradiction struct {
	Accused       record.Owner
	JobID         record.JobID
	RequestDigest record.Digest
	// VoteHeight is the height of the accused's vote.
	VoteHeight uint64
}
