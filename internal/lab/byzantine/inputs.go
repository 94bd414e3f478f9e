package byzantine

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A tampered transfer copies its source every copyInterval, for at most maxCopyDuration.
	copyInterval    = 2 * time.Millisecond
	maxCopyDuration = 5 * time.Second
	// trickleBytes in each copyInterval is 2 MB/s, which no stall timeout notices.
	trickleBytes = 4 << 10
	// frame_replica holds the last byte for up to maxFramingDelay, so some delays are just under any usual timeout.
	maxFramingDelay = 60 * time.Millisecond
	// pullsPerInput is what a worker serves one replica at most.
	pullsPerInput = 4
	pullInterval  = 15 * time.Millisecond
)

// faultySender implements the behaviors of a relay or forwarder on inputs.
type faultySender struct {
	worker.Sender
	*faultyWorker
	withhold, corrupt, trickle, frame, pull, falsify *behavior
	// pulledDigests holds the request digests of the recent calls of startPulls.
	pulledDigests sync.Map
}

func newFaultySender(w *faultyWorker) *faultySender {
	return &faultySender{
		faultyWorker: w, withhold: w.newBehavior(faults.WithholdInput), corrupt: w.newBehavior(faults.CorruptInput), trickle: w.newBehavior(faults.TrickleInput),
		frame: w.newBehavior(faults.FrameReplica), pull: w.newBehavior(faults.PullInputs), falsify: w.newBehavior(faults.FalsifyReceipts),
	}
}

// selectBehavior returns one of the behaviors that apply to push, or nil.
func (s *faultySender) selectBehavior(request *record.Request, push *upload.Push) *behavior {
	transfer := event{key: getJobKey(request.InputDigest), affectedOwners: []record.Owner{request.JobID.Device.Owner, push.Peer.Worker.Owner}, worker: s.self}
	candidates := []*behavior{s.withhold, s.corrupt}
	if !push.Input.IsInline() {
		candidates = append(candidates, s.trickle, s.frame)
	}
	if candidates = slices.DeleteFunc(candidates, func(b *behavior) bool { return b.findFault(transfer) == nil }); len(candidates) == 0 {
		return nil
	}
	return candidates[transfer.key%uint64(len(candidates))]
}

// StartPush implements worker.Sender.
func (s *faultySender) StartPush(request *record.Request, push upload.Push, done func(error)) *upload.Transfer {
	selected, source := s.selectBehavior(request, &push), push.Input
	if unasked, found := s.unaskedWorkers.findValue(push.RequestDigest); found && unasked == push.Peer.Worker {
		selected = s.withhold
	} else if selected == nil {
		return s.Sender.StartPush(request, push, done)
	} else {
		selected.countEffect()
	}
	if source.IsInline() {
		if selected == s.withhold {
			return nil
		}
		push.Input = upload.WrapBuffer(corruptInput(source.GetBytes()))
		return s.Sender.StartPush(request, push, done)
	}
	push.Input = upload.NewBuffer(int(request.InputBytes))
	copier := &inputCopier{source: source, target: push.Input, inputBytes: int(request.InputBytes), stepBytes: int(request.InputBytes), corrupts: selected == s.corrupt}
	transfer := s.Sender.StartPush(request, push, func(err error) {
		copier.isDone.Store(true)
		done(err)
	})
	switch selected {
	case s.withhold:
		push.Input.Release() // The offer stays open, and no byte follows.
		return transfer
	case s.trickle:
		copier.stepBytes = trickleBytes
	case s.frame:
		copier.lastByteDelay = time.Duration(s.frame.drawFraction(getJobKey(push.RequestDigest)) * float64(maxFramingDelay))
	}
	source.Retain()
	go copier.run()
	return transfer
}

// inputCopier fills target from source as that arrives. It has a reference to each.
type inputCopier struct {
	source, target        *upload.Buffer
	inputBytes, stepBytes int
	lastByteDelay         time.Duration
	corrupts              bool
	isDone                atomic.Bool
}

func (c *inputCopier) run() {
	defer c.source.Release()
	defer c.target.Release()
	last := c.inputBytes - 1
	for start := time.Now(); !c.isDone.Load() && time.Since(start) < maxCopyDuration; time.Sleep(copyInterval) {
		arrived, copiedBytes := c.source.GetBytes(), len(c.target.GetBytes())
		c.target.Append(arrived[copiedBytes:min(len(arrived), copiedBytes+c.stepBytes, last)])
		if len(arrived) > last && len(c.target.GetBytes()) == last {
			time.Sleep(c.lastByteDelay)
			if arrived = arrived[last:]; c.corrupts {
				arrived = corruptInput(arrived)
			}
			c.target.Append(arrived)
			return
		}
	}
}

// corruptInput changes the last byte, so that the size is right and the whole transfer is wasted.
func corruptInput(input []byte) []byte {
	if len(input) == 0 {
		return []byte{0}
	}
	corrupted := slices.Clone(input)
	corrupted[len(corrupted)-1] ^= 1
	return corrupted
}

func (s *faultySender) pullsInput(requestDigest record.Digest, relayOwners ...record.Owner) bool {
	return s.pull.findFault(event{key: getJobKey(requestDigest), affectedOwners: relayOwners, worker: s.self}) != nil
}

// SendReceipt implements worker.Sender. With pull_inputs, it accuses an honest forwarder, and pulls from the relay.
func (s *faultySender) SendReceipt(relay *record.Endpoint, requestDigest record.Digest, isVerified bool) {
	if s.pullsInput(requestDigest, relay.Worker.Owner) {
		s.pull.countVariant("false_complaint")
		s.startPulls(*relay, requestDigest)
		isVerified = false
	} else if s.falsifiesReceipt(requestDigest, relay.Worker.Owner) {
		if getJobKey(requestDigest)%2 == 1 {
			s.falsify.countVariant("omitted")
		}
		return
	}
	s.Sender.SendReceipt(relay, requestDigest, isVerified)
}

func (s *faultySender) falsifiesReceipt(requestDigest record.Digest, relayOwner record.Owner) bool {
	return s.falsify.findFault(event{key: getJobKey(requestDigest), affectedOwners: []record.Owner{relayOwner}, worker: s.self}) != nil
}

// confirmEarly sends half of the receipts at the first byte from a forwarder. They shorten the relay's timeout for honest chains.
func (s *faultySender) confirmEarly(transfer *upload.Offer) {
	offer, found := s.offers.findValue(transfer.RequestDigest)
	if !found || transfer.Inline != nil || transfer.PeerKey == offer.relayKey || getJobKey(transfer.RequestDigest)%2 == 1 {
		return
	}
	if relayOwner := offer.request.JobID.Device.Owner; s.falsifiesReceipt(transfer.RequestDigest, relayOwner) {
		if relay := s.findPeer(relayOwner, offer.relayKey); relay != nil && relay.Worker != *s.self {
			s.falsify.countVariant("early")
			s.Sender.SendReceipt(relay, transfer.RequestDigest, true)
		}
	}
}

// startPulls asks holder for every copy of an input that it might serve.
func (s *faultySender) startPulls(holder record.Endpoint, requestDigest record.Digest) {
	if _, isPulling := s.pulledDigests.LoadOrStore(requestDigest, true); isPulling {
		return
	}
	go func() {
		defer s.pulledDigests.Delete(requestDigest)
		for range pullsPerInput {
			time.Sleep(pullInterval)
			s.Pull(&holder, requestDigest, func(error) {})
		}
		time.Sleep(maxCopyDuration)
	}()
}

// faultyUploadHandler is the receiving side of falsify_receipts and of pull_inputs, which takes the copies that an honest worker would turn down.
type faultyUploadHandler struct {
	upload.Handler
	sender *faultySender
	copies sync.Map // From *upload.Offer to *upload.Buffer.
}

// HandleOffer implements upload.Handler.
func (h *faultyUploadHandler) HandleOffer(offer *upload.Offer) {
	if _, isCopy := h.sender.pulledDigests.Load(offer.RequestDigest); !isCopy || offer.Inline != nil {
		h.sender.confirmEarly(offer)
		h.Handler.HandleOffer(offer)
		return
	}
	h.sender.pull.countVariant("copy")
	buffer := upload.NewBuffer(offer.InputBytes)
	h.copies.Store(offer, buffer)
	offer.Accept(buffer)
}

// HandleInput implements upload.Handler.
func (h *faultyUploadHandler) HandleInput(offer *upload.Offer, err error) {
	if buffer, isCopy := h.copies.LoadAndDelete(offer); isCopy {
		offer.Finish(nil)
		buffer.(*upload.Buffer).Release()
		return
	}
	h.Handler.HandleInput(offer, err)
	for owner := range record.Owner(record.OwnerCount) {
		if holder := h.sender.findPeer(owner, offer.PeerKey); err == nil && holder != nil && h.sender.pullsInput(offer.RequestDigest, owner) {
			h.sender.startPulls(*holder, offer.RequestDigest)
		}
	}
}
