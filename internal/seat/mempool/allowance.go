package mempool

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// Enrollments leave submissionReserveUnits of the request budget to the devices. So that submissions cannot starve
// a revocation, they may take minEnrollmentUnits of that reserve in each enrollmentIntervalMs of log time.
const (
	submissionReserveUnits = budget.RequestCapacityUnits / 2
	minEnrollmentUnits     = budget.RequestCapacityUnits / 40
	enrollmentIntervalMs   = 100
)

// The relays of rivals leave ownVoteReserveUnits of the vote budget to the seat's own workers and relays.
const (
	ownVoteReserveUnits = budget.VoteCapacityUnits / 2
	maxVoteUnits        = 1 + budget.IgnoredVoteUnits + record.MaxOutputBytes/budget.IgnoredVoteBytesPerUnit
)

// allowance holds the budget units that the next payload may cost.
type allowance struct {
	voteUnits, requestUnits int64
	// enrollmentUnits is a part of requestUnits.
	enrollmentUnits int64
	// owner and clockMs pace the large votes.
	owner   record.Owner
	clockMs uint64
}

// computeAllowance returns the budget that is left if each entry in flight costs its highest price.
// The caller holds the mutex.
func (p *Mempool) computeAllowance() allowance {
	requestUnits := budget.RequestCapacityUnits - p.budget.SpentRequestUnits - p.inFlight.requestUnits
	enrollmentUnits := requestUnits - submissionReserveUnits
	if p.clockMs >= p.nextEnrollmentMs {
		enrollmentUnits = max(enrollmentUnits, min(requestUnits, minEnrollmentUnits))
	}
	return allowance{budget.VoteCapacityUnits - p.budget.SpentVoteUnits - p.inFlight.voteUnits, requestUnits, enrollmentUnits, p.owner, p.clockMs}
}

// IsAwaitingBudget reports whether entries may have to wait until the log clock refills the seat's budget.
func (p *Mempool) IsAwaitingBudget() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.budget.SpentRequestUnits >= budget.RequestCapacityUnits-submissionReserveUnits || p.budget.SpentVoteUnits >= budget.VoteCapacityUnits
}

// computeMaxUnits returns the highest price that the scheduler charges for an entry that is not junk.
func computeMaxUnits(entry codec.Value) int64 {
	switch entry := entry.(type) {
	case *payload.Vote:
		return int64(1 + budget.ComputeIgnoredVoteUnits(entry.Output) + budget.ComputeLargeOutputUnits(entry.Output))
	case *payload.WorkerStatus:
		return budget.WorkerStatusUnits + budget.KeyCheckUnits
	case *payload.RelayBatch:
		units := 1 + len(entry.Hedges)*(1+budget.IgnoredEntryUnits)
		for index := range entry.Submissions {
			units += 1 + budget.ComputeSkipUnits(&entry.Submissions[index].Request)
		}
		return int64(units)
	case *Submission:
		return int64(1 + budget.ComputeSkipUnits(&entry.Request))
	case *record.Evidence:
		return budget.EvidenceUnits
	case *payload.ApprovalChange:
		return budget.ApprovalUnits
	case *payload.SignedRevocation:
		return budget.RevocationUnits
	case *payload.Enrollment:
		if entry.Revision > 0 {
			return 1 + budget.KeyChangeUnits
		}
	}
	return 1 + budget.IgnoredEntryUnits
}
