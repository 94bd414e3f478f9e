package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/record"
)

// This file applies what owners report about their workers and runs.

func (s *Scheduler) applyWorkerStatuses(block *blockState) {
	votes := &s.authors[block.Author].budget.Votes
	for index, status := range block.entries.WorkerStatuses {
		if !s.GetBudget(block.Author).Votes {
			s.openDeferral(block).WorkerStatuses = block.entries.WorkerStatuses[index:]
			return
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
			s.fleet[block.Author].SetStatus(w, &status)
		}
	}
}

// stopWorker marks w as down. The sweep later in the commit moves its runs.
func (s *Scheduler) stopWorker(w *fleet.Worker) {
	s.fleet[w.GetOwner()].SetStatus(w, &payload.WorkerStatus{State: payload.WorkerDown})
	if w.PendingCount == 0 {
		return
	}
	if !s.jobs.needsSweep {
		s.authors[w.GetOwner()].budget.Votes.ChargeUnits(s.jobs.table.getCount() / budget.SweptJobsPerUnit)
	}
	w.IsStopped, s.jobs.needsSweep = true, true
}

func (s *Scheduler) applyVotes(block *blockState) {
	batch := block.entries.Votes
	if batch == nil {
		return
	}
	if !s.GetBudget(block.Author).Votes {
		s.openDeferral(block).Votes = batch
		return
	}
	votes := &s.authors[block.Author].budget.Votes
	votes.ChargeUnits(budget.SignatureUnits + len(batch.Votes))
	if !block.Payload.VerifyVotes() {
		s.chargeJunk(block.Author, votes, max(len(batch.Votes), 1))
		return
	}
	// A batch in which no vote counts stays out of the ledger.
	recorded := false
	for index := range batch.Votes {
		vote := &batch.Votes[index]
		j := s.jobs.table.byDigest[vote.RequestDigest]
		if j == nil || !j.acceptsVote(block.Author) {
			votes.ChargeUnits(budget.IgnoredEntryUnits + len(vote.Output)/budget.IgnoredVoteBytesPerUnit)
			s.output.stats.IgnoredVotes++
			continue
		}
		if !recorded {
			recorded = true
			s.output.emitRecord(batch)
		}
		s.jobs.countVote(j, vote)
	}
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
			s.jobs.abandonRun(j, &j.runs[block.Author], record.ReasonDeclined)
		}
	}
	for _, report := range entries.InputReports {
		if j := s.jobs.table.byDigest[report.RequestDigest]; j != nil {
			s.jobs.applyInputReport(j, block.Author, report)
		}
	}
}
