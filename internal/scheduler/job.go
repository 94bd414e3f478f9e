package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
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

// scoreState is what a pending run has contributed to its owner's standing. A run is scored once.
type scoreState uint8

const (
	scoreOpen scoreState = iota
	scoreOverdue
	scoreSettled
)

// run is one owner's current attempt at a job.
type run struct {
	state runState
	score scoreState
	// workerIndex is the assigned worker, and after the vote the one that the vote names.
	workerIndex uint16
	// attemptCount is the number of times that the owner was asked.
	attemptCount uint8
	// isAwaited is false once the job no longer counts on this run: it is a shadow, is overdue, or its seat is silent.
	isAwaited bool
	isShadow  bool
	// isAccepted marks a run whose worker has its task from the relay, and can vote without its own seat.
	isAccepted bool
	// outlivesJob keeps the run after the outcome until it is scored, so that a faster replacement does not hide a miss.
	outlivesJob bool
	// isLoad is true while the run is expected to hold or to await a slot.
	isLoad bool
	// isExcused is set by the report that the input came late through no fault of the worker, which counts once.
	isExcused bool
	// kernelFault is set by the decline of a run that a user's kernel failed. That owner is not asked again.
	kernelFault record.Status
	// outputIndex and voteHeight are set by the vote.
	outputIndex uint8
	voteHeight  uint64
	// As predicted at its assignment, the run has its input at readyMs, queues for waitMs and computes for runMs.
	readyMs, waitMs, runMs int64
	// weightedWaitMs is the wait if the worker's other device owners keep it busy, or 0 in a short queue.
	weightedWaitMs int64
	// worker is the assigned worker until the vote.
	worker *fleet.Worker
}

// job is an assigned request that has no outcome, or has runs left to score.
type job struct {
	fleet.Demand
	view       *Job
	device     *principal
	serial     uint64
	assignedMs int64
	// orderingMs is how long the log took to order an entry at the assignment, as the device's own seat measured it, or 0.
	orderingMs int64
	// standing is the row that scores the runs.
	standing *standing.Row

	// isStalled is true while the job has no vote and a run that has ceased to be load.
	isStalled bool
	// hasArrived is set by the report that the input is at the relay, which counts once.
	hasArrived bool
	// predictedEndMs is when the last of the first runs should end, or the time of the first vote if that is later.
	predictedEndMs int64
	firstVoteMs    int64
	// sharedDelayMs is how much later than predicted the first vote came. It covers what delays all replicas alike,
	// such as the upload and the log.
	sharedDelayMs int64
	// shortage is why the job may lack replicas, or 0, and retryMs is when to look for them again.
	shortage record.ExtensionReason
	retryMs  int64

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
	return admission.Work{JobCount: 1, CostMs: j.CostMs, InputBytes: int64(j.Request.InputBytes)}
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

func (j *job) hasPendingRun() bool {
	for range j.iteratePendingRuns {
		return true
	}
	return false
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
