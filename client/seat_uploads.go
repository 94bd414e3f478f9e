package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gets the input of an acked job to its replicas, if no relay does: through the forwarder, which is the worker of the own
// owner that the ack names, or else directly. Its methods are called with the shard's mutex held, unless they take it.

const (
	// maxTransferTime lets the uplink carry an input three times within a job's deadline, which is maxForwarderTime.
	maxTransferTime  = 8 * time.Second
	maxForwarderTime = 25 * time.Second
	// A failed transfer is repeated after uploadCheckInterval. For a replica that doubles maxOfferShift times, since a liar could otherwise fill the uplink.
	uploadCheckInterval = 500 * time.Millisecond
	maxOfferShift       = 2
)

// uploadTarget is a worker that a proven record names for a job.
type uploadTarget struct {
	endpoint record.Endpoint
	// height is that of the newest such record.
	height                  uint64
	isForwarder, holdsInput bool
	// running is nil between transfers.
	running                   *upload.Transfer
	startedAt, retryAt        time.Duration
	receivedBytes, offerCount int
}

// uploadState is the upload progress of one job.
type uploadState struct {
	// targets is nil while the job needs only its relay.
	targets []*uploadTarget
	// isDelivered is true once a worker has confirmed the input, and usesReplicas once the forwarder does not suffice.
	isDelivered, usesReplicas bool
}

func (h *Handle) hasInput() bool { return len(h.input) == int(h.request.InputBytes) }

// isInputPending reports whether the job's deadline may run while the workers still need bytes from this process.
func (h *Handle) isInputPending() bool {
	if h.relayed != nil {
		return h.ack != nil && !h.relayed.IsDelivered() && !h.uploads.isDelivered
	}
	return h.hasInput() && h.isInWindow && (h.ack != nil || h.device.state == stateSending)
}

// startUpload follows an ack from a seat.
func (h *Handle) startUpload() {
	s, assignment := h.device.shard, h.ack.Record
	if !h.hasInput() || len(assignment.Replicas) == 0 {
		h.leaveWindow(true)
		h.scheduleOutcomeTimeout()
		return
	}
	if h.uploads.usesReplicas = assignment.Relay == nil || s.client.options.DirectUpload; !h.uploads.usesReplicas {
		h.addTarget(*assignment.Relay, 0).isForwarder = true
	}
	h.enterWindow()
	s.scheduleDeadline(&h.deadline, uploadCheckInterval)
	h.continueOffers()
}

// addTarget returns the target of endpoint. A replica that a later record names again has lost the input.
func (h *Handle) addTarget(endpoint record.Endpoint, height uint64) *uploadTarget {
	index := slices.IndexFunc(h.uploads.targets, func(known *uploadTarget) bool { return known.endpoint == endpoint })
	if index < 0 {
		index, h.uploads.targets = len(h.uploads.targets), append(h.uploads.targets, &uploadTarget{endpoint: endpoint})
	}
	target := h.uploads.targets[index]
	if height > target.height {
		target.height, target.holdsInput = height, false
	}
	return target
}

// addReplicas takes a verified extension, which may be a repetition. An added replica can pull the input, but a small one
// reaches it sooner from here.
func (h *Handle) addReplicas(extension *record.Proven[*record.Extension]) {
	for _, endpoint := range extension.Record.Replicas {
		h.addTarget(endpoint, extension.Checkpoint.Checkpoint.Height)
	}
	if h.relayed == nil && len(h.input) <= upload.MaxInlineBytes && (h.uploads.usesReplicas || !h.uploads.isDelivered) {
		h.startOffers()
	}
}

// isTimely reports whether a further transfer would only take the uplink from that to target. A replica may be stalling on purpose.
// The forwarder needs only one copy, and may take until the deadline if it keeps pace.
func (h *Handle) isTimely(target *uploadTarget) bool {
	s, allowed := h.device.shard, maxTransferTime
	switch {
	case len(h.input) <= upload.MaxInlineBytes:
		allowed = overdueInterval + record.VoteQuorum*time.Duration(len(h.input))*upload.MaxTimePerByte
	case target.isForwarder:
		allowed += (maxForwarderTime - maxTransferTime) / time.Duration(len(h.input)) * time.Duration(target.receivedBytes)
	}
	return target.running != nil && s.now-target.startedAt < allowed+(coldRoundTrips+1)*s.client.roundTrip.get()
}

func (h *Handle) countTimelyTransfers() (count int) {
	for _, target := range h.uploads.targets {
		if h.isTimely(target) {
			count++
		}
	}
	return count
}

// startOffers makes each replica that may lack the input a target from now on.
func (h *Handle) startOffers() {
	h.uploads.usesReplicas = true
	h.continueOffers()
}

// continueOffers sends the first copy of a large input to one replica at a time. The others pull it from there, and then take no bytes.
// Otherwise three copies suffice at once, since one of them goes to an honest replica.
func (h *Handle) continueOffers() {
	s, state, maxCount := h.device.shard, &h.uploads, record.VoteQuorum
	if !state.isDelivered && len(h.input) > upload.MaxInlineBytes && !s.client.options.DirectUpload {
		maxCount = 1
	}
	for _, endpoint := range h.ack.Record.Replicas {
		h.addTarget(endpoint, 0)
	}
	slices.SortStableFunc(state.targets, func(first, second *uploadTarget) int { return cmp.Compare(first.offerCount, second.offerCount) })
	for _, target := range state.targets {
		if h.hasInput() && target.running == nil && !target.holdsInput && s.now >= target.retryAt &&
			(target.isForwarder || state.usesReplicas && h.countTimelyTransfers() < maxCount) {
			h.startTransfer(target)
		}
	}
}

func (h *Handle) startTransfer(target *uploadTarget) {
	s := h.device.shard
	request := upload.Request{
		Worker: target.endpoint, RequestDigest: h.digest, Input: h.input, Consortium: s.client.manifest.ID(),
		DeviceKey: h.device.identity.Key, NoForward: !target.isForwarder, Mode: upload.StartOnAccept,
	}
	if target.isForwarder && (h.resumed || target.offerCount > 0) {
		request.Mode = upload.StartAtOffset
	}
	if !target.isForwarder || target.offerCount == 0 {
		target.startedAt = s.now
	}
	target.offerCount, target.receivedBytes = target.offerCount+1, 0
	var started *upload.Transfer
	ifRunning := func(apply func()) {
		s.lock()
		defer s.unlock()
		if target.running == started && !s.closed {
			apply()
		}
	}
	if len(h.input) > upload.MaxInlineBytes {
		request.Progress = func(receivedBytes int) { ifRunning(func() { h.recordProgress(target, receivedBytes) }) }
	}
	s.stats.Uploads++
	started = s.client.getUploader().Start(request, func(err error) { ifRunning(func() { h.finishTransfer(target, err) }) })
	target.running = started
}

// recordProgress also frees the uplink for a forwarder that has resumed.
func (h *Handle) recordProgress(target *uploadTarget, receivedBytes int) {
	target.receivedBytes = receivedBytes
	for _, other := range h.uploads.targets {
		if target.isForwarder && other.receivedBytes < receivedBytes && h.isTimely(target) {
			other.cancelTransfer()
		}
	}
	h.emitEvent(Event{Kind: EventUpload, UploadedBytes: receivedBytes, InputBytes: len(h.input)})
}

func (h *Handle) finishTransfer(target *uploadTarget, err error) {
	s, state := h.device.shard, &h.uploads
	if target.running, target.holdsInput = nil, err == nil; err != nil {
		s.stats.FailedUploads++
	}
	switch {
	case err == nil && !state.isDelivered:
		state.isDelivered = true
		h.scheduleOutcomeTimeout()
	case err == nil:
	case !target.isForwarder:
		state.usesReplicas, target.retryAt = true, s.now+uploadCheckInterval<<min(target.offerCount, maxOfferShift)
	case errors.Is(err, upload.ErrSuperseded):
		return // Another client continues the upload. It may exit, so the deadline resumes it.
	case target.receivedBytes == 0 || !errors.Is(err, upload.ErrUnreachable) && !errors.Is(err, upload.ErrStalled):
		state.usesReplicas, target.retryAt = true, s.now+uploadCheckInterval
	}
	if h.continueOffers(); state.isDelivered && !slices.ContainsFunc(state.targets, func(other *uploadTarget) bool { return other.running != nil }) {
		h.leaveWindow(true)
	}
}

func (t *uploadTarget) cancelTransfer() {
	if t.running != nil {
		t.running.Cancel()
		t.running = nil
	}
}

// cancelUploads discards the job's upload progress.
func (h *Handle) cancelUploads() {
	for _, target := range h.uploads.targets {
		target.cancelTransfer()
	}
	h.uploads = uploadState{}
	h.leaveWindow(h.result != nil && h.failure == nil)
}
