package sender

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file opens and closes links, and moves devices between them.

// idleTimeout closes a link without jobs. It is below the relay's own timeout and that of most NAT routers, so no keepalive is needed.
const idleTimeout = 4 * time.Minute

// spareTimeout replaces it for a link that devices only keep as a spare. It spans the pauses between a device's bursts.
const spareTimeout = 30 * time.Second

// moveInterval spaces the moves of one device, since a relay most often advises its busiest device.
const moveInterval = time.Second

// Link is one connection to a relay.
type Link struct {
	// Value is the caller's.
	Value any
	Relay record.Endpoint

	isEstablished, isClosed, isSpare bool
	// isUnlisted is true if the last discovery has omitted Relay, which then gets no further input.
	isUnlisted bool
	// isTrial is true while the relay's next pong would end a bypass, as a greeting does.
	isTrial bool
	// devices holds those whose link or nextLink this is, with the order of their arrival.
	devices    map[*Device]uint64
	lastSerial uint64
	jobs       map[uint32]*Job
	lastTag    uint32

	inlineQueue, streamQueue           []*Device
	unackedCount, unwrittenInlineBytes int
	// streams is this link's part of Sender.streams.
	streams []*Job
	// usedAt is when a job last came or left.
	usedAt time.Duration
	liveness
	uploadQueue
	timer timer
}

// FindJob returns the job to which an answer with tag refers, or nil.
func (l *Link) FindJob(tag uint32) *Job { return l.jobs[tag] }

// HasJobs reports whether any job waits for an answer on l.
func (l *Link) HasJobs() bool { return len(l.jobs) > 0 }

func (l *Link) getQueue(isStream bool) *[]*Device {
	if isStream {
		return &l.streamQueue
	}
	return &l.inlineQueue
}

func (l *Link) addDevice(d *Device) {
	l.lastSerial++
	l.devices[d] = l.lastSerial
}

func (l *Link) listDevices() []*Device {
	return slices.SortedFunc(maps.Keys(l.devices), func(a, b *Device) int { return cmp.Compare(l.devices[a], l.devices[b]) })
}

// findLink returns the newest link to relay, or nil.
func (s *Sender) findLink(relay record.Endpoint) *Link {
	for _, l := range slices.Backward(s.links) {
		if l.Relay == relay {
			return l
		}
	}
	return nil
}

// getLink needs a relay that the seats or a listed relay have named.
func (s *Sender) getLink(relay record.Endpoint) *Link {
	if l := s.findLink(relay); l != nil {
		l.isUnlisted = false
		return l
	}
	return s.openLink(relay)
}

// openLink counts the dial as a ping, which the greeting answers.
func (s *Sender) openLink(relay record.Endpoint) *Link {
	l := &Link{Relay: relay, devices: map[*Device]uint64{}, jobs: map[uint32]*Job{}, usedAt: s.now, liveness: liveness{pingedAt: s.now, heardAt: s.now}}
	l.timer.target, s.links = l, append(s.links, l)
	s.emit(Connect{l})
	s.scheduleIdleTimeout(l)
	return l
}

// setLink gives d the link l, which may be nil.
func (s *Sender) setLink(d *Device, l *Link) {
	for _, earlier := range []*Link{d.link, d.nextLink} {
		if earlier != nil && earlier != l {
			delete(earlier.devices, d)
			s.scheduleIdleTimeout(earlier)
		}
	}
	if isDevice := func(other *Device) bool { return other == d }; d.isQueued && !d.link.isClosed {
		d.link.inlineQueue, d.link.streamQueue = slices.DeleteFunc(d.link.inlineQueue, isDevice), slices.DeleteFunc(d.link.streamQueue, isDevice)
	}
	if d.link, d.nextLink, d.isQueued = l, nil, false; l != nil {
		l.addDevice(d)
	}
}

// HandleMove follows the advice of the relay of j to send that job's device to relay.
func (s *Sender) HandleMove(now time.Duration, j *Job, relay record.Endpoint) {
	d := j.device
	if j.link != nil { // Its uploads may be fast although it passes them on slowly.
		d.slowRelays = append(d.slowRelays[max(len(d.slowRelays)+1-MaxDeviceLinks, 0):], slowRelay{j.link.Relay, now + avoidanceTimeout})
		d.spareLinks = slices.DeleteFunc(d.spareLinks, func(spare *Link) bool { return spare == j.link })
	}
	if d.link != nil && d.link == j.link && !d.link.isUnlisted && d.nextLink == nil && relay != d.link.Relay && s.isUsable(relay) && now >= d.nextMoveAt {
		s.now, d.nextMoveAt = now, now+moveInterval
		s.startMove(d, relay)
		s.advanceDevice(d)
	}
}

// startMove leaves d at its relay until the other one has answered.
func (s *Sender) startMove(d *Device, relay record.Endpoint) {
	d.nextLink = s.getLink(relay)
	d.nextLink.addDevice(d)
}

func (s *Sender) finishMove(d *Device) {
	if d.nextLink != nil && d.nextLink.isEstablished && !d.isStreaming() && (d.getNextJob() == nil || len(d.resends) == 0) {
		s.setLink(d, d.nextLink)
	}
}

// HandleUnavailable follows the relay's notice that it takes no new job, such as j. It finishes those that it has.
func (s *Sender) HandleUnavailable(now time.Duration, j *Job) {
	if s.now = now; j.link != nil {
		if s.recordFailure(j.link.Relay) {
			s.unavailableRelays = append(s.unavailableRelays[max(len(s.unavailableRelays)+1-maxFailedRelays, 0):], j.link.Relay)
		}
		s.leaveRelay(j)
	}
}

// leaveRelay takes j and its device's unacked jobs to another relay.
func (s *Sender) leaveRelay(j *Job) {
	d, l := j.device, j.link
	if j.isAcked {
		s.HandleRefusal(s.now, j, 0)
		return
	}
	if s.recallLink(d, l); d.link == l {
		s.setLink(d, nil)
	}
	s.advanceDevice(d)
	s.serveLink(l)
}

// recallLink recalls the jobs of d from the first one on l.
func (s *Sender) recallLink(d *Device, l *Link) {
	if index := slices.IndexFunc(d.unacked, func(j *Job) bool { return j.link == l && !j.isAcked }); index >= 0 {
		s.recallJobs(d, index)
	}
}

// HandleClose reports that the connection has ended, or that the dial has failed. A relay that has served is dialed again, since
// it keeps the unfinished uploads. A faulty one is not, such as one that has sent an invalid proof.
func (s *Sender) HandleClose(now time.Duration, l *Link, isFaulty bool) {
	if l.isClosed {
		return
	}
	s.now = now
	isInterrupted := l.progressAt != 0 && !isFaulty && !l.isUnlisted
	if isFaulty {
		s.stallCount++
	}
	if !isInterrupted && (len(l.jobs) > 0 || !l.isEstablished) {
		s.recordFailure(l.Relay)
	}
	s.closeLink(l, func() *Link {
		if isInterrupted {
			return s.getLink(l.Relay)
		}
		return nil
	})
}

// closeLink sends the open jobs of l on the links that getReplacement returns, or for nil on any other.
func (s *Sender) closeLink(l *Link, getReplacement func() *Link) {
	l.isClosed, s.links = true, slices.DeleteFunc(s.links, func(other *Link) bool { return other == l })
	s.timers.cancel(&l.timer)
	devices := l.listDevices()
	var acked, unacked []*Job
	for _, tag := range slices.Sorted(maps.Keys(l.jobs)) {
		if j := l.jobs[tag]; j.isAcked {
			s.detachJob(j)
			acked = append(acked, j)
		} else {
			unacked = append(unacked, j)
		}
	}
	for _, j := range unacked {
		s.recallLink(j.device, l)
	}
	for _, d := range devices {
		if d.link != l {
			d.nextLink = nil
			continue
		}
		if next := d.nextLink; next != nil || len(d.unacked) == 0 {
			s.setLink(d, next)
		} else {
			s.setLink(d, getReplacement())
		}
	}
	for _, j := range acked {
		s.resendAcked(j, getReplacement)
	}
	for _, j := range slices.Concat(acked, unacked) {
		devices = append(devices, j.device)
	}
	for _, d := range devices {
		s.advanceDevice(d)
	}
	if len(s.links) > 0 {
		s.serveLink(s.links[0]) // Other links may wait for the streams of l.
	}
}

// resendAcked asks the relay of j's device to finish j. Without one, the seats must.
func (s *Sender) resendAcked(j *Job, getReplacement func() *Link) {
	d := j.device
	if d.link == nil && !j.isEscalated {
		if s.setLink(d, getReplacement()); d.link == nil {
			s.assignLink(d)
		}
	}
	if d.link == nil || d.link.isUnlisted || j.isEscalated {
		s.escalateJob(j)
		return
	}
	s.sendRequest(j, d.link)
	d.resends = append(slices.DeleteFunc(d.resends, func(earlier *Job) bool { return earlier == j }), j) // An earlier link may have failed too.
}

// scheduleIdleTimeout does nothing to a link with jobs. One that no device uses closes sooner, unless it has yet to answer.
func (s *Sender) scheduleIdleTimeout(l *Link) {
	if l.isClosed || len(l.jobs) > 0 {
		return
	}
	if l.awaitedSince, l.suspectedAt, l.testCount = 0, 0, 0; len(l.devices) == 0 && l.isEstablished {
		timeout := maxProbeInterval
		if l.isSpare {
			timeout = spareTimeout
		}
		s.timers.schedule(&l.timer, s.now+timeout)
	} else {
		s.timers.schedule(&l.timer, max(l.usedAt+idleTimeout, s.now+1))
	}
}

func (l *Link) handleTimer(s *Sender) {
	switch {
	case len(l.jobs) > 0:
		s.reviewSilence(l)
	case s.now >= l.usedAt+idleTimeout || len(l.devices) == 0 && l.isEstablished:
		s.emit(Disconnect{Link: l})
		s.closeLink(l, func() *Link { return nil })
	default:
		s.scheduleIdleTimeout(l)
	}
}
