package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// This file applies what owners report about their workers and runs.

func (s *Scheduler) applyWorkerStatuses(block *blockState) {
	votes, hasNewOffers := &s.authors[block.Author].budget.Votes, false
	for index, status := range block.entries.WorkerStatuses {
		if !s.GetBudget(block.Author).Votes {
			s.openDeferral(block).WorkerStatuses = block.entries.WorkerStatuses[index:]
			break
		}
		votes.ChargeUnits(budget.WorkerStatusUnits)
		down := status.State == payload.WorkerDown
		switch w := s.fleet.FindWorker(status.Worker); {
		case status.Worker.Owner != block.Author || !down && s.manifest.Owners[block.Author].ValidateWorkerAddress(status.Address) != nil:
			s.chargeJunk(block.Author, votes, 1)
		case w == nil:
		case down:
			s.stopWorker(w)
		case w.Endpoint.TLSKey != record.PublicKey{}:
			if status.Address != w.Endpoint.Address {
				// Its tasks name the old address, where no input can reach it.
				s.stopWorker(w)
				w.Endpoint = &record.Endpoint{Worker: status.Worker, Address: status.Address, TLSKey: w.Endpoint.TLSKey}
			}
			hasNewOffers = hasNewOffers || status.Kernels != w.Kernels
			s.fleet.Groups[block.Author].SetStatus(w, &status)
			s.applyDelegation(w, &status)
		}
	}
	if hasNewOffers {
		s.retainOffers(block.Author)
	}
}

// applyDelegation takes the first delegation to the key with which w is enrolled.
func (s *Scheduler) applyDelegation(w *fleet.Worker, status *payload.WorkerStatus) {
	if status.Key != w.Endpoint.TLSKey || w.Delegations.Find(status.Key) != nil {
		return
	}
	votes := &s.authors[w.GetOwner()].budget.Votes
	votes.ChargeUnits(budget.KeyCheckUnits)
	if s.manifest.VerifySeatSignature(w.GetOwner(), &record.Delegation{Worker: status.Worker, Key: status.Key}, status.Delegation) {
		w.Delegations.Add(status.Key, status.Delegation)
	} else {
		s.chargeJunk(w.GetOwner(), votes, 1)
	}
}

// stopWorker marks w as down. The sweep later in the commit moves its runs.
func (s *Scheduler) stopWorker(w *fleet.Worker) {
	s.fleet.Groups[w.GetOwner()].SetStatus(w, &payload.WorkerStatus{State: payload.WorkerDown})
	if w.PendingCount == 0 {
		return
	}
	if !s.jobs.needsSweep {
		s.authors[w.GetOwner()].budget.Votes.ChargeUnits(s.jobs.table.getCount() / budget.SweptJobsPerUnit)
	}
	w.IsStopped, s.jobs.needsSweep = true, true
}

func (s *Scheduler) applyVotes(block *blockState) {
	votes := block.entries.Votes
	if len(votes) == 0 {
		return
	}
	if !s.GetBudget(block.Author).Votes {
		s.openDeferral(block).Votes = votes
		return
	}
	bucket := &s.authors[block.Author].budget.Votes
	bucket.ChargeUnits(budget.SignatureUnits + len(votes))
	if !block.Payload.VerifyVotes() {
		s.chargeJunk(block.Author, bucket, len(votes))
		return
	}
	counted, commitments := make([]record.CountedVote, len(votes)), block.Payload.GetCommitments()
	hasRelayBatches := slices.ContainsFunc(s.blocks, func(other blockState) bool { return len(other.entries.RelayBatches) > 0 })
	for index := range votes {
		next := proposedVote{block.Author, &votes[index], &commitments[index], &counted[index]}
		if j := s.jobs.table.byDigest[next.RequestDigest]; hasRelayBatches && (j == nil || j.isUnassigned(next.Worker.Owner)) {
			s.postponedVotes = append(s.postponedVotes, next)
		} else {
			s.applyVote(next)
		}
	}
}

// proposedVote is a vote with a valid signature, and the memory for its record.
type proposedVote struct {
	author record.Owner
	*payload.Vote
	commitment *record.Digest
	counted    *record.CountedVote
}

// countPostponedVotes follows the submissions, so that a run that ends before its batch is ordered takes one commit.
func (s *Scheduler) countPostponedVotes() {
	for _, vote := range s.postponedVotes {
		s.applyVote(vote)
	}
	s.postponedVotes = slices.Delete(s.postponedVotes, 0, len(s.postponedVotes))
	s.jobs.reviewChangedJobs()
}

func (s *Scheduler) applyVote(vote proposedVote) {
	bucket := &s.authors[vote.author].budget.Votes
	bucket.ChargeUnits(budget.ComputeLargeOutputUnits(vote.Output))
	j, delegation := s.findVoteTarget(vote.Vote)
	if delegation == nil {
		bucket.ChargeUnits(budget.KeyCheckUnits)
	}
	if j == nil || delegation == nil || !j.allowsOutput(vote.Vote) {
		bucket.ChargeUnits(budget.ComputeIgnoredVoteUnits(vote.Output))
		s.output.stats.IgnoredVotes++
		return
	}
	vote.counted.DelegatedVote = record.DelegatedVote{
		WorkerVote: vote.BuildWorkerVote(*vote.commitment), Signature: vote.Signature, Key: vote.Key, DelegationSignature: *delegation,
	}
	s.setCountedOutput(j, vote)
	s.output.emitRecord(vote.counted)
	s.output.CarriedEntries[vote.author][j.DeviceOwner]++
	s.fleet.Groups[vote.Worker.Owner].LastVoteMs = s.clock.nowMs
	s.jobs.countVote(j, vote.Vote)
}

// findVoteTarget returns the job if it lacks a vote of that owner, and was assigned to the vote's worker under the vote's key.
// It also returns the delegation to that key. Either may be nil.
func (s *Scheduler) findVoteTarget(vote *payload.Vote) (j *job, delegation *record.Signature) {
	if w := s.fleet.FindWorker(vote.Worker); w != nil {
		delegation = w.Delegations.Find(vote.Key)
	}
	isVoter := func(replica record.Endpoint) bool { return replica.Worker == vote.Worker && replica.TLSKey == vote.Key }
	if j = s.jobs.table.byDigest[vote.RequestDigest]; j == nil || !j.acceptsVote(vote.Worker.Owner) || !slices.ContainsFunc(j.view.Replicas, isVoter) {
		return nil, delegation
	}
	return j, delegation
}

func (s *Scheduler) applyDeclinesAndInputReports(block *blockState) {
	entries := block.entries
	if len(entries.Declines)+len(entries.InputReports) == 0 {
		return
	}
	if !s.GetBudget(block.Author).Votes {
		deferred := s.openDeferral(block)
		deferred.Declines, deferred.InputReports = entries.Declines, entries.InputReports
		return
	}
	s.authors[block.Author].budget.Votes.ChargeUnits(2 * (len(entries.Declines) + len(entries.InputReports)))
	for _, decline := range entries.Declines {
		if j := s.jobs.table.byDigest[decline.RequestDigest]; j != nil && decline.Worker.Owner == block.Author && j.isPendingOn(decline.Worker) {
			if j.KernelDigest != nil {
				j.runs[block.Author].kernelFault = decline.KernelFault
			}
			if j.hasVote() && s.clock.getTimerMs() > j.runs[block.Author].startMs+j.CostMs {
				s.jobs.markMissed(j, &j.runs[block.Author]) // It has cost the job as much as a withheld vote.
			}
			s.jobs.abandonRun(j, &j.runs[block.Author], record.ReasonDeclined)
		}
	}
	for _, report := range entries.InputReports {
		if j := s.jobs.table.byDigest[report.RequestDigest]; j != nil && (block.Author == j.DeviceOwner || !j.isUnassigned(block.Author)) {
			j.inputStates[block.Author] = max(j.inputStates[block.Author], report.State)
		}
	}
}
