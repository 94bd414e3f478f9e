package relay

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file is a worker's side of its runs: it answers offers, learns that the log has named it, and sends each vote.

const (
	// maxQueueWait is the longest wait for a slot with which a worker accepts a run. Beyond it, overload becomes a refusal.
	maxQueueWait = time.Second
	// A new run may make others wait for up to maxBacklog less its own cost, or minBacklog. A guaranteed one may make them wait twice as long.
	maxBacklog, minBacklog = 3 * time.Second, 500 * time.Millisecond
	// seatLagTimeout is how long a replica waits for its seat to list a run before it asks the relay for the proof, if credit is short.
	seatLagTimeout = 250 * time.Millisecond
	// voteFallbackDelay is how long the relay has to end a job before a replica gives the vote to its own seat.
	voteFallbackDelay = 250 * time.Millisecond
	// IdleOfferTimeout ends an unlisted run that has no proof, or no work left. Until then it keeps a lagging seat from starting it again.
	IdleOfferTimeout = 5 * time.Second
	// An owner without credit may have heldRunsPerSlot runs wait for the log.
	heldRunsPerSlot = 4
)

// Slots is the worker's queue of the runs that have their inputs.
type Slots interface {
	// EstimateWait returns the runs that one of owner could not preempt, and how long it would wait behind pendingCount further
	// ones of pendingCost in all. The wait is 0 for a free slot. isFirst is whether no run of owner would wait before it.
	EstimateWait(owner record.Owner, class priority.Class, share uint32, pendingCount int, pendingCost time.Duration) (runCount int, wait time.Duration, isFirst bool)
	// ExceedsBacklog reports whether a run whose class and cost match isProtected would wait longer than limit for a slot, after one of cost and the pending ones are added.
	ExceedsBacklog(now, cost time.Duration, pendingCount int, pendingCost, limit time.Duration, isProtected func(priority.Class, time.Duration) bool) bool
}

// Replica is not safe for concurrent use. Its methods take the time of Relay's.
type Replica struct {
	// The effects are those of relay, so that a caller performs all in one order.
	*effectQueue
	relay        *Relay
	slots        Slots
	maxHeldCount int
	credit       credit
	byDigest     map[record.Digest]*replicaRun
	// runs also holds those that have ended since the last HandleTick.
	runs   []*replicaRun
	owners [record.OwnerCount]ownerRuns
}

// ownerRuns counts a device owner's accepted runs that wait for their inputs or for the log.
type ownerRuns struct {
	pendingCount, heldCount int
	pendingCost             time.Duration
}

type replicaRun struct {
	request       *record.Request
	requestDigest record.Digest
	// cost is as for a job. runTime sums the kernel's calls that have returned, and charge is the run's part of its owner's debt.
	cost, runTime, charge           time.Duration
	hasStarted, isRunning, hasEnded bool
	// relay gets the vote. It is nil if only the own seat has asked for the run.
	relay *record.Endpoint
	// listedAt is 0 until the own seat has sent the task. expiresAt applies until then.
	acceptedAt, inputAt, listedAt, expiresAt time.Duration
	vote                                     *payload.Vote
	// votedAt is 0 unless the own seat has yet to get the vote.
	votedAt time.Duration
	// heartbeatAt is the time of the last one.
	heartbeatAt time.Duration
	// holdsCredit and isHeld are true until the log has named this worker. Only the former lets the run start.
	holdsCredit, isHeld                     bool
	isPending                               bool
	hasAskedForProof, awaitsProof, isProven bool
}

func (known *replicaRun) getOwner() record.Owner { return known.request.JobID.Device.Owner }

// NewReplica returns the Replica of the worker of relay, whose directory and log time it shares.
func NewReplica(relay *Relay, slots Slots, slotCount int) *Replica {
	return &Replica{effectQueue: &relay.effectQueue, relay: relay, slots: slots, maxHeldCount: heldRunsPerSlot * slotCount, credit: newCredit(slotCount), byDigest: map[record.Digest]*replicaRun{}}
}

// HasRun reports whether the worker must keep its task of the job.
func (p *Replica) HasRun(requestDigest record.Digest) bool { return p.byDigest[requestDigest] != nil }

// IsVoteAtRelay reports whether a relay, and not yet the own seat, is to take the job's vote into the log.
func (p *Replica) IsVoteAtRelay(requestDigest record.Digest) bool {
	known := p.byDigest[requestDigest]
	return known != nil && known.votedAt != 0
}

// CountRuns returns the runs that a job of the worker's own owner could not preempt.
func (p *Replica) CountRuns() int {
	runCount, _, _ := p.estimateWait(p.relay.Directory.owner)
	return runCount
}

func (p *Replica) estimateWait(owner record.Owner) (runCount int, wait time.Duration, isFirst bool) {
	granted := p.relay.Directory.GetPriority(owner)
	return p.slots.EstimateWait(owner, granted.Class, granted.Share, p.owners[owner].pendingCount, p.owners[owner].pendingCost)
}

// HandleOffer takes an offer whose digest is that of its request, from the worker with key. canRun is false if the worker drains or lacks the kernel.
func (p *Replica) HandleOffer(now time.Duration, key record.PublicKey, offer *relayprotocol.PeerMessage, canRun bool) {
	directory, owner := &p.relay.Directory, offer.Request.JobID.Device.Owner
	sender, self := directory.FindByKey(owner, key), directory.GetSelf()
	if sender == nil || !isOfferFor(offer, directory.owner) {
		return
	}
	runCount, wait, isFirst := p.estimateWait(owner)
	reply := relayprotocol.PeerMessage{Kind: relayprotocol.PeerReply, RequestDigest: offer.RequestDigest, Owner: directory.owner, RunCount: uint32(runCount), WaitMs: uint32(wait.Milliseconds())}
	known, cost := p.byDigest[offer.RequestDigest], p.relay.computeCost(offer.Request)
	needsLink, isLinkFull := known == nil && key != directory.key && isStreamed(offer.Request), false
	if needsLink {
		var linkWait time.Duration
		linkWait, isLinkFull = p.relay.link.estimateWait(now, offer.Request, directory)
		reply.LinkWaitUs = uint32(min(linkWait+p.relay.pauses.estimateDelay(), maxQueueWait).Microseconds())
	}
	switch {
	case self == nil || !slices.Contains(offer.Replicas, self.Worker) || known == nil && !canRun:
		reply.Verdict, known = relayprotocol.Declined, nil
	case known != nil:
	case wait > 0 && !offer.MayQueue:
		reply.Verdict = relayprotocol.Busy
	case wait > maxQueueWait && !isFirst || !p.hasCredit(owner) && p.owners[owner].heldCount >= p.maxHeldCount || p.isOvercommitted(now, owner, cost):
		reply.Verdict = relayprotocol.Full
	case isLinkFull:
		reply.Verdict = relayprotocol.LinkFull
	default:
		if known = p.acceptOffer(now, offer, key == directory.key); needsLink {
			p.relay.link.addTransfer(now, offer.Request, offer.RequestDigest, nil)
		}
	}
	if known == nil {
		p.emit(SendToPeer{*sender, reply})
		return
	}
	if reply.Verdict, reply.HasInput = relayprotocol.Accepted, known.inputAt != 0; known.isHeld {
		reply.Verdict, known.hasAskedForProof, known.awaitsProof = relayprotocol.Held, true, true
	}
	known.relay, known.expiresAt = sender, max(known.expiresAt, now+IdleOfferTimeout)
	p.emit(AcceptRun{Request: known.request, RequestDigest: known.requestDigest, Relay: sender, Replicas: offer.Replicas, MayStart: !known.isHeld})
	if p.emit(SendToPeer{*sender, reply}); known.vote != nil {
		p.sendVote(now, known)
	}
}

// isOfferFor is false if offer is meant for another owner that has enrolled this worker's key. A refusal could pass for the reply to the worker's own offer.
func isOfferFor(offer *relayprotocol.PeerMessage, owner record.Owner) bool {
	return slices.ContainsFunc(offer.Replicas, func(id record.WorkerID) bool { return id.Owner == owner })
}

// isLong reports whether a run of cost has little time to spare for a suspension, and causes a long one.
func isLong(cost time.Duration) bool { return cost >= maxBacklog }

// isOvercommitted reports whether a run of owner and cost could make an accepted one miss its deadline, even if it would itself start at once.
// It ignores the runs that it preempts unless both are long, so that a flood does not get it refused.
func (p *Replica) isOvercommitted(now time.Duration, owner record.Owner, cost time.Duration) bool {
	ownClass, limit := p.relay.Directory.GetPriority(owner).Class, max(maxBacklog-cost, minBacklog)
	if ownClass == priority.Guaranteed {
		limit *= 2
	}
	isProtected := func(class priority.Class, runCost time.Duration) bool {
		return class <= ownClass || class != priority.Penalized && min(cost, runCost) >= maxBacklog
	}
	own, rivalCount := &p.owners[owner], 0
	if isLong(cost) {
		rivalCount = p.countRivalOffers(owner)
	}
	return p.slots.ExceedsBacklog(now, cost, own.pendingCount+rivalCount, own.pendingCost+time.Duration(rivalCount)*cost, limit, isProtected)
}

// countRivalOffers returns the long runs of the other owners that lack their inputs, so that a free slot is not promised to each. Such offers
// cost a liar nothing. So one counts for each owner, and no more than the worker has long runs with their inputs.
func (p *Replica) countRivalOffers(owner record.Owner) int {
	var hasOffer [record.OwnerCount]bool
	readyCount := 0
	for _, known := range p.byDigest {
		switch {
		case !isLong(known.cost) || known.vote != nil:
		case known.isPending:
			hasOffer[known.getOwner()] = true
		default:
			readyCount++
		}
	}
	hasOffer[owner] = false
	return min(countTrue(hasOffer[:]), readyCount)
}

// hasCredit is false for a penalized owner, most of whose requests the log may refuse.
func (p *Replica) hasCredit(owner record.Owner) bool {
	return p.credit.isAvailable(owner) && p.relay.Directory.GetPriority(owner).Class != priority.Penalized
}

// acceptOffer needs no credit for the worker's own relay.
func (p *Replica) acceptOffer(now time.Duration, offer *relayprotocol.PeerMessage, isOwn bool) *replicaRun {
	added := p.addRun(offer.Request, offer.RequestDigest)
	added.acceptedAt, added.expiresAt = now, now+IdleOfferTimeout
	if isOwn {
		added.expiresAt = now + outcomeTimeout
	} else if added.isHeld = !p.hasCredit(offer.Request.JobID.Device.Owner); !added.isHeld {
		added.holdsCredit = true
		p.credit.updateCharge(added)
	}
	added.isPending = true
	p.countRun(added, 1)
	return added
}

func (p *Replica) addRun(request *record.Request, requestDigest record.Digest) *replicaRun {
	added := &replicaRun{request: request, requestDigest: requestDigest, cost: p.relay.computeCost(request)}
	p.byDigest[requestDigest], p.runs = added, append(p.runs, added)
	return added
}

// countRun adds known to the counts of its owner, or with sign -1 removes it.
func (p *Replica) countRun(known *replicaRun, sign int) {
	counts := &p.owners[known.getOwner()]
	if known.isHeld {
		counts.heldCount += sign
	}
	if known.isPending {
		counts.pendingCount += sign
		counts.pendingCost += time.Duration(sign) * known.cost
	}
}

// HandleInput reports that the worker has the job's verified input.
func (p *Replica) HandleInput(now time.Duration, requestDigest record.Digest) {
	p.relay.link.removeTransfer(now, requestDigest)
	if known := p.byDigest[requestDigest]; known != nil && known.inputAt == 0 {
		p.countRun(known, -1)
		known.inputAt, known.isPending = now, known.isHeld
		p.countRun(known, 1)
	}
}

// HandleVote takes the worker's signed vote.
func (p *Replica) HandleVote(now time.Duration, vote *payload.Vote) {
	if known := p.byDigest[vote.RequestDigest]; known == nil || known.relay == nil {
		p.emit(ReportVote{vote.RequestDigest})
		if known != nil {
			known.vote = vote
		}
	} else if known.vote == nil && !known.isHeld {
		known.vote = vote
		p.sendVote(now, known)
	}
}

func (p *Replica) sendVote(now time.Duration, known *replicaRun) {
	known.votedAt, known.expiresAt = now, now+IdleOfferTimeout
	p.emit(SendToPeer{*known.relay, relayprotocol.PeerMessage{Kind: relayprotocol.PeerVote, RequestDigest: known.requestDigest, Vote: known.vote}})
}

// HandleTask reports that the own seat lists a run of the job on this worker.
func (p *Replica) HandleTask(now time.Duration, request *record.Request, requestDigest record.Digest) {
	known := p.byDigest[requestDigest]
	if known == nil {
		known = p.addRun(request, requestDigest)
	}
	if known.listedAt == 0 {
		known.listedAt = now
		p.confirmRun(now, known)
	}
}

// HandleWithdrawal reports that the worker stops the job's run, which the own seat no longer lists. A further offer needs credit again.
func (p *Replica) HandleWithdrawal(now time.Duration, requestDigest record.Digest) {
	if known := p.byDigest[requestDigest]; known != nil && known.listedAt != 0 && known.vote == nil {
		p.HandleEnd(now, requestDigest)
	}
}

// HandleConfirmation is HandleTask for a run whose task the own seat has yet to send.
func (p *Replica) HandleConfirmation(now time.Duration, requestDigest record.Digest) {
	if known := p.byDigest[requestDigest]; known != nil {
		p.confirmRun(now, known)
	}
}

// TakeProofRequest reports whether a proof from the worker with key is worth its verification, which it is once.
func (p *Replica) TakeProofRequest(key record.PublicKey, requestDigest record.Digest) bool {
	known := p.findUnlistedRun(key, requestDigest)
	isAwaited := known != nil && known.awaitsProof
	if isAwaited {
		known.awaitsProof = false
	}
	return isAwaited
}

func (p *Replica) findUnlistedRun(relayKey record.PublicKey, requestDigest record.Digest) *replicaRun {
	if known := p.byDigest[requestDigest]; known != nil && known.listedAt == 0 && known.relay.TLSKey == relayKey {
		return known
	}
	return nil
}

// HandleProof takes a verified proof of the job that its digest names.
func (p *Replica) HandleProof(now time.Duration, key record.PublicKey, proof *relayprotocol.PeerMessage) {
	known, self := p.findUnlistedRun(key, proof.RequestDigest), p.relay.Directory.GetSelf()
	replicas, inclusion := proof.GetProvenReplicas()
	if known == nil || self == nil || !slices.Contains(replicas, *self) || !p.relay.isRecentProof(now, inclusion) || !p.confirmRun(now, known) {
		return
	}
	if known.isProven = true; known.vote == nil {
		known.expiresAt = now + outcomeTimeout
	}
}

// confirmRun follows each sign that the log has named this worker for the run, and reports whether it is the job's first.
func (p *Replica) confirmRun(now time.Duration, known *replicaRun) bool {
	isFirst := p.credit.confirm(now, known.requestDigest)
	if isFirst {
		known.holdsCredit = false
		p.credit.updateCharge(known)
		p.credit.earn(known)
	}
	if known.isHeld && (isFirst || known.listedAt != 0) {
		p.countRun(known, -1)
		known.isHeld, known.isPending = false, known.inputAt == 0
		p.countRun(known, 1)
		p.emit(AcceptRun{Request: known.request, RequestDigest: known.requestDigest, Relay: known.relay, MayStart: true})
	}
	return isFirst
}

// HandleRelease takes a relayprotocol.PeerRelease from the worker with key.
func (p *Replica) HandleRelease(now time.Duration, key record.PublicKey, requestDigest record.Digest) {
	if known := p.findUnlistedRun(key, requestDigest); known != nil {
		// The log's word pays for one run, and the own seat may yet list that one.
		known.holdsCredit = known.holdsCredit || known.isProven && key != p.relay.Directory.key
		p.dropRun(now, requestDigest)
	}
}

func (p *Replica) dropRun(now time.Duration, requestDigest record.Digest) {
	p.HandleEnd(now, requestDigest)
	p.emit(DropRun{requestDigest})
}

// HandleEnd reports that the worker's task has ended. An owner stays in debt for what an unlogged run has used.
func (p *Replica) HandleEnd(now time.Duration, requestDigest record.Digest) {
	p.relay.link.removeTransfer(now, requestDigest)
	known := p.byDigest[requestDigest]
	if known == nil {
		return
	}
	delete(p.byDigest, requestDigest)
	p.countRun(known, -1)
	known.hasEnded = true
	p.credit.updateCharge(known)
}

// getProofRequestDelay waits long while the owner has most of its credit, since the request burdens a relay that may be overloaded.
func (p *Replica) getProofRequestDelay(known *replicaRun) time.Duration {
	if p.credit.debts[known.getOwner()] < p.credit.limit/4 {
		return maxLogTimeout
	}
	return seatLagTimeout
}

// HandleTick is due every few tens of milliseconds while the worker has a run.
func (p *Replica) HandleTick(now time.Duration) {
	p.runs = slices.DeleteFunc(p.runs, func(known *replicaRun) bool { return known.hasEnded })
	for _, known := range p.runs {
		switch p.sendHeartbeat(now, known); {
		case known.listedAt != 0:
			// A seat that lags sees the job's end as late as it saw its start.
			if known.votedAt != 0 && now >= max(known.votedAt, known.listedAt+known.cost)+p.relay.extendLogTimeout(voteFallbackDelay) {
				known.votedAt = 0
				p.emit(ReportVote{known.requestDigest})
			}
		case now >= known.expiresAt:
			p.dropRun(now, known.requestDigest)
		case known.holdsCredit && now-known.acceptedAt >= p.getProofRequestDelay(known):
			p.requestProof(known)
		}
	}
}

// requestProof asks only once.
func (p *Replica) requestProof(known *replicaRun) {
	if !known.hasAskedForProof {
		known.hasAskedForProof, known.awaitsProof = true, true
		p.emit(SendToPeer{*known.relay, relayprotocol.PeerMessage{Kind: relayprotocol.PeerProofRequest, RequestDigest: known.requestDigest}})
	}
}
