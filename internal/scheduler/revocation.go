package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// IsRevocable reports whether target names a principal at its current revision.
func (s *Scheduler) IsRevocable(revocation *payload.Revocation, target payload.RevocationTarget) bool {
	principal := revocation.GetPrincipal(target)
	revision := s.findRevision(principal)
	return revision != nil && *revision == target.Revision && !s.isReserved(principal)
}

// applyRevocations defers nothing, since the owner repeats a revocation until it is in effect. A wrong signature is no
// junk, since the owner's key may have changed after the author's check.
func (s *Scheduler) applyRevocations(block *blockState) {
	for index := 0; index < len(block.entries.Revocations) && s.GetBudget(block.Author).Requests; index++ {
		signed := &block.entries.Revocations[index]
		revocation := &signed.Revocation
		s.authors[block.Author].budget.Requests.ChargeUnits(budget.RevocationUnits)
		if !s.manifest.VerifySeatSignature(revocation.Owner, revocation, signed.Signature) {
			continue
		}
		for _, target := range revocation.Targets {
			if s.IsRevocable(revocation, target) && s.GetBudget(revocation.Owner).Requests {
				s.acceptEnrollment(&record.Enrollment{Principal: revocation.GetPrincipal(target)})
			}
		}
	}
}
