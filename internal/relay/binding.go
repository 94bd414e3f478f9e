package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file finds workers that accept a job.

const (
	// minReplyTimeout covers a handshake, and a worker whose cores are busy.
	minReplyTimeout = 20 * time.Millisecond
	// maxReplyPeak bounds the doubling of the reply timeout. replyPeakMemory is the time constant with which it returns.
	maxReplyPeak    = time.Second
	replyPeakMemory = time.Second
	// A job passes over an owner after maxFailuresPerOwner, so two can neither get it refused nor make it queue.
	maxFailuresPerOwner = 2
	// maxBindingAge is how long replicas stay bound for a job that no seat has. Their answers are then stale, so
	// a job with a slow upload is bound again once it can be sent.
	maxBindingAge = 500 * time.Millisecond
	// replyValidity is about the time in which a worker's runs turn over.
	replyValidity = 100 * time.Millisecond
	// avoidanceTimeout is how long other jobs avoid a worker that did not reply.
	avoidanceTimeout = 2 * time.Second
)

// binding is a job's search for replicas.
type binding struct {
	runs     []*run
	proposal proposal
	// busyWorkers have replied Busy, and failedWorkers with another refusal. silentWorkers have not replied in time, and may be asked again.
	busyWorkers, failedWorkers, silentWorkers []record.WorkerID
	silenceCount                              int
	longestSilence                            time.Duration
	// fullOwners have replied Full. hasFullLink is whether a worker has replied LinkFull.
	fullOwners  [record.OwnerCount]bool
	hasFullLink bool
	// isDeferred is true while the job waits without replicas for its input, for that of an earlier job, or for an ack that it has had before.
	isDeferred bool
	// boundAt is when the job had its first three replicas, or 0. unbindAt is the time of its next reviewBinding.
	boundAt, unbindAt time.Duration
	// resumeAt is 0 unless the job waits for a better candidate, or has no run and waits for the links.
	resumeAt time.Duration
	sending
}

// binder is what a relay has learned from its own offers.
type binder struct {
	replyDelay delayEstimate
	// replyPeaks holds each owner's longest recent reply time. A silence counts as twice its timeout.
	replyPeaks [record.OwnerCount]time.Duration
	// honestPeak is the third longest of replyPeaks, as of peaksAt.
	honestPeak, peaksAt time.Duration
	workers             [record.OwnerCount][]workerRecord
	// waits holds the last reply of each owner.
	waits [record.OwnerCount]ownerWait
	// Until busyUntil, three owners were too lately busy to ask for free slots. Until fullUntil, they were too lately full to ask at all.
	// longFullUntil is the same for long jobs, which workers refuse sooner.
	busyUntil, fullUntil, longFullUntil time.Duration
	reachability                        reachability
}

type ownerWait struct{ wait, reportedAt time.Duration }

// getUsualWait returns the third longest of the recent waits, which two liars cannot raise above an honest one.
func (b *binder) getUsualWait(now time.Duration) time.Duration {
	var waits [record.OwnerCount]time.Duration
	for owner, last := range b.waits {
		if now-last.reportedAt < maxQueueWait {
			waits[owner] = last.wait
		}
	}
	return getThirdHighest(waits)
}

func getThirdHighest[T cmp.Ordered](values [record.OwnerCount]T) T {
	slices.Sort(values[:])
	return values[record.OwnerCount-record.VoteQuorum]
}

// getReplyTimeout exceeds what three owners have lately needed. When cores are short, replies are late in bursts that the mean
// does not show, and each timeout would cost further offers.
func (r *Relay) getReplyTimeout() time.Duration {
	return r.extendTimeout(max(r.binder.replyDelay.getTimeout(), r.binder.honestPeak))
}

func (b *binder) raiseReplyPeak(now time.Duration, owner record.Owner, delay time.Duration) {
	factor := math.Exp(-float64(now-b.peaksAt) / float64(replyPeakMemory))
	for index, peak := range b.replyPeaks {
		b.replyPeaks[index] = time.Duration(factor * float64(peak))
	}
	b.replyPeaks[owner] = max(b.replyPeaks[owner], min(delay, maxReplyPeak))
	b.honestPeak, b.peaksAt = getThirdHighest(b.replyPeaks), now
}

type workerRecord struct {
	runCount                 uint32
	reportedAt, avoidedUntil time.Duration
	// isSilent is whether the worker has missed a reply, and has sent none since.
	isSilent bool
	// bytesInFlight counts the inputs of this relay that the worker has yet to confirm.
	bytesInFlight uint64
}

func newBinder() binder {
	return binder{replyDelay: delayEstimate{mean: minReplyTimeout, minTimeout: minReplyTimeout}}
}

func (b *binder) findWorker(id record.WorkerID) *workerRecord {
	return findOrAppend(&b.workers[id.Owner], int(id.Index))
}

// findOrAppend returns the element at index, after it has extended list to that.
func findOrAppend[T any](list *[]T, index int) *T {
	if index >= len(*list) {
		*list = append(*list, make([]T, index+1-len(*list))...)
	}
	return &(*list)[index]
}

// SetOwnLoad reports the runs of the relay's own worker that a job of its owner cannot preempt.
func (r *Relay) SetOwnLoad(now time.Duration, runCount int) {
	if self := r.Directory.GetSelf(); self != nil {
		known := r.binder.findWorker(self.Worker)
		known.runCount, known.reportedAt = uint32(runCount), now
	}
}

// completeBinding sends the offers that j lacks, or refuses it. The earlier replicas get the new list, since they forward the input.
func (r *Relay) completeBinding(j *job) {
	if len(j.runs) == 0 && r.now < j.resumeAt {
		return
	}
	j.resumeAt = 0
	switch earlierCount := len(j.runs); {
	case earlierCount >= record.VoteQuorum:
		if r.selectReplicas(j) {
			j.boundAt, j.unbindAt = r.now, r.now+maxBindingAge
			r.emit(TraceBinding{j.RequestDigest, record.VoteQuorum})
			r.measureOwnSlots(j)
		}
	case len(j.runs) == 0 && r.now < r.binder.getFullUntil(j):
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "the workers' queues are full"))
	case len(j.runs) == 0 && r.postponeBinding(j):
	case len(j.runs) == 0 && r.awaitsWindow(j), r.awaitsProposal(j):
	case !isStreamed(&j.Request) && j.inputAt == 0: // The input leaves with the offers.
	case r.addFirstRuns(j):
		r.addCandidates(j)
		workers := j.listWorkers()
		for index, open := range j.runs {
			if open.hasStaleList = index < earlierCount && !open.isAccepted; !open.hasStaleList {
				r.sendOffer(j, open, workers)
			}
		}
	case countTrue(j.fullOwners[:]) >= record.VoteQuorum:
		if r.binder.longFullUntil = r.now + replyValidity/2; !isLong(j.cost) {
			r.binder.fullUntil = r.binder.longFullUntil
		}
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "the workers' queues are full"))
	case j.hasFullLink:
		r.awaitLinks(j)
	default:
		r.reviewReachability(j)
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "no three owners' workers accept the job"))
	}
}

func (b *binder) getFullUntil(j *job) time.Duration {
	if isLong(j.cost) {
		return b.longFullUntil
	}
	return b.fullUntil
}

// isOverloaded reports whether three owners' full queues have lately got a job like j refused.
func (r *Relay) isOverloaded(j *job) bool {
	fullUntil := r.binder.getFullUntil(j)
	return fullUntil != 0 && r.now < fullUntil+maxQueueWait
}

func countTrue(conditions []bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}

// listWorkers returns the candidates, or once the job is bound its first three replicas.
func (b *binding) listWorkers() []record.WorkerID {
	workers := make([]record.WorkerID, len(b.runs))
	if b.boundAt != 0 {
		workers = workers[:min(len(workers), record.VoteQuorum)]
	}
	for index := range workers {
		workers[index] = b.runs[index].Worker
	}
	return workers
}

// addFirstRuns reports whether j has its three runs. It turns to suspects only if the other owners are gone, not if they are slow or full.
func (r *Relay) addFirstRuns(j *job) bool {
	if r.addRuns(j, record.VoteQuorum-len(j.runs), 1) {
		return true
	}
	if j.silenceCount < countOwners(j.silentWorkers)*maxTimeoutDoublings && j.longestSilence < maxReplyPeak/2 {
		j.silentWorkers = nil
	}
	lastLeniency := maxLeniency
	if countTrue(j.fullOwners[:]) > 0 || j.hasFullLink {
		lastLeniency = 1
	}
	return r.addRuns(j, record.VoteQuorum-len(j.runs), lastLeniency)
}

// addRuns appends up to count runs on further owners, and reports whether it found that many.
func (r *Relay) addRuns(j *job, count, lastLeniency int) bool {
	expectedCount, mayQueue := len(j.runs)+count, countOwners(j.busyWorkers) >= record.VoteQuorum || r.now < r.binder.busyUntil
	r.addProposedRuns(j, expectedCount, mayQueue)
	// Waiting at a trusted worker is better than a free slot at one that withholds.
	for leniency := -1; leniency <= lastLeniency && len(j.runs) < expectedCount; leniency++ {
		for _, endpoint := range r.proposeWorkers(j, mayQueue, max(leniency, 0)) {
			if len(j.runs) < expectedCount {
				r.addRun(j, *endpoint, mayQueue)
			}
		}
		mayQueue = true
	}
	return len(j.runs) == expectedCount
}

func (r *Relay) addRun(j *job, endpoint record.Endpoint, mayQueue bool) *run {
	added := &run{Endpoint: endpoint, offeredAt: r.now, awaitsReply: true, mayQueue: mayQueue}
	added.isDoubtful = !r.isOwn(added) && (r.delays.isDoubtful(endpoint.Worker.Owner) || r.Directory.isSuspect(endpoint.Worker.Owner))
	if known := r.binder.findWorker(endpoint.Worker); known.isSilent {
		known.avoidedUntil = r.now + avoidanceTimeout // One job at a time finds out whether it is back.
	}
	j.runs = append(j.runs, added)
	return added
}

func (r *Relay) sendOffer(j *job, offered *run, replicas []record.WorkerID) {
	r.emit(SendToPeer{offered.Endpoint, relayprotocol.PeerMessage{
		Kind: relayprotocol.PeerOffer, RequestDigest: j.RequestDigest, Request: &j.Request, Replicas: replicas, MayQueue: offered.mayQueue,
	}})
	// A small input shares the offer's write, and its run starts a round trip sooner. In an overload most such runs would be released.
	if !isStreamed(&j.Request) && j.inputAt != 0 && !offered.hasInputWithOffer && !offered.isAccepted && !r.isOwn(offered) && !r.isOverloaded(j) {
		offered.hasInputWithOffer = true
		r.emit(Feed{RequestDigest: j.RequestDigest, Replica: offered.Endpoint})
	}
}

func (r *Relay) handleReply(j *job, offered *run, reply *relayprotocol.PeerMessage) {
	if offered.isAccepted || !offered.awaitsReply && !reply.Verdict.IsAcceptance() {
		return
	}
	if offered.replyDelay = r.now - offered.offeredAt; !r.isOwn(offered) {
		r.binder.replyDelay.addSample(offered.replyDelay)
		r.binder.raiseReplyPeak(r.now, offered.Worker.Owner, offered.replyDelay)
	}
	known := r.binder.findWorker(offered.Worker)
	known.runCount, known.reportedAt, known.avoidedUntil, known.isSilent = reply.RunCount, r.now, 0, false
	r.binder.waits[offered.Worker.Owner] = ownerWait{min(time.Duration(reply.WaitMs)*time.Millisecond, 2*maxQueueWait), r.now}
	switch {
	case reply.Verdict.IsAcceptance():
		r.acceptRun(j, offered, reply)
	case reply.Verdict == relayprotocol.Busy && !offered.mayQueue:
		r.recordDelay(offered.Worker, 0, offered.replyDelay)
		j.runs = slices.DeleteFunc(j.runs, func(open *run) bool { return open == offered })
		if j.busyWorkers = append(j.busyWorkers, offered.Worker); countOwners(j.busyWorkers) >= record.VoteQuorum {
			r.binder.busyUntil = r.now + replyValidity/2
		}
	default:
		j.fullOwners[offered.Worker.Owner] = j.fullOwners[offered.Worker.Owner] || reply.Verdict == relayprotocol.Full
		j.hasFullLink = j.hasFullLink || reply.Verdict == relayprotocol.LinkFull
		j.failedWorkers = append(j.failedWorkers, offered.Worker)
		r.failOffer(j, offered)
	}
}

func countOwners(workers []record.WorkerID) int {
	var isListed [record.OwnerCount]bool
	for _, id := range workers {
		isListed[id.Owner] = true
	}
	return countTrue(isListed[:])
}

func (r *Relay) acceptRun(j *job, offered *run, reply *relayprotocol.PeerMessage) {
	offered.isAccepted, offered.isHeld = true, reply.Verdict == relayprotocol.Held
	offered.linkWait = min(time.Duration(reply.LinkWaitUs)*time.Microsecond, maxQueueWait)
	if offered.mayQueue {
		wait := min(time.Duration(reply.WaitMs)*time.Millisecond, 2*maxQueueWait)
		// A wait beyond those of the other owners counts as lateness.
		offered.reportedWait, offered.wait = wait, min(wait, 2*r.binder.getUsualWait(r.now)+minVoteTimeout)
		if !offered.isShadow && !r.isOwn(offered) {
			r.recordDelay(offered.Worker, 0, wait-offered.wait)
		}
	}
	if offered.hasStaleList {
		r.sendOffer(j, offered, j.listWorkers())
	}
	if reply.HasInput {
		offered.inputAt = r.now
	}
	if offered.isHeld {
		offered.needsProof = true
		r.sendProof(j, offered)
	}
	if j.boundAt != 0 {
		if r.emit(TraceBinding{j.RequestDigest, len(j.runs)}); offered.proof == nil {
			r.logHedge(j, offered)
		}
	}
}

// recordSilence stands in for the sample that a reply after the timeout does not give. A worker whose sibling has replied
// meanwhile gives none: it has stopped, and the lost workers of three owners would otherwise raise the timeout to maxReplyPeak.
func (r *Relay) recordSilence(j *job, offered *run) {
	known := r.binder.findWorker(offered.Worker)
	known.avoidedUntil, known.isSilent = r.now+avoidanceTimeout, true
	j.silentWorkers, j.silenceCount = append(j.silentWorkers, offered.Worker), j.silenceCount+1
	r.binder.reachability.recordTimeout(r.now, offered.offeredAt)
	j.longestSilence = max(j.longestSilence, r.now-offered.offeredAt)
	if r.binder.waits[offered.Worker.Owner].reportedAt <= offered.offeredAt {
		r.binder.raiseReplyPeak(r.now, offered.Worker.Owner, 2*(r.now-offered.offeredAt))
	}
}

// failOffer removes a run that was refused or got no reply, unless the log has named it.
func (r *Relay) failOffer(j *job, offered *run) {
	r.recordDelay(offered.Worker, 0, r.now-offered.offeredAt)
	if offered.isLate, offered.awaitsReply = true, false; offered.proof == nil {
		j.runs = slices.DeleteFunc(j.runs, func(open *run) bool { return open == offered })
	}
}

// getUnbindAt returns 0 unless j holds replicas although no seat has it.
func (j *job) getUnbindAt() time.Duration {
	if j.boundAt == 0 || j.isSent {
		return 0
	}
	return j.unbindAt
}

// reviewBinding keeps the replicas of a job that waits only for the binding of an earlier one, since new ones would wait as well.
func (r *Relay) reviewBinding(j *job) {
	device := j.getDevice()
	blocking := r.unsent[device][:r.countUnsentBefore(device, j.Request.JobID.Sequence+1)]
	if j.unbindAt += maxBindingAge; slices.ContainsFunc(blocking, func(next *job) bool { return !next.isComplete() || next.isWaiting }) || r.isDeliveryStuck(j) {
		// A streamed input waits for the window again, since all uploads of a burst began before it was full.
		j.isAdmitted = !isStreamed(&j.Request) && !slices.ContainsFunc(blocking, func(next *job) bool { return next.isWaiting })
		r.deferBinding(j)
	} else {
		r.renewOffers(j)
	}
}

// deferBinding releases the replicas of a job that cannot be sent yet.
func (r *Relay) deferBinding(j *job) {
	r.releaseRuns(j, func(*run) bool { return true })
	r.emit(TraceBinding{j.RequestDigest, 0})
	r.leaveBacklog(j)
	j.binding, j.voting, j.carriage = binding{isDeferred: true}, voting{}, carriage{}
	r.reviewSendQueue(j)
}
