package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file lets the own seat's placement policy steer the relay. Relay.Policy completes and repairs its proposals, and
// takes over while they are late.

const (
	// From the second timeout in a row, the relay asks only once in pauseFactor timeouts, and at least once in maxProposalPause.
	pauseFactor      = 100
	maxProposalPause = 10 * time.Second
)

// proposer is the state of the queries to the own seat.
type proposer struct {
	// timeBudget is 0 unless the seat has a policy of its own.
	timeBudget   time.Duration
	timeoutCount int
	pausedUntil  time.Duration
}

// proposal is the seat's advice on one binding.
type proposal struct {
	isRequested, isReceived bool
	// dueAt is 0 unless the job waits for it.
	dueAt    time.Duration
	replicas []record.WorkerID
}

// SetPlacement takes the own seat's settings.
func (r *Relay) SetPlacement(settings *relayprotocol.PlacementSettings) {
	r.ExtraReplicaCount, r.proposer = int(settings.ExtraReplicas), proposer{timeBudget: time.Duration(settings.TimeBudgetUs) * time.Microsecond}
}

// getProposalTimeout allows for the call that is in progress at the seat, the job's own, and the way there and back.
func (r *Relay) getProposalTimeout() time.Duration {
	return 2*r.proposer.timeBudget + r.getReplyTimeout()
}

// awaitsProposal asks for the proposal of j if that is due, and reports whether the binding must wait for it.
func (r *Relay) awaitsProposal(j *job) bool {
	p, own := &r.proposer, r.Directory.owner
	switch {
	case j.proposal.dueAt != 0 && r.now >= j.proposal.dueAt:
		j.proposal.dueAt = 0
		p.timeoutCount++
		r.pauseAfterTimeouts()
	case !j.proposal.isRequested:
		j.proposal.isRequested = true
		if p.timeBudget == 0 || len(j.runs) > 0 || r.now < p.pausedUntil || !r.carriers.seats[own].isConnected {
			break
		}
		j.proposal.dueAt = r.now + r.getProposalTimeout()
		r.pauseAfterTimeouts()
		query := &relayprotocol.ProposalQuery{Tag: j.getTag(), Kernel: j.Request.Kernel, CostMs: j.getCostMs(), InputBytes: j.Request.InputBytes}
		r.emit(SendToSeat{Seat: own, ProposalQuery: query})
	}
	return j.proposal.dueAt != 0
}

func (r *Relay) pauseAfterTimeouts() {
	if r.proposer.timeoutCount > 1 {
		r.proposer.pausedUntil = r.now + min(pauseFactor*r.getProposalTimeout(), maxProposalPause)
	}
}

// HandleProposals takes the own seat's answers.
func (r *Relay) HandleProposals(now time.Duration, proposals relayprotocol.Proposals) {
	r.now = now
	for _, received := range proposals {
		if j := r.byTag[received.Tag]; j != nil && j.proposal.dueAt != 0 {
			r.proposer.timeoutCount, r.proposer.pausedUntil = 0, 0
			j.proposal = proposal{isRequested: true, isReceived: true, replicas: received.Replicas}
			r.reviewJob(j)
		}
	}
}

// addProposedRuns adds, up to runCount runs in all, the proposed workers that the relay has no reason to avoid.
func (r *Relay) addProposedRuns(j *job, runCount int, mayQueue bool) {
	self := r.Directory.GetSelf()
	if len(j.proposal.replicas) == 0 || self == nil {
		return
	}
	owner, view := self.Worker.Owner, r.buildView(self.Worker, 0)
	isExcluded := r.excludeWorkers(view, j, mayQueue, 0)
	for _, id := range j.proposal.replicas {
		isUsable := !isExcluded[id.Owner] && hasSlots(view, id) && !view.Owners[owner].Suspects[id.Owner] && !view.Owners[id.Owner].Workers[id.Index].AvoidedBy[owner]
		if isUsable && len(j.runs) < runCount {
			isExcluded[id.Owner] = true
			r.addRun(j, *r.Directory.FindWorker(id), mayQueue)
		}
	}
}

// getExtraReplicaCount returns how many of the hedges of j start at once.
func (r *Relay) getExtraReplicaCount(j *job) int {
	if j.proposal.isReceived {
		return min(max(len(j.proposal.replicas)-record.VoteQuorum, 0), placement.MaxExtraReplicas)
	}
	return r.ExtraReplicaCount
}
