package worker

import (
	"errors"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// forwarding is the state of a task's transfers to other workers.
type forwarding struct {
	// feeds are what the worker's own relay.Relay, or the job's relay elsewhere, has asked for.
	feeds  []relay.Feed
	pushes []*push
	// noForward is whether the device uploads to the replicas itself.
	noForward bool
}

// push is the transfer of a task's input to one replica.
type push struct {
	replica record.Endpoint
	// source and transfer are nil unless the input is on its way.
	source   *upload.Buffer
	transfer *upload.Transfer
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

// forwardInputLocked sends t's input, as it arrives, toward each replica that this worker has yet to feed. For a job that came
// through a seat, the relay feeds every replica itself.
func (w *worker) forwardInputLocked(t *task) {
	source, noForward := t.findSource()
	if source == nil || t.ended {
		return
	}
	for _, feed := range t.feeds {
		message := upload.Push{Input: source, Mode: upload.StartAtOnce, ForwardTo: feed.ForwardTo}
		if feed.IsBypass {
			message.Mode = upload.StartAtOffset
		}
		if t.findPush(feed.Replica.TLSKey) == nil {
			w.startPushLocked(t, t.addPush(feed.Replica), message)
		}
	}
	for index := 0; index < len(t.Replicas) && t.isRelay(w.publicKey) && t.channel == nil; index++ {
		if replica := t.Replicas[index]; (!noForward || isAddedReplica(index)) && replica.TLSKey != w.publicKey && t.findPush(replica.TLSKey) == nil {
			w.startPushLocked(t, t.addPush(replica), upload.Push{Input: source})
		}
	}
}

// startFeedLocked keeps a transfer that the replica has already pulled.
func (w *worker) startFeedLocked(t *task, feed relay.Feed) {
	if t == nil {
		return
	}
	if p := t.findPush(feed.Replica.TLSKey); p == nil || p.source == nil {
		w.stopFeedLocked(t, feed.Replica.TLSKey)
	}
	t.feeds = append(t.feeds, feed)
	w.forwardInputLocked(t)
}

func (w *worker) stopFeedLocked(t *task, key record.PublicKey) {
	t.feeds = slices.DeleteFunc(t.feeds, func(feed relay.Feed) bool { return feed.Replica.TLSKey == key })
	t.deletePushes(func(p *push) bool { return p.replica.TLSKey == key })
}

// setForwardTargetsLocked takes the list in a transfer from the job's relay. It counts only before the input, and for a run
// within its owner's credit, so that a relay causes at most two copies of what it sends.
func (w *worker) setForwardTargetsLocked(t *task, targets []record.WorkerID) {
	if t.input != nil || !t.Runs || t.channel != nil {
		return
	}
	t.feeds = nil
	for _, id := range targets[:min(len(targets), record.VoteQuorum-1)] {
		if target := w.relay.Directory.FindWorker(id); target != nil && target.TLSKey != w.publicKey {
			t.feeds = append(t.feeds, relay.Feed{Replica: *target})
		}
	}
}

// startPushLocked addresses message to the replica of p, and sends it. A failed push is not repeated: the relay replaces the run, or the replica pulls.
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
			w.startPushLocked(t, p, upload.Push{Input: p.source, Mode: upload.StartAtOnce}) // The forwarder's prefix was wrong.
		default:
			p.end(err == nil)
			w.relay.HandleTransfer(w.getRelayTime(), t.RequestDigest, p.replica.TLSKey, err == nil)
			w.performRelayEffectsLocked()
		}
	})
	p.sentCount++
	if p.transfer, p.source, p.isDelivered = transfer, nil, transfer == nil; transfer != nil {
		p.source = message.Input
	}
}

func (p *push) end(isDelivered bool) {
	if p.transfer != nil {
		p.transfer.Cancel()
	}
	p.source, p.transfer, p.isDelivered = nil, nil, isDelivered
}

// cancelPushesLocked forgets the unfinished pushes of source.
func (w *worker) cancelPushesLocked(t *task, source *upload.Buffer) {
	t.deletePushes(func(p *push) bool { return p.source == source })
}

func (t *task) deletePushes(shouldDelete func(*push) bool) {
	t.pushes = slices.DeleteFunc(t.pushes, func(p *push) bool {
		isDeleted := shouldDelete(p)
		if isDeleted {
			p.end(false)
		}
		return isDeleted
	})
}
