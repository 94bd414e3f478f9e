package traffic

import (
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file bounds each owner's inputs that enter at this seat, between their admission and their last replica, after FAST TCP. The window grows
// while the links' delay is below targetQueueTime. Above it, each backlogged owner settles at the same bytes for each relay.

const (
	// minWindowBytes is the part of the window that each own relay adds.
	minWindowBytes = 1 << 20
	// Below minWindowLoad times targetQueueTime no link queues, and the window admits any burst.
	minWindowLoad = 0.25
	// maxTargetFactor bounds the queue that a Byzantine owner can cause with jobs that it never uploads.
	maxTargetFactor = 1.4
	// probesPerInput scales the delay of a probe to that of an upload, which shares the link for longer.
	probesPerInput = 2
	// maxBaseRelayDelay keeps a queue that lasts longer than basePeriod from counting as distance.
	maxBaseRelayDelay = targetQueueTime
	// windowPeriod is the time constant of the window's means, and basePeriod that with which a base delay rises.
	basePeriod   = 10 * time.Second
	windowPeriod = 500 * time.Millisecond
)

// window has the measurements from which its size follows.
type window struct {
	// transitBytes have been placed, and are not known to have reached all replicas. Both are indexed by device owner.
	transitBytes     [record.OwnerCount]int64
	meanTransitBytes [record.OwnerCount]float64
	// directBytes are the own ones among them that have no relay.
	directBytes int64
	// baseRelaySeconds follows the lowest recent delay of the own links, like lagMeter.baseLag.
	baseRelaySeconds float64
	lags             [record.OwnerCount]lagMeter // By worker owner.
}

// lagMeter measures how long inputs need from their arrival at a relay to one owner's replicas. It divides
// the summed wait by the deliveries, so an input counts while it still waits.
type lagMeter struct {
	// waitSeconds and deliveryCount cover about the last windowPeriod.
	waitSeconds, deliveryCount float64
	// baseLag follows the lowest recent lags, which distance causes and not load.
	baseLag time.Duration
}

func (m *lagMeter) addDelivery(delivery *seatlink.Delivery) {
	if m.deliveryCount++; delivery.Result == seatlink.DeliveryDirect {
		m.baseLag = min(delivery.GetLag(), m.baseLag+(delivery.GetLag()-m.baseLag)/32)
	}
}

func (m *lagMeter) getQueueSeconds() float64 {
	return max(m.waitSeconds/max(m.deliveryCount, 1)-min(m.baseLag, maxQueueTime).Seconds(), 0)
}

func (t *Tracker) advanceWindow(elapsed time.Duration) {
	w, weight := &t.window, math.Exp(-elapsed.Seconds()/windowPeriod.Seconds())
	if relayCount, seconds := t.measureRelays(); relayCount > 0 {
		w.baseRelaySeconds = min(maxBaseRelayDelay.Seconds(), seconds, seconds+(w.baseRelaySeconds-seconds)*math.Exp(-elapsed.Seconds()/basePeriod.Seconds()))
	}
	for owner := range w.lags {
		w.meanTransitBytes[owner] = weight*w.meanTransitBytes[owner] + (1-weight)*float64(w.transitBytes[owner])
		w.lags[owner].waitSeconds *= weight
		w.lags[owner].deliveryCount *= weight
	}
}

// getQueueSeconds returns the third highest of the owners' lags, which two Byzantine owners cannot raise above an honest one's.
func (w *window) getQueueSeconds() float64 {
	var seconds [record.OwnerCount]float64
	for owner := range w.lags {
		seconds[owner] = w.lags[owner].getQueueSeconds()
	}
	slices.Sort(seconds[:])
	return seconds[record.OwnerCount-1-record.MaxFaultyOwners]
}

// isWindowFull reports whether the window of deviceOwner has no room beyond unplacedBytes. Inputs that wait for slow devices
// add to the bytes in transit but not to the delay, so they enlarge the window.
func (t *Tracker) isWindowFull(deviceOwner record.Owner, unplacedBytes int64) bool {
	w := &t.window
	relayCount, relaySeconds := t.measureRelays()
	load := (probesPerInput*max(relaySeconds-w.baseRelaySeconds, 0) + w.getQueueSeconds()) / t.computeTargetSeconds(deviceOwner)
	floorBytes := relayCount * minWindowBytes
	if deviceOwner != t.owner {
		floorBytes /= record.OwnerCount - 1 // Its devices can use each other seat.
	}
	return relayCount > 0 && load >= minWindowLoad &&
		float64(w.transitBytes[deviceOwner]+unplacedBytes) >= float64(floorBytes)+w.meanTransitBytes[deviceOwner]/load
}

// computeTargetSeconds lengthens targetQueueTime for an owner that uploads less than the busiest one, so
// that the owners which fill the links are refused first.
func (t *Tracker) computeTargetSeconds(deviceOwner record.Owner) float64 {
	factor := slices.Max(t.relayedBytes[:]) / max(t.relayedBytes[deviceOwner], 1)
	return targetQueueTime.Seconds() * min(max(factor, 1), maxTargetFactor)
}

// measureRelays returns the number of own workers that can relay, and the lowest of their links' delays.
func (t *Tracker) measureRelays() (relayCount int, delaySeconds float64) {
	delaySeconds = maxQueueTime.Seconds()
	for _, l := range t.links[t.owner] {
		if l.canRelay() {
			relayCount++
			delaySeconds = min(delaySeconds, l.secondsPerByte*(l.meanBytesInFlight+latencyBytes))
		}
	}
	return relayCount, delaySeconds
}

func (l *link) canRelay() bool { return l.own != nil && l.isUsable && !l.own.isUnreachable }
