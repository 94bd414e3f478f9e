package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/sender"
	"github.com/kaldmark-port/tallyport/record"
)

// This file gives a device's jobs to the sender.Sender of its owner, and performs that one's effects. Its methods are called with the
// shard's mutex held, unless they take it.

// relayPool is a shard's Sender for one owner.
type relayPool struct {
	*sender.Sender
	shard    *shard
	owner    record.Owner
	deadline deadline
	// seed keeps the seats' list the same in each discovery, so that devices can stay at their relays.
	seed uint32
	// hasReachedSeat describes the last discovery.
	hasReachedSeat bool
}

// relayState is a device's use of its relays.
type relayState struct {
	sender.Device
	// submittedCount is how many of the unacked jobs the Sender has.
	submittedCount int
	// authorizedLinks are the last links on which relays have taken a request of the device, newest first.
	authorizedLinks [sender.MaxDeviceLinks]*sender.Link
	// stored is the first relay of the directory's file, or zero.
	stored record.Endpoint
	// storedListTime is the pool's GetListTime as of the last storeRelays. lastStore is closed once that has written the file.
	storedListTime time.Duration
	lastStore      chan struct{}
	// current is the relay that has last taken a request on a new link, or zero.
	current record.Endpoint
	// loggedSequence is the highest head that startHeadLookup has found.
	loggedSequence uint64
	nextLookupAt   time.Duration
}

func (d *Device) getRelayPool() *relayPool {
	s, owner := d.shard, d.id.Owner
	if s.relayPools[owner] == nil {
		pool := &relayPool{Sender: sender.New(rand.Uint64()), shard: s, owner: owner, seed: rand.Uint32()}
		pool.deadline.target, s.relayPools[owner] = pool, pool
	}
	return s.relayPools[owner]
}

// getSenderTime is never zero, which a Sender takes for an unset time.
func (s *shard) getSenderTime() time.Duration { return s.now + 1 }

func (d *Device) hasRelays() bool {
	return !d.shard.client.options.DirectUpload && d.getRelayPool().CheckRelays(d.shard.getSenderTime())
}

// prefersRelay is also true while the relays fail, if the input of h might miss its deadline at the seats.
func (h *Handle) prefersRelay() bool {
	d := h.device
	return d.hasRelays() || !d.shard.client.options.DirectUpload && d.getRelayPool().RequiresRelay(d.shard.getSenderTime(), len(h.input))
}

// mayRelay is false for a request that must take its sequence without its input, or that only the seats can answer.
func (h *Handle) mayRelay() bool {
	return h.hasInput() && !h.needsSeat && h.request.JobID.Sequence > h.device.relay.loggedSequence
}

// submitToRelay hands the Sender further jobs, and stops before one that needs a seat. That goes there once it is the oldest.
func (d *Device) submitToRelay() {
	s := d.shard
	for state := &d.relay; state.submittedCount < min(len(d.unacked), 2*sender.MaxUnackedJobs); state.submittedCount++ {
		h := d.unacked[state.submittedCount]
		if h.ack != nil || h.ended {
			continue
		} else if !h.mayRelay() {
			break
		}
		s.cancelWatches(h)
		h.relayed = &sender.Job{Value: h, InputBytes: len(h.input), Cost: h.computeCost()}
		if state.Value = d; h.resumed {
			h.relayed.PartlyUploadedTo = state.stored
		}
		d.getRelayPool().Submit(s.getSenderTime(), &state.Device, h.relayed)
	}
	if d.relay.submittedCount == 0 {
		d.restartSending()
	}
}

// withdrawFromRelay takes the unacked jobs back from the Sender.
func (d *Device) withdrawFromRelay() {
	if d.relay.submittedCount == 0 {
		return
	}
	d.getRelayPool().Withdraw(d.shard.getSenderTime(), &d.relay.Device)
	for _, h := range d.unacked {
		if h.ack == nil {
			h.relayed = nil
		}
	}
	d.relay.submittedCount = 0
}

func (h *Handle) finishRelayedJob() {
	if h.relayed != nil {
		h.device.getRelayPool().Finish(h.device.shard.getSenderTime(), h.relayed)
		h.relayed = nil
	}
}

// findHandle returns nil unless the handle of j, which may be nil, still has that job.
func findHandle(j *sender.Job) *Handle {
	if j != nil && j.Value.(*Handle).relayed == j {
		return j.Value.(*Handle)
	}
	return nil
}

// performEffects precedes each release of the shard's mutex.
func (p *relayPool) performEffects() {
	s := p.shard
	for effect := p.TakeEffect(); effect != nil; effect = p.TakeEffect() {
		switch effect := effect.(type) {
		case sender.Discover:
			s.startGoroutine(p.discoverRelays)
		case sender.MeasureUplink:
			s.startGoroutine(func() { p.measureUplink(effect.InputBytes) })
		case sender.Connect:
			p.connectLink(effect.Link)
		case sender.Disconnect:
			if getRelayLink(effect.Link).cancel(); effect.HasFailed {
				s.stats.RelayFailovers++
			}
		case sender.Ping:
			getRelayLink(effect.Link).queueMessage(relayMessage{kind: relayprotocol.DevicePing})
		case sender.Cancel:
			getRelayLink(effect.Link).queueMessage(relayMessage{kind: relayprotocol.DeviceCancel, tag: effect.Tag})
		case sender.Proceed:
			getRelayLink(effect.Link).queueMessage(relayMessage{kind: relayprotocol.DeviceProceed, tag: effect.Tag})
		case sender.SendRequest:
			if h := findHandle(effect.Job); h != nil {
				h.sendToRelay(effect)
			}
		case sender.SendInput:
			if h := findHandle(effect.Job); h != nil {
				s.stats.Uploads++
				getRelayLink(effect.Link).queueInput(effect.Tag, h.digest, h.input, effect.IsResumed)
			}
		case sender.UseSeats:
			effect.Device.Value.(*Device).leaveRelays()
		case sender.Escalate:
			if h := findHandle(effect.Job); h != nil {
				h.escalateToSeats()
			}
		}
	}
	// An early timer costs less than moving it for each job.
	if dueAt := p.GetNextDeadline(); dueAt != 0 && (p.deadline.at == 0 || dueAt < p.deadline.at) {
		s.scheduleDeadline(&p.deadline, max(dueAt-s.now, 1))
	}
}

func (p *relayPool) handleDeadline() {
	p.reportArrivals()
	p.HandleDeadlines(p.shard.getSenderTime())
}

// reportArrivals tells the Sender of the frames that are still being read or verified.
func (p *relayPool) reportArrivals() {
	for _, link := range p.ListLinks() {
		if l, isDialed := link.Value.(*relayLink); isDialed && l.takeArrival() {
			p.HandleHeard(p.shard.getSenderTime(), link)
		}
	}
}

// isEpochCurrent reports whether the client has open connections to relays, and knows the epoch of each. A relay announces every amendment.
// It takes the shards' mutexes.
func (c *Client) isEpochCurrent() (isStated bool) {
	var newest uint32
	for _, s := range c.shards {
		s.mutex.Lock()
		for _, pool := range s.relayPools {
			for _, link := range pool.listLinks() {
				if l, isDialed := link.Value.(*relayLink); isDialed && l.statedEpoch != nil {
					isStated, newest = true, max(newest, *l.statedEpoch)
				}
			}
		}
		s.mutex.Unlock()
	}
	return isStated && newest <= c.GetManifest().Epoch
}

// listLinks accepts a nil pool.
func (p *relayPool) listLinks() []*sender.Link {
	if p == nil {
		return nil
	}
	return p.ListLinks()
}

// discoverRelays takes the mutex.
func (p *relayPool) discoverRelays() {
	relays, err := p.shard.client.fetchRelays(p.owner, p.seed)
	p.shard.lock()
	defer p.shard.unlock()
	p.reportArrivals()
	if p.hasReachedSeat = err == nil || errors.Is(err, errNoRelayList); err != nil && p.hasReachedSeat {
		for _, waiting := range p.ListWaitingDevices() {
			waiting.Value.(*Device).startHeadLookup()
		}
	}
	p.HandleDiscovery(p.shard.getSenderTime(), relays, err == nil)
}

// measureUplink takes the mutex.
func (p *relayPool) measureUplink(inputBytes int) {
	isSufficient := p.shard.client.checkUplinkRate(p.owner, inputBytes)
	p.shard.lock()
	defer p.shard.unlock()
	p.HandleMeasurement(p.shard.getSenderTime(), isSufficient)
}

func (h *Handle) sendToRelay(effect sender.SendRequest) {
	d := h.device
	h.recordStep(jobtrace.RequestSent)
	message := relayMessage{kind: relayprotocol.DeviceResubmit, tag: effect.Tag, device: d, subject: subject{h.request, h.digest}, isAhead: effect.IsAhead}
	if message.needsAuthorization = !slices.Contains(d.relay.authorizedLinks[:], effect.Link); !effect.IsAcked {
		message.kind = relayprotocol.DeviceSubmit
		h.recordSubmission()
	}
	getRelayLink(effect.Link).queueMessage(message)
}

// leaveRelays follows sender.UseSeats. The device may have restarted since.
func (d *Device) leaveRelays() {
	if d.state != stateRelaying || len(d.unacked) == 0 {
		return
	}
	if len(d.getRelayPool().ListRelays()) > 0 {
		d.shard.stats.RelayFailovers++
	}
	d.unacked[0].needsSeat = d.unacked[0].prefersRelay()
	d.restartSending()
}

// escalateToSeats starts the wait that an ack from a seat starts. If a relay has the input, the offers wait until the outcome is overdue.
func (h *Handle) escalateToSeats() {
	if h.uploads.isDelivered = h.relayed.IsDelivered(); !h.uploads.isDelivered {
		h.startOffers()
	}
	h.overdueCount++
	h.collectElsewhere()
	h.device.shard.scheduleDeadline(&h.deadline, overdueInterval)
}

// recordRelayProgress takes the bytes that the job's relay has confirmed on link.
func (h *Handle) recordRelayProgress(link *sender.Link, confirmedBytes int) {
	d := h.device
	if links := d.relay.authorizedLinks[:]; !slices.Contains(links, link) {
		copy(links[1:], links)
		links[0], d.relay.current = link, link.Relay
		d.storeRelays()
	}
	if d.getRelayPool().HandleProgress(d.shard.getSenderTime(), h.relayed, confirmedBytes) && len(h.input) > sender.MaxInlineBytes {
		h.emitEvent(Event{Kind: EventUpload, UploadedBytes: confirmedBytes, InputBytes: len(h.input)})
	}
}

// mayTrustRelay reports whether the job can rely on the checkpoint of a verified proof. Only seats can vouch for other ones.
func (h *Handle) mayTrustRelay(checkpoint *record.Checkpoint) bool {
	return checkpoint != nil && (checkpoint.Epoch >= h.firstEpoch || h.resumed) && !epochs.IsForgeable(h.device.shard.client.GetManifest(), checkpoint)
}

// applyRelayAnswer takes a verified answer.
func (h *Handle) applyRelayAnswer(answer *deviceprotocol.Answer) {
	d, s := h.device, h.device.shard
	pool, now := d.getRelayPool(), s.getSenderTime()
	switch isProven := h.mayTrustRelay(answer.GetCheckpoint()); {
	case answer.Kind == deviceprotocol.AnswerAck && h.ack != nil:
	case answer.Kind == deviceprotocol.AnswerAck && isProven:
		h.acceptRelayedAck(answer.Ack)
	case answer.Kind == deviceprotocol.AnswerExtension && isProven && h.ack != nil:
		h.addReplicas(answer.Extension)
	case answer.Kind == deviceprotocol.AnswerOutcome && isProven && h.ack != nil:
		pool.HandleOutcome(now, h.relayed)
		h.endJob(newResult(answer.Certificate), nil)
	case answer.Kind == deviceprotocol.AnswerRelay:
		for _, relay := range s.client.filterRelays(d.id.Owner, []record.Endpoint{*answer.Relay}) {
			s.stats.RelayMoves++
			pool.HandleMove(now, h.relayed, relay)
		}
	case answer.Kind == deviceprotocol.AnswerRefused:
		h.handleRelayRefusal(sanitizeText(answer.Reason), min(time.Duration(answer.RetryAfterMs)*time.Millisecond, maxRetryAfter))
	case answer.Kind == deviceprotocol.AnswerGap && !h.hasGapAtRelay:
		h.hasGapAtRelay = true // It may follow the refusal of a predecessor that is in the log by now.
		pool.HandleRefusal(now, h.relayed, 0)
	default:
		pool.HandleDenial(now, h.relayed)
	}
	if d.relay.storedListTime != pool.GetListTime() {
		d.storeRelays()
	}
}

func (h *Handle) handleRelayRefusal(reason string, retryAfter time.Duration) {
	d := h.device
	if d.getRelayPool().HandleRefusal(d.shard.getSenderTime(), h.relayed, retryAfter); h.ack != nil {
		return
	}
	d.shard.stats.Refusals++
	if d.lastRefusal = (&hint{reason: reason, retryAfter: max(retryAfter, minRetryDelay)}); h == d.unacked[0] {
		d.reportRefusal()
	} else {
		h.reportRefusal()
	}
}

func (h *Handle) acceptRelayedAck(ack *record.Ack) {
	d, s := h.device, h.device.shard
	s.stats.RelayedAcks++
	d.getRelayPool().ReviewAck(s.getSenderTime(), h.relayed, ack.Record)
	d.getRelayPool().HandleAck(s.getSenderTime(), h.relayed)
	d.recordAck(h, ack)
}

// restoreRelays takes those of an earlier process, whose addresses an amendment may have excluded since. It takes the mutex.
func (d *Device) restoreRelays(relays []record.Endpoint, age time.Duration) {
	d.shard.lock()
	defer d.shard.unlock()
	if relays = d.shard.client.filterRelays(d.id.Owner, relays); len(relays) > 0 {
		d.relay.stored = relays[0]
		d.getRelayPool().RestoreRelays(relays, d.shard.getSenderTime()-age)
	}
}

// storeRelays keeps the pool's relays, with the current one first, for the next process of the device's directory.
func (d *Device) storeRelays() {
	if d.directory == nil {
		return
	}
	pool, state := d.getRelayPool(), &d.relay
	relays := relayprotocol.SelectRelays(pool.ListRelays(), uint32(max(slices.Index(pool.ListRelays(), state.current), 0)))
	listedAt, earlierStore, done := time.Now().Add(pool.GetListTime()-d.shard.getSenderTime()), state.lastStore, make(chan struct{})
	state.storedListTime, state.lastStore = pool.GetListTime(), done
	d.shard.startGoroutine(func() {
		defer close(done)
		if earlierStore != nil {
			<-earlierStore
		}
		d.directory.saveRelays(relays, listedAt)
	})
}
