package sender

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file spreads a busy device's inputs over several relays, since one path may carry far less than its uplink
// (journal/busy-device.md). A request that follows an unacked one on another link is sent ahead: its runs start at once, and
// its relay takes it to the log once the earlier inputs have arrived.

// MaxDeviceLinks limits the links over which a device spreads its inputs.
const MaxDeviceLinks = 4

const (
	// An upload's duration is taken to be proportional to the input's size plus latencyBytes.
	latencyBytes = 1 << 20
	// A change of link must gain switchMargin and switchRoundTrips, which a request that is sent ahead may wait.
	switchMargin     = 2 * time.Millisecond
	switchRoundTrips = 2
	// maxSpreadDelay is the longest upload on a spare link. A relay keeps its replicas for about that long, and slower uploads
	// probably share one bottleneck.
	maxSpreadDelay = 500 * time.Millisecond
	// lagValidity is how long a link is judged by its last uploads.
	lagValidity = 2 * time.Second
)

// slowRelay has advised the device to move, and gets no spare link before avoidedUntil.
type slowRelay struct {
	record.Endpoint
	avoidedUntil time.Duration
}

// uploadQueue is what a Link knows about its speed.
type uploadQueue struct {
	// uploads holds the streams that the relay has yet to confirm, oldest first.
	uploads []*Job
	// lag is the duration of an empty upload, less the round trip, as of the confirmation at deliveredAt.
	lag, deliveredAt time.Duration
}

func (j *Job) getSizeFactor() float64 { return 1 + float64(j.InputBytes)/latencyBytes }

// measureLag returns the lag that j, one of the uploads of its link, shows so far.
func (s *Sender) measureLag(j *Job) time.Duration {
	return time.Duration(float64(max(s.now-max(j.sentAt+s.roundTrip.base, j.link.deliveredAt), 0)) / j.getSizeFactor())
}

// endUpload follows the confirmation of j, or its removal from its link.
func (s *Sender) endUpload(j *Job) {
	l := j.link
	index := slices.Index(l.uploads, j)
	if index < 0 {
		return
	}
	if lag := s.measureLag(j); j.deliveredAt != 0 {
		l.lag, l.deliveredAt = (s.getLag(l, lag)+lag)/2, s.now
	}
	l.uploads = slices.Delete(l.uploads, index, index+1)
}

// getLag returns usualLag for a link without recent uploads.
func (s *Sender) getLag(l *Link, usualLag time.Duration) time.Duration {
	if l.deliveredAt != 0 && s.now-l.deliveredAt < lagValidity {
		return l.lag
	}
	return usualLag
}

// estimateUpload returns how long j would wait behind the uploads of l, and how long it would then take.
func (s *Sender) estimateUpload(l *Link, j *Job, usualLag time.Duration) (wait, duration time.Duration) {
	lag, queuedFactor := s.getLag(l, usualLag), 0.0
	for _, earlier := range l.uploads {
		lag, queuedFactor = max(lag, s.measureLag(earlier)), queuedFactor+earlier.getSizeFactor()
	}
	return time.Duration(queuedFactor * float64(lag)), time.Duration(j.getSizeFactor() * float64(lag))
}

// selectLink gives d the link on which its next input arrives first, and dials a further one if its own uploads queue on all.
func (s *Sender) selectLink(d *Device) {
	j := d.getNextRequest()
	if j == nil || !j.isStream() || d.link.deliveredAt == 0 || d.nextLink != nil || d.refusalCount > 0 || len(d.resends) > 0 {
		return
	}
	if oldest := d.unacked[0]; oldest.IsDelivered() && s.now-oldest.deliveredAt > maxSpreadDelay {
		return // Behind a late ack, requests that are ahead would expire in the log.
	}
	d.spareLinks = slices.DeleteFunc(d.spareLinks, func(l *Link) bool { return l.isClosed || l.isUnlisted || l.Relay == d.link.Relay })
	margin, usualLag := switchMargin+switchRoundTrips*s.roundTrip.base, d.link.lag
	wait, duration := s.estimateUpload(d.link, j, usualLag)
	bestIndex, bestDelay := -1, min(wait+duration-margin, maxSpreadDelay)
	for index, spare := range d.spareLinks {
		spareWait, spareDuration := s.estimateUpload(spare, j, usualLag)
		if spare.isEstablished && s.isUsable(spare.Relay) && spareWait+spareDuration < bestDelay {
			bestIndex, bestDelay, wait, duration = index, spareWait+spareDuration, spareWait, spareDuration
		}
	}
	if bestIndex >= 0 {
		best := d.spareLinks[bestIndex]
		d.spareLinks[bestIndex], d.link.isSpare = d.link, true
		s.setLink(d, best)
	}
	isOwnQueue := slices.ContainsFunc(d.link.uploads, func(earlier *Job) bool { return earlier.device == d })
	if isOwnQueue && wait > margin && duration < maxSpreadDelay && 1+len(d.spareLinks) < MaxDeviceLinks {
		s.addSpareLink(d)
	}
}

func (s *Sender) addSpareLink(d *Device) {
	excluded := append(d.listSpareRelays(), d.link.Relay)
	for _, slow := range d.slowRelays {
		if s.now < slow.avoidedUntil {
			excluded = append(excluded, slow.Endpoint)
		}
	}
	if relay, isFound := s.chooseRelay(excluded...); isFound {
		added := s.getLink(relay)
		d.spareLinks, added.isSpare = append(d.spareLinks, added), true
	}
}

func (d *Device) listSpareRelays() (relays []record.Endpoint) {
	for _, spare := range d.spareLinks {
		relays = append(relays, spare.Relay)
	}
	return relays
}

// markAhead precedes the request of d.unacked[d.sentCount] on d.link.
func (d *Device) markAhead() {
	if d.sentCount > 0 && d.unacked[d.sentCount-1].link != d.link {
		d.spreadCount = d.sentCount
	}
	d.unacked[d.sentCount].awaitsEarlierInputs = d.spreadCount > 0
}

// releaseRequests lets each request proceed whose predecessors on other links are delivered.
func (s *Sender) releaseRequests(d *Device) {
	var uploading *Link
	for _, j := range d.unacked[:d.sentCount] {
		if !j.awaitsAck() {
			continue
		} else if uploading != nil && j.link != uploading {
			return
		}
		if j.awaitsEarlierInputs {
			j.awaitsEarlierInputs = false
			s.emit(Proceed{j.link, j.tag})
		}
		if !j.IsDelivered() {
			uploading = j.link
		}
	}
}
