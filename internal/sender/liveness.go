package sender

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file tells a relay that has stopped from a slow uplink and from a slow log.
//
// A link with an overdue job or a long run gets a ping, which a running relay answers however slow the log is. A relay that is receiving
// an input also reports that unasked, since the ping may wait behind the input. A link that stays silent becomes a suspect, and the Sender
// asks another server. Only if that answers first, through the same uplink, has the suspect failed.

const (
	// silenceMargin, plus two round trips, is how overdue a job is before a ping, and again how long that ping may take.
	silenceMargin    = 60 * time.Millisecond
	maxProbeInterval = time.Second
	// maxUnprobedRun is the longest part of a run without a ping. A relay is usually a replica too, so a job would otherwise
	// lose its whole cost to one that has stopped.
	maxUnprobedRun = 150 * time.Millisecond
	// silenceFactor allows for a suspect whose frames are larger than the answer of the other server.
	silenceFactor = 4
	// dialRoundTrips lie between a dial and the greeting.
	dialRoundTrips = 3
	// maxSilenceTimeout bounds the doubling between two tests of a suspect, and the allowance for a long upload.
	maxSilenceTimeout = 8 * time.Second

	// A relay has stalled on a job if it answers a ping that left stallTimeout after the job's proof was due. Behind a slow log,
	// an honest relay refuses a job within 5 s, or reports its backlog. Answers keep their order, so a slow downlink does not look like a stall.
	stallTimeout = 6 * time.Second
	// So has a relay that makes no progress at all for one of these, whatever else it sends. The first is below half of a job's deadline.
	ackedProgressTimeout   = 10 * time.Second
	unackedProgressTimeout = time.Minute
)

// liveness is what a Link knows about its relay. A time of 0 is not set.
type liveness struct {
	// progressAt is when the relay last confirmed input or proved something.
	heardAt, progressAt time.Duration
	// backloggedAt is the time of the last HandleBacklog.
	backloggedAt time.Duration
	// pingedAt is the time of the dial or ping that has no answer yet, and answeredPingAt that of the one before.
	pingedAt, answeredPingAt time.Duration
	// awaitedSince is when the link began to wait for any sign of the relay, and suspectedAt when that wait timed out.
	awaitedSince, suspectedAt time.Duration
	testCount                 int
	// isRetested is true once a suspect with a partial upload has had its second test.
	isRetested bool
}

// getProbeDelay returns how overdue a job is before a ping. A needless one costs little, so the peak does not count.
func (s *Sender) getProbeDelay() time.Duration { return silenceMargin + 2*s.roundTrip.getBase() }

func (s *Sender) getPingTimeout() time.Duration {
	return silenceMargin + s.roundTrip.getBase() + s.roundTrip.get(s.now)
}

// getProbeInterval returns the time to the next expiry of the job's timer. It grows once the job is long overdue.
func (s *Sender) getProbeInterval(j *Job) time.Duration {
	if s.now < j.dueAt {
		return min(j.dueAt-s.now, maxUnprobedRun) + s.getProbeDelay()
	}
	return max(s.getProbeDelay(), min((s.now-j.dueAt)/2, maxProbeInterval))
}

func (j *Job) handleTimer(s *Sender) {
	l, interval, stallAt := j.link, s.getProbeInterval(j), j.getStallTime()
	if s.timers.schedule(&j.timer, s.now+interval); s.now < stallAt {
		s.timers.schedule(&j.timer, min(s.now+interval, stallAt))
	}
	switch hasStalled := stallAt != 0 && l.answeredPingAt >= stallAt; {
	case j.isAcked && (hasStalled || s.now >= max(j.dueAt, l.progressAt)+ackedProgressTimeout):
		s.escalateJob(j)
	case !j.isAcked && (hasStalled || l.suspectedAt == 0 && s.now >= max(j.sentAt, l.progressAt)+unackedProgressTimeout):
		if s.recordFailure(l.Relay) {
			s.stallCount++
		}
		s.leaveRelay(j)
		return
	case stallAt != 0 && s.now >= stallAt && s.sendPing(l):
		s.timers.schedule(&j.timer, s.now+s.getProbeDelay())
	}
	if l.awaitedSince == 0 && (!l.isEstablished || s.now-l.heardAt >= interval/2) {
		l.awaitedSince = s.now
		s.sendPing(l)
		s.timers.schedule(&l.timer, s.now+s.getSilenceTimeout(l))
	}
}

// getStallTime returns 0 while the job waits for the socket or for an earlier job. A later ping reaches the relay after the input.
func (j *Job) getStallTime() time.Duration {
	switch {
	case j.isAcked:
		return j.dueAt + stallTimeout
	case max(j.writtenAt, j.deliveredAt) != 0 && j == j.device.unacked[0]:
		return max(j.writtenAt, j.deliveredAt, j.device.advancedAt, j.link.backloggedAt) + stallTimeout
	}
	return 0
}

// sendPing reports false if an earlier one has no answer yet.
func (s *Sender) sendPing(l *Link) bool {
	if l.pingedAt != 0 {
		return false
	}
	l.pingedAt = s.now
	s.emit(Ping{l})
	return true
}

// getSilenceTimeout adds half of the age of the oldest unfinished upload, which another relay would need again.
func (s *Sender) getSilenceTimeout(l *Link) time.Duration {
	var uploadAge time.Duration
	for _, j := range l.jobs {
		if !j.isAcked && j.deliveredAt == 0 {
			uploadAge = max(uploadAge, l.heardAt-j.sentAt)
		}
	}
	return min((s.getPingTimeout()+uploadAge/2)<<min(l.testCount, 8), maxSilenceTimeout)
}

// reviewSilence asks another server whether the uplink works, once for each timeout.
func (s *Sender) reviewSilence(l *Link) {
	if l.awaitedSince == 0 {
		return
	}
	if l.testCount++; l.suspectedAt == 0 {
		l.suspectedAt = s.now
	}
	s.timers.schedule(&l.timer, s.now+s.getSilenceTimeout(l))
	isIdle := func(other *Link) bool { return other.pingedAt == 0 && other.awaitedSince == 0 }
	switch index := slices.IndexFunc(s.links, isIdle); {
	case l.testCount == 1 && l.hasPartialUpload() && !l.isUnlisted:
		s.openLink(l.Relay) // Only the connection may be dead, and the relay has a prefix.
	case index >= 0:
		s.sendPing(s.links[index])
	default:
		relay, isFound := s.chooseRelay(l.Relay)
		if isFound && l.testCount <= maxFailedRelays && s.findLink(relay) == nil {
			s.openLink(relay)
		} else {
			s.startDiscovery()
		}
	}
}

// hasLongPrefix reports whether a relay has a part of the input that took long to send.
func (j *Job) hasLongPrefix() bool { return j.deliveredAt == 0 && j.uploadDuration >= maxProbeInterval }

func (l *Link) hasPartialUpload() bool {
	for _, j := range l.jobs {
		if j.PartlyUploadedTo == l.Relay && j.hasLongPrefix() {
			return true
		}
	}
	return false
}

// HandleHeard reports any bytes from the relay. The caller reports them before the Sender's next timeout or pong at the latest.
func (s *Sender) HandleHeard(now time.Duration, l *Link) {
	l.heardAt, l.awaitedSince, l.suspectedAt, l.testCount, l.isRetested = now, 0, 0, 0, false
}

// HandleBacklog reports the relay's word that requests wait for their turn. That is no stall, and to leave would only lose the turn.
func (s *Sender) HandleBacklog(now time.Duration, l *Link) { l.backloggedAt = now }

// GetRoundTrip returns the estimate of the time in which a relay answers.
func (s *Sender) GetRoundTrip(now time.Duration) time.Duration { return s.roundTrip.get(now) }

// ListLinks returns the open links. The result is valid until the next call of another method.
func (s *Sender) ListLinks() []*Link { return s.links }

// HandlePong reports the relay's greeting, or its answer to a Ping.
func (s *Sender) HandlePong(now time.Duration, l *Link) {
	if l.isClosed || l.pingedAt == 0 {
		return
	}
	s.now = now
	s.HandleHeard(now, l)
	askedAt, isGreeting := l.pingedAt, !l.isEstablished
	if l.pingedAt, l.answeredPingAt, l.isEstablished = 0, askedAt, true; isGreeting {
		s.roundTrip.addSample(now, (now-askedAt)/dialRoundTrips)
	} else {
		// One relay that pauses raises the timeouts of all only slowly.
		s.roundTrip.addSample(now, min(now-askedAt, 2*s.getPingTimeout()))
	}
	if isGreeting || l.isTrial {
		s.isBypassed, l.isTrial = s.isBypassed && s.isListEmpty, false
	}
	s.failSuspects(askedAt, l)
	if isGreeting {
		for _, d := range l.listDevices() {
			s.advanceDevice(d)
		}
	}
	s.scheduleIdleTimeout(l)
}

// isOutrun reports whether l was a suspect when a question was asked that has its answer now, and has been silent for much longer than that took.
func (s *Sender) isOutrun(l *Link, askedAt time.Duration) bool {
	return !l.isClosed && len(l.jobs) > 0 && l.suspectedAt != 0 && l.suspectedAt <= askedAt && s.now-l.awaitedSince >= silenceFactor*(s.now-askedAt)
}

// failSuspects closes the links that witness, or for nil a seat, has outrun.
// It lengthens the timeouts, so that devices do not chase each other through relays that are all overloaded.
func (s *Sender) failSuspects(askedAt time.Duration, witness *Link) {
	for _, l := range slices.Clone(s.links) {
		if !s.isOutrun(l, askedAt) {
			continue
		}
		isReconnected := witness != nil && witness.Relay == l.Relay
		if !isReconnected && !l.isRetested && l.hasPartialUpload() {
			// The uplink may have returned only now.
			l.suspectedAt, l.testCount, l.isRetested = 0, 0, true
			s.reviewSilence(l)
			continue
		} else if !isReconnected {
			s.roundTrip.raiseTo(s.now, s.getPingTimeout())
			s.recordFailure(l.Relay)
		}
		s.emit(Disconnect{l, true})
		s.closeLink(l, func() *Link {
			if isReconnected {
				return witness
			}
			return s.chooseEstablishedLink()
		})
	}
}

// chooseEstablishedLink returns a random link to a usable relay that is no suspect, or nil.
func (s *Sender) chooseEstablishedLink() *Link {
	links := slices.DeleteFunc(slices.Clone(s.links), func(l *Link) bool { return !l.isEstablished || l.isUnlisted || !s.isUsable(l.Relay) })
	if len(links) == 0 {
		return nil
	}
	return links[s.random.IntN(len(links))]
}

func (s *Sender) isSuspect(relay record.Endpoint) bool {
	l := s.findLink(relay)
	return l != nil && l.suspectedAt != 0 && len(l.jobs) > 0
}

func (s *Sender) recordProgress(l *Link) {
	l.progressAt, s.failureCount, s.isOnTrial = s.now, 0, false
}
