package scheduler

import "github.com/kaldmark-port/tallyport/record"

const (
	// evidenceIntervalMs spaces the evidence records of one kind against one owner.
	evidenceIntervalMs = 10_000
	// contradictionIntervalMs spaces the contradictions reported against one owner.
	contradictionIntervalMs = 1000
)

// NeedsEvidence reports whether the scheduler would record valid evidence of kind against accused now.
func (s *Scheduler) NeedsEvidence(accused record.Owner, kind record.EvidenceKind) bool {
	nextMs := &s.owners[accused].nextEvidenceMs
	return int(kind) < len(nextMs) && s.clockMs >= nextMs[kind]
}

// reportContradiction handles a counted vote that differs from the certified output. The log itself
// proves it, so standing changes in every row without waiting for an evidence record.
func (s *Scheduler) reportContradiction(j *job, accused record.Owner) {
	s.stats.Contradictions++
	s.accounts[accused].CountProvenFault()
	for index := range s.owners {
		s.owners[index].standing.ObserveForgery(accused)
	}
	owner := &s.owners[accused]
	if s.clockMs >= owner.nextContradictionMs && s.NeedsEvidence(accused, record.EvidenceForgedVote) {
		owner.nextContradictionMs = s.clockMs + contradictionIntervalMs
		s.result.Contradictions = append(s.result.Contradictions, Contradiction{
			Accused: accused, JobID: j.view.Request.JobID, RequestDigest: j.view.RequestDigest, VoteHeight: j.runs[accused].voteHeight,
		})
	}
}

// applyEvidence records proofs. They do not affect standing, because anyone can replay an old one.
func (s *Scheduler) applyEvidence(block *blockState) {
	requests := &s.owners[block.Author].budget.requests
	for index := range block.entries.Evidence {
		evidence := &block.entries.Evidence[index]
		if !s.GetBudget(block.Author).Requests {
			s.openDeferral(block).Evidence = block.entries.Evidence[index:]
			return
		}
		if !s.NeedsEvidence(evidence.Accused, evidence.Kind) {
			requests.chargeUnits(ignoredEntryUnits)
			continue
		}
		requests.chargeUnits(evidenceUnits)
		if s.verifier.VerifyEvidence(evidence) != nil {
			s.chargeJunk(block.Author, requests, 1)
			continue
		}
		accused := &s.owners[evidence.Accused]
		accused.evidenceCount++
		accused.nextEvidenceMs[evidence.Kind] = s.clockMs + evidenceIntervalMs
		s.emitRecord(evidence)
	}
}
