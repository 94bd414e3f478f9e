package client

import (
	"errors"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gets the input of an acked job to its replicas, if no relay does: through the worker of the own owner that the ack
// names, or else directly. Its methods are called with the shard's mutex held, unless they take it.

const (
	// maxFailedTransfers is how often one replica may cost the device its input without confirming it. The
	// second covers a fault of the device's own link.
	maxFailedTransfers = 2
	// maxResumptions is how often a worker keeps the prefix of an interrupted upload.
	maxResumptions = 12
	// maxFirstTransferTime lets the uplink carry an input three times within a job's deadline, which is maxRelayTransferTime.
	maxFirstTransferTime = 7 * time.Second
	maxRelayTransferTime = 25 * time.Second
)

// replica is a proven replica of a job, with the device's offers to it.
type replica struct {
	endpoint record.Endpoint
	// height is that of the newest record that names the replica.
	height       uint64
	failureCount int
	// holdsInput is set by a confirmed transfer, and cleared when an extension names the replica again.
	holdsInput bool
	// awaitsOffer is true until the replica has had its offer of the current round.
	awaitsOffer bool
}

// transfer is one upload in progress.
type transfer struct {
	endpoint      record.Endpoint
	toRelay       bool
	startedAt     time.Duration
	running       *upload.Transfer
	receivedBytes int
}

// uploadState is the upload progress of one job.
type uploadState struct {
	// replicas is nil until the job needs more than its relay.
	replicas        []replica
	transfers       []*transfer
	relayHoldsInput bool
	resumptionCount int
	// awaitsResumption is true while the relay has a prefix but is unreachable, or another client, which may exit, continues the upload.
	awaitsResumption bool
	// interrupted is the last transfer to the relay that had made progress when its connection failed, or nil.
	interrupted *transfer
	// firstDuration is how long the first confirmed transfer took, or 0.
	firstDuration time.Duration
}

func (h *Handle) hasInput() bool { return len(h.input) == int(h.request.InputBytes) }

// isInputPending reports whether the job's deadline may run while the workers still need bytes from this process.
func (h *Handle) isInputPending() bool {
	if h.relayed != nil {
		return h.ack != nil && !h.relayed.IsDelivered() && h.uploads.firstDuration == 0
	}
	return h.hasInput() && h.isInWindow && (h.ack != nil || h.device.state == stateSending)
}

// startUpload follows an ack from a seat.
func (h *Handle) startUpload() {
	switch assignment := h.ack.Record; {
	case !h.hasInput() || len(assignment.Replicas) == 0:
		h.device.getSendWindow().releaseInput(h, false)
	case assignment.Relay == nil || h.device.shard.client.options.DirectUpload:
		h.startOffers()
	case h.resumed:
		h.startTransfer(*assignment.Relay, true, upload.StartAtOffset)
	default:
		h.startTransfer(*assignment.Relay, true, upload.StartOnAccept)
	}
}

func (h *Handle) resumeAtRelay() {
	state := &h.uploads
	state.awaitsResumption = false
	if resumed := h.startTransfer(*h.ack.Record.Relay, true, upload.StartAtOffset); state.interrupted != nil {
		resumed.startedAt = state.interrupted.startedAt
	}
}

func (h *Handle) listReplicas() []replica {
	if h.uploads.replicas == nil {
		for _, endpoint := range h.ack.Record.Replicas {
			h.uploads.replicas = append(h.uploads.replicas, replica{endpoint: endpoint})
		}
	}
	return h.uploads.replicas
}

func (h *Handle) findReplica(endpoint record.Endpoint) *replica {
	if index := slices.IndexFunc(h.listReplicas(), func(known replica) bool { return known.endpoint == endpoint }); index >= 0 {
		return &h.uploads.replicas[index]
	}
	return nil
}

// addReplicas takes a verified extension, which may be a repetition. An added replica can pull the input, but a small one
// reaches it sooner from here.
func (h *Handle) addReplicas(extension *record.Proven[*record.Extension]) {
	height := extension.Checkpoint.Checkpoint.Height
	for _, endpoint := range extension.Record.Replicas {
		if known := h.findReplica(endpoint); known == nil {
			h.uploads.replicas = append(h.uploads.replicas, replica{endpoint: endpoint, height: height})
		} else if height > known.height {
			*known = replica{endpoint: endpoint, height: height}
		}
	}
	if h.relayed == nil && !h.uploads.relayHoldsInput && len(h.input) <= upload.MaxInlineBytes {
		h.startOffers()
	}
}

// isOnTime reports whether a further transfer would only take the uplink from active. A replica may be stalling on purpose. The own
// owner's worker needs only one copy, and may take until the deadline if it keeps pace.
func (h *Handle) isOnTime(active *transfer) bool {
	s, allowed := h.device.shard, maxFirstTransferTime
	switch {
	case len(h.input) <= upload.MaxInlineBytes:
		allowed = overdueInterval + record.VoteQuorum*time.Duration(len(h.input))*upload.MaxTimePerByte
	case active.toRelay:
		allowed += (maxRelayTransferTime - maxFirstTransferTime) / time.Duration(len(h.input)) * time.Duration(active.receivedBytes)
	}
	return s.now-active.startedAt < allowed+(coldRoundTrips+1)*s.client.roundTrip.get()
}

// startOffers begins a round in which each replica that may lack the input gets one offer, unless a round is running.
func (h *Handle) startOffers() {
	if !slices.ContainsFunc(h.listReplicas(), func(known replica) bool { return known.awaitsOffer }) {
		for index := range h.uploads.replicas {
			known := &h.uploads.replicas[index]
			known.awaitsOffer = h.hasInput() && !known.holdsInput && known.failureCount < maxFailedTransfers
		}
	}
	h.continueOffers()
}

// continueOffers sends the first copy of a large input to one replica at a time. The others pull it from there, and then take no bytes.
// Otherwise three copies suffice at once, since one of them goes to an honest replica.
func (h *Handle) continueOffers() {
	state, freeCount := &h.uploads, record.VoteQuorum
	if state.firstDuration == 0 && len(h.input) > upload.MaxInlineBytes && !h.device.shard.client.options.DirectUpload {
		freeCount = 1
	}
	for _, active := range state.transfers {
		if h.isOnTime(active) {
			freeCount--
		}
	}
	for index := 0; index < len(state.replicas) && freeCount > 0; index++ {
		known := &state.replicas[index]
		keepsPrefix := state.awaitsResumption && known.endpoint == *h.ack.Record.Relay // An offer would discard it.
		if known.awaitsOffer && !keepsPrefix && !slices.ContainsFunc(state.transfers, func(active *transfer) bool { return active.endpoint == known.endpoint }) {
			h.startTransfer(known.endpoint, false, upload.StartOnAccept)
			freeCount--
		}
		known.awaitsOffer = false
	}
}

func (h *Handle) startTransfer(endpoint record.Endpoint, toRelay bool, mode upload.StartMode) *transfer {
	s := h.device.shard
	started := &transfer{endpoint: endpoint, toRelay: toRelay, startedAt: s.now}
	h.uploads.transfers = append(h.uploads.transfers, started)
	s.stats.Uploads++
	request := upload.Request{
		Worker: endpoint, RequestDigest: h.digest, Input: h.input, Consortium: s.client.manifest.ID(),
		DeviceKey: h.device.identity.Key, NoForward: !toRelay, Mode: mode,
	}
	if len(h.input) > upload.MaxInlineBytes {
		request.Progress = func(receivedBytes int) { h.recordProgress(started, receivedBytes) }
	}
	started.running = s.client.getUploader().Start(request, func(err error) { h.finishTransfer(started, err) })
	return started
}

func (h *Handle) recordProgress(active *transfer, receivedBytes int) {
	h.device.shard.lock()
	defer h.device.shard.unlock()
	if slices.Contains(h.uploads.transfers, active) {
		if active.receivedBytes = max(active.receivedBytes, receivedBytes); active.toRelay && h.uploads.interrupted != nil && h.isOnTime(active) {
			h.cancelTransfersBehind(active)
		}
		h.emitEvent(Event{Kind: EventUpload, UploadedBytes: receivedBytes, InputBytes: len(h.input)})
	}
}

// cancelTransfersBehind frees the uplink for a resumed transfer.
func (h *Handle) cancelTransfersBehind(resumed *transfer) {
	h.uploads.transfers = slices.DeleteFunc(h.uploads.transfers, func(other *transfer) bool {
		isBehind := other.receivedBytes < resumed.receivedBytes
		if isBehind {
			other.running.Cancel()
		}
		return isBehind
	})
}

func (h *Handle) finishTransfer(finished *transfer, err error) {
	s, state := h.device.shard, &h.uploads
	s.lock()
	defer s.unlock()
	if s.closed || !slices.Contains(state.transfers, finished) {
		return
	}
	state.transfers = slices.DeleteFunc(state.transfers, func(active *transfer) bool { return active == finished })
	if err != nil {
		s.stats.FailedUploads++
	} else if state.firstDuration == 0 {
		state.firstDuration = max(s.now-finished.startedAt, 1)
		h.scheduleOutcomeTimeout()
	}
	if known := h.findReplica(finished.endpoint); known != nil && err == nil {
		known.holdsInput = true
	} else if known != nil && !finished.toRelay && h.isCostlyFailure(err) {
		known.failureCount++
	}
	mayResume := finished.toRelay && state.resumptionCount < maxResumptions
	isInterrupted := errors.Is(err, upload.ErrUnreachable) || errors.Is(err, upload.ErrStalled)
	switch {
	case mayResume && errors.Is(err, upload.ErrSuperseded):
		state.resumptionCount, state.awaitsResumption = state.resumptionCount+1, true
		s.scheduleDeadline(&h.deadline, overdueInterval)
	case mayResume && isInterrupted && finished.receivedBytes > 0:
		state.resumptionCount, state.interrupted = state.resumptionCount+1, finished
		h.resumeAtRelay()
	case finished.toRelay && err != nil:
		state.awaitsResumption = mayResume && isInterrupted && state.interrupted != nil
		h.startOffers()
	default:
		state.relayHoldsInput = state.relayHoldsInput || finished.toRelay
		h.continueOffers()
	}
	if state.firstDuration != 0 && len(state.transfers) == 0 {
		h.device.getSendWindow().releaseInput(h, true)
	}
}

// isCostlyFailure reports whether a transfer that ended with err counts toward maxFailedTransfers. A small
// input stalls only after three times its time on the slowest uplink, which bounds what a liar can drain.
func (h *Handle) isCostlyFailure(err error) bool {
	if errors.Is(err, upload.ErrStalled) {
		return len(h.input) > upload.MaxInlineBytes && !errors.Is(err, upload.ErrNotConnected)
	}
	return !errors.Is(err, upload.ErrUnreachable) && !errors.Is(err, upload.ErrUnknownJob) && !errors.Is(err, upload.ErrNoRoom)
}

// cancelUploads discards the job's upload progress.
func (h *Handle) cancelUploads() {
	for _, active := range h.uploads.transfers {
		active.running.Cancel()
	}
	h.uploads = uploadState{}
	h.device.getSendWindow().releaseInput(h, h.result != nil && h.failure == nil)
}
