package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gets a job's input to its replicas. Its methods are called with the shard's mutex held,
// unless they take it.

const (
	// maxHedgedInputBytes is the largest input that goes to the replicas while the relay may still
	// answer. A larger one waits until the relay has failed.
	maxHedgedInputBytes = upload.MaxInlineBytes
	// maxTransfers is how often one replica may cost the device its input without confirming it. The
	// second covers a fault of the device's own link.
	maxTransfers = 2
	// maxFirstTransferTime is what the first transfer may take on the slowest supported uplink, which
	// carries an input three times in 20 s.
	maxFirstTransferTime = 7 * time.Second
	// maxRelayTransferTime is a job's deadline. A relay that will not have the input by then is too slow.
	maxRelayTransferTime = 25 * time.Second
)

// replica is a proven replica of a job, with the device's offers to it.
type replica struct {
	endpoint record.Endpoint
	// height is that of the newest record that names the replica.
	height        uint64
	transferCount int
	// holdsInput is set by a confirmed transfer, and cleared when an extension names the replica again.
	holdsInput bool
	// offeredInRound keeps a replica to one offer each overdueInterval.
	offeredInRound bool
}

// transfer is one upload in progress.
type transfer struct {
	endpoint  record.Endpoint
	toRelay   bool
	startedAt time.Duration
	// timedSince is when the transfer began on its first connection, or other jobs were last seen to slow it.
	timedSince time.Duration
	running    *upload.Transfer
	// receivedBytes is the last progress that the worker reported.
	receivedBytes int
	// streaming is false until the worker accepts the offer. An inline input has no offer.
	streaming bool
	// isResumed is true if the worker's first report has the bytes of an earlier transfer.
	isResumed bool
	race      relayRace
	// comparedBytes is receivedBytes at uploadState.comparedAt.
	comparedBytes int
}

// uploadState is the upload progress of one job.
type uploadState struct {
	// replicas is nil until the job needs more than its relay.
	replicas  []replica
	transfers []*transfer
	// awaitingRelay is true while the job's deadline is that of a hedged upload to the relay.
	awaitingRelay, sentDirectly, reoffering bool
	relayHoldsInput                         bool
	// isSerial is true from the failure of the relay until a replica confirms the input, if that goes to one at a time.
	isSerial bool
	// firstDuration is how long the first confirmed transfer took, or 0.
	firstDuration time.Duration
	// firstReofferAt is when the first round of re-offers began, or 0.
	firstReofferAt time.Duration
	// early is nil unless the upload to the relay began before the ack.
	early *earlyUpload
	// pathProbe is nil until a transfer to a replica has raced a slow one to the relay.
	pathProbe *transfer
	// raceLostAt is when a transfer to a replica was last canceled in favor of another, or 0.
	raceLostAt time.Duration
	// dueAt is when the relay should have the input, and replacementCount how often its connection was too slow for that.
	dueAt            time.Duration
	replacementCount int
	prefix           relayPrefix
	// onlyCopy is the transfer that remained when one to an honest replica was late too, or nil.
	onlyCopy *transfer
	// directBytes is the size of the input while that goes to the replicas and fewer than three hold it, and otherwise 0.
	directBytes int
	// superseded is the last transfer to the relay that another client has taken over, or nil.
	superseded *upload.Transfer
	// comparedAt is when the current comparison of the transfers to replicas began, or 0.
	comparedAt time.Duration
}

func (h *Handle) hasInput() bool { return len(h.input) == int(h.request.InputBytes) }

// isInputPending reports whether the job's deadline may run while the workers still need bytes from this process.
func (h *Handle) isInputPending() bool {
	return h.hasInput() && h.load.getPendingBytes() > 0 && (h.ack != nil || h.firstSentAt != 0 && h.device.state == stateSending)
}

func (h *Handle) usesRelay() bool {
	s := h.device.shard
	return h.hasInput() && !s.client.options.DirectUpload && !s.client.health.isRelayBypassed(h.device.id.Owner, s.now)
}

// mayBePartlyUploaded reports whether another process or handle may have left a prefix of the input at the relay.
func (h *Handle) mayBePartlyUploaded() bool {
	return h.resumed && len(h.input) > upload.MaxInlineBytes
}

func (h *Handle) setInputDueTime() {
	h.uploads.dueAt = h.device.shard.now + maxInputDelay - time.Duration(h.request.CostMs)*time.Millisecond
}

func (h *Handle) startUpload() {
	s, assignment := h.device.shard, h.ack.Record
	h.setInputDueTime()
	switch {
	case !h.hasInput() || len(assignment.Replicas) == 0 || h.uploads.relayHoldsInput:
	case assignment.Relay == nil || !h.usesRelay():
		h.uploadDirectly()
	default:
		if h.uploads.early == nil && h.mayBePartlyUploaded() {
			h.startTransfer(*assignment.Relay, true, upload.StartAtOffset)
		} else if h.uploads.early == nil {
			h.startTransfer(*assignment.Relay, true, upload.StartOnAccept)
		}
		if len(h.input) <= maxHedgedInputBytes {
			h.uploads.awaitingRelay = true
			// Other inputs may be ahead of this one on the uplink.
			byteCount := min(max(h.device.getUplink().pendingBytes, len(h.input)), len(h.input)+minWindowBytes)
			s.scheduleDeadline(&h.deadline, s.client.health.getUploadTimeout(byteCount))
		}
	}
}

func (h *Handle) hedgeUpload() {
	h.uploads.awaitingRelay = false
	if s := h.device.shard; s.client.health.takeToken(budgetHedges, s.now) {
		h.uploadDirectly()
	}
}

// needsRelay reports whether one transfer of a large input to the relay could still replace those to the replicas.
func (h *Handle) needsRelay() bool {
	return len(h.input) > maxHedgedInputBytes && h.uploads.firstDuration == 0 && h.ack.Record.Relay != nil && h.usesRelay()
}

// listReplicas starts with the relay if the job needs that, and it is no replica.
func (h *Handle) listReplicas() []replica {
	if h.uploads.replicas == nil {
		endpoints := h.ack.Record.Replicas
		if relay := h.ack.Record.Relay; h.needsRelay() && !slices.Contains(endpoints, *relay) {
			endpoints = append([]record.Endpoint{*relay}, endpoints...)
		}
		for _, endpoint := range endpoints {
			holdsInput := h.uploads.relayHoldsInput && endpoint == *h.ack.Record.Relay
			h.uploads.replicas = append(h.uploads.replicas, replica{endpoint: endpoint, holdsInput: holdsInput})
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

// addReplicas takes a verified extension, which may be a repetition.
func (h *Handle) addReplicas(extension *record.Proven[*record.Extension]) {
	height, reason := extension.Checkpoint.Checkpoint.Height, extension.Record.Reason
	isWorkerLost := reason == record.ReasonWorkerDown || reason == record.ReasonSeatSilent
	// One of three transfers has an honest replica. If none has ended, further copies would only delay them all.
	isUplinkFull := !isWorkerLost && h.uploads.firstDuration == 0 && len(h.uploads.transfers) >= record.VoteQuorum
	for _, endpoint := range extension.Record.Replicas {
		if known := h.findReplica(endpoint); known == nil {
			h.uploads.replicas = append(h.uploads.replicas, replica{endpoint: endpoint, height: height})
		} else if height > known.height {
			*known = replica{endpoint: endpoint, height: height}
		} else {
			continue
		}
		// An added replica pulls the input from the relay. Without one, sending is faster, if it is
		// cheap or no other worker has the input.
		cheap := len(h.input) <= maxHedgedInputBytes && !isUplinkFull || h.uploads.firstDuration == 0 && len(h.uploads.transfers) == 0
		if h.uploads.sentDirectly && cheap && !h.isTransferring(endpoint) {
			h.offerInput(endpoint, upload.StartOnAccept)
		}
	}
	// The lost worker may be the relay, whose silence the transfer would notice only after its stall timeout.
	if isWorkerLost && h.mayBypassRelay() {
		h.uploadDirectly()
	}
}

// mayBypassRelay reports whether offers to all replicas cost little: the uplink is fast, or nothing shows
// that it is slow. A replica that holds the input takes no bytes.
func (h *Handle) mayBypassRelay() bool {
	mayBeFast := h.load.confirmedBytes == 0 && !h.device.getUplink().isRateMeasured()
	return h.hasInput() && (h.hasFastUplink() || mayBeFast)
}

// lacksTimeForCopies reports whether record.VoteQuorum copies of the pending inputs, which probably have the same
// relay, would take more than half of the time that the job has left.
func (h *Handle) lacksTimeForCopies() bool {
	uplink := h.device.getUplink()
	return len(h.input) > maxHedgedInputBytes && uplink.isRateMeasured() &&
		float64(record.VoteQuorum*max(uplink.sumInputBytes(), len(h.input))) > uplink.rate.getBytesPerSecond()*(h.uploads.dueAt-h.device.shard.now).Seconds()/2
}

// uploadDirectly sends the input to the replicas, the first time that it is called. On a slow uplink one
// replica gets it first, from which the others pull it.
func (h *Handle) uploadDirectly() {
	if h.uploads.sentDirectly {
		return
	}
	h.uploads.sentDirectly = true
	h.setDirectBytes(len(h.input))
	mode := upload.StartOnAccept
	if h.ack.Record.Relay == nil || !h.usesRelay() {
		mode = upload.StartOnCredit // No replica can have the input yet.
	}
	h.uploads.isSerial = !h.device.shard.client.options.DirectUpload && h.lacksTimeForCopies()
	for index, known := range h.listReplicas() {
		if !h.isTransferring(known.endpoint) {
			h.offerInput(known.endpoint, mode)
		}
		if h.uploads.isSerial {
			h.uploads.replicas[index].offeredInRound, h.uploads.reoffering = true, true
			if relay := h.ack.Record.Relay; relay == nil || known.endpoint != *relay {
				return
			}
		}
	}
}

func (h *Handle) setDirectBytes(byteCount int) {
	h.device.getUplink().directBytes += byteCount - h.uploads.directBytes
	h.uploads.directBytes = byteCount
}

func (h *Handle) isTransferring(endpoint record.Endpoint) bool {
	return slices.ContainsFunc(h.uploads.transfers, func(active *transfer) bool { return active.endpoint == endpoint })
}

// getTransferTime returns the age of active since the uplink was last congested, less
// the round trips before a worker can confirm a byte.
func (h *Handle) getTransferTime(active *transfer) time.Duration {
	s := h.device.shard
	return s.now - active.timedSince - (coldRoundTrips+1)*s.client.roundTrip.get()
}

// isStreamingToRelay reports whether a large input is on its way to the relay, fast enough for the
// deadline, and no other worker has it. Then the outcome is not overdue, and a second transfer would take half of the uplink.
func (h *Handle) isStreamingToRelay() bool {
	return len(h.input) > maxHedgedInputBytes && h.uploads.firstDuration == 0 && slices.ContainsFunc(h.uploads.transfers, func(active *transfer) bool {
		if h.device.getUplink().isCongested(&h.load) {
			active.timedSince = h.device.shard.now
		}
		extraTime := (maxRelayTransferTime - maxFirstTransferTime) / time.Duration(len(h.input)) * time.Duration(active.receivedBytes)
		return active.toRelay && h.getTransferTime(active) < maxFirstTransferTime+extraTime
	})
}

// isLimitedByUplink reports whether active, the first copy at a replica, is not late and about as fast as the best earlier
// transfer, so that a second copy would only delay it. An input that has ever fit three times does not qualify.
func (h *Handle) isLimitedByUplink(active *transfer) bool {
	state, uplink := &h.uploads, h.device.getUplink()
	if !state.isSerial || active.toRelay || uplink.transferBytesPerSecond == 0 || float64(len(h.input)) <= uplink.maxBytesPerSecond*maxFirstTransferTime.Seconds() {
		return false
	}
	bytesPerSecond := float64(active.receivedBytes) / h.getTransferTime(active).Seconds()
	return lateFactor*bytesPerSecond > uplink.transferBytesPerSecond && bytesPerSecond*(state.dueAt-h.device.shard.now).Seconds() > float64(len(h.input)-active.receivedBytes)
}

// recordTransferRate takes the first confirmed transfer of the job, if neither a parallel copy nor a Byzantine replica can have slowed it.
// A short transfer may measure the round trip instead of the uplink, so it can only raise the rate of a long one.
func (h *Handle) recordTransferRate(finished *transfer) {
	state, uplink := &h.uploads, h.device.getUplink()
	if uplink.transferBytesPerSecond == 0 && state.firstDuration < maxFirstTransferTime {
		return
	}
	if (finished.toRelay || finished == state.onlyCopy) && !finished.isResumed && len(state.transfers) == 0 && h.load.position != 0 && uplink.isRateMeasured() {
		uplink.transferBytesPerSecond = max(uplink.transferBytesPerSecond, float64(len(h.input))/state.firstDuration.Seconds())
	}
}

// startReoffers begins a round in which each replica that may lack the input gets one offer.
func (h *Handle) startReoffers() {
	h.uploads.firstReofferAt = cmp.Or(h.uploads.firstReofferAt, h.device.shard.now)
	if !h.uploads.reoffering {
		for index := range h.listReplicas() {
			h.uploads.replicas[index].offeredInRound = false
		}
	}
	h.uploads.reoffering = h.hasInput()
	h.offerToNextReplica()
}

// offerToNextReplica keeps to one transfer at a time, unless that one takes so long that its worker
// may be stalling on purpose.
func (h *Handle) offerToNextReplica() {
	state := &h.uploads
	if !state.reoffering || slices.Contains(state.transfers, state.onlyCopy) {
		return
	}
	stallTimeout := max(overdueInterval, 2*state.firstDuration)
	if state.firstDuration == 0 {
		stallTimeout = maxFirstTransferTime
	}
	if h.isStreamingToRelay() || slices.ContainsFunc(state.transfers, func(active *transfer) bool {
		return h.getTransferTime(active) < stallTimeout || h.isLimitedByUplink(active)
	}) {
		return
	}
	if state.raceLostAt != 0 && len(state.transfers) > 0 && h.device.shard.now-state.raceLostAt < stallTimeout {
		return
	}
	for index := range state.replicas {
		known := &state.replicas[index]
		if !known.offeredInRound && !known.holdsInput && known.transferCount < maxTransfers && !h.isTransferring(known.endpoint) {
			known.offeredInRound = true
			h.offerInput(known.endpoint, upload.StartOnAccept)
			return
		}
	}
	state.reoffering = false
}

// offerInput starts a transfer to an element of listReplicas. One to the relay resumes the previous one.
func (h *Handle) offerInput(endpoint record.Endpoint, mode upload.StartMode) {
	toRelay := h.needsRelay() && endpoint == *h.ack.Record.Relay
	if toRelay {
		mode = upload.StartAtOffset
	}
	h.startTransfer(endpoint, toRelay, mode)
}

func (h *Handle) startTransfer(endpoint record.Endpoint, toRelay bool, mode upload.StartMode) {
	s := h.device.shard
	started := &transfer{
		endpoint: endpoint, toRelay: toRelay, startedAt: s.now, timedSince: s.now,
		streaming: len(h.input) <= upload.MaxInlineBytes, isResumed: mode == upload.StartAtOffset,
	}
	h.uploads.transfers, h.uploads.comparedAt = append(h.uploads.transfers, started), 0
	s.stats.Uploads++
	request := upload.Request{
		Worker: endpoint, RequestDigest: h.digest, Input: h.input, Consortium: s.client.manifest.ID(),
		DeviceKey: h.device.identity.Key, NoForward: !toRelay, Mode: mode,
	}
	if len(h.input) > upload.MaxInlineBytes {
		request.Progress = func(receivedBytes int) { h.recordProgress(started, receivedBytes) }
	}
	if toRelay && request.Progress != nil {
		request.OnAbandoned = h.resumeAbandonedUpload
	}
	started.running = s.client.uploader.Start(request, func(err error) { h.finishTransfer(started, err) })
	started.streaming = started.streaming || started.running.IsOnCredit()
	h.updateLoad(0)
}

// updateLoad tells the uplinkWindow of a change to the transfers, one of which has just moved movedBytes.
// Of concurrent transfers the slowest counts, since a Byzantine replica can confirm bytes that it never got.
func (h *Handle) updateLoad(movedBytes int) {
	confirmed, transferring := h.uploads.firstDuration != 0, len(h.uploads.transfers) > 0
	if confirmed && h.load.getPendingBytes() == 0 {
		return // Most re-offers move no bytes.
	}
	state := loadState{disputed: confirmed && transferring}
	if confirmed || transferring {
		state.confirmedBytes = h.load.inputBytes
	}
	for _, active := range h.uploads.transfers {
		state.confirmedBytes, state.streaming = min(state.confirmedBytes, active.receivedBytes), state.streaming || active.streaming
	}
	h.device.getUplink().updateLoad(&h.load, state, movedBytes)
}

func (h *Handle) recordProgress(active *transfer, receivedBytes int) {
	h.device.shard.lock()
	defer h.device.shard.unlock()
	if !slices.Contains(h.uploads.transfers, active) {
		return
	}
	// The last byte counts only with the worker's confirmation of the digest.
	movedBytes := max(0, min(receivedBytes, len(h.input)-1)-active.receivedBytes)
	isPrefix := active.isResumed && !active.streaming
	if active.streaming = active.streaming || receivedBytes < len(h.input); active.streaming {
		if active.receivedBytes += movedBytes; isPrefix {
			movedBytes = 0
		}
		h.updateLoad(movedBytes)
	}
	if active.toRelay && receivedBytes < len(h.input) && h.ack != nil {
		h.reviewRaces(active)
		h.reviewConnection(active)
	} else if !active.toRelay && receivedBytes < len(h.input) {
		h.reviewCopies()
	}
	h.emitEvent(Event{Kind: EventUpload, UploadedBytes: receivedBytes, InputBytes: len(h.input)})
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
		state.firstDuration, state.awaitingRelay = max(s.now-finished.startedAt, 1), false
		state.reoffering, state.isSerial = state.reoffering && !state.isSerial, false
		s.client.health.recordUpload(len(h.input), state.firstDuration, s.now)
		h.recordTransferRate(finished)
		if h.ack != nil {
			h.scheduleOutcomeTimeout()
		}
	}
	if err == nil && finished.streaming {
		h.updateLoad(len(h.input) - finished.receivedBytes)
	} else {
		h.updateLoad(0)
	}
	if finished.toRelay && err != nil {
		state.prefix.recordFailure(finished, err)
	}
	if state.replicas != nil {
		h.updateReplica(finished, err)
	}
	if finished.toRelay {
		if state.relayHoldsInput = err == nil; err != nil {
			h.handleRelayFailure(finished, err)
		} else {
			state.firstReofferAt = 0 // Earlier re-offers do not show that the relay withholds inputs.
		}
	} else if err == nil && finished == state.pathProbe && !state.relayHoldsInput {
		h.bypassSlowRelay()
	}
	h.offerToNextReplica()
}

// updateReplica takes the result of finished. An interruption costs nothing at the relay, which keeps the received bytes.
func (h *Handle) updateReplica(finished *transfer, err error) {
	switch known := h.findReplica(finished.endpoint); {
	case known == nil:
	case err == nil:
		known.holdsInput = true
		if len(slices.DeleteFunc(slices.Clone(h.uploads.replicas), func(other replica) bool { return !other.holdsInput })) >= record.VoteQuorum {
			h.setDirectBytes(0)
		}
	case finished.toRelay && (errors.Is(err, upload.ErrStalled) || h.uploads.prefix.byteCount > 0):
	case h.isCostlyFailure(err):
		known.transferCount++
	}
}

// isCostlyFailure reports whether a transfer that ended with err counts toward maxTransfers. A small
// input stalls only after three times its time on the slowest uplink, which bounds what a liar can drain.
func (h *Handle) isCostlyFailure(err error) bool {
	if errors.Is(err, upload.ErrStalled) {
		return len(h.input) > upload.MaxInlineBytes && !errors.Is(err, upload.ErrNotConnected)
	}
	return !errors.Is(err, upload.ErrUnreachable) && !errors.Is(err, upload.ErrUnknownJob) && !errors.Is(err, upload.ErrNoRoom) && !errors.Is(err, upload.ErrReplaced)
}

func (h *Handle) handleRelayFailure(failed *transfer, err error) {
	if errors.Is(err, upload.ErrSuperseded) {
		h.setSuperseded(failed.running)
	}
	if h.ack != nil && errors.Is(err, upload.ErrSuperseded) {
		h.collection.dueAt = h.device.shard.now + maxFirstTransferTime // Another client continues the upload, and a re-offer would end that.
		return
	}
	isEarlyRejection := h.uploads.early != nil && (errors.Is(err, upload.ErrUnknownJob) || errors.Is(err, upload.ErrNoRoom))
	// If the relay has crashed, the dial after a reset fails within a round trip.
	isReset := errors.Is(err, upload.ErrUnreachable) && failed.receivedBytes > 0 && h.uploads.prefix.byteCount > 0 && h.ack != nil
	isRelayUsable := isEarlyRejection || isReset || errors.Is(err, upload.ErrReplaced)
	if !isRelayUsable {
		h.device.forgetHome(failed.endpoint)
	}
	if isEarlyRejection {
		h.discardUnconfirmed(failed)
	}
	if h.ack == nil {
		h.cancelUploads() // The ack starts the upload again.
		return
	}
	if h.uploads.early = nil; isRelayUsable {
		h.resumeAtRelay()
		return
	}
	if h.uploads.awaitingRelay {
		h.uploads.awaitingRelay = false
		h.scheduleOutcomeTimeout()
	}
	if h.uploadDirectly(); h.hasLongestPrefixAtRelay() {
		h.device.shard.scheduleDeadline(&h.deadline, redialInterval)
	}
}

// judgeRelay runs when the job's certificate arrives.
func (h *Handle) judgeRelay() {
	if s, state := h.device.shard, &h.uploads; state.relayHoldsInput && state.firstReofferAt != 0 {
		runEnd := state.firstReofferAt + time.Duration(h.request.CostMs)*time.Millisecond
		s.client.health.recordReoffer(h.device.id.Owner, s.now-runEnd, s.now)
	}
}

// endUploads frees the job's room on the uplink. A certificate shows that the whole input has moved, also
// if a replica never confirmed it.
func (h *Handle) endUploads(certified bool) {
	uplink := h.device.getUplink()
	if certified && h.load.streaming {
		uplink.updateLoad(&h.load, loadState{confirmedBytes: h.load.inputBytes}, h.load.inputBytes)
	}
	uplink.removeLoad(&h.load)
	uplink.expectsCopies = h.uploads.sentDirectly
	h.load.exempt = true
	canceled, firstDuration := h.uploads.transfers, h.uploads.firstDuration
	h.cancelTransfers()
	if h.result == nil {
		return // The job may still run, if the written bytes complete its input.
	}
	for _, active := range canceled {
		// The measured rate may be far too low on an uplink that carries the whole input within the queue time.
		if cmp.Or(firstDuration, h.device.shard.now-active.startedAt) > uplink.getQueueTime() {
			h.discardUnconfirmed(active)
		}
	}
}

// cancelUploads discards the job's upload progress.
func (h *Handle) cancelUploads() {
	canceled := h.uploads.transfers
	h.cancelTransfers()
	for _, active := range canceled {
		h.discardUnconfirmed(active)
	}
	h.updateLoad(0)
}

// discardUnconfirmed follows the cancellation or rejection of ended. It resets the connection if the bytes
// already written could occupy the uplink for longer than a new connection takes to set up.
func (h *Handle) discardUnconfirmed(ended *transfer) {
	uplink := h.device.getUplink()
	bytesPerSecond := max(uplink.rate.getBytesPerSecond(), float64(time.Second/upload.MaxTimePerByte))
	ended.running.DiscardUnconfirmed(int(bytesPerSecond * uplink.getQueueTime().Seconds()))
}

func (h *Handle) cancelTransfers() {
	for _, active := range h.uploads.transfers {
		active.running.Cancel()
	}
	h.setSuperseded(nil)
	h.setDirectBytes(0)
	h.uploads = uploadState{}
}
