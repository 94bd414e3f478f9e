package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes a device's jobs through its relay. After anything but an ack, an extension, a refusal,
// an outcome or another relay's address, the device continues at the seats. Its methods are called with the shard's mutex held.

const (
	// A device has at most maxRelayedJobs without an ack, and sends no further one while their inputs have maxRelayedBytes.
	maxRelayedJobs  = 256
	maxRelayedBytes = upload.CreditBytes
	// relayAckTimeout, plus the round trip, runs from the relay's confirmation of the input. It lets the relay replace two seats.
	relayAckTimeout = 500 * time.Millisecond
	// relayRetryDelay, with jitter, is how long a device stays at the seats.
	relayRetryDelay = time.Second
)

// finalRefusals are the reasons with which a relay passes on what only the seats can resolve.
var finalRefusals = []string{"the seats did not take the request", "the job has ended", "the device's key was replaced"}

// relayRoute is a device's use of its relay.
type relayRoute struct {
	// link is nil unless the state is stateRelaying. It has the first sentCount unacked requests, with sentBytes of input.
	link                 *relayLink
	sentCount, sentBytes int
	retryAt              time.Duration
	// isRefused is true during the wait for a retry-after.
	isRefused bool
}

// relayedJob is a job's subscription at a relay.
type relayedJob struct {
	// link is nil if there is none.
	link         *relayLink
	tag          uint32
	transfer     *upload.Transfer
	hasDelivered bool
}

// mayRelay is false for a request that may be in the log, and so may have its input at other workers.
func (h *Handle) mayRelay() bool {
	return !h.hasReachedSeat && !h.resumed && h.hasInput() && h.ack == nil && !h.ended
}

// relayPool is what a shard knows of one owner's relays.
type relayPool struct {
	relays []record.Endpoint
	// waiting is not empty while the seats are asked. They are not asked again before retryAt.
	waiting []*Device
	retryAt time.Duration
	// isEmpty is true if they listed none. Devices then do not wait for the next answer.
	isEmpty bool
}

// startRelaying reports whether the unacked requests go to a relay. The processes that share a directory upload
// each other's inputs only through the seats.
func (d *Device) startRelaying() bool {
	s, pool := d.shard, &d.shard.relayPools[d.id.Owner]
	if s.client.options.DirectUpload || d.directory != nil || s.now < d.relay.retryAt || !d.unacked[0].mayRelay() {
		return false
	}
	if d.home.worker == nil && len(pool.relays) > 0 {
		d.home.worker = new(pool.relays[rand.N(len(pool.relays))])
	} else if pool.isEmpty {
		if s.now >= pool.retryAt {
			pool.retryAt = s.now + handshakeTimeout
			s.startGoroutine(func() { s.discoverRelays(d.id.Owner) })
		}
		return false
	}
	d.setSentCount(0)
	s.cancelDeadline(&d.deadline)
	if len(pool.relays) == 0 {
		if d.state, pool.waiting = stateDiscovering, append(pool.waiting, d); len(pool.waiting) == 1 {
			s.startGoroutine(func() { s.discoverRelays(d.id.Owner) })
		}
		return true
	}
	d.state, d.relay = stateRelaying, relayRoute{link: s.getRelayLink(*d.home.worker)}
	d.sendToRelay()
	return true
}

// discoverRelays takes the shard's mutex.
func (s *shard) discoverRelays(owner record.Owner) {
	relays, _ := s.client.fetchRelays(owner) // The seats' streams report the error.
	s.lock()
	defer s.unlock()
	waiting := s.relayPools[owner].waiting
	s.relayPools[owner] = relayPool{relays: relays, isEmpty: len(relays) == 0, retryAt: s.now + time.Minute}
	for _, d := range waiting {
		if d.state == stateDiscovering && len(d.unacked) > 0 {
			d.restartSending()
		}
	}
}

// waitAfterRefusal withdraws the unacked requests, which the relay gets again after the retry-after.
func (d *Device) waitAfterRefusal(answer *deviceprotocol.Answer) {
	for _, h := range d.unacked {
		if h.ack == nil {
			h.cancelRelayedJob()
		}
	}
	d.relay = relayRoute{link: d.relay.link, isRefused: true}
	d.lastRefusal = &hint{kind: answer.Kind, reason: sanitizeText(answer.Reason), retryAfter: min(time.Duration(answer.RetryAfterMs)*time.Millisecond, maxRetryAfter)}
	d.shard.stats.Refusals++
	d.reportRefusal()
	d.shard.scheduleDeadline(&d.deadline, addJitter(min(max(d.lastRefusal.retryAfter, minRetryDelay), maxRetryDelay*2/3)))
}

func (d *Device) handleRelayDeadline() {
	if !d.relay.isRefused {
		d.leaveRelay()
		return
	}
	d.relay = relayRoute{link: d.shard.getRelayLink(d.relay.link.endpoint)}
	d.sendToRelay()
}

// sendToRelay moves to a new home once the earlier relay has no request without an ack, which keeps the order.
func (d *Device) sendToRelay() {
	if d.relay.isRefused {
		return
	}
	if home := d.home.worker; home != nil && *home != d.relay.link.endpoint {
		if d.relay.sentCount > 0 {
			return
		}
		d.relay.link = d.shard.getRelayLink(*home)
	}
	for route := &d.relay; route.sentCount < min(len(d.unacked), maxRelayedJobs) && route.sentBytes < maxRelayedBytes; route.sentCount++ {
		h := d.unacked[route.sentCount]
		if h.ack != nil {
			route.sentBytes += int(h.request.InputBytes)
			continue
		} else if !h.mayRelay() {
			d.leaveRelay()
			return
		}
		route.sentBytes += len(h.input)
		h.firstSentAt = d.shard.now + 1
		h.recordStep(jobtrace.RequestSent)
		d.shard.stats.Submissions++
		d.shard.stats.Uploads++
		route.link.addJob(h)
	}
}

func (r *relayRoute) removeOldest(h *Handle) {
	if r.sentCount > 0 {
		r.sentCount, r.sentBytes = r.sentCount-1, r.sentBytes-int(h.request.InputBytes)
	}
}

// advanceRelaying follows the removal of the oldest unacked requests.
func (d *Device) advanceRelaying() {
	if d.shard.cancelDeadline(&d.deadline); len(d.unacked) == 0 {
		d.state, d.relay, d.unacked = stateSending, relayRoute{}, nil
		return
	}
	d.relay.isRefused = false
	d.awaitRelayAck()
	d.sendToRelay()
}

// awaitRelayAck starts the timeout once the relay has the oldest request's input. Until then the transfer has its own.
func (d *Device) awaitRelayAck() {
	if d.state == stateRelaying && d.deadline.position == 0 && d.unacked[0].relayed.hasDelivered {
		d.shard.scheduleDeadline(&d.deadline, relayAckTimeout+d.shard.client.roundTrip.get())
	}
}

// leaveRelay sends the unacked requests to the seats.
func (d *Device) leaveRelay() {
	if d.state != stateRelaying {
		return
	}
	for _, h := range d.unacked {
		if h.ack == nil {
			h.cancelRelayedJob()
		}
	}
	d.shard.stats.RelayFailovers++
	d.state, d.relay = stateSending, relayRoute{retryAt: d.shard.now + addJitter(relayRetryDelay)}
	d.shard.cancelDeadline(&d.deadline)
	d.restartSending()
}

func (h *Handle) cancelRelayedJob() {
	if job := h.relayed; job.link != nil {
		h.forgetRelayedJob()
		job.link.queueMessage(relayMessage{tag: job.tag})
	}
}

func (h *Handle) forgetRelayedJob() {
	if h.relayed.transfer != nil {
		h.relayed.transfer.Cancel()
	}
	delete(h.relayed.link.jobs, h.relayed.tag)
	h.relayed = relayedJob{}
}

// handleRelayLoss follows the end of the job's subscription without an outcome.
func (h *Handle) handleRelayLoss() {
	if h.cancelRelayedJob(); h.ack == nil {
		h.device.leaveRelay()
	} else if !h.ended && h.listWatchedSeats() == 0 {
		h.collectElsewhere()
	}
}

// applyRelayAnswer takes a verified answer. Only seats can vouch for a proof from an earlier epoch.
func (h *Handle) applyRelayAnswer(answer *deviceprotocol.Answer) {
	checkpoint := answer.GetCheckpoint()
	switch isCurrent := checkpoint != nil && checkpoint.Epoch == h.device.shard.client.GetManifest().Epoch; {
	case isCurrent && answer.Kind == deviceprotocol.AnswerAck && h.ack == nil:
		h.acceptRelayedAck(answer.Ack)
	case isCurrent && answer.Kind == deviceprotocol.AnswerExtension && h.ack != nil:
		h.addReplicas(answer.Extension)
	case isCurrent && answer.Kind == deviceprotocol.AnswerOutcome && h.ack != nil:
		h.forgetRelayedJob()
		h.recordOutcomeDelay(answer.Certificate)
		h.endJob(newResult(answer.Certificate), nil)
	case answer.Kind == deviceprotocol.AnswerRelay && h.device.findManifest().Owners[h.device.id.Owner].ValidateWorkerAddress(answer.Relay.Address) == nil:
		h.device.home.worker = answer.Relay
		h.device.shard.getRelayLink(*answer.Relay).startSending()
		h.device.shard.stats.RelayMoves++
	case answer.Kind == deviceprotocol.AnswerRefused && h.ack == nil && h.device.state == stateRelaying && !slices.Contains(finalRefusals, answer.Reason):
		h.device.waitAfterRefusal(answer)
	default:
		h.handleRelayLoss()
	}
}

// acceptRelayedAck starts no upload if the log has named the relay, which then holds the input.
func (h *Handle) acceptRelayedAck(ack *record.Ack) {
	d, s := h.device, h.device.shard
	if relay := ack.Record.Relay; relay != nil && *relay == h.relayed.link.endpoint {
		h.uploads.relayHoldsInput, h.uploads.firstDuration, h.hasRelay = true, max(s.now-h.firstSentAt, 1), true
		h.load.exempt = true
	}
	s.stats.Acks++
	s.stats.RelayedAcks++
	d.head.raiseTo(head{h.request.JobID.Sequence, h.digest})
	if h.acceptAck(ack); h == d.unacked[0] {
		d.advanceOutbox()
	}
}
