package worker

import (
	"errors"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file passes the messages of other workers to the relay.Relay and the relay.Replica, and holds the tasks that start on their word.

// handlePeerMessage checks what needs no lock.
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
		if !w.isWorthVerifying(peerKey, message) || !w.verifyProof(message) {
			return nil
		}
	case relayprotocol.PeerVote:
		if !w.isWorthVerifying(peerKey, message) || message.Vote.OmitsOutput() || message.Vote.IsLarge() && !w.allowsOutput(message.RequestDigest, message.Vote.Output) {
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

func (w *worker) isWorthVerifying(peerKey record.PublicKey, message *relayprotocol.PeerMessage) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if message.Kind == relayprotocol.PeerVote {
		return w.relay.AwaitsVote(message.RequestDigest, peerKey)
	}
	return w.replica.TakeProofRequest(peerKey, message.RequestDigest)
}

func (w *worker) verifyProof(message *relayprotocol.PeerMessage) bool {
	_, inclusion := message.GetProvenReplicas()
	if inclusion.Checkpoint.Checkpoint.Epoch > w.config.Manifest.GetLatest().Epoch {
		w.requestEpochs()
	}
	if message.Ack != nil {
		return w.config.Manifest.ID().Hash(&message.Ack.Record.Request) == message.RequestDigest && w.verifier.VerifyRecord(message.Ack.Record, inclusion) == nil
	}
	return message.Extension.Record.RequestDigest == message.RequestDigest && w.verifier.VerifyRecord(message.Extension.Record, inclusion) == nil
}

func (w *worker) applyPeerMessageLocked(peerKey record.PublicKey, message *relayprotocol.PeerMessage) {
	switch now := w.getRelayTime(); message.Kind {
	case relayprotocol.PeerOffer:
		if w.relay.Directory.GetSelf() == nil && w.relay.NeedsRivals(now) {
			w.connectRivalSeats() // Their directories may list this worker.
		}
		w.replica.HandleOffer(now, peerKey, message, !w.draining && w.canRun(message.Request))
	case relayprotocol.PeerRelease:
		w.replica.HandleRelease(now, peerKey, message.RequestDigest)
	case relayprotocol.PeerReceipt:
		w.relay.HandleTransfer(now, message.RequestDigest, peerKey, message.HasInput)
	case relayprotocol.PeerProof:
		w.replica.HandleProof(now, peerKey, message)
	default:
		if message.Kind == relayprotocol.PeerVote {
			w.recorder.RecordValue(message.RequestDigest, jobtrace.VoteReceived, int(message.Vote.Worker.Owner))
		} else if message.Kind == relayprotocol.PeerReply && !message.Verdict.IsAcceptance() {
			w.recordRefusedOfferLocked(peerKey, message.RequestDigest)
		}
		w.relay.HandlePeerMessage(now, peerKey, message)
	}
}

func (w *worker) transmitToPeerLocked(peer *record.Endpoint, message *relayprotocol.PeerMessage) {
	if peer.TLSKey == w.publicKey {
		w.applyPeerMessageLocked(w.publicKey, message)
	} else {
		w.node.SendMessage(peer, codec.Append(make([]byte, 0, 256), message))
	}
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

// openOfferedTaskLocked returns the job's task, whose relay is now offeringRelay.
func (w *worker) openOfferedTaskLocked(request *record.Request, requestDigest record.Digest, offeringRelay *record.Endpoint) *task {
	t := w.tasks[requestDigest]
	if t == nil {
		granted := w.relay.Directory.GetPriority(offeringRelay.Worker.Owner)
		t = w.addTaskLocked(requestDigest, 0)
		t.Task, t.inherited = seatlink.Task{Request: request, RequestDigest: requestDigest, Class: granted.Class, Share: granted.Share}, false
	}
	t.Relay, t.offeringRelay = offeringRelay, offeringRelay
	return t
}

func (w *worker) acceptRunLocked(accepted *relay.AcceptRun) {
	if !w.replica.HasRun(accepted.RequestDigest) {
		return
	}
	t := w.openOfferedTaskLocked(accepted.Request, accepted.RequestDigest, accepted.Relay)
	if !t.isListed && len(accepted.Replicas) >= min(len(t.Replicas), record.VoteQuorum) {
		t.Replicas = nil
		for _, id := range accepted.Replicas {
			if endpoint := w.relay.Directory.FindWorker(id); endpoint != nil {
				t.Replicas = append(t.Replicas, *endpoint)
			}
		}
	}
	if accepted.MayStart && !t.Runs {
		t.Runs, t.hasUnlistedRun = true, true
	} else if !accepted.MayStart && t.hasUnlistedRun {
		t.Runs, t.hasUnlistedRun = false, false
		w.stopRunLocked(t)
	}
	if t.input != nil {
		w.replica.HandleInput(w.getRelayTime(), t.RequestDigest)
	}
	if w.queueRunLocked(t); t.state == runSucceeded {
		w.replica.HandleVote(w.getRelayTime(), &t.vote) // It may be from an earlier binding.
	}
}

func (w *worker) dropRunLocked(t *task) {
	if t != nil && !w.replica.HasRun(t.RequestDigest) {
		t.Runs, t.hasUnlistedRun = false, false
		w.stopRunLocked(t)
		w.reviewUnlistedTaskLocked(t)
	}
}

// endListedTaskLocked follows the own seat's end of t. A device that lacks its ack may be submitting the job here again. The relay
// asks the log only once it has the input, so the task then stays without its run.
func (w *worker) endListedTaskLocked(t *task) {
	if !w.relay.HasUnsentJob(t.RequestDigest) {
		w.endTaskLocked(t)
		return
	}
	t.isListed = false
	t.pull.stop()
	w.retainTaskCopyLocked(t)
	w.replica.HandleEnd(w.getRelayTime(), t.RequestDigest)
	w.dropRunLocked(t)
}

// reviewUnlistedTaskLocked ends a task for which neither the own seat, the relay nor the replica has a use.
func (w *worker) reviewUnlistedTaskLocked(t *task) {
	if t.isListed || w.getRelayTime() < t.keptUntil || w.relay.HasJob(t.RequestDigest) || w.replica.HasRun(t.RequestDigest) {
		return
	}
	if t.keptUntil == 0 {
		t.Relay = nil // No job has an input to keep.
	}
	w.endTaskLocked(t)
}
