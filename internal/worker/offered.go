package worker

import (
	"errors"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file holds the tasks that start on a relay's word. Once the own seat lists one, it is a task like any other.

const (
	// seatLagTimeout is how long a replica waits for its seat to list a task before it asks the relay for the ack.
	seatLagTimeout = 250 * time.Millisecond
	// voteFallbackDelay is how long the relay has to end a job before a replica gives the vote to its own seat.
	voteFallbackDelay = 250 * time.Millisecond
	// idleOfferTimeout ends an unlisted task that has no proof, or no work left. Until then it keeps a lagging seat
	// from starting the run again.
	idleOfferTimeout = 5 * time.Second
	// provenOfferTimeout exceeds a job's deadline.
	provenOfferTimeout = 35 * time.Second
)

// offered is the state of such a task. Its times are on the clock of worker.getUptime.
type offered struct {
	// relayKey is that of the worker that gets the vote.
	relayKey record.PublicKey
	// channel is nil unless this worker is that relay.
	channel *upload.Channel
	// listedAt is 0 until the own seat has sent the task. expiresAt, unless it is 0, applies until then.
	listedAt, expiresAt time.Duration
	// votedAt is 0 unless the own seat has yet to get the vote.
	votedAt time.Duration
	// holdsCredit is true from the acceptance until the log has named this worker.
	holdsCredit                                bool
	hasReceived, hasAskedForProof, awaitsProof bool
}

func (t *task) isUnlisted() bool { return t.offered != nil && t.offered.listedAt == 0 }

// handlePeerMessage checks what needs no lock. Only a worker of a device's owner may act as its relay.
func (w *worker) handlePeerMessage(peerKey record.PublicKey, body []byte) error {
	message := new(relayprotocol.PeerMessage)
	if err := codec.Decode(body, message); err != nil || w.Interceptor != nil && !w.Interceptor.FilterReceivedMessage(peerKey, message) {
		return err
	}
	id := w.config.Manifest.ID()
	switch message.Kind {
	case relayprotocol.PeerOffer:
		if id.Hash(message.Request) != message.RequestDigest {
			return errors.New("the offer's digest is not that of its request")
		}
	case relayprotocol.PeerProof:
		if !w.takeProofRequest(peerKey, message.RequestDigest) || id.Hash(&message.Ack.Record.Request) != message.RequestDigest || w.verifyAck(message.Ack) != nil {
			return nil
		}
	case relayprotocol.PeerVote:
		if !w.expectsVote(message.RequestDigest) || message.Vote.IsLarge() && !w.allowsOutput(message.RequestDigest, message.Vote.Output) {
			return nil
		} else if !message.Vote.Verify(id) {
			return errors.New("the vote's signature is invalid")
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.applyPeerMessageLocked(peerKey, message)
	w.performRelayEffectsLocked()
	return nil
}

// takeProofRequest reports whether a proof from peerKey is worth its verification, which it is once.
func (w *worker) takeProofRequest(peerKey record.PublicKey, requestDigest record.Digest) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t := w.tasks[requestDigest]
	isAwaited := t != nil && t.isUnlisted() && t.offered.relayKey == peerKey && t.offered.awaitsProof
	if isAwaited {
		t.offered.awaitsProof = false
	}
	return isAwaited
}

func (w *worker) verifyAck(ack *record.Ack) error {
	if ack.Checkpoint.Checkpoint.Epoch > w.config.Manifest.GetLatest().Epoch {
		w.requestEpochs()
	}
	return w.verifier.VerifyRecord(ack.Record, &ack.Inclusion)
}

func (w *worker) expectsVote(requestDigest record.Digest) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.relay.HasJob(requestDigest)
}

func (w *worker) applyPeerMessageLocked(peerKey record.PublicKey, message *relayprotocol.PeerMessage) {
	t := w.tasks[message.RequestDigest]
	isFromRelay := t != nil && t.isUnlisted() && t.offered.relayKey == peerKey && peerKey != w.publicKey
	switch message.Kind {
	case relayprotocol.PeerOffer:
		if sender := w.relay.Directory.FindByKey(message.Request.JobID.Device.Owner, peerKey); sender != nil {
			reply := &relayprotocol.PeerMessage{Kind: relayprotocol.PeerReply, RequestDigest: message.RequestDigest, Verdict: w.answerRunOfferLocked(sender, message)}
			reply.RunCount = uint32(w.slots.GetRunCount())
			w.sendToPeerLocked(sender, reply)
		}
	case relayprotocol.PeerRelease:
		if isFromRelay {
			w.endTaskLocked(t)
		}
	case relayprotocol.PeerProof:
		self := w.relay.Directory.GetSelf()
		isProven := isFromRelay && self != nil && slices.Contains(message.Ack.Record.Replicas, *self) && w.relay.IsRecentAck(w.getRelayTime(), message.Ack)
		if isProven && w.confirmRunLocked(t) && t.state != runSucceeded {
			t.offered.expiresAt = w.getUptime() + provenOfferTimeout
		}
	case relayprotocol.PeerDelayRequest, relayprotocol.PeerDelay:
		if !w.draining || message.Kind == relayprotocol.PeerDelay {
			w.relay.HandleSiblingMessage(w.getRelayTime(), peerKey, message)
		}
	default:
		if message.Kind == relayprotocol.PeerVote {
			w.recorder.RecordValue(message.RequestDigest, jobtrace.VoteReceived, int(message.Vote.Worker.Owner))
		} else if message.Kind == relayprotocol.PeerReply && message.Verdict != relayprotocol.Accepted {
			w.recordRefusedOfferLocked(peerKey, message.RequestDigest)
		}
		w.relay.HandlePeerMessage(w.getRelayTime(), peerKey, message)
	}
}

func (w *worker) transmitToPeerLocked(peer *record.Endpoint, message *relayprotocol.PeerMessage) {
	if peer.TLSKey == w.publicKey {
		w.applyPeerMessageLocked(w.publicKey, message)
	} else {
		w.node.SendMessage(peer, codec.Append(make([]byte, 0, 256), message))
	}
}

// answerRunOfferLocked creates the task, unless the sender is this worker, which has it already.
func (w *worker) answerRunOfferLocked(sender *record.Endpoint, offer *relayprotocol.PeerMessage) relayprotocol.Verdict {
	t, self, request := w.tasks[offer.RequestDigest], w.relay.Directory.GetSelf(), offer.Request
	var replicas []record.Endpoint
	for _, id := range offer.Replicas {
		if endpoint := w.relay.Directory.FindWorker(id); endpoint != nil {
			replicas = append(replicas, *endpoint)
		}
	}
	isSelf := sender.TLSKey == w.publicKey
	switch {
	case self == nil || !slices.Contains(replicas, *self) || t != nil && (!t.isUnlisted() || t.offered.relayKey != sender.TLSKey):
		return relayprotocol.Declined
	case t != nil && !isSelf && len(t.pushes) > 0 && !slices.Equal(replicas, t.Replicas):
		return relayprotocol.Declined // Each new list would cost two more copies of the input.
	case t != nil && !isSelf:
		t.Replicas = replicas
		return relayprotocol.Accepted
	case w.draining || !w.canRun(request):
		return relayprotocol.Declined
	case !offer.MayQueue && !w.slots.HasSlotFor(w.relay.Directory.GetPriority(sender.Worker.Owner).Class):
		return relayprotocol.Busy
	case isSelf:
		return relayprotocol.Accepted
	case !w.credit.Acquire(request):
		return relayprotocol.Declined
	}
	t = w.addOfferedTaskLocked(request, offer.RequestDigest, sender)
	t.Runs, t.Replicas, t.offered.holdsCredit, t.offered.expiresAt = true, replicas, true, w.getUptime()+idleOfferTimeout
	return relayprotocol.Accepted
}

// isRunnable reports whether the log would assign request.
func (w *worker) isRunnable(request *record.Request) bool {
	_, err := w.config.Manifest.GetLatest().ComputeCostMs(request)
	return err == nil && !request.IsSealed()
}

func (w *worker) canRun(request *record.Request) bool {
	if !w.isRunnable(request) {
		return false
	}
	pinned := w.config.Manifest.GetLatest().FindKernel(request.Kernel, request.KernelVersion)
	return pinned != nil && (!pinned.IsUserKernel() || w.kernelOffers.Contains(&pinned.Digest))
}

func (w *worker) addOfferedTaskLocked(request *record.Request, requestDigest record.Digest, relay *record.Endpoint) *task {
	granted := w.relay.Directory.GetPriority(relay.Worker.Owner)
	t := w.addTaskLocked(requestDigest, 0)
	t.Task = seatlink.Task{Request: request, RequestDigest: requestDigest, Relay: relay, Class: granted.Class, Share: granted.Share}
	t.offered, t.inherited = &offered{relayKey: relay.TLSKey}, false
	return t
}

// confirmRunLocked follows each sign that the log has named this worker for t's run, and reports whether it is the job's first.
func (w *worker) confirmRunLocked(t *task) bool {
	if !w.credit.Confirm(w.getUptime(), t.RequestDigest) {
		return false
	}
	if w.credit.Earn(t.Request); t.offered != nil && t.offered.holdsCredit {
		t.offered.holdsCredit = false
		w.credit.Refund(t.Request)
	}
	return true
}

// endOfferLocked returns the credit of an offer that has cost nothing.
func (w *worker) endOfferLocked(t *task) {
	if state := t.offered; state != nil && state.holdsCredit && !state.hasReceived {
		w.credit.Refund(t.Request)
	}
}

// sendVoteToRelayLocked reports whether the relay of t's offer, instead of the own seat, gets the vote for now.
func (w *worker) sendVoteToRelayLocked(t *task) bool {
	state := t.offered
	if state == nil || !t.isRelay(state.relayKey) {
		return false
	}
	if state.votedAt = w.getUptime(); state.channel == nil {
		state.expiresAt = state.votedAt + idleOfferTimeout
	}
	w.sendToPeerLocked(t.Relay, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerVote, RequestDigest: t.RequestDigest, Vote: &t.vote})
	return true
}

// reviewOfferLocked runs at each heartbeat.
func (w *worker) reviewOfferLocked(t *task) {
	state, now := t.offered, w.getUptime()
	switch {
	case state == nil:
	case state.listedAt != 0:
		// A seat that lags sees the job's end as late as it saw its start.
		expectedAt := max(state.votedAt, state.listedAt+time.Duration(t.Request.CostMs)*time.Millisecond)
		if state.votedAt != 0 && now >= expectedAt+voteFallbackDelay {
			state.votedAt = 0
			w.reportOutputLocked(t)
		}
	case state.expiresAt != 0 && now >= state.expiresAt:
		w.endTaskLocked(t)
	case state.holdsCredit && !state.hasAskedForProof && now-t.assignedAt >= seatLagTimeout:
		state.hasAskedForProof, t.offered.awaitsProof = true, true
		w.sendToPeerLocked(t.Relay, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerProofRequest, RequestDigest: t.RequestDigest})
	}
}
