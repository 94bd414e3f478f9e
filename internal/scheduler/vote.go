package scheduler

import (
	"bytes"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

func (s *Scheduler) applyVotes(block *blockState) {
	batch := block.entries.Votes
	if batch == nil {
		return
	}
	if !s.GetBudget(block.Author).Votes {
		s.openDeferral(block).Votes = batch
		return
	}
	votes := &s.owners[block.Author].budget.votes
	votes.chargeUnits(signatureUnits + len(batch.Votes))
	if !block.Payload.VerifyVotes() {
		s.chargeJunk(block.Author, votes, max(len(batch.Votes), 1))
		return
	}
	// A batch in which no vote counts stays out of the ledger.
	recorded := false
	for index := range batch.Votes {
		vote := &batch.Votes[index]
		j := s.jobs.byDigest[vote.RequestDigest]
		if j == nil || !j.acceptsVote(block.Author) {
			votes.chargeUnits(ignoredEntryUnits + len(vote.Output)/ignoredVoteBytesPerUnit)
			s.stats.IgnoredVotes++
			continue
		}
		if !recorded {
			recorded = true
			s.emitRecord(batch)
		}
		s.countVote(j, vote)
	}
}

func (j *job) acceptsVote(owner record.Owner) bool {
	return j.runs[owner].state == runPending || j.runs[owner].state == runEnded
}

func (s *Scheduler) countVote(j *job, vote *record.Vote) {
	owner := vote.Worker.Owner
	r := &j.runs[owner]
	s.stats.CountedVotes++
	s.markChanged(j)
	if r.state == runPending {
		s.judgeVote(j, owner)
		s.closeRun(j, owner, runVoted)
	}
	if !j.hasVote() || j.input == inputUnconfirmed {
		s.setInput(j, inputExpected)
	}
	if !j.hasVote() {
		j.firstVoteMs, j.inputDueMs = s.clockMs, neverMs
	}
	outputIndex := slices.IndexFunc(j.outputs, func(output []byte) bool { return bytes.Equal(output, vote.Output) })
	if outputIndex < 0 {
		outputIndex = len(j.outputs)
		// A copy, so that the job does not keep the block's payload in memory.
		j.outputs = append(j.outputs, append([]byte(nil), vote.Output...))
	}
	r.state, r.workerIndex, r.outputIndex, r.voteHeight = runVoted, vote.Worker.Index, uint8(outputIndex), s.height
	switch {
	case j.ended:
		if outputIndex != 0 {
			s.reportContradiction(j, owner)
		}
	case j.countVotesFor(r.outputIndex) == record.VoteQuorum:
		s.certifyJob(j, r.outputIndex)
	case len(j.outputs) > 1 && !r.shadow:
		j.shortage = record.ReasonMismatch
	}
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

func (s *Scheduler) certifyJob(j *job, outputIndex uint8) {
	certified := &certifiedOutcome{outcome: record.Outcome{Status: record.StatusCertified, Output: j.outputs[outputIndex]}}
	outcome := &certified.outcome
	outcome.Votes = certified.votes[:0]
	for owner := range record.Owner(record.OwnerCount) {
		switch r := &j.runs[owner]; {
		case r.state == runVoted && r.outputIndex == outputIndex:
			outcome.Votes = append(outcome.Votes, record.VoteReference{Worker: record.WorkerID{Owner: owner, Index: r.workerIndex}, Height: r.voteHeight})
		case r.state == runVoted:
			s.reportContradiction(j, owner)
		}
	}
	j.outputs = append(j.outputs[:0], outcome.Output)
	s.owners[j.deviceOwner].certifiedRate.Add()
	row := &s.owners[j.deviceOwner].standing
	s.accounts[j.deviceOwner].CountCertified(j.costMs + row.GetOverheadMs()*100/row.GetSlowdownPercent())
	s.endJob(j, outcome)
}

// getFailureStatus labels a job that reached its deadline. A missing kernel takes the word of an honest owner.
// The input's arrival does not, since any replica could also claim it with a vote.
func (j *job) getFailureStatus() record.Status {
	var causeCounts [payload.HoldLacksKernel + 1]int
	for _, cause := range j.holdCauses {
		causeCounts[cause]++
	}
	switch {
	case causeCounts[payload.HoldLacksKernel] > record.MaxFaultyOwners:
		return record.StatusInvalidRequest
	case len(j.outputs) > 1:
		return record.StatusNoAgreement
	case j.hasVote() || causeCounts[payload.HoldAwaitsInput] < record.OwnerCount:
		return record.StatusDeadlineExceeded
	}
	return record.StatusInputUnavailable
}

// failJob ends a job at its deadline.
func (s *Scheduler) failJob(j *job) {
	account := &s.accounts[j.deviceOwner]
	account.Failed = account.Failed.Add(j.getWork())
	s.endJob(j, &record.Outcome{Status: j.getFailureStatus()})
}

// endJob emits the job's one outcome, and ends its tasks except for runs that are still to be judged.
func (s *Scheduler) endJob(j *job, outcome *record.Outcome) {
	outcome.JobID, outcome.RequestDigest = j.view.Request.JobID, j.view.RequestDigest
	s.emitRecord(outcome)
	s.stats.Outcomes[outcome.Status]++
	s.stats.JobDuration.Observe(time.Duration(s.clockMs-j.assignedMs) * time.Millisecond)
	for owner := range record.Owner(record.OwnerCount) {
		r := &j.runs[owner]
		if r.state == runPending && (!r.outlivesJob || r.lateSteps == maxLateSteps || outcome.Status != record.StatusCertified) {
			s.closeRun(j, owner, runEnded)
		}
	}
	s.countWork(j, -1)
	j.ended = true
	j.view.forEachWorker(func(id record.WorkerID) {
		if !j.isPendingOn(id) {
			s.result.EndedTasks = append(s.result.EndedTasks, Task{Job: j.view, Worker: id})
		}
	})
}
