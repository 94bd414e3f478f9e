package sender

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file chooses a device's relay, and decides when there is none.
//
// Relays that fail may only show that the uplink is down. So the devices turn to the seats only if the seats list no relay, if the
// listed ones fail between two answers of the seats, or if several in a row hold requests without an answer.

const (
	// avoidanceTimeout is how long a relay that has failed gets no further device.
	avoidanceTimeout = 10 * time.Second
	// After maxFailedRelays in a row, the list is probably stale.
	maxFailedRelays = 3
	// The time between two discoveries doubles from minDiscoveryDelay while they fail, and from minBypassDuration while they find no
	// usable relay.
	minDiscoveryDelay = 100 * time.Millisecond
	maxDiscoveryDelay = 2 * time.Second
	minBypassDuration = time.Second
	maxBypassDuration = time.Minute
)

// directory is what a Sender knows about the owner's relays.
type directory struct {
	relays []record.Endpoint
	// preferred is the relay of the next device that needs one, or zero.
	preferred    record.Endpoint
	avoidedUntil map[record.Endpoint]time.Duration
	// failureCount counts the relays that have failed since any progress or discovery. stallCount counts those that have held or
	// forged a proof since the last ack or refusal.
	failureCount, stallCount int

	// waiting holds the devices that need the result of a discovery. askedAt is 0 unless one runs.
	waiting        []*Device
	askedAt        time.Duration
	discoveryDelay time.Duration
	discoveryTimer timer
	// isOnTrial is true from a discovery until a relay makes progress.
	isOnTrial bool

	// isBypassed is true while the devices use the seats. From nextTrialAt on, the next job starts a discovery beside that.
	isBypassed bool
	// isListEmpty is true if the last discovery found no relay. One that still greets is then revoked.
	isListEmpty                 bool
	nextTrialAt, bypassDuration time.Duration
}

// CheckRelays reports false while every device must use the seats. Now and then it looks for a relay meanwhile.
func (s *Sender) CheckRelays(now time.Duration) bool {
	if s.now = now; s.isBypassed && now >= s.nextTrialAt {
		s.nextTrialAt = now + s.bypassDuration
		s.startDiscovery()
	}
	return !s.isBypassed
}

// ListRelays returns the known relays. The caller must not modify the result.
func (s *Sender) ListRelays() []record.Endpoint { return s.relays }

// SetRelays retains the relays that a relay has listed, unless there are none.
func (s *Sender) SetRelays(relays []record.Endpoint) {
	if len(relays) > 0 {
		s.relays = relays
	}
}

// RestoreRelays retains the relays of an earlier process, unless the Sender knows others. The first one gets the next device.
func (s *Sender) RestoreRelays(relays []record.Endpoint) {
	if len(s.relays) == 0 && len(relays) > 0 {
		s.relays, s.preferred = relays, relays[0]
	}
}

func (s *Sender) isUsable(relay record.Endpoint) bool {
	return s.now >= s.avoidedUntil[relay] && !s.isSuspect(relay)
}

// recordFailure reports false if relay is avoided already, as after its failure for another device.
func (s *Sender) recordFailure(relay record.Endpoint) (isNew bool) {
	if s.avoidedUntil == nil || len(s.avoidedUntil) > 2*len(s.relays) {
		s.avoidedUntil = map[record.Endpoint]time.Duration{}
	}
	if isNew = s.now >= s.avoidedUntil[relay]; isNew {
		s.failureCount++
	}
	s.avoidedUntil[relay] = s.now + avoidanceTimeout
	return isNew
}

// chooseRelay returns a random usable relay that is not excluded.
func (s *Sender) chooseRelay(excluded ...record.Endpoint) (_ record.Endpoint, isFound bool) {
	usable := slices.DeleteFunc(slices.Clone(s.relays), func(relay record.Endpoint) bool { return slices.Contains(excluded, relay) || !s.isUsable(relay) })
	if len(usable) == 0 {
		return record.Endpoint{}, false
	}
	return usable[s.random.IntN(len(usable))], true
}

// assignLink reports whether d has got a link. Otherwise it waits for a discovery, or has gone to the seats.
func (s *Sender) assignLink(d *Device) bool {
	if s.stallCount >= maxFailedRelays {
		s.startBypass()
	}
	if !s.CheckRelays(s.now) {
		s.useSeats(d)
		return false
	}
	relay, isFound := s.chooseRelay()
	if !isFound || d.awaitsRelays || s.failureCount >= maxFailedRelays || s.awaitsPrefixRelay(d) {
		if len(d.unacked) > 0 && !d.awaitsRelays {
			d.awaitsRelays, s.waiting = true, append(s.waiting, d)
			s.startDiscovery()
		}
		return false
	}
	candidates := append(d.listSpareRelays(), s.preferred)
	if len(d.unacked) > 0 {
		candidates = append(candidates, d.unacked[0].PartlyUploadedTo)
	}
	for _, candidate := range candidates {
		if slices.Contains(s.relays, candidate) && s.isUsable(candidate) {
			relay = candidate
		}
	}
	s.preferred = record.Endpoint{}
	s.setLink(d, s.getLink(relay))
	return true
}

// awaitsPrefixRelay is true once after a relay with much of d's oldest input has failed. A discovery then shows that the uplink works,
// and that relay gets another try.
func (s *Sender) awaitsPrefixRelay(d *Device) bool {
	if len(d.unacked) == 0 {
		return false
	}
	j := d.unacked[0]
	isAwaited := j.hasLongPrefix() && !j.hasAwaitedRelay && !s.isUsable(j.PartlyUploadedTo)
	j.hasAwaitedRelay = j.hasAwaitedRelay || isAwaited
	return isAwaited
}

func (s *Sender) startDiscovery() {
	if s.askedAt == 0 && !s.discoveryTimer.isSet() {
		s.askedAt = s.now
		s.emit(Discover{})
	}
}

// handleTimer follows a discovery that has failed.
func (*directory) handleTimer(s *Sender) {
	if slices.ContainsFunc(s.waiting, func(d *Device) bool { return len(d.unacked) > 0 }) {
		s.startDiscovery()
	} else {
		s.releaseWaiting()
	}
}

// HandleDiscovery takes the result of Discover, and retains relays. hasAnswer is false if too few seats were reachable.
func (s *Sender) HandleDiscovery(now time.Duration, relays []record.Endpoint, hasAnswer bool) {
	askedAt := s.askedAt
	if s.now, s.askedAt = now, 0; !hasAnswer {
		s.isOnTrial, s.discoveryDelay = false, min(max(2*s.discoveryDelay, minDiscoveryDelay), maxDiscoveryDelay)
		s.timers.schedule(&s.discoveryTimer, now+s.addJitter(s.discoveryDelay))
		return
	}
	if s.relays, s.isListEmpty, s.discoveryDelay = relays, len(relays) == 0, 0; s.roundTrip.base == 0 {
		s.roundTrip.addSample(now, (now-askedAt)/dialRoundTrips)
	}
	wasBypassed := s.isBypassed
	hasFailed := s.isOnTrial && (s.failureCount > 0 || slices.ContainsFunc(s.links, func(l *Link) bool { return s.isOutrun(l, askedAt) }))
	s.forgiveRelays()
	if s.failureCount, s.isOnTrial = 0, true; s.isListEmpty || hasFailed || wasBypassed {
		s.startBypass()
	}
	s.failSuspects(askedAt, nil)
	if relay, isFound := s.chooseRelay(); isFound && wasBypassed {
		s.getLink(relay) // Its greeting ends the bypass.
	}
	s.releaseWaiting()
}

// forgiveRelays follows a discovery. The failures may have been the uplink's, so relays are tried again if no other is left, or
// if they have the prefix of an input.
func (s *Sender) forgiveRelays() {
	if _, isFound := s.chooseRelay(); !isFound {
		s.avoidedUntil = nil
	}
	for _, d := range s.waiting {
		if len(d.unacked) > 0 {
			delete(s.avoidedUntil, d.unacked[0].PartlyUploadedTo)
		}
	}
}

func (s *Sender) releaseWaiting() {
	waiting := s.waiting
	s.waiting = nil
	for _, d := range waiting {
		d.awaitsRelays = false
		s.advanceDevice(d)
	}
}

func (s *Sender) startBypass() {
	if s.now >= s.nextTrialAt+maxBypassDuration {
		s.bypassDuration = 0
	}
	s.bypassDuration = min(max(2*s.bypassDuration, minBypassDuration), maxBypassDuration)
	s.isBypassed, s.nextTrialAt, s.stallCount, s.failureCount = true, s.now+s.bypassDuration, 0, 0
}
