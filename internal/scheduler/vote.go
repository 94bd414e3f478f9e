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
		t.observeSlowdown(j)
		t.anchorTimers(j, r)
	}
	t.disputes.countJob(j, -1)
	if r.state == runPending {
		t.scoreVote(j, r)
		t.closeRun(j, r, runVoted)
	}
	outputKey := j.getOutputKey(vote)
	outputIndex := j.findOutput(outputKey)
	if outputIndex < 0 {
		outputIndex = len(j.outputs)
		// A copy, so that the job does not keep the block's payload in memory.
		j.outputs = append(j.outputs, append([]byte(nil), outputKey...))
	}
	r.state, r.workerIndex, r.outputIndex, r.voteHeight = runVoted, vote.Worker.Index, uint8(outputIndex), t.output.height
	t.disputes.countJob(j, 1)
	switch {
	case j.hasEnded:
		if outputIndex != 0 {
			t.reportContradiction(j, owner)
		}
	case j.countVotesFor(r.outputIndex) == record.VoteQuorum:
		t.certifyJob(j, r.outputIndex, vote.Output)
	case len(j.outputs) > 1 && !r.isShadow:
		j.shortage = record.ReasonMismatch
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

// endJob emits the job's one outcome, and ends its tasks except for runs that are still to be judged.
func (t *tracker) endJob(j *job, outcome *record.Outcome) {
	outcome.JobID, outcome.RequestDigest = j.Request.JobID, j.view.RequestDigest
	t.output.emitOutcome(outcome)
	t.chargeOutput(j, outcome)
	t.output.stats.JobDuration.Observe(time.Duration(t.clock.nowMs-j.assignedMs) * time.Millisecond)
	for r := range j.iteratePendingRuns {
		if !r.outlivesJob || outcome.Status != record.StatusCertified {
			t.closeRun(j, r, runEnded)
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
