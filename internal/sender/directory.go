package sender

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file chooses a device's relay, and decides when there is none.
//
// Relays that fail may only show that the uplink is down. So the devices turn to the seats only if the seats list no relay, if the
// listed ones fail between two answers of the seats, or if several in a row hold requests without an answer, or say that they are unavailable.
//
// A relay may have been revoked, so only the seats' word renews the list. A relay's own list of siblings is as old as the one before it.

// MaxListAge is how long the seats' list of relays holds.
const MaxListAge = 30 * time.Minute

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
	// From listRefreshAge on, a request starts a discovery beside itself. From MaxListAge on, a device waits for that before it takes a relay.
	listRefreshAge = MaxListAge / 2
	// After a discovery that has failed, an old list serves new devices for expiredListGrace, and is next refreshed after listRefreshDelay.
	expiredListGrace = time.Second
	listRefreshDelay = time.Minute
)

// directory is what a Sender knows about the owner's relays.
type directory struct {
	relays []record.Endpoint
	// listedAt is when the seats were asked for relays, which may precede the time 0. isDoubted is true once a relay has acted as a revoked one would.
	listedAt  time.Duration
	isDoubted bool
	// failedDiscoveryAt is 0 unless the last discovery has failed.
	failedDiscoveryAt time.Duration
	// preferred is the relay of the next device that needs one, or zero.
	preferred    record.Endpoint
	avoidedUntil map[record.Endpoint]time.Duration
	// failureCount counts the relays that have failed since any progress or discovery. stallCount counts those that have held or
	// forged a proof since the last ack or refusal.
	failureCount, stallCount int
	// unavailableRelays holds the last ones that have said so since any ack.
	unavailableRelays []record.Endpoint

	// waiting holds the devices that need the result of a discovery. askedAt is 0 unless one runs.
	waiting        []*Device
	askedAt        time.Duration
	discoveryDelay time.Duration
	discoveryTimer timer
	// isOnTrial is true from a discovery until a relay makes progress, unless that has only refreshed the list.
	isOnTrial, isRefreshing bool

	// isBypassed is true while the devices use the seats. From nextTrialAt on, the next job starts a discovery beside that.
	isBypassed bool
	// isListEmpty is true if the last discovery found no relay. One that still greets is then revoked.
	isListEmpty                 bool
	nextTrialAt, bypassDuration time.Duration
}

// CheckRelays reports false while the devices must use the seats, unless RequiresRelay. Now and then it looks for a relay meanwhile.
func (s *Sender) CheckRelays(now time.Duration) bool {
	if s.now = now; s.isBypassed && now >= s.nextTrialAt {
		s.nextTrialAt = now + s.bypassDuration
		s.startDiscovery()
	}
	return !s.isBypassed
}

// ListRelays returns the known relays. The caller must not modify the result.
func (s *Sender) ListRelays() []record.Endpoint { return s.relays }

// SetRelays retains the siblings that the relay of l has listed, unless there are none.
func (s *Sender) SetRelays(l *Link, relays []record.Endpoint) {
	if len(relays) > 0 && !l.isUnlisted {
		s.relays = relays
	}
}

// RestoreRelays retains the relays of an earlier process, unless the Sender knows others. The first one gets the next device.
// listedAt is that process's result of GetListTime, on this Sender's clock.
func (s *Sender) RestoreRelays(relays []record.Endpoint, listedAt time.Duration) {
	if len(s.relays) == 0 && len(relays) > 0 {
		s.relays, s.preferred, s.listedAt = relays, relays[0], listedAt
	}
}

// GetListTime returns when the seats have last vouched for ListRelays. It is MaxListAge earlier while that is in doubt.
func (s *Sender) GetListTime() time.Duration {
	if s.isDoubted {
		return s.listedAt - MaxListAge
	}
	return s.listedAt
}

// ReviewAck precedes HandleAck. A revoked relay can submit a request at a seat, but the log then names another relay.
func (s *Sender) ReviewAck(now time.Duration, j *Job, assignment *record.Assignment) {
	if s.now = now; j.link != nil && (assignment.Relay == nil || assignment.Relay.TLSKey != j.link.Relay.TLSKey) {
		s.doubtRelays()
	}
}

// doubtRelays follows a job that its relay has had, and has not taken into the log.
func (s *Sender) doubtRelays() {
	s.isDoubted = true
	s.refreshList()
}

func (s *Sender) refreshList() {
	if s.now-s.GetListTime() >= listRefreshAge && (s.failedDiscoveryAt == 0 || s.now-s.failedDiscoveryAt >= listRefreshDelay) {
		s.isRefreshing = s.isRefreshing || s.askedAt == 0
		s.startDiscovery()
	}
}

// isListExpired is false just after a discovery has failed, since a device that reaches no seat must still use its relays.
func (s *Sender) isListExpired() bool {
	return s.now-s.listedAt >= MaxListAge && (s.failedDiscoveryAt == 0 || s.now-s.failedDiscoveryAt >= expiredListGrace)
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
		s.startBypass(minBypassDuration)
	}
	if !s.CheckRelays(s.now) && s.tryFallback(d) {
		return false
	}
	relay, isFound := s.chooseRelay()
	needsDiscovery := !isFound || d.awaitsRelays || s.failureCount >= maxFailedRelays || len(s.unavailableRelays) >= maxFailedRelays || s.awaitsPrefixRelay(d)
	candidates := append(d.listSpareRelays(), s.preferred)
	if len(d.unacked) > 0 {
		candidates = append(candidates, d.unacked[0].PartlyUploadedTo)
	}
	for _, candidate := range candidates {
		if slices.Contains(s.relays, candidate) && s.isUsable(candidate) {
			relay = candidate
		}
	}
	if !needsDiscovery && !s.isListExpired() {
		s.preferred = record.Endpoint{}
		s.setLink(d, s.getLink(relay))
		return true
	}
	if len(d.unacked) > 0 && !d.awaitsRelays {
		if !needsDiscovery && len(s.waiting) == 0 {
			s.preferred = s.getLink(relay).Relay // The seats will probably list it again.
		}
		d.awaitsRelays, s.waiting = true, append(s.waiting, d)
		s.startDiscovery()
	}
	return false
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

// handleTimer follows a discovery that has failed, or has left devices at failing relays.
func (*directory) handleTimer(s *Sender) {
	if slices.ContainsFunc(s.waiting, func(d *Device) bool { return len(d.unacked) > 0 }) {
		s.startDiscovery()
	} else {
		s.releaseWaiting()
	}
}

// HandleDiscovery takes the result of Discover, and retains relays. hasAnswer is false if too few seats were reachable.
func (s *Sender) HandleDiscovery(now time.Duration, relays []record.Endpoint, hasAnswer bool) {
	askedAt, isRefresh := s.askedAt, s.isRefreshing && len(s.waiting) == 0
	if s.now, s.askedAt, s.failedDiscoveryAt, s.isRefreshing = now, 0, 0, false; !hasAnswer {
		s.failedDiscoveryAt, s.unavailableRelays = now, nil
		s.isOnTrial, s.discoveryDelay = false, min(max(2*s.discoveryDelay, minDiscoveryDelay), maxDiscoveryDelay)
		s.timers.schedule(&s.discoveryTimer, now+s.addJitter(s.discoveryDelay))
		if now-s.listedAt >= MaxListAge {
			s.releaseWaiting()
		}
		return
	}
	s.listedAt, s.isDoubted = askedAt, false
	s.unavailableRelays = slices.DeleteFunc(s.unavailableRelays, func(relay record.Endpoint) bool { return !slices.Contains(relays, relay) })
	for _, l := range s.links {
		l.isUnlisted = !slices.Contains(relays, l.Relay)
	}
	if s.relays, s.isListEmpty, s.discoveryDelay = relays, len(relays) == 0, 0; s.roundTrip.base == 0 {
		s.roundTrip.addSample(now, (now-askedAt)/dialRoundTrips)
	}
	wasBypassed := s.isBypassed
	hasFailed := s.isOnTrial && (s.failureCount > 0 || slices.ContainsFunc(s.links, func(l *Link) bool { return s.isOutrun(l, askedAt) }))
	minDuration := minBypassDuration
	if len(s.unavailableRelays) >= maxFailedRelays {
		// A relay that is cut off takes seconds to find that out again. The next trial needs to fail only once.
		hasFailed, minDuration, s.unavailableRelays = true, avoidanceTimeout, s.unavailableRelays[1:]
	}
	s.forgiveRelays()
	if s.failureCount, s.isOnTrial = 0, s.isOnTrial || !isRefresh; s.isListEmpty || hasFailed || wasBypassed {
		s.startBypass(minDuration)
		if slices.ContainsFunc(s.waiting, s.isRelayRequired) { // Relays that fail at once would cause a loop of discoveries.
			s.timers.schedule(&s.discoveryTimer, now+s.addJitter(maxDiscoveryDelay))
		}
	}
	s.failSuspects(askedAt, nil)
	if relay, isFound := s.chooseRelay(); isFound && wasBypassed {
		trial := s.getLink(relay)
		trial.isTrial = true
		s.sendPing(trial)
	}
	s.releaseWaiting()
	for _, l := range slices.Clone(s.links) {
		if l.isUnlisted {
			for _, d := range l.listDevices() {
				s.advanceDevice(d)
			}
		}
	}
}

// leaveUnlistedRelay precedes each input of d. The relay finishes the jobs that it has, since it may only be draining.
func (s *Sender) leaveUnlistedRelay(d *Device) {
	if d.link != nil && d.link.isUnlisted && d.getNextJob() != nil {
		s.setLink(d, nil)
	}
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

func (s *Sender) startBypass(minDuration time.Duration) {
	if s.now >= s.nextTrialAt+maxBypassDuration {
		s.bypassDuration = 0
	}
	s.bypassDuration = min(max(2*s.bypassDuration, minDuration), maxBypassDuration)
	s.isBypassed, s.nextTrialAt, s.stallCount, s.failureCount = true, s.now+s.bypassDuration, 0, 0
}
