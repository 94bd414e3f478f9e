package worker

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/quota"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxAnonymousReceptions bounds a task's streams from unknown senders. Each known sender has one.
	maxAnonymousReceptions = 4
	// maxDeviceResumptions bounds how often a device can make its relay copy a prefix. On a channel an upload has no deadline, and may take minutes.
	maxDeviceResumptions, maxChannelResumptions = 12, 100
)

type senderKind uint8

const (
	senderAnonymous senderKind = iota
	// senderDevice signed an upload.Authorization, for the input or for its channel.
	senderDevice
	// senderWorker proved the TLS key of the job's relay or of one of its replicas.
	senderWorker
)

type sender struct {
	kind    senderKind
	key     record.PublicKey // Zero unless kind is senderWorker.
	account quota.Account
}

// getConnectionAccount returns the account of the sender's connection. An unknown sender has shown the
// request digest of an open job, which every owner knows, but nobody outside the consortium.
func (s sender) getConnectionAccount() transport.Account {
	if s.kind == senderAnonymous {
		return transport.AccountShared
	}
	return transport.Account(s.account)
}

// reception is an offer that has not ended.
type reception struct {
	offer     *upload.Offer
	offeredAt time.Time
	// task and sender are set once a task has claimed the offer.
	task   *task
	sender sender
	// buffer is nil until bytes may arrive. The reception has one reference, and the sender's account is charged for it.
	buffer *upload.Buffer
	// earlyElement is set while the offer waits in earlyOffers, until earlyTimer.
	earlyElement *list.Element
	earlyTimer   *time.Timer
	isFinished   bool
	// isSuspended is whether the device's connection broke or timed out. The bytes stay until it resumes, another
	// transfer completes or the task ends.
	isSuspended bool
}

func (t *task) isFromRelay(r *reception) bool {
	return r.sender.kind == senderWorker && t.isRelay(r.sender.key)
}

// HandleOffer implements upload.Handler.
func (w *worker) HandleOffer(offer *upload.Offer) {
	w.claimReception(&reception{offer: offer, offeredAt: time.Now()})
}

// claimReception gives r to its task, or makes it wait for that.
func (w *worker) claimReception(r *reception) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	offer := r.offer
	t, fromDevice := w.findReceivingTaskLocked(offer), false
	if t != nil && t.DeviceKey != nil && offer.Authorization != (record.Signature{}) {
		deviceKey := *t.DeviceKey
		w.mutex.Unlock()
		fromDevice = w.verifyAuthorization(offer, deviceKey)
		w.mutex.Lock()
		t = w.findReceivingTaskLocked(offer)
	}
	switch {
	case r.isFinished:
	case offer.Channel != nil && (t == nil || t.channel != offer.Channel):
		w.finishReceptionLocked(r, upload.ErrUnknownJob)
	case t == nil:
		w.addEarlyOfferLocked(r)
	default:
		r.task, r.sender = t, t.identifySender(offer, fromDevice || offer.Channel != nil)
		if offer.Lease.Authenticate(r.sender.getConnectionAccount()); t.isFromRelay(r) {
			w.setForwardTargetsLocked(t, offer.ForwardTo)
		}
		w.answerOfferLocked(t, r)
	}
}

func (w *worker) verifyAuthorization(offer *upload.Offer, deviceKey record.PublicKey) bool {
	authorization := upload.Authorization{RequestDigest: offer.RequestDigest, WorkerKey: w.publicKey}
	return signature.VerifyDevice(deviceKey, w.config.Manifest.ID().AppendLayout(nil, &authorization), offer.Authorization)
}

func (t *task) identifySender(offer *upload.Offer, fromDevice bool) sender {
	if fromDevice {
		return sender{kind: senderDevice, account: t.getAccount()}
	}
	if peer := t.findPeer(offer.PeerKey); peer != nil {
		return sender{kind: senderWorker, key: offer.PeerKey, account: quota.Account(peer.Worker.Owner)}
	}
	return sender{kind: senderAnonymous, account: quota.Anonymous}
}

func (w *worker) answerOfferLocked(t *task, r *reception) {
	switch offer := r.offer; {
	case offer.InputBytes != t.getInputBytes() || offer.Inline != nil && offer.InputDigest != t.Request.InputDigest:
		w.Counters.mismatches.Add(1)
		w.finishReceptionLocked(r, upload.ErrMismatch)
	case t.input != nil:
		w.finishReceptionLocked(r, nil)
	case offer.Inline != nil:
		offer.Finish(w.storeInputLocked(t, offer.Inline, offer))
	default:
		w.acceptOfferLocked(t, r)
	}
	w.forwardInputLocked(t)
}

// allocateBufferLocked reports whether its sender has the memory for the input of r.
func (w *worker) allocateBufferLocked(r *reception) bool {
	acquireMemory := w.acquireMemoryLocked
	if r.isClaimed() {
		acquireMemory = w.claimMemoryLocked
	}
	if !acquireMemory(r.sender.account, r.offer.InputBytes) {
		return false
	}
	r.buffer = upload.NewBuffer(r.offer.InputBytes)
	w.receptions[r.offer] = r
	return true
}

func (w *worker) acceptOfferLocked(t *task, r *reception) {
	limit := 1
	if r.sender.kind == senderAnonymous {
		limit = maxAnonymousReceptions
	}
	same := slices.DeleteFunc(slices.Clone(t.receptions), func(other *reception) bool { return other.sender != r.sender })
	var prefix []byte
	if len(same) >= limit {
		if r.offer.Mode == upload.StartAtOffset && w.isResumableLocked(same[0]) {
			t.deviceResumptionCount++
			r.offeredAt = same[0].offeredAt
			prefix = slices.Clone(same[0].buffer.GetBytes()) // The account may have room for only one buffer.
		}
		w.finishReceptionLocked(same[0], upload.ErrSuperseded)
	}
	if !w.allocateBufferLocked(r) {
		w.finishReceptionLocked(r, upload.ErrNoRoom)
		// Only the device's own owner can cause a decline, or a liar could cause one for any job.
		if r.isClaimed() && t.needsInput() {
			w.declineLocked(t)
		}
		return
	}
	if prefix != nil {
		r.appendPrefix(prefix)
	} else if r.offer.Mode == upload.StartAtOffset && t.isFromRelay(r) && !t.hasResumed {
		w.resumeReceptionLocked(t, r)
	}
	t.receptions = append(t.receptions, r)
	if !r.offer.Accept(r.buffer) {
		w.finishReceptionLocked(r, upload.ErrUnknownJob)
	} else if r.sender.kind != senderAnonymous {
		w.replica.HandleReception(w.getRelayTime(), t.Request, t.RequestDigest, r.sender.kind == senderDevice, r.buffer.GetFilledBytes)
	}
}

// appendPrefix leaves at least one byte for the sender, since only a data frame completes a transfer.
func (r *reception) appendPrefix(prefix []byte) {
	r.buffer.Append(prefix[:min(len(prefix), r.offer.InputBytes-1)])
}

// isResumableLocked reports whether the device may continue r in a later transfer.
func (w *worker) isResumableLocked(r *reception) bool {
	return r.sender.kind == senderDevice && r.offer.CanResume && r.task.isRelay(w.publicKey) &&
		len(r.buffer.GetBytes()) > 0 && (r.task.deviceResumptionCount < maxDeviceResumptions || r.offer.Channel != nil && r.task.deviceResumptionCount < maxChannelResumptions)
}

// resumeReceptionLocked ends the transfer from a forwarder, and starts r with its bytes.
func (w *worker) resumeReceptionLocked(t *task, r *reception) {
	if index := slices.IndexFunc(t.receptions, func(other *reception) bool { return other.sender.kind == senderWorker }); index >= 0 {
		r.appendPrefix(t.receptions[index].buffer.GetBytes())
		t.hasResumed = true
		w.finishReceptionLocked(t.receptions[index], upload.ErrSuperseded)
	}
}

// isInterruptedBy reports whether a sender may continue r after err. A client that exits cancels its transfers, and may have taken over another's.
func (r *reception) isInterruptedBy(err error) bool {
	return errors.Is(err, upload.ErrUnreachable) || errors.Is(err, upload.ErrStalled) || errors.Is(err, context.Canceled) && r.offer.Mode == upload.StartAtOffset
}

// HandleInput implements upload.Handler.
func (w *worker) HandleInput(offer *upload.Offer, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch r := w.receptions[offer]; {
	case r == nil:
	case r.isInterruptedBy(err) && w.isResumableLocked(r):
		r.isSuspended = true
		w.cancelPushesLocked(r.task, r.buffer)
	case err != nil:
		w.finishReceptionLocked(r, err)
	default:
		w.verifyReceptionLocked(r)
	}
}

// verifyReceptionLocked ends r, which is complete, and stores its bytes if they are the request's.
func (w *worker) verifyReceptionLocked(r *reception) {
	t := r.task
	isVerified := r.offer.InputDigest == t.Request.InputDigest
	if r.sender.kind == senderWorker && t.Relay != nil && !t.isFromRelay(r) && !t.isRelay(w.publicKey) {
		w.sender.SendReceipt(t.Relay, t.RequestDigest, isVerified)
	}
	if !isVerified {
		w.Counters.mismatches.Add(1)
		w.finishReceptionLocked(r, upload.ErrMismatch)
		return
	}
	w.removeReceptionLocked(r)
	w.memory.Release(r.sender.account, t.getInputBytes())
	if err := w.storeInputLocked(t, r.buffer, r.offer); err != nil {
		w.memory.Charge(r.sender.account, t.getInputBytes())
		w.discardBufferLocked(r)
		r.offer.Finish(err)
		return
	}
	r.offer.Finish(nil)
}

func (w *worker) removeReceptionLocked(r *reception) {
	r.isFinished = true
	delete(w.receptions, r.offer)
	w.early.remove(r)
	if t := r.task; t != nil {
		t.receptions = slices.DeleteFunc(t.receptions, func(other *reception) bool { return other == r })
	}
}

func (w *worker) discardBufferLocked(r *reception) {
	w.cancelPushesLocked(r.task, r.buffer)
	w.releaseBufferLocked(r.buffer, r.sender.account, r.offer.InputBytes)
}

// finishReceptionLocked discards r, and gives its sender result.
func (w *worker) finishReceptionLocked(r *reception, result error) {
	if r.isFinished {
		return
	}
	w.removeReceptionLocked(r)
	r.offer.Finish(result)
	if r.buffer != nil {
		w.discardBufferLocked(r)
	}
}

func (w *worker) finishReceptionsLocked(t *task, result error) {
	for len(t.receptions) > 0 {
		w.finishReceptionLocked(t.receptions[0], result)
	}
}
