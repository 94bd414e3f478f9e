package scheduler

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/record"
)

// neverMs is the time of a timer that is not set.
const neverMs = math.MaxInt64

type runState uint8

const (
	runUnassigned runState = iota
	runPending
	runVoted
	// runEnded has no vote: it was declined, lost with its worker, or cancelled. A vote still counts.
	runEnded
)

// run is one owner's current attempt at a job.
type run struct {
	state runState
	// workerIndex is the assigned worker, and after the vote the one that the vote names.
	workerIndex uint16
	// attemptCount is the number of times that the owner was asked.
	attemptCount uint8
	// lateSteps is the number of times that the run was scored as late.
	lateSteps uint8
	// awaited is false once the job no longer counts on this run: it is a shadow, is late, or its
	// owner is silent or suspect.
	awaited bool
	shadow  bool
	// outlivesJob keeps the run after the outcome until it is judged, so that a faster replacement
	// does not hide a miss.
	outlivesJob bool
	// queued is true if the run was predicted to wait for a slot, or may lose it, so that startMs is an estimate.
	queued bool
	// lateInput is set by a hold of the run's owner, or inherited from the job. Such a run gives way to
	// others, so it is no load.
	lateInput bool
	// loadIndex is the job's index in its worker's loadingJobs, while it is there.
	loadIndex int32
	// outputIndex and voteHeight are set by the vote.
	outputIndex uint8
	voteHeight  uint64
	startMs     int64
}

// inputState is what the log suggests about a job's input. Only inputExpected loads the workers.
type inputState uint8

const (
	inputExpected inputState = iota
	// inputUnconfirmed follows a long hold, or the time that getUnloadMs returns.
	inputUnconfirmed
	// inputMissing counts the job as stalled work of its device owner.
	inputMissing
)

// jobClass says whether a job is surplus, and why. The runs of a surplus job give way to others, so they are no load.
type jobClass uint8

const (
	classOrdinary jobClass = iota
	// classSuspect has an owner that three honest owners suspect although its seat is up. It withholds its
	// part of the fleet, or is slow.
	classSuspect
	// classExcess is beyond its owner's ordinary rate.
	classExcess
)

// job is an assigned request that has no outcome, or has runs left to judge.
type job struct {
	view        *Job
	device      *principal
	deviceOwner record.Owner
	serial      uint64
	costMs      int64
	assignedMs  int64
	// position is where searches for a worker start, in 65,536ths of each fleet. Workers at similar
	// positions are already connected, so replacing many runs causes no storm of TLS handshakes.
	position uint16

	class jobClass
	input inputState
	// inputReadyMs is the time of the assignment, or the end of the last hold.
	inputReadyMs int64
	// inputDueMs is when input next changes unless a vote or hold comes first.
	inputDueMs int64
	// firstVoteMs is neverMs until there is a vote.
	firstVoteMs int64
	// allOwnersMs is when every owner that has neither voted nor a pending run is asked.
	allOwnersMs int64
	// shortage is why the job may lack replicas, or 0, and retryMs is when to look for them again.
	shortage record.ExtensionReason
	retryMs  int64

	// holdCauses is indexed by worker owner.
	holdCauses [record.OwnerCount]payload.HoldCause

	runs [record.OwnerCount]run
	// outputs holds the distinct outputs. After a certified outcome, the first is the certified one.
	outputs       [][]byte
	outputStorage [1][]byte
	ended         bool

	// wakeMs is the earliest of the job's timers.
	wakeMs  int64
	changed bool
	// timerID is the job's index in timerHeap.positions.
	timerID        int32
	previous, next *job
}

func (j *job) getWork() admission.Work {
	return admission.Work{JobCount: 1, CostMs: j.costMs, InputBytes: int64(j.view.Request.InputBytes)}
}

func (j *job) isSurplus() bool { return j.class != classOrdinary }

func (j *job) hasVote() bool { return j.firstVoteMs != neverMs }

// hasLateInput reports whether a further run must give way to others. An owner could otherwise turn its
// backlog of late runs into ordinary ones, since added replicas get the input at once.
func (j *job) hasLateInput() bool {
	return j.input != inputExpected || slices.ContainsFunc(j.runs[:], func(r run) bool { return r.lateInput && r.state == runPending })
}

func (j *job) isPendingOn(id record.WorkerID) bool {
	return j.runs[id.Owner].state == runPending && j.runs[id.Owner].workerIndex == id.Index
}

func (s *Scheduler) newTask(j *job, id record.WorkerID) Task {
	return Task{
		Job: j.view, Worker: id, Runs: j.isPendingOn(id), Background: j.isSurplus() || j.runs[id.Owner].lateInput,
		AgeMs: uint16(min(s.clockMs-j.assignedMs, DeadlineMs)),
	}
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

func (s *Scheduler) getRunWorker(j *job, owner record.Owner) *worker {
	return s.owners[owner].fleet.workers[j.runs[owner].workerIndex]
}

// countRun adds runCount, which is 1 or -1, of the job's pending run to its worker's derived state.
func (s *Scheduler) countRun(j *job, owner record.Owner, runCount int64) {
	w := s.getRunWorker(j, owner)
	w.pendingCounts[j.deviceOwner] += int32(runCount)
	switch f := &s.owners[owner].fleet; {
	case j.input != inputExpected || j.runs[owner].lateInput:
	case j.isSurplus():
		w.surplusRunCounts[j.deviceOwner] += int32(runCount)
		f.surplusRunCount += runCount
		f.surplusMs += runCount * j.costMs
	default:
		f.addLoad(w, j, runCount)
	}
}

// countJob adds the job to all derived state, or with sign -1 removes it.
func (s *Scheduler) countJob(j *job, sign int64) {
	for owner := range record.Owner(record.OwnerCount) {
		if j.runs[owner].state == runPending {
			s.countRun(j, owner, sign)
		}
	}
	if !j.ended {
		s.countWork(j, sign)
	}
}

func (s *Scheduler) countWork(j *job, sign int64) {
	work := j.getWork()
	if sign < 0 {
		work = admission.Work{}.Subtract(work)
	}
	account := &s.accounts[j.deviceOwner]
	account.Open = account.Open.Add(work)
	j.device.openWork = j.device.openWork.Add(work)
	if j.input == inputMissing {
		account.Stalled = account.Stalled.Add(work)
	} else if j.class == classExcess {
		account.ExcessCostMs += work.CostMs
	}
}

func (s *Scheduler) setInput(j *job, input inputState) {
	if input != j.input {
		s.countJob(j, -1)
		j.input = input
		s.countJob(j, 1)
	}
}

// startRun assigns the job to w, whose owner must have neither voted nor a pending run.
func (s *Scheduler) startRun(j *job, w *worker) *run {
	id := w.endpoint.Worker
	r := &j.runs[id.Owner]
	var waitMs int64
	if j.isSurplus() {
		waitMs = s.owners[id.Owner].fleet.estimateSurplusWaitMs()
	} else if waitMs = s.predictDepartureMs(w); waitMs == neverMs {
		waitMs = w.estimateWaitMs(j.deviceOwner) * s.owners[j.deviceOwner].standing.GetSlowdownPercent() / 100 * 3 / 2
	}
	*r = run{
		state: runPending, workerIndex: id.Index, attemptCount: min(r.attemptCount, math.MaxUint8-1) + 1,
		awaited: true, lateInput: j.hasLateInput(),
	}
	s.setRunStart(j, r, waitMs)
	s.countRun(j, id.Owner, 1)
	if j.input == inputExpected {
		s.owners[id.Owner].fleet.assignedCostMs += j.costMs
	}
	s.stats.Runs++
	return r
}

// setRunStart records that r should start in waitMs. A surplus job's run may lose its slot, so it always counts as queued.
func (s *Scheduler) setRunStart(j *job, r *run, waitMs int64) {
	r.startMs, r.queued = s.clockMs+waitMs, waitMs > 0 || j.isSurplus()
}

// closeRun takes a pending run to state.
func (s *Scheduler) closeRun(j *job, owner record.Owner, state runState) {
	s.countRun(j, owner, -1)
	r := &j.runs[owner]
	r.state, r.awaited = state, false
	if j.ended {
		s.result.EndedTasks = append(s.result.EndedTasks, s.newTask(j, record.WorkerID{Owner: owner, Index: r.workerIndex}))
	}
}

// markChanged schedules a review of the job after the commit's timers, or after its submissions.
func (s *Scheduler) markChanged(j *job) {
	if !j.changed {
		j.changed = true
		s.changedJobs = append(s.changedJobs, j)
	}
}
