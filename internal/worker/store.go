package worker

import (
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
)

// storeInputLocked makes the verified buffer t's input. Unless it fails, it takes over the caller's reference.
func (w *worker) storeInputLocked(t *task, buffer *upload.Buffer, offer *upload.Offer) error {
	offer.Lease.Authenticate(transport.Account(t.getDeviceOwner())) // The input is an unsigned upload's credential.
	if !w.claimMemoryLocked(t.getAccount(), t.getInputBytes()) {
		if t.needsInput() {
			w.declineLocked(t)
		}
		return upload.ErrNoRoom
	}
	t.input, t.noForward = buffer, offer.NoForward
	t.isInputFromDevice = t.findPeer(offer.PeerKey) == nil
	w.stopPullsLocked(t)
	w.recordInputLocked(t)
	w.finishReceptionsLocked(t, nil)
	if t.ended {
		w.finishRetainedPullLocked(t, offer.PeerKey)
		return nil
	}
	w.forwardInputLocked(t)
	if t.isRelay(w.publicKey) {
		w.queueArrivalLocked(t)
	}
	if t.Runs && t.state == runNotStarted {
		w.queueRunLocked(t)
	} else {
		w.markEvictableLocked(t)
	}
	w.replica.HandleInput(w.getRelayTime(), t.RequestDigest)
	w.relay.HandleInput(w.getRelayTime(), t.RequestDigest)
	w.performRelayEffectsLocked()
	return nil
}

func (w *worker) dropInputLocked(t *task) {
	if t.input == nil {
		return
	}
	w.cancelPushesLocked(t, t.input)
	w.releaseBufferLocked(t.input, t.getAccount(), t.getInputBytes())
	t.input = nil
	delete(w.evictable, t)
}

// markEvictableLocked notes that no run needs t's input. A relay's stays, for replicas yet to be added.
func (w *worker) markEvictableLocked(t *task) {
	if t.input != nil && (!t.isRelay(w.publicKey) || t.keptUntil != 0) {
		w.evictable[t] = struct{}{}
	}
}
