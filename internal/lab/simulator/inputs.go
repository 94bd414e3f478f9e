package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file receives, forwards and pulls a worker's inputs. A transfer that precedes its task fails.

const (
	// The interval between two pulls doubles from minPullInterval, once each holder has been asked.
	minPullInterval    = 100 * time.Millisecond
	maxPullInterval    = 4 * time.Second
	inlinePullInterval = time.Second
	addedPullDelay     = 40 * time.Millisecond
	// inheritedPullCount is that of package worker.
	inheritedPullCount = 3
)

type inputState struct {
	// input is verified. arriving is the last transfer from the device or its relay, until then.
	input                  *buffer
	arriving               *transfer
	noForward, holdsMemory bool
	feeds                  []relay.Feed
	pushes                 []*push
	// pulledBytes is how much of arriving had come at the last pull.
	pullAt                 time.Duration
	pullCount, pulledBytes int
}

type push struct {
	key record.PublicKey
	*transfer
}

func (t *task) findReplica(key record.PublicKey) int {
	return slices.IndexFunc(t.Replicas, func(replica record.Endpoint) bool { return replica.TLSKey == key })
}

// findPeer returns the relay or replica with key, or nil.
func (t *task) findPeer(key record.PublicKey) *record.Endpoint {
	if t.isRelay(key) {
		return t.Relay
	} else if index := t.findReplica(key); index >= 0 {
		return &t.Replicas[index]
	}
	return nil
}

// receiveChunk takes a chunk from the worker with key, or for a zero key from a device, which may use the channel from.
func (w *worker) receiveChunk(connection *socket, key record.PublicKey, from *channel, arrived chunk) {
	s, t, x := w.simulation, w.findTask(arrived.requestDigest), arrived.transfer
	status := transferStatus{transfer: x, receivedBytes: arrived.endOffset, isFinal: true}
	isTrusted := t != nil && (key == record.PublicKey{} || t.isRelay(key))
	switch {
	case t == nil || from != nil && t.channel != from || arrived.endOffset > x.received.byteCount+chunkBytes:
	case t.input != nil:
		status.isDelivered = true
	case !w.claimMemory(t):
		if isTrusted { // As in package worker, only the device's owner can cause a decline.
			w.declineTask(t)
		}
	default:
		if x.received.byteCount == 0 && isTrusted {
			w.setArrivingTransfer(t, x, key)
		}
		if x.received.byteCount == 0 && x.inputBytes > upload.MaxInlineBytes {
			w.replica.HandleReception(w.getUptime(), t.Request, t.RequestDigest, key == record.PublicKey{}, func() int { return x.received.byteCount })
		}
		x.received = buffer{arrived.endOffset, x.isCorrupt || x.source.isCorrupt}
		if status.isFinal = arrived.endOffset == x.inputBytes; status.isFinal {
			status.isDelivered = !x.received.isCorrupt
			w.verifyTransfer(t, x, !isTrusted && t.findPeer(key) != nil)
		}
		w.forwardInput(t)
	}
	if status.isFinal && s.drawLie(w.owner, lieFalseReceipts) {
		status.isDelivered = !status.isDelivered
	}
	if !s.drawLie(w.owner, lieWithheldReceipts) {
		connection.send(status)
	}
}

func (w *worker) setArrivingTransfer(t *task, x *transfer, key record.PublicKey) {
	if t.arriving = x; t.isRelay(key) && t.Runs && t.channel == nil {
		t.feeds = nil
		for _, target := range w.findWorkers(x.forwardTo) {
			t.feeds = append(t.feeds, relay.Feed{Replica: target})
		}
	}
}

func (w *worker) verifyTransfer(t *task, x *transfer, isForwarded bool) {
	s, now, isVerified := w.simulation, w.getUptime(), !x.received.isCorrupt
	if isForwarded && t.Relay != nil && !t.isRelay(w.publicKey) && !s.drawLie(w.owner, lieWithheldReceipts) {
		w.uploader.getSocket(t.Relay).send(receipt{t.RequestDigest, isVerified != s.drawLie(w.owner, lieFalseReceipts)})
	}
	if !isVerified {
		if t.arriving == x {
			t.arriving = nil
		}
		return
	}
	t.input, t.arriving, t.noForward = &x.received, nil, x.noForward
	s.checker.observeInput(w, t)
	w.queueRun(t)
	w.replica.HandleInput(now, t.RequestDigest)
	w.relay.HandleInput(now, t.RequestDigest)
}

// forwardInput sends what has arrived toward each replica that this worker has to feed.
func (w *worker) forwardInput(t *task) {
	source, noForward := t.input, t.noForward
	if t.arriving != nil {
		source, noForward = &t.arriving.received, t.arriving.noForward
	}
	t.deletePushes(func(p *push) bool { return !p.isFinished && p.source != source })
	if source == nil {
		return
	}
	for _, p := range t.pushes {
		p.sendChunks()
	}
	for _, feed := range t.feeds {
		if t.findPush(feed.Replica.TLSKey) == nil {
			w.startPush(t, &feed.Replica, source, feed.ForwardTo)
		}
	}
	for index := 0; index < len(t.Replicas) && t.isRelay(w.publicKey) && t.channel == nil; index++ {
		if replica := &t.Replicas[index]; (!noForward || index >= record.VoteQuorum) && replica.TLSKey != w.publicKey && t.findPush(replica.TLSKey) == nil {
			w.startPush(t, replica, source, nil)
		}
	}
}

func (t *task) findPush(key record.PublicKey) *push {
	if index := slices.IndexFunc(t.pushes, func(p *push) bool { return p.key == key }); index >= 0 {
		return t.pushes[index]
	}
	return nil
}

func (t *task) deletePushes(shouldDelete func(*push) bool) {
	t.pushes = slices.DeleteFunc(t.pushes, func(p *push) bool {
		isDeleted := shouldDelete(p)
		p.isFinished = p.isFinished || isDeleted
		return isDeleted
	})
}

func (w *worker) startPush(t *task, peer *record.Endpoint, source *buffer, forwardTo []record.WorkerID) {
	s, key := w.simulation, peer.TLSKey
	x := &transfer{requestDigest: t.RequestDigest, inputBytes: int(t.Request.InputBytes), source: source, forwardTo: forwardTo}
	x.handleStatus = func(status transferStatus) {
		if status.isFinal {
			w.relay.HandleTransfer(w.getUptime(), t.RequestDigest, key, status.isDelivered)
		}
	}
	x.isCorrupt, x.isFinished = s.drawLie(w.owner, lieCorruptInputs), s.drawLie(w.owner, lieWithheldInputs)
	t.pushes = append(t.pushes, &push{key, x})
	w.uploader.startTransfer(peer, x)
}

// startFeed takes a nil task too.
func (w *worker) startFeed(t *task, feed relay.Feed) {
	if t == nil {
		return
	}
	if p := t.findPush(feed.Replica.TLSKey); p == nil || p.isFinished {
		t.stopFeed(feed.Replica.TLSKey)
	}
	t.feeds = append(t.feeds, feed)
	w.forwardInput(t)
}

func (t *task) stopFeed(key record.PublicKey) {
	t.feeds = slices.DeleteFunc(t.feeds, func(feed relay.Feed) bool { return feed.Replica.TLSKey == key })
	t.deletePushes(func(p *push) bool { return p.key == key })
}

// pullInput asks the relay, and then the replicas, one at a time.
func (w *worker) pullInput(t *task) {
	now := w.getUptime()
	if !t.isListed || !t.Runs || t.input != nil || t.isDeclined {
		t.pullAt, t.pullCount = 0, 0
		return
	} else if t.pullAt == 0 && t.offeringRelay != nil {
		if t.pullAt = now + maxPullInterval; t.Request.InputBytes <= upload.MaxInlineBytes {
			t.pullAt = now + inlinePullInterval
		}
	} else if t.pullAt == 0 && t.findReplica(w.publicKey) >= record.VoteQuorum {
		t.pullAt, t.pullCount = now+addedPullDelay, 1 // The relay may be silent.
	}
	if t.pullAt = cmp.Or(t.pullAt, now+minPullInterval); now < t.pullAt {
		return
	}
	holders := slices.DeleteFunc(slices.Clone(t.Replicas), func(replica record.Endpoint) bool { return replica.TLSKey == w.publicKey || t.isRelay(replica.TLSKey) })
	if t.Relay != nil && !t.isRelay(w.publicKey) {
		holders = slices.Insert(holders, 0, *t.Relay)
	}
	repeatCount := max(t.pullCount+1-len(holders), 0)
	switch t.pullAt = now + min(minPullInterval<<min(repeatCount, 8), maxPullInterval); {
	case t.arriving != nil && t.arriving.received.byteCount != t.pulledBytes:
		t.pulledBytes = t.arriving.received.byteCount
	case t.isInherited && repeatCount > inheritedPullCount:
		t.isInherited, t.isDeclined = false, true
		w.seat.send(&seatlink.Report{Kind: seatlink.ReportDecline, RequestDigest: t.RequestDigest})
	case len(holders) > 0:
		// The product goes on to further holders at once after a failure, if the interval is long.
		for range 1 + record.VoteQuorum*min(repeatCount/4, 1) {
			w.uploader.getSocket(&holders[t.pullCount%len(holders)]).send(pull{t.RequestDigest})
			t.pullCount++
		}
	}
}

func (w *worker) handlePull(requestDigest record.Digest, key record.PublicKey) {
	t := w.findTask(requestDigest)
	if t == nil || t.input == nil || t.findPeer(key) == nil {
		return
	}
	if p := t.findPush(key); p == nil || p.isFinished {
		w.simulation.counters["ServedPulls"]++
		t.deletePushes(func(other *push) bool { return other == p })
		w.startPush(t, t.findPeer(key), t.input, nil)
	}
}
