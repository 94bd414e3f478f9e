package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

type runState uint8

const (
	runUnassigned runState = iota
	runPending
	runVoted
	// runEnded has no vote: it was declined, lost with its worker, or cancelled. A vote still counts.
	runEnded
)

// verdict is what a pending run has added to its owner's standing.
type verdict uint8

const (
	verdictNone verdict = iota
	verdictLate
	verdictMissed
	// verdictExempt is that of a run that counts as neither: one that was added late, or whose seat fell silent.
	verdictExempt
)

// run is one owner's current attempt at a job.
type run struct {
	state runState
	// workerIndex is the assigned worker, and after the vote the one that the vote names.
	workerIndex uint16
	// attemptCount is the number of times that the owner was asked.
	attemptCount uint8
	// isBound marks a run whose worker has its task from the relay, and can vote without its own seat.
	isBound  bool
	isShadow bool
	verdict  verdict
	// kernelFault is set by the decline of a run that a user's kernel failed. That owner is not asked again.
	kernelFault record.Status
	// outputIndex and voteHeight are set by the vote.
	outputIndex uint8
	voteHeight  uint64
	startMs     int64
	// worker is the assigned worker until the vote.
	worker *fleet.Worker
}

// job is an assigned request that has no outcome, or has runs that await their verdict.
type job struct {
	fleet.Demand
	view   *Job
	device *principal
	serial uint64
	class  priority.Class
	// firstVoteMs applies once the job has a vote.
	assignedMs, firstVoteMs int64
	// shortage is why the job last lost a run, or 0, and retryMs is when to look again for the runs that it lacks.
	shortage  record.ExtensionReason
	retryMs   int64
	isRelayed bool
	// isHedged is whether the log itself has added a run for an overdue one.
	isHedged bool
	// isLate is whether the time for its first vote has passed without one.
	isLate bool

	// inputStates and runs are indexed by worker owner.
	inputStates [record.OwnerCount]payload.InputState
	runs        [record.OwnerCount]run
	// outputs holds the distinct outputs. After a certified outcome, the first is the certified one.
	outputs       [][]byte
	outputStorage [1][]byte
	hasEnded      bool
	// extraOutputBytes is by how much an output may exceed record.MaxOutputBytes. Unless it is 0, outputs holds digests.
	extraOutputBytes int64

	// wakeMs is the earliest of the job's timers.
	wakeMs    int64
	isChanged bool
	// timerID is the job's index in timerHeap.positions.
	timerID        int32
	previous, next *job
}

func (j *job) getWork() admission.Work {
	return admission.NewWork(j.CostMs, int64(j.view.Request.InputBytes))
}

func (j *job) hasVote() bool { return len(j.outputs) > 0 }

func (j *job) isPendingOn(id record.WorkerID) bool {
	return j.runs[id.Owner].state == runPending && j.runs[id.Owner].workerIndex == id.Index
}

func (j *job) isUnassigned(owner record.Owner) bool { return j.runs[owner].state == runUnassigned }

func (j *job) acceptsVote(owner record.Owner) bool {
	return j.runs[owner].state == runPending || j.runs[owner].state == runEnded
}

// iteratePendingRuns is an iter.Seq, in the order of the owners.
func (j *job) iteratePendingRuns(yield func(*run) bool) {
	for index := range j.runs {
		if j.runs[index].state == runPending && !yield(&j.runs[index]) {
			break
		}
	}
}

func (j *job) countPendingRuns() (runCount int) {
	for range j.iteratePendingRuns {
		runCount++
	}
	return runCount
}

func containsWorker(endpoints []record.Endpoint, id record.WorkerID) bool {
	return slices.ContainsFunc(endpoints, func(endpoint record.Endpoint) bool { return endpoint.Worker == id })
}

// forEachWorker calls visit once for each replica and for the relay.
func (j *Job) forEachWorker(visit func(record.WorkerID)) {
	for index := range j.Replicas {
		visit(j.Replicas[index].Worker)
	}
	if j.Relay != nil && !containsWorker(j.Replicas, j.Relay.Worker) {
		visit(j.Relay.Worker)
	}
}
