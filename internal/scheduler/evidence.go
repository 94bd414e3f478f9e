package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// evidenceIntervalMs spaces the evidence records of one kind against one owner.
	evidenceIntervalMs = 10_000
	// contradictionIntervalMs spaces the contradictions reported against one owner.
	contradictionIntervalMs = 1000
)

// accusations is the record of one accused owner.
type accusations struct {
	evidenceCount       uint64
	nextEvidenceMs      [record.EvidenceConflictingCheckpoints + 1]int64
	nextContradictionMs int64
	offenses            offenses
}

func (a *accusations) codeEvidence(c *codec.Codec) {
	c.Uint64(&a.evidenceCount)
	for kind := range a.nextEvidenceMs {
		c.Int64(&a.nextEvidenceMs[kind])
	}
}

// NeedsEvidence reports whether the scheduler would record a new offense of kind by accused now.
func (s *Scheduler) NeedsEvidence(accused record.Owner, kind record.EvidenceKind) bool {
	nextMs := &s.accusations[accused].nextEvidenceMs
	return int(kind) < len(nextMs) && s.clock.nowMs >= nextMs[kind]
}

// reportContradiction handles a counted vote that differs from the certified output. The log itself
// proves it, so standing changes in every row without waiting for an evidence record.
func (s *Scheduler) reportContradiction(j *job, accused record.Owner) {
	s.output.stats.Contradictions++
	if j.KernelDigest != nil {
		return // The kernel may not be deterministic on this device's inputs.
	}
	s.standing.MarkForger(accused)
	owner := &s.accusations[accused]
	if s.clock.nowMs >= owner.nextContradictionMs && s.NeedsEvidence(accused, record.EvidenceForgedVote) {
		owner.nextContradictionMs = s.clock.nowMs + contradictionIntervalMs
		owner.offenses.addForgery(j.view.RequestDigest)
		s.output.Contradictions = append(s.output.Contradictions, Contradiction{
			Accused: accused, JobID: j.view.Request.JobID, RequestDigest: j.view.RequestDigest, VoteHeight: j.runs[accused].voteHeight,
		})
	}
}

// applyEvidence records each offense at most once. A proof does not affect standing, because it may come long after the offense.
func (s *Scheduler) applyEvidence(block *blockState) {
	requests := &s.authors[block.Author].budget.Requests
	for index := range block.entries.Evidence {
		evidence := &block.entries.Evidence[index]
		if !s.GetBudget(block.Author).Requests {
			s.openDeferral(block).Evidence = block.entries.Evidence[index:]
			return
		}
		// Retired keys may have leaked since, and only some seats know the keys of later epochs.
		if evidence.GetEpoch() != s.manifest.Epoch || !s.NeedsEvidence(evidence.Accused, evidence.Kind) || !s.isUnrecordedOffense(evidence) {
			requests.ChargeUnits(budget.IgnoredEntryUnits)
			continue
		}
		requests.ChargeUnits(budget.EvidenceUnits)
		if s.verifier.VerifyEvidenceStatements(evidence) != nil {
			s.chargeJunk(block.Author, requests, 1)
			continue
		}
		accused := &s.accusations[evidence.Accused]
		accused.evidenceCount++
		accused.offenses.markRecorded(evidence)
		accused.nextEvidenceMs[evidence.Kind] = s.clock.nowMs + evidenceIntervalMs
		s.output.emitRecord(evidence)
	}
}
