package scheduler

import (
	"bytes"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

func (t *tracker) countVote(j *job, vote *payload.Vote) {
	owner := vote.Worker.Owner
	r := &j.runs[owner]
	t.output.stats.CountedVotes++
	t.markChanged(j)
	if !j.hasVote() {
		t.markFirstVote(j)
	}
	if r.state == runPending {
		if t.closeRun(j, r, runVoted); j.KernelDigest == nil {
			t.standing.CountVote(j.DeviceOwner, owner, j.CostMs, r.verdict == verdictLate || r.verdict == verdictMissed)
		}
	}
	outputKey := j.getOutputKey(vote)
	outputIndex := j.findOutput(outputKey)
	if outputIndex < 0 {
		outputIndex = len(j.outputs)
		// A copy, so that the job does not keep the block's payload in memory.
		j.outputs = append(j.outputs, append([]byte(nil), outputKey...))
	}
	r.state, r.workerIndex, r.outputIndex, r.voteHeight = runVoted, vote.Worker.Index, uint8(outputIndex), t.output.height
	switch {
	case j.hasEnded:
		if outputIndex != 0 {
			t.reportContradiction(j, owner)
		}
	case j.countVotesFor(r.outputIndex) == record.VoteQuorum:
		t.certifyJob(j, r.outputIndex, vote.Output)
	}
}

// findOutput returns the index of output in j.outputs, or -1.
func (j *job) findOutput(output []byte) int {
	return slices.IndexFunc(j.outputs, func(known []byte) bool { return bytes.Equal(known, output) })
}

func (j *job) countVotesFor(outputIndex uint8) int {
	voteCount := 0
	for index := range j.runs {
		voteCount += countTrue(j.runs[index].state == runVoted && j.runs[index].outputIndex == outputIndex)
	}
	return voteCount
}

// certifiedOutcome holds an outcome and its vote references in one allocation.
type certifiedOutcome struct {
	outcome record.Outcome
	votes   [record.VoteQuorum]record.VoteReference
}

func (t *tracker) certifyJob(j *job, outputIndex uint8, output []byte) {
	certified := &certifiedOutcome{outcome: record.Outcome{Status: record.StatusCertified, Output: j.getCertifiedOutput(outputIndex, output)}}
	outcome := &certified.outcome
	outcome.Votes = certified.votes[:0]
	for owner := range record.Owner(record.OwnerCount) {
		switch r := &j.runs[owner]; {
		case r.state == runVoted && r.outputIndex == outputIndex:
			outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: record.WorkerID{Owner: owner, Index: r.workerIndex}, Height: r.voteHeight})
		case r.state == runVoted:
			t.reportContradiction(j, owner)
		}
	}
	t.accounts.Owners[j.DeviceOwner].CountCertified(j.CostMs)
	t.endJob(j, outcome)
	j.outputs = append(j.outputs[:0], j.outputs[outputIndex])
}

// endJob emits the job's one outcome, and ends its tasks except for the runs that await their verdict. So a hedge hides no miss.
func (t *tracker) endJob(j *job, outcome *record.Outcome) {
	outcome.JobID, outcome.RequestDigest = j.view.Request.JobID, j.view.RequestDigest
	t.output.emitOutcome(outcome)
	t.chargeOutput(j, outcome)
	t.output.stats.JobDuration.Observe(time.Duration(t.clock.nowMs-j.assignedMs) * time.Millisecond)
	for r := range j.iteratePendingRuns {
		if r.verdict >= verdictMissed || j.KernelDigest != nil || outcome.Status != record.StatusCertified {
			t.closeRun(j, r, runEnded)
		} else {
			t.markLate(j, r)
		}
	}
	t.countWork(j, -1)
	j.hasEnded = true
	j.view.forEachWorker(func(id record.WorkerID) {
		if !j.isPendingOn(id) {
			t.output.EndedTasks = append(t.output.EndedTasks, Task{Job: j.view, Worker: id})
		}
	})
}

// markLate takes a run that is overdue, or whose job was certified without it. A shadow starts too late for that to count.
func (t *tracker) markLate(j *job, r *run) {
	if r.verdict == verdictNone && !r.isShadow && j.KernelDigest == nil {
		r.verdict = verdictLate
		t.standing.CountLate(j.DeviceOwner, r.worker.GetOwner(), j.CostMs)
	}
}

// markMissed takes a run whose vote is no longer expected. A defect in a user's kernel, or a silent seat, says nothing about an owner's honesty.
func (t *tracker) markMissed(j *job, r *run) {
	if r.verdict >= verdictMissed {
		return
	}
	if r.verdict = verdictMissed; j.KernelDigest == nil && !t.fleet.Groups[r.worker.GetOwner()].IsSilent {
		t.standing.CountMiss(j.DeviceOwner, r.worker.GetOwner(), j.CostMs)
	}
}
