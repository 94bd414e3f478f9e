package client

import (
	"math"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file releases requests only as fast as their inputs move, because a job's deadline starts when
// its request enters the log. It knows nothing of relays or transfers. Its methods are called with the
// shard's mutex held. See journal/pacing.md.

const (
	// targetQueueTime, plus setupRoundTrips, is the uplink time that may lie ahead of a new request. It keeps
	// the link busy until that request's upload starts, and endangers few jobs if the link slows down.
	targetQueueTime = time.Second
	// setupRoundTrips separates a request from its first confirmed byte: ack, TCP, TLS, offer and data.
	setupRoundTrips = 5
	// maxDrainTime bounds the uplink time until a new request's own input has arrived. At half the
	// measured rate, the job still meets its deadline.
	maxDrainTime = 10 * time.Second
	// minWindowBytes takes 2 s on the slowest supported uplink, so it needs no measurement.
	minWindowBytes = 32 << 10
	// restartWindowBytes is what more than two inputs may total, beyond growthFactor times the bytes just
	// confirmed, since the link may have slowed down while it was idle. It takes 16 s at 2 Mbit/s.
	restartWindowBytes = 4_000_000
	growthFactor       = 8
	// leadTimeMargin covers the variation of the time to an ack.
	leadTimeMargin = 100 * time.Millisecond
	// minBusyTime bounds the window to 32 times the bytes measured, which a token bucket may have passed in a burst.
	minBusyTime = targetQueueTime / 32
	// minProgressTimeout exceeds the time between two progress reports on the slowest supported uplink.
	minProgressTimeout = 2 * time.Second
	// maxProbeDoublings makes the longest interval between two probes about one deadline.
	maxProbeDoublings = 3
	// maxRateAge is the idle time after which the measured rate is discarded.
	maxRateAge = time.Minute
	// loadReviewInterval is how often a full window looks for loads that do not occupy the uplink.
	loadReviewInterval = 100 * time.Millisecond
)

// rateEstimate is a moving average of the confirmed bytes per second of busy time. Waits for seats and
// dials are not busy time, so neither a stall of the log nor a light load lowers it.
type rateEstimate struct{ movedBytes, busySeconds float64 }

func (e *rateEstimate) addBusyTime(elapsed, period time.Duration) {
	weight := math.Exp(-elapsed.Seconds() / period.Seconds())
	e.movedBytes, e.busySeconds = e.movedBytes*weight, e.busySeconds*weight+period.Seconds()*(1-weight)
}

func (e *rateEstimate) getBytesPerSecond() float64 {
	return e.movedBytes / max(e.busySeconds, minBusyTime.Seconds())
}

// loadState is the progress of one job's input.
type loadState struct {
	confirmedBytes int
	// streaming is true while a worker is receiving the input from this process.
	streaming bool
	// disputed is true while one worker has confirmed the input and another has not. Either may be Byzantine,
	// so the pending bytes count toward maxDrainTime, but not toward targetQueueTime.
	disputed bool
}

// inputLoad is what one job needs of the uplink.
type inputLoad struct {
	loadState
	device     *Device
	inputBytes int
	acked      bool
	// exempt marks a load whose job has ended or lost its input, or that is slow for a reason other than the uplink. It is not charged again.
	exempt    bool
	chargedAt time.Duration
	// position is the index in uplinkWindow.loads plus 1, or 0 if the load is not charged.
	position int
}

func (l *inputLoad) getPendingBytes() int { return l.inputBytes - l.confirmedBytes }

func (l *inputLoad) needsRoom() bool {
	return l.position == 0 && !l.exempt && l.getPendingBytes() > 0
}

// isWithdrawn reports whether the device has stopped sending the request. If no seat has answered since, the
// request may wait in a connection, and enter the log when the link returns.
func (l *inputLoad) isWithdrawn() bool {
	state := l.device.state
	return !l.acked && state != stateSending && (state != stateBackoff || l.device.shard.heardAt > l.chargedAt)
}

// getBytesPerSecond returns the speed of the load if it completes at now.
func (l *inputLoad) getBytesPerSecond(now time.Duration) float64 {
	return float64(l.inputBytes) / max(now-l.chargedAt, 1).Seconds()
}

// uplinkWindow bounds the unconfirmed input bytes of the requests that a sendWindow has released. Windows
// that share an uplink each measure their own share of it.
type uplinkWindow struct {
	shard *shard
	// loads holds the charged loads. The next three fields are sums over them.
	loads                                       []*inputLoad
	pendingBytes, disputedBytes, streamingCount int
	rate                                        rateEstimate
	// directBytes is the sum of uploadState.directBytes over the open jobs.
	directBytes int
	// expectsCopies is true if the last job that ended had uploaded to its replicas.
	expectsCopies bool
	rateUpdatedAt time.Duration
	// ackDelay is a moving average of the time from sending a request to its ack.
	ackDelay time.Duration
	// recentBytes is a moving sum of the bytes confirmed in the last queue time / growthFactor, busy or not.
	recentBytes float64
	// newestChargedAt and newestBytesPerSecond describe the newest load that has completed.
	newestChargedAt      time.Duration
	newestBytesPerSecond float64
	// maxBytesPerSecond is the highest rate at the end of a load, and peakBytesPerSecond the highest since a
	// replica last lost a race against a relay.
	maxBytesPerSecond, peakBytesPerSecond float64
	// transferBytesPerSecond is the highest mean rate of a whole transfer that recordTransferRate has taken, or 0.
	transferBytesPerSecond float64
	// progressAt is when a load was last acked or advanced. Without progress, one further request may
	// test whether the fault is one worker's. probeCount counts these since the last confirmed byte.
	progressAt time.Duration
	mayProbe   bool
	probeCount int
	// deadline is scheduled for loadReviewInterval after each review.
	deadline deadline
}

func (w *uplinkWindow) getSetupTime() time.Duration {
	return setupRoundTrips * w.shard.client.roundTrip.get()
}

func (w *uplinkWindow) getQueueTime() time.Duration { return targetQueueTime + w.getSetupTime() }

// getLeadTime returns how long before the link is free a request must leave, with a margin.
func (w *uplinkWindow) getLeadTime() time.Duration {
	return leadTimeMargin + 2*w.ackDelay + w.getSetupTime()
}

// isRateMeasured reports whether the uplink has been busy for so long that the rate is its own, and not
// that of a few short transfers, which is only a lower bound.
func (w *uplinkWindow) isRateMeasured() bool {
	w.updateRate()
	return w.rate.busySeconds > w.getQueueTime().Seconds()/2
}

// sumQueuedBytes returns the pending bytes that wait for the link. A load that a later one has passed waits for its worker.
func (w *uplinkWindow) sumQueuedBytes() (total int) {
	for _, load := range w.loads {
		if !load.disputed && load.chargedAt >= w.newestChargedAt {
			total += load.getPendingBytes()
		}
	}
	return total
}

// sumInputBytes includes the confirmed bytes of the charged loads.
func (w *uplinkWindow) sumInputBytes() (total int) {
	for _, load := range w.loads {
		total += load.inputBytes
	}
	return total
}

// isStalled reports whether no load has progressed for factor progress timeouts.
func (w *uplinkWindow) isStalled(factor float64) bool {
	return float64(w.shard.now-w.progressAt) >= factor*float64(minProgressTimeout+w.getSetupTime())
}

// isOvertaken reports whether a later load has completed at several times the speed that load can still reach.
func (w *uplinkWindow) isOvertaken(load *inputLoad) bool {
	const overtakingFactor = 4
	now := w.shard.now
	return now-load.chargedAt > w.getQueueTime() && load.chargedAt <= w.newestChargedAt && overtakingFactor*load.getBytesPerSecond(now) < w.newestBytesPerSecond
}

// isCongested reports whether load is slow because it shares the uplink with others.
func (w *uplinkWindow) isCongested(load *inputLoad) bool {
	return w.streamingCount > 1 && !w.isOvertaken(load) && !w.isStalled(1)
}

// hasRoomFor reports whether the request of load may be released now.
func (w *uplinkWindow) hasRoomFor(load *inputLoad) bool {
	isLinkFree := w.shard.client.getEpochDownload() == nil && !w.isReservedForCopies()
	if !load.needsRoom() || isLinkFree && w.fitsBytes(load.getPendingBytes()) {
		return true
	}
	if w.deadline.position == 0 {
		w.reviewLoads()
		w.shard.scheduleDeadline(&w.deadline, loadReviewInterval)
	}
	return isLinkFree && (w.mayProbe || w.fitsBytes(load.getPendingBytes()))
}

// isReservedForCopies reports whether the jobs that upload to their replicas may need the uplink for long. A first
// copy ends a job's load, but the other replicas may not pull it in time.
func (w *uplinkWindow) isReservedForCopies() bool {
	if w.mayProbe && w.streamingCount == 0 && w.rate.movedBytes == 0 {
		return false // No worker has taken any bytes.
	}
	byteCount := w.directBytes
	if w.expectsCopies {
		byteCount = max(byteCount, w.pendingBytes)
	}
	// The bytes of one setup time wait for round trips, and not for the uplink. A longer one leaves the copies less time.
	rate := w.rate.getBytesPerSecond()
	queuedBytes := float64(record.VoteQuorum*byteCount) - rate*min(w.getSetupTime(), maxDrainTime/2).Seconds()
	return queuedBytes > max(minWindowBytes, rate*fastUplinkTime.Seconds())
}

// handleDeadline has nothing to do: shard.unlock then asks again for the first waiting device.
func (*uplinkWindow) handleDeadline() {}

func (w *uplinkWindow) fitsBytes(inputBytes int) bool {
	totalBytes := w.pendingBytes + inputBytes
	if w.pendingBytes == 0 || totalBytes <= minWindowBytes {
		return true
	}
	w.updateRate()
	if len(w.loads) > 1 && float64(totalBytes-w.disputedBytes) > restartWindowBytes+growthFactor*w.recentBytes {
		return false
	}
	// Beyond restartWindowBytes, only what keeps the link busy until this upload starts depends on its speed.
	if totalBytes > restartWindowBytes && w.rate.busySeconds >= minBusyTime.Seconds() && float64(w.sumQueuedBytes()) > w.rate.getBytesPerSecond()*w.getLeadTime().Seconds() {
		return false
	}
	// Confirmations are half a round trip old, and the new upload starts at least one and a half from now.
	rate, drainTime := w.rate.getBytesPerSecond(), maxDrainTime+2*w.shard.client.roundTrip.get()
	return float64(w.pendingBytes-w.disputedBytes) <= rate*w.getQueueTime().Seconds() && float64(totalBytes) <= rate*drainTime.Seconds()
}

// updateRate precedes each use of the rate, and each change of streamingCount.
func (w *uplinkWindow) updateRate() {
	if elapsed := w.shard.now - w.rateUpdatedAt; elapsed > 0 {
		w.recentBytes *= math.Exp(-growthFactor * elapsed.Seconds() / w.getQueueTime().Seconds())
		if w.streamingCount > 0 {
			w.rate.addBusyTime(elapsed, w.getQueueTime())
		}
	}
	w.rateUpdatedAt = w.shard.now
}

// setRate replaces the estimate with one that the next sample outweighs.
func (w *uplinkWindow) setRate(bytesPerSecond float64) {
	w.rate = rateEstimate{bytesPerSecond * minBusyTime.Seconds(), minBusyTime.Seconds()}
}

// chargeLoad counts load, whose request is released or acked, until its input is confirmed.
func (w *uplinkWindow) chargeLoad(load *inputLoad) {
	if !load.needsRoom() {
		return
	}
	if len(w.loads) == 0 {
		if w.shard.now-w.progressAt > maxRateAge {
			w.setRate(0) // The link may have changed.
		}
		w.progressAt = w.shard.now
	}
	w.loads, w.mayProbe = append(w.loads, load), false
	load.position, load.chargedAt = len(w.loads), w.shard.now
	w.addToSums(load, 1)
}

// recordAck notes that the deadline of load has started.
func (w *uplinkWindow) recordAck(load *inputLoad) {
	w.chargeLoad(load)
	load.acked, w.progressAt = true, w.shard.now
}

func (w *uplinkWindow) addToSums(load *inputLoad, sign int) {
	w.updateRate()
	w.pendingBytes += sign * load.getPendingBytes()
	if load.disputed {
		w.disputedBytes += sign * load.getPendingBytes()
	}
	if load.streaming {
		w.streamingCount += sign
	}
}

func (w *uplinkWindow) removeLoad(load *inputLoad) {
	if load.position == 0 {
		return
	}
	w.addToSums(load, -1)
	last := len(w.loads) - 1
	w.loads[load.position-1], w.loads[last].position = w.loads[last], load.position
	w.loads[last], w.loads, load.position = nil, w.loads[:last], 0
}

// updateLoad sets the state of load. At most movedBytes of an increase have crossed the uplink just now.
func (w *uplinkWindow) updateLoad(load *inputLoad, state loadState, movedBytes int) {
	addedBytes := state.confirmedBytes - load.confirmedBytes
	if load.position == 0 {
		load.loadState = state
		return
	}
	w.addToSums(load, -1)
	load.loadState = state
	w.addToSums(load, 1)
	if addedBytes > 0 {
		w.recentBytes += float64(addedBytes)
		w.rate.movedBytes += float64(min(addedBytes, movedBytes))
		w.progressAt, w.probeCount, w.mayProbe = w.shard.now, 0, false
	}
	if load.getPendingBytes() == 0 {
		w.peakBytesPerSecond = max(w.peakBytesPerSecond, w.rate.getBytesPerSecond())
		w.maxBytesPerSecond = max(w.maxBytesPerSecond, w.peakBytesPerSecond)
		if load.chargedAt >= w.newestChargedAt {
			w.newestChargedAt, w.newestBytesPerSecond = load.chargedAt, load.getBytesPerSecond(w.shard.now)
		}
		w.removeLoad(load)
	}
}

// reviewLoads removes the loads whose devices have stopped sending their requests, and the overtaken ones.
// So a seat or worker that stalls holds no room for long.
func (w *uplinkWindow) reviewLoads() {
	hasAck := false
	for index := len(w.loads) - 1; index >= 0; index-- {
		load := w.loads[index]
		load.exempt = load.acked && w.isOvertaken(load)
		if load.exempt || load.isWithdrawn() {
			w.removeLoad(load)
		} else if load.acked {
			hasAck = true
		}
	}
	if hasAck && !w.mayProbe && w.isStalled(math.Ldexp(1.5, min(w.probeCount, maxProbeDoublings))) {
		w.mayProbe = true
		w.probeCount++
	}
}
