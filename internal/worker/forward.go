package worker

import (
	"errors"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// forwarding is the state of a task's transfers to other workers.
type forwarding struct {
	pushes []*push
	// noForward is whether the device uploads to the replicas itself.
	noForward bool
	// forwardTo lists the replicas that the relay has asked this worker to feed.
	forwardTo []record.WorkerID
	// storedAt is when the input was verified.
	storedAt time.Time
	// deferredUntil is zero unless the relay delays the input of an added replica.
	deferredUntil time.Time
	// chainTimer, at a relay, ends the wait for the receipts.
	chainTimer *time.Timer
}

// push is the way of a task's input to one replica.
type push struct {
	replica record.Endpoint
	// source is nil unless the input is on its way.
	source *upload.Buffer
	// While it is, either this worker's transfer carries it, or the replica of forwarder does.
	transfer  *upload.Transfer
	forwarder *push
	startedAt time.Time
	// sentCount counts this worker's transfers.
	sentCount int
	// isDelivered is whether the replica has confirmed the input, or was sent an inline one.
	isDelivered bool
}

func (t *task) findPush(key record.PublicKey) *push {
	if index := slices.IndexFunc(t.pushes, func(p *push) bool { return p.replica.TLSKey == key }); index >= 0 {
		return t.pushes[index]
	}
	return nil
}

// getLag returns for how long this worker has had the input that p carries, or 0.
func (t *task) getLag(p *push) time.Duration {
	if t.input == nil {
		return 0
	}
	return min(time.Since(t.storedAt), time.Since(p.startedAt))
}

func (t *task) addPush(replica record.Endpoint) *push {
	t.pushes = append(t.pushes, &push{replica: replica})
	return t.pushes[len(t.pushes)-1]
}

// findSource returns the verified input, or else what is arriving from the device or its relay, or nil.
func (t *task) findSource() (source *upload.Buffer, noForward bool) {
	if t.input != nil {
		return t.input, t.noForward
	}
	for _, r := range t.receptions {
		if r.sender.kind == senderDevice && !r.isSuspended || t.isFromRelay(r) {
			return r.buffer, r.offer.NoForward
		}
	}
	return nil, false
}

// isAddedReplica reports whether the replica at index is beyond the three that every assignment has.
func isAddedReplica(index int) bool { return index >= record.VoteQuorum }

func (t *task) isDueFromRelay(replicaIndex int, noForward bool) bool {
	if isAddedReplica(replicaIndex) {
		return t.deferredUntil.IsZero()
	}
	return !noForward
}

// deferAddedReplicasLocked follows an extension. While all links queue, the late replica is probably only waiting
// in such a queue, and a further transfer would make more replicas late.
func (w *worker) deferAddedReplicasLocked(t *task) {
	const queueingTimeout = 100 * time.Millisecond
	if delay := w.chains.ComputeTimeout(t.getInputBytes()) - queueingTimeout; delay > 0 && t.isRelay(w.publicKey) && t.deferredUntil.IsZero() {
		t.deferredUntil = time.Now().Add(delay)
	}
}

func (w *worker) feedDeferredReplicasLocked(t *task) {
	if !t.deferredUntil.IsZero() && time.Now().After(t.deferredUntil) {
		t.deferredUntil = time.Time{}
		w.forwardInputLocked(t)
	}
}

// forwardInputLocked sends t's input, as it arrives, toward each replica that this worker has yet to feed.
func (w *worker) forwardInputLocked(t *task) {
	source, noForward := t.findSource()
	if source == nil || t.ended {
		return
	}
	isRelay, earlierCount := t.isRelay(w.publicKey), len(t.pushes)
	for index, replica := range t.Replicas {
		isTarget := isRelay && t.isDueFromRelay(index, noForward) || slices.Contains(t.forwardTo, replica.Worker)
		if isTarget && replica.TLSKey != w.publicKey && t.findPush(replica.TLSKey) == nil {
			t.addPush(replica)
		}
	}
	// A replica that comes later replaces a late one, so it does not wait for a forwarder.
	if isRelay && earlierCount == 0 && !source.IsInline() && w.startChainLocked(t, source) {
		return
	}
	for _, p := range t.pushes[earlierCount:] {
		w.startPushLocked(t, p, upload.Push{Input: source, Mode: upload.StartOnCredit})
	}
}

// startChainLocked feeds one replica, and asks it to feed the others. It reports whether it found a forwarder.
func (w *worker) startChainLocked(t *task, source *upload.Buffer) bool {
	owners := make([]record.Owner, len(t.pushes))
	for index, p := range t.pushes {
		owners[index] = p.replica.Worker.Owner
	}
	index := w.chains.SelectForwarder(w.config.Owner, owners, time.Now())
	if index < 0 || len(owners) > record.VoteQuorum {
		return false
	}
	forwarder, message := t.pushes[index], upload.Push{Input: source, Mode: upload.StartOnCredit}
	for _, p := range t.pushes {
		if p != forwarder {
			p.source, p.forwarder = source, forwarder
			message.ForwardTo = append(message.ForwardTo, p.replica.Worker)
		}
	}
	w.startPushLocked(t, forwarder, message)
	return true
}

// startPushLocked addresses message to the replica of p, and sends it.
func (w *worker) startPushLocked(t *task, p *push, message upload.Push) {
	message.Peer, message.RequestDigest = &p.replica, t.RequestDigest
	w.Counters.pushes.Add(1)
	var transfer *upload.Transfer
	transfer = w.sender.StartPush(t.Request, message, func(err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		switch {
		case p.transfer != transfer:
		case message.Mode == upload.StartAtOffset && errors.Is(err, upload.ErrMismatch):
			w.startPushLocked(t, p, upload.Push{Input: p.source, Mode: upload.StartOnCredit}) // The forwarder's prefix was wrong.
		default:
			// Any other failed push is not repeated: a replica that still needs the input pulls.
			w.endPushLocked(t, p, err)
			if err != nil {
				w.bypassForwarderLocked(t)
			}
		}
	})
	p.sentCount++
	if p.transfer, p.forwarder, p.source, p.startedAt = transfer, nil, nil, time.Now(); transfer != nil {
		p.source = message.Input
	}
	p.isDelivered = transfer == nil
}

// endPushLocked notes that the input is no longer on its way to the replica of p, which has it if err is nil.
func (w *worker) endPushLocked(t *task, p *push, err error) {
	hasFailed := errors.Is(err, upload.ErrUnreachable) || errors.Is(err, upload.ErrStalled)
	if p.source != nil && p.transfer != nil && t.isRelay(w.publicKey) && (err == nil || !hasFailed && t.ended && t.input != nil) {
		w.chains.RecordLag(p.replica.Worker.Owner, t.getInputBytes(), t.getLag(p))
	}
	if p.transfer != nil {
		p.transfer.Cancel()
	}
	p.source, p.transfer, p.forwarder, p.isDelivered = nil, nil, nil, err == nil
}

// cancelPushesLocked forgets the unfinished pushes of source.
func (w *worker) cancelPushesLocked(t *task, source *upload.Buffer) {
	w.deletePushesLocked(t, func(p *push) bool { return p.source == source })
	if t.chainTimer != nil && source == t.input {
		t.chainTimer.Stop()
	}
}

func (w *worker) deletePushesLocked(t *task, shouldDelete func(*push) bool) {
	t.pushes = slices.DeleteFunc(t.pushes, func(p *push) bool {
		isDeleted := shouldDelete(p)
		if isDeleted {
			w.endPushLocked(t, p, upload.ErrUnknownJob)
		}
		return isDeleted
	})
}

// dropStalePushesLocked follows a change of the replicas that a relay had bound.
func (w *worker) dropStalePushesLocked(t *task) {
	isStale := func(p *push) bool { return p != nil && !slices.Contains(t.Replicas, p.replica) }
	w.deletePushesLocked(t, isStale)
	for _, p := range t.pushes {
		if isStale(p.forwarder) {
			w.startPushLocked(t, p, upload.Push{Input: p.source, Mode: upload.StartAtOffset})
		}
	}
}

// watchChainLocked starts the wait for the receipts, once the relay has the whole input.
func (w *worker) watchChainLocked(t *task) {
	if t.awaitsReceipt() {
		t.chainTimer = time.AfterFunc(w.chains.ComputeTimeout(t.getInputBytes()), func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.bypassForwarderLocked(t)
		})
	}
}

func (t *task) awaitsReceipt() bool {
	return slices.ContainsFunc(t.pushes, func(p *push) bool { return p.forwarder != nil })
}

// bypassForwarderLocked feeds the replicas that still depend on a forwarder.
func (w *worker) bypassForwarderLocked(t *task) {
	for _, p := range t.pushes {
		if p.forwarder != nil {
			w.chains.RecordFailure(p.forwarder.replica.Worker.Owner, p.replica.Worker.Owner)
			w.Counters.chainFailures.Add(1)
			w.reportLateReplicaLocked(t, p.replica.Worker.Owner)
			w.startPushLocked(t, p, upload.Push{Input: p.source, Mode: upload.StartAtOffset})
		}
	}
}

// HandleReceipt implements upload.Handler.
func (w *worker) HandleReceipt(requestDigest record.Digest, peerKey record.PublicKey, isVerified bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t := w.tasks[requestDigest]
	if t == nil {
		return
	}
	switch p := t.findPush(peerKey); {
	case p == nil || p.forwarder == nil:
	case isVerified:
		w.chains.RecordReceipt(p.forwarder.replica.Worker.Owner, p.replica.Worker.Owner, t.getInputBytes(), t.getLag(p))
		w.endPushLocked(t, p, nil)
	default:
		w.bypassForwarderLocked(t)
	}
	if t.chainTimer != nil && !t.awaitsReceipt() {
		t.chainTimer.Stop()
	}
}
