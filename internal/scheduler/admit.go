package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxWaitMs is the queue that a job without a relay may join. It leaves the job time even if six further owners then take their shares.
	maxWaitMs = 2500
	// maxDurationMs is the part of a job's time until its deadline that its wait, its run and a replacement of that run may take.
	maxDurationMs = 20_000
)

// admitJob returns the first workers of a job, or a retryAfterMs above 0, or neither if too few owners offer its kernel.
func (s *Scheduler) admitJob(request *record.Request, demand *fleet.Demand, query *admission.Query, proposal *placement.Proposal, isRelayed bool) (plan runPlan, retryAfterMs uint32) {
	switch digest := demand.KernelDigest; {
	case slices.Contains(s.departingOwners, query.Owner):
		return plan, departureRetryAfterMs
	case !s.canReserveOutput(request):
		return plan, budgetRetryAfterMs
	case !s.accounts.Fits(query):
		return plan, s.accounts.GetRetryAfterMs(query.Owner)
	case digest == nil || s.fleet.CountUsableOffers(digest) >= record.VoteQuorum:
	case s.fleet.CountOffers(digest) >= record.VoteQuorum:
		return plan, offerRetryAfterMs
	default:
		return plan, 0
	}
	lacksRoom := func(plan *runPlan) bool {
		return slices.ContainsFunc(plan.workers[:record.VoteQuorum], func(w *fleet.Worker) bool { return !s.hasRoom(w, query, isRelayed) })
	}
	if plan = s.jobs.planRuns(demand, proposal.Replicas, isRelayed); !isRelayed && plan.proposedCount > 0 && lacksRoom(&plan) {
		plan = s.jobs.planRuns(demand, nil, isRelayed)
	}
	if lacksRoom(&plan) {
		return plan, s.accounts.GetRetryAfterMs(query.Owner)
	}
	return plan, 0
}

// hasRoom reports whether the job of query may queue on w. A relayed job, which w has accepted from its real queue, needs only to fit the
// deadline. So does an owner's first run there, from a device without open jobs, so that no other owner can get it refused.
// A device that has all of its owner's open work gets half of the limit.
func (s *Scheduler) hasRoom(w *fleet.Worker, query *admission.Query, isRelayed bool) bool {
	waitMs, limitMs := s.fleet.ComputeWaitMs(w, query.Owner, query.Job.CostMs), max(maxDurationMs-2*query.Job.CostMs, 0)
	ownerMs, pendingMs := s.accounts.Owners[query.Owner].Open.CostMs, int64(0)
	if query.Pending != nil {
		pendingMs = query.Pending[query.Owner].CostMs
	}
	if !isRelayed && (w.Pending[query.Owner].RunCount > 0 || query.Device.JobCount > 0 || pendingMs > 0) {
		limitMs = min(limitMs, max(maxWaitMs, query.Job.CostMs*3/2))
		limitMs -= limitMs * query.Device.CostMs / (2*max(ownerMs+pendingMs, query.Device.CostMs) + 1)
	}
	if query.Pending != nil {
		waitMs, limitMs = waitMs+pendingMs*record.VoteQuorum/(s.accounts.Capacity.Slots+1), limitMs*admission.EntryPercent/100
	}
	return waitMs <= limitMs
}
