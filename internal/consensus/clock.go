package consensus

import "time"

const (
	// maxClockLeadMs is how far an own block's clock may be ahead of the log clock, unless recent rounds took longer.
	maxClockLeadMs = 2000
	// maxSlowLeadMs bounds the lead in slow rounds, since a job that is acked then loses the lead from its time to upload.
	maxSlowLeadMs = 5000
	// A round is an outage if it exceeds maxRoundDuration, or if the seat was without a connected quorum or suspended in it.
	maxRoundDuration = 5 * time.Second
	// roundSampleCount exceeds the rounds by which the log clock trails the newest block.
	roundSampleCount = 8
	// maxClockStepMs bounds what one commit adds to the log clock, so that none steps from a job's deadline past 30 s. It is a replicated rule.
	maxClockStepMs = 4900
)

// blockClock gives own blocks their clocks.
type blockClock struct {
	offsetMs int64
	// round and time are those of the last reading. round is 0 before the first.
	round uint64
	time  time.Duration
	// observationTime is that of the last observeQuorum. hasOutage covers the time since the last reading.
	observationTime time.Duration
	hasOutage       bool
	// roundDurations holds the newest samples first, and 0 for an outage.
	roundDurations [roundSampleCount]time.Duration
}

// observeQuorum detects outages. A running seat calls it at least once in maxSleep.
func (b *blockClock) observeQuorum(now time.Duration, isConnected bool) {
	wasSuspended := (now - b.observationTime).Milliseconds() > maxClockLeadMs
	b.observationTime, b.hasOutage = now, b.hasOutage || wasSuspended || !isConnected
}

// readClockMs returns the monotonic clock plus an offset, which it first resets if the sum is below the log
// clock or too far above it. So time lost in an outage is never made up.
func (b *blockClock) readClockMs(now time.Duration, round, logClockMs uint64) uint64 {
	monotonicMs, agreedMs := now.Milliseconds(), int64(logClockMs)
	var maxClockMs int64
	if elapsed := now - b.time; b.round == 0 || b.hasOutage || elapsed > maxRoundDuration {
		b.addRound(0)
		previousClockMs := b.time.Milliseconds() + b.offsetMs
		maxClockMs = max(previousClockMs, agreedMs+maxClockLeadMs)
	} else {
		b.addRound(elapsed / time.Duration(round-b.round))
		maxClockMs = agreedMs + b.getMaxLeadMs()
	}
	clockMs := min(max(monotonicMs+b.offsetMs, agreedMs), maxClockMs)
	b.offsetMs, b.round, b.time, b.hasOutage = clockMs-monotonicMs, round, now, false
	return uint64(clockMs)
}

func (b *blockClock) addRound(duration time.Duration) {
	copy(b.roundDurations[1:], b.roundDurations[:])
	b.roundDurations[0] = duration
}

// getMaxLeadMs allows for the rounds that are not committed yet. Otherwise slow rounds would slow the log clock down.
func (b *blockClock) getMaxLeadMs() int64 {
	var total time.Duration
	for _, duration := range b.roundDurations {
		total += duration
	}
	return min(max(total.Milliseconds(), maxClockLeadMs), maxSlowLeadMs)
}
