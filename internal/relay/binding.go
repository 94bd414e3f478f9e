package relay

import (
	"context"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file finds workers of three owners that accept a job.

const (
	// minReplyTimeout covers a handshake, and a worker whose cores are busy.
	minReplyTimeout = 20 * time.Millisecond
	// After maxBusyReplies, the fleet probably has no free slot, and a job's further offers may queue.
	maxBusyReplies = 3
	// maxFailedOffers lets a job pass two owners that decline or stay silent, with several workers each.
	maxFailedOffers = 8
	// maxBindingAge is how long replicas stay bound for a job that no seat has. Their answers are then stale, so
	// a job with a slow upload is bound again once it can be sent.
	maxBindingAge = 500 * time.Millisecond
	// reportedLoadTimeout is about the time in which a worker's runs turn over.
	reportedLoadTimeout = 100 * time.Millisecond
	// After viewTimeout, the seat is down or the fleet is idle. Of its view, only the slots and the suspects still count.
	viewTimeout = time.Second
	// avoidanceTimeout is how long other jobs avoid a worker that did not reply.
	avoidanceTimeout = 2 * time.Second
)

// binding is a job's search for replicas.
type binding struct {
	// replicas have been offered the job, and have neither refused nor timed out.
	replicas []replica
	// busyWorkers and failedWorkers have replied Busy, and have declined or timed out.
	busyWorkers, failedWorkers []record.WorkerID
	// isDeferred is true while the job waits without replicas for its input, or for that of an earlier job.
	isDeferred bool
	// boundAt is when the last search began.
	boundAt, unbindAt time.Duration
}

type replica struct {
	record.Endpoint
	offeredAt time.Duration
	// replyDueAt is 0 once the worker has accepted.
	replyDueAt time.Duration
	needsProof bool
}

func (b *binding) getReplyDueAt() (earliest time.Duration) {
	for _, offered := range b.replicas {
		if earliest == 0 || offered.replyDueAt != 0 && offered.replyDueAt < earliest {
			earliest = offered.replyDueAt
		}
	}
	return earliest
}

func (b *binding) isBound() bool {
	return len(b.replicas) == record.VoteQuorum && b.getReplyDueAt() == 0
}

func (b *binding) listWorkers() []record.WorkerID {
	workers := make([]record.WorkerID, len(b.replicas))
	for index := range b.replicas {
		workers[index] = b.replicas[index].Worker
	}
	return workers
}

// binder is what a relay has learned from its own offers.
type binder struct {
	replyDelay delayEstimate
	workers    map[record.WorkerID]workerRecord
	// view is the memory for the policy's argument.
	view placement.View
}

type workerRecord struct {
	runCount                 uint32
	reportedAt, avoidedUntil time.Duration
}

func newBinder() binder {
	return binder{replyDelay: delayEstimate{mean: minReplyTimeout, minTimeout: minReplyTimeout}, workers: map[record.WorkerID]workerRecord{}}
}

// SetOwnLoad reports the runs of the relay's own worker, including those that wait.
func (r *Relay) SetOwnLoad(now time.Duration, runCount int) {
	if self := r.Directory.GetSelf(); self != nil {
		r.binder.workers[self.Worker] = workerRecord{runCount: uint32(runCount), reportedAt: now}
	}
}

func (r *Relay) startBinding(j *job) {
	j.binding = binding{boundAt: r.now}
	r.sendOffers(j)
	r.updateTimer(j)
}

// sendOffers completes j.replicas, or refuses the job. The earlier replicas get the new list, since they forward the input.
func (r *Relay) sendOffers(j *job) {
	mayQueue := len(j.busyWorkers) >= maxBusyReplies
	// Waiting at a trusted worker is better than a free slot at one that withholds.
	isComplete := r.addReplicas(j, mayQueue, 0)
	for leniency := 0; leniency <= record.OwnerCount && !isComplete; leniency++ {
		isComplete = r.addReplicas(j, true, leniency)
	}
	if !isComplete || len(j.failedWorkers) > maxFailedOffers {
		r.refuseJob(j, "no three owners' workers accept the job")
		return
	}
	workers := j.listWorkers()
	for index := range j.replicas {
		offered := &j.replicas[index]
		if offered.offeredAt == 0 {
			offered.offeredAt, offered.replyDueAt = r.now, r.now+r.binder.replyDelay.getTimeout()<<(len(j.failedWorkers)/record.MaxFaultyOwners)
		}
		r.emit(SendToPeer{offered.Endpoint, relayprotocol.PeerMessage{
			Kind: relayprotocol.PeerOffer, RequestDigest: j.RequestDigest, Request: &j.Request, Replicas: workers,
			MayQueue: mayQueue || slices.Contains(j.busyWorkers, offered.Worker),
		}})
	}
}

// addReplicas takes from the policy's proposal the owners that j lacks, and reports whether it then has enough.
func (r *Relay) addReplicas(j *job, includesBusy bool, leniency int) bool {
	self := r.Directory.GetSelf()
	if self == nil {
		return false
	}
	view := r.buildView(self.Worker, leniency)
	excluded := j.failedWorkers
	if !includesBusy {
		excluded = slices.Concat(excluded, j.busyWorkers)
	}
	for _, id := range excluded {
		if workers := view.Owners[id.Owner].Workers; int(id.Index) < len(workers) {
			workers[id.Index].Slots = 0
		}
	}
	described := placement.NewJob(&j.Request)
	described.Uplink = placement.Uplink{HasHome: true, HomeIndex: self.Worker.Index}
	proposals, err := r.policy.Propose(context.Background(), view, []placement.Job{described})
	if err != nil {
		return false
	}
	for _, id := range proposals[0].Replicas {
		isOwnerBound := slices.ContainsFunc(j.replicas, func(bound replica) bool { return bound.Worker.Owner == id.Owner })
		if endpoint := r.Directory.FindWorker(id); endpoint != nil && !isOwnerBound && !slices.Contains(excluded, id) && len(j.replicas) < record.VoteQuorum {
			j.replicas = append(j.replicas, replica{Endpoint: *endpoint})
		}
	}
	return len(j.replicas) == record.VoteQuorum
}

// buildView overlays the seat's view with the relay's own records. From leniency 1 on, it avoids no single worker, and each further
// step clears the least delayed of the suspects.
func (r *Relay) buildView(self record.WorkerID, leniency int) *placement.View {
	includesAvoided := leniency > 0
	view, logged := &r.binder.view, &r.Directory.view.View
	view.Seat = self.Owner
	isStale := r.now-r.Directory.viewAt >= viewTimeout
	for owner := range record.Owner(record.OwnerCount) {
		workers := append(view.Owners[owner].Workers[:0], logged.Owners[owner].Workers...)
		view.Owners[owner] = logged.Owners[owner]
		view.Owners[owner].Workers = workers
		if isStale {
			view.Owners[owner].RunCount, view.Owners[owner].SlowdownPercent = 0, 100
		}
		for index := range workers {
			id := record.WorkerID{Owner: owner, Index: uint16(index)}
			if isStale {
				workers[index] = placement.WorkerView{Slots: workers[index].Slots}
			}
			if r.Directory.FindWorker(id) == nil {
				workers[index].Slots = 0
			}
			workers[index].Unreachable = owner == self.Owner && id != self // The input is here already.
			workers[index].AvoidedBy[self.Owner] = workers[index].AvoidedBy[self.Owner] && !includesAvoided
		}
	}
	suspects, delaysMs := &view.Owners[self.Owner].Suspects, r.Directory.view.DelaysMs
	suspects[self.Owner] = false // The own run needs no transfer, and its worker answers from its real queue.
	for range leniency - 1 {
		best := -1
		for owner, isSuspect := range suspects {
			if isSuspect && (best < 0 || delaysMs[owner] < delaysMs[best]) {
				best = owner
			}
		}
		suspects[max(best, 0)] = false
	}
	for id, known := range r.binder.workers {
		workers, isFresh, isAvoided := view.Owners[id.Owner].Workers, r.now-known.reportedAt < reportedLoadTimeout, r.now < known.avoidedUntil
		switch {
		case int(id.Index) >= len(workers) || !isFresh && !isAvoided:
			delete(r.binder.workers, id)
		case isAvoided:
			workers[id.Index].AvoidedBy[self.Owner] = !includesAvoided
		default:
			workers[id.Index].RunCount = known.runCount
		}
	}
	return view
}

func (r *Relay) handleReply(j *job, index int, reply *relayprotocol.PeerMessage) {
	offered := &j.replicas[index]
	if offered.replyDueAt == 0 {
		return
	}
	if offered.TLSKey != r.Directory.key {
		r.binder.replyDelay.addSample(r.now - offered.offeredAt)
	}
	r.binder.workers[offered.Worker] = workerRecord{runCount: reply.RunCount, reportedAt: r.now}
	if reply.Verdict == relayprotocol.Accepted {
		if offered.replyDueAt = 0; j.isBound() {
			r.finishBinding(j)
		}
		return
	}
	// An honest worker is not busy for an offer that may queue.
	if reply.Verdict == relayprotocol.Busy && len(j.busyWorkers) < maxBusyReplies+record.VoteQuorum && !slices.Contains(j.busyWorkers, offered.Worker) {
		j.busyWorkers = append(j.busyWorkers, offered.Worker)
	} else {
		j.failedWorkers = append(j.failedWorkers, offered.Worker)
	}
	j.replicas = slices.Delete(j.replicas, index, index+1)
	r.sendOffers(j)
}

func (r *Relay) finishBinding(j *job) {
	endpoints := make([]record.Endpoint, len(j.replicas))
	for index := range j.replicas {
		endpoints[index] = j.replicas[index].Endpoint
	}
	r.emit(SetReplicas{j.RequestDigest, endpoints})
	j.unbindAt = r.now + maxBindingAge
	r.advanceDevice(j.getDevice())
}

func (r *Relay) replaceSilentReplicas(j *job) {
	r.releaseReplicas(j, func(offered replica) bool {
		if offered.replyDueAt == 0 || offered.replyDueAt > r.now {
			return true
		}
		j.failedWorkers = append(j.failedWorkers, offered.Worker)
		r.binder.workers[offered.Worker] = workerRecord{avoidedUntil: r.now + avoidanceTimeout}
		return false
	})
	r.sendOffers(j)
}

// deferBinding releases the replicas of a job that cannot be sent yet.
func (r *Relay) deferBinding(j *job) {
	r.releaseReplicas(j, nil)
	r.emit(SetReplicas{j.RequestDigest, nil})
	j.binding, j.carriage = binding{isDeferred: true}, carriage{}
	r.advanceDevice(j.getDevice())
}

// releaseReplicas withdraws the offers, except those for which isKept, which may be nil, is true.
func (r *Relay) releaseReplicas(j *job, isKept func(replica) bool) {
	j.replicas = slices.DeleteFunc(j.replicas, func(offered replica) bool {
		isReleased := isKept == nil || !isKept(offered)
		if isReleased {
			r.emit(SendToPeer{offered.Endpoint, relayprotocol.PeerMessage{Kind: relayprotocol.PeerRelease, RequestDigest: j.RequestDigest}})
		}
		return isReleased
	})
}

// sendProofs sends the ack, if the job has one, to the replicas that have asked for it.
func (r *Relay) sendProofs(j *job) {
	for index := range j.replicas {
		if bound := &j.replicas[index]; bound.needsProof && j.ack != nil {
			bound.needsProof = false
			r.emit(SendToPeer{bound.Endpoint, relayprotocol.PeerMessage{Kind: relayprotocol.PeerProof, RequestDigest: j.RequestDigest, Ack: j.ack}})
		}
	}
}
