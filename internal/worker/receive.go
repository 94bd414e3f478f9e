package worker

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/quota"
	"github.com/kaldmark-port/tallyport/record"
)

// maxAnonymousReceptions bounds a task's streams from unknown senders. Each known sender has one.
const maxAnonymousReceptions = 4

type senderKind uint8

const (
	senderAnonymous senderKind = iota
	// senderDevice signed an upload.Authorization.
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

// reception is an accepted offer whose bytes are arriving. It has one reference to buffer.
type reception struct {
	sender sender
	offer  *upload.Offer
	buffer *upload.Buffer
}

// HandleOffer implements upload.Handler.
func (w *worker) HandleOffer(offer *upload.Offer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t, fromDevice := w.tasks[offer.RequestDigest], false
	if t != nil && t.DeviceKey != nil && offer.Authorization != (record.Signature{}) {
		deviceKey := *t.DeviceKey
		w.mutex.Unlock()
		fromDevice = w.verifyAuthorization(offer, deviceKey)
		w.mutex.Lock()
		t = w.tasks[offer.RequestDigest]
	}
	var from sender
	if t != nil {
		from = t.identifySender(offer, fromDevice)
		offer.Lease.Authenticate(from.getConnectionAccount())
	}
	switch {
	case t == nil && w.seat == nil:
		offer.Finish(upload.ErrUnknownJob)
	case t == nil:
		w.early.add(offer, &w.mutex)
	case offer.InputBytes != t.getInputBytes() || offer.Inline != nil && offer.InputDigest != t.Request.InputDigest:
		w.Counters.mismatches.Add(1)
		offer.Finish(upload.ErrMismatch)
	case t.input != nil:
		offer.Finish(nil)
	case offer.Inline != nil:
		if offer.PeerKey == (record.PublicKey{}) {
			w.holdLateInlineLocked(t)
		}
		offer.Finish(w.storeInputLocked(t, offer.Inline, offer))
	default:
		w.acceptOfferLocked(t, offer, from)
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

func (w *worker) acceptOfferLocked(t *task, offer *upload.Offer, from sender) {
	limit := 1
	if from.kind == senderAnonymous {
		limit = maxAnonymousReceptions
	}
	same := slices.DeleteFunc(slices.Clone(t.receptions), func(r *reception) bool { return r.sender != from })
	if len(same) >= limit {
		w.finishReceptionLocked(t, same[0], upload.ErrSuperseded)
	}
	if !w.acquireMemoryLocked(from.account, offer.InputBytes) {
		offer.Finish(upload.ErrNoRoom)
		// Only the device's own owner can cause a decline, or a liar could cause one for any job.
		if from.account == t.getAccount() && t.needsInput() {
			w.declineLocked(t)
		}
		return
	}
	r := &reception{sender: from, offer: offer, buffer: upload.NewBuffer(offer.InputBytes)}
	t.receptions = append(t.receptions, r)
	if !offer.Accept(r.buffer) {
		w.finishReceptionLocked(t, r, upload.ErrUnknownJob)
		return
	}
	if from.kind != senderWorker {
		w.startHoldsLocked(t)
	}
	w.forwardInputLocked(t)
}

// HandleInput implements upload.Handler.
func (w *worker) HandleInput(offer *upload.Offer, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t := w.tasks[offer.RequestDigest]
	if t == nil {
		return
	}
	index := slices.IndexFunc(t.receptions, func(r *reception) bool { return r.offer == offer })
	if index < 0 {
		return
	}
	r := t.receptions[index]
	if err == nil && offer.InputDigest != t.Request.InputDigest {
		w.Counters.mismatches.Add(1)
		err = upload.ErrMismatch
	}
	if err != nil {
		w.finishReceptionLocked(t, r, err)
		return
	}
	t.removeReception(r)
	w.memory.Release(r.sender.account, t.getInputBytes())
	if err = w.storeInputLocked(t, r.buffer, offer); err != nil {
		w.memory.Acquire(r.sender.account, t.getInputBytes()) // It fits, since nothing else was charged.
		w.finishReceptionLocked(t, r, err)
		return
	}
	offer.Finish(nil)
}

func (t *task) removeReception(r *reception) {
	t.receptions = slices.DeleteFunc(t.receptions, func(other *reception) bool { return other == r })
}

// finishReceptionLocked discards r, and gives its sender result.
func (w *worker) finishReceptionLocked(t *task, r *reception, result error) {
	t.removeReception(r)
	r.offer.Finish(result)
	t.cancelPushes(r.buffer)
	w.releaseBufferLocked(r.buffer, r.sender.account, t.getInputBytes())
}

func (w *worker) finishReceptionsLocked(t *task, result error) {
	for len(t.receptions) > 0 {
		w.finishReceptionLocked(t, t.receptions[0], result)
	}
}
