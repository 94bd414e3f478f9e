package sender

import (
	"math/bits"
	"slices"
	"time"
)

// This file decides which request goes next.

// MaxInlineBytes is the largest input that follows its request in one piece. A larger one is a stream, which later inputs can overtake.
const MaxInlineBytes = 32 << 10

// A device sends no further request while those without an ack reach one of these limits.
const (
	MaxUnackedJobs  = 256
	MaxUnackedBytes = 32 << 20
)

// MaxLinkStreams limits the streams that one link's socket has yet to take.
const MaxLinkStreams = 4

const (
	maxLinkUnackedJobs = 1024
	// maxUnwrittenInlineBytes fills a write, and is the most that another device's input waits for. Each input also counts requestBytes.
	maxUnwrittenInlineBytes = 32 << 10
	requestBytes            = 256
	// maxStreams limits the unwritten streams of all links. One that is older than slowStreamAge counts slowStreamWeight times,
	// so that a slow uplink is not divided among many.
	maxStreams       = 32
	slowStreamAge    = time.Second
	slowStreamWeight = 8

	// A refused device waits for the retry-after, up to maxRetryAfter, and at least for a delay that doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 800 * time.Millisecond
	maxRetryAfter = 3 * time.Second
	// refusalTimeout is how long a device stays at a relay that only refuses it.
	refusalTimeout = 5 * time.Second
	// From minStaleRefusals in a row, each power of two asks the seats whether these are still the owner's relays.
	minStaleRefusals = 16
)

func (j *Job) isStream() bool { return j.InputBytes > MaxInlineBytes }

func (j *Job) awaitsAck() bool { return !j.isAcked && !j.isFinished }

// getNextJob returns the job whose input d would send now, or nil. The inputs of acked jobs are probably at their replicas,
// so they follow the requests that a failure has interrupted. Their deadlines run, so they precede new ones.
func (d *Device) getNextJob() *Job {
	for len(d.resends) > 0 && (d.resends[0].link != d.link || d.resends[0].isWriting || d.resends[0].deliveredAt != 0) {
		d.resends = d.resends[1:]
	}
	switch j := d.getNextRequest(); {
	case d.isStreaming():
	case j != nil && (len(d.resends) == 0 || j.wasSent):
		return j
	case len(d.resends) > 0:
		return d.resends[0]
	}
	return nil
}

// getNextRequest returns the oldest job that no relay has, or nil if that must wait for an ack or a retry-after.
func (d *Device) getNextRequest() *Job {
	for d.sentCount < len(d.unacked) && !d.unacked[d.sentCount].awaitsAck() {
		d.sentCount, d.sentBytes = d.sentCount+1, d.sentBytes+d.unacked[d.sentCount].InputBytes
	}
	if d.sentCount >= min(len(d.unacked), MaxUnackedJobs) || d.sentBytes >= MaxUnackedBytes || d.window != 0 && d.sentCount >= d.window || d.retryTimer.isSet() {
		return nil
	}
	return d.unacked[d.sentCount]
}

// isStreaming reports whether the socket of d.link has yet to take a stream of d.
func (d *Device) isStreaming() bool {
	return d.link != nil && slices.ContainsFunc(d.link.streams, func(j *Job) bool { return j.device == d })
}

// advanceDevice follows each change that may let d send.
func (s *Sender) advanceDevice(d *Device) {
	s.finishMove(d)
	s.leaveUnlistedRelay(d)
	if d.link == nil && (len(d.unacked) == 0 || d.retryTimer.isSet() || !s.assignLink(d)) {
		return
	}
	for sentCount := -1; sentCount != d.sentCount; {
		sentCount = d.sentCount
		s.selectLink(d)
		s.queueDevice(d)
		s.serveLink(d.link)
	}
}

// serveLinks follows a recall of the jobs of d.
func (s *Sender) serveLinks(d *Device) {
	s.serveLink(d.link)
	for _, spare := range d.spareLinks {
		s.serveLink(spare)
	}
}

func (s *Sender) queueDevice(d *Device) {
	if j := d.getNextJob(); j != nil && !d.isQueued && !d.link.isUnlisted {
		queue := d.link.getQueue(j.isStream())
		d.isQueued, *queue = true, append(*queue, d)
	}
}

// serveLink lets the waiting devices of l, which may be nil, send one job each in turn. Streams have a queue of their own.
func (s *Sender) serveLink(l *Link) {
	if l == nil || l.isClosed {
		return
	}
	for hasServed := true; hasServed; {
		hasServedInline := s.serveQueue(l, false)
		hasServed = s.serveQueue(l, true) || hasServedInline
	}
	if len(l.jobs) == 0 && (!l.timer.isSet() || len(l.devices) == 0) {
		s.scheduleIdleTimeout(l)
	}
	if s.lacksStreams && s.hasFreeStream() {
		s.lacksStreams = false
		start := s.random.IntN(len(s.links))
		for _, other := range slices.Concat(s.links[start:], s.links[:start]) {
			s.serveLink(other)
		}
	}
}

// serveQueue reports whether it has taken a device from the queue.
func (s *Sender) serveQueue(l *Link, isStream bool) bool {
	queue := l.getQueue(isStream)
	switch {
	case len(*queue) == 0 || l.unackedCount >= maxLinkUnackedJobs:
		return false
	case !isStream && l.unwrittenInlineBytes >= maxUnwrittenInlineBytes, isStream && len(l.streams) >= MaxLinkStreams:
		return false
	case isStream && !s.hasFreeStream():
		s.lacksStreams = true
		return false
	}
	d := (*queue)[0]
	(*queue)[0], *queue, d.isQueued = nil, (*queue)[1:], false
	if j := d.getNextJob(); j != nil && j.isStream() == isStream {
		if !j.isAcked {
			d.markAhead()
			d.sentCount, d.sentBytes = d.sentCount+1, d.sentBytes+j.InputBytes
			s.sendRequest(j, l)
		}
		if s.sendInput(j); j.awaitsEarlierInputs {
			s.releaseRequests(d)
		}
	}
	s.queueDevice(d)
	return true
}

func (s *Sender) hasFreeStream() bool {
	weight := len(s.streams)
	for _, j := range s.streams {
		if s.now-j.sentAt >= slowStreamAge {
			weight += slowStreamWeight - 1
		}
	}
	return weight < maxStreams
}

func (s *Sender) sendRequest(j *Job, l *Link) {
	l.lastTag = max(l.lastTag+1, 1)
	j.link, j.tag, l.jobs[l.lastTag] = l, l.lastTag, j
	if j.wasSent, j.sentAt, j.confirmedBytes, j.writtenAt, j.deliveredAt = true, s.now, 0, 0, 0; !j.isAcked {
		j.dueAt = s.now
		l.unackedCount++
	}
	l.usedAt = s.now
	s.timers.schedule(&j.timer, s.now+s.getProbeDelay())
	s.emit(SendRequest{l, j.tag, j, j.isAcked, j.awaitsEarlierInputs})
	s.refreshList()
}

func (s *Sender) sendInput(j *Job) {
	l := j.link
	if j.isWriting, j.sentAt = true, s.now; j.isStream() {
		s.streams, l.streams, l.uploads = append(s.streams, j), append(l.streams, j), append(l.uploads, j)
	} else {
		l.unwrittenInlineBytes += j.InputBytes + requestBytes
	}
	s.emit(SendInput{l, j.tag, j, j.isStream() && (j.isAcked || j.PartlyUploadedTo == l.Relay)})
}

// endWriting frees what j holds of its link.
func (s *Sender) endWriting(j *Job) {
	switch {
	case !j.isWriting:
	case j.isStream():
		isJob := func(other *Job) bool { return other == j }
		s.streams, j.link.streams = slices.DeleteFunc(s.streams, isJob), slices.DeleteFunc(j.link.streams, isJob)
	default:
		j.link.unwrittenInlineBytes -= j.InputBytes + requestBytes
	}
	j.isWriting = false
}

// HandleWritten reports that the socket of l has taken the input with tag.
func (s *Sender) HandleWritten(now time.Duration, l *Link, tag uint32) {
	if j := l.jobs[tag]; j != nil && j.isWriting {
		s.now, j.writtenAt = now, now
		s.endWriting(j)
		s.advanceDevice(j.device)
		s.serveLink(l)
	}
}

// HandleProgress reports that the job's relay has confirmedBytes of the input. All of them mean that it has verified the input.
func (s *Sender) HandleProgress(now time.Duration, j *Job, confirmedBytes int) (hasAdvanced bool) {
	l := j.link
	if l == nil || j.deliveredAt != 0 || confirmedBytes <= j.confirmedBytes && confirmedBytes < j.InputBytes {
		return false
	}
	s.now, j.confirmedBytes, j.hasAwaitedRelay = now, confirmedBytes, false
	j.PartlyUploadedTo, j.uploadDuration = l.Relay, max(j.uploadDuration, now-j.sentAt)
	if s.recordProgress(l); confirmedBytes >= j.InputBytes {
		j.deliveredAt = now
		s.roundTrip.lowerTo(now - j.sentAt)
		if s.endUpload(j); j.device.spreadCount > 0 {
			s.releaseRequests(j.device)
		}
		s.endWriting(j)
		s.advanceDevice(j.device)
		s.serveLink(l)
	}
	return true
}

// detachJob forgets the tag of j.
func (s *Sender) detachJob(j *Job) {
	if l := j.link; l != nil {
		s.endUpload(j)
		if s.endWriting(j); !j.isAcked {
			l.unackedCount--
		}
		delete(l.jobs, j.tag)
		j.link, j.awaitsEarlierInputs, l.usedAt = nil, false, s.now
		s.timers.cancel(&j.timer)
	}
}

// cancelJob is detachJob for a request that its relay may still have.
func (s *Sender) cancelJob(j *Job) {
	if j.link != nil && !j.link.isClosed {
		s.emit(Cancel{j.link, j.tag})
	}
	s.detachJob(j)
}

// recallJobs makes d send its unacked requests from index on again.
func (s *Sender) recallJobs(d *Device, index int) {
	// A relay that loses a request also drops the later ones, and would answer those.
	for ; d.sentCount > index; d.sentCount-- {
		j := d.unacked[d.sentCount-1]
		if d.sentBytes -= j.InputBytes; !j.isAcked {
			s.cancelJob(j)
		}
	}
	d.spreadCount = min(d.spreadCount, d.sentCount)
}

// removeAcked drops the acked and finished jobs at the front.
func (s *Sender) removeAcked(d *Device) {
	if d.spreadCount > 0 {
		s.releaseRequests(d)
	}
	for len(d.unacked) > 0 && !d.unacked[0].awaitsAck() {
		if d.sentCount > 0 {
			d.sentCount, d.sentBytes, d.spreadCount = d.sentCount-1, d.sentBytes-d.unacked[0].InputBytes, max(d.spreadCount-1, 0)
		}
		d.unacked[0], d.unacked = nil, d.unacked[1:]
	}
	if len(d.unacked) == 0 {
		d.unacked, d.window = nil, 0
		s.timers.cancel(&d.retryTimer)
	}
	s.advanceDevice(d)
}

// HandleRefusal follows the relay's "not yet". The device sends j again after retryAfter, and then two requests for each ack.
func (s *Sender) HandleRefusal(now time.Duration, j *Job, retryAfter time.Duration) {
	d, l := j.device, j.link
	if s.now = now; l == nil {
		return
	}
	defer s.serveLink(l)
	if j.isAcked {
		s.cancelJob(j)
		s.escalateJob(j)
		s.advanceDevice(d)
		return
	}
	s.recallJobs(d, slices.Index(d.unacked, j))
	if slices.Contains(d.spareLinks, l) { // That relay refuses the later requests until it gets this one again.
		d.spareLinks = nil
		s.setLink(d, l)
	}
	if d.refusalCount == 0 {
		d.refusedSince = now
	}
	delay := max(min(retryAfter, maxRetryAfter), min(minRetryDelay<<min(d.refusalCount, 8), maxRetryDelay))
	// The next upload waits for the relay, which may have kept the input, or may refuse again.
	d.window, d.refusalCount, j.PartlyUploadedTo = 1, d.refusalCount+1, l.Relay
	s.timers.schedule(&d.retryTimer, now+s.addJitter(delay))
	if s.failureCount, s.stallCount, s.isOnTrial = 0, 0, false; d.refusalCount >= minStaleRefusals && bits.OnesCount(uint(d.refusalCount)) == 1 {
		s.startDiscovery()
	}
}

// handleTimer ends the wait for a retry-after.
func (d *Device) handleTimer(s *Sender) {
	if hasLeft := s.isBypassed && s.tryFallback(d); !hasLeft && d.refusalCount > 0 && s.now-d.refusedSince >= refusalTimeout && d.link != nil && d.nextLink == nil {
		if relay, isFound := s.chooseRelay(d.link.Relay); isFound {
			d.refusedSince = s.now
			s.startMove(d, relay)
		}
	}
	s.advanceDevice(d)
}
