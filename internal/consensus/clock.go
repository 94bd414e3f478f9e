package consensus

import (
	"slices"
	"time"
)

const (
	// maxClockLeadMs is how far an own block's clock may be ahead of the log clock, unless recent rounds took longer.
	maxClockLeadMs = 2000
	// maxSlowLeadMs bounds the lead in slow rounds, since a job that is acked then loses the lead from its time to upload.
	maxSlowLeadMs = 5000
	// A round is an outage if it exceeds maxRoundDuration, or if the seat was without a connected quorum or suspended in it.
	maxRoundDuration = 5 * time.Second
	// Rounds count as slow once slowRoundCount of the last roundSampleCount were.
	slowRoundCount, roundSampleCount = 3, 8

	// A job's outcome is final up to outcomeRounds after the blocks whose clocks pass its deadline. While those rounds
	// exceed deadlineMargin, the time from that deadline to the promised bound, the clock is advanced by the excess.
	outcomeRounds  = 8
	deadlineMargin = 5 * time.Second
	// MaxClockAdvance bounds that advance, so that it takes no more of a job's deadline than an outage does.
	MaxClockAdvance = maxClockLeadMs * time.Millisecond
	// maxClockStepMs bounds what one commit adds to the log clock, so that none steps over deadlineMargin. It is a replicated rule.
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
	// advance is the part of offsetMs that is taken back once rounds are fast. totalAdvance sums its increases.
	advance, totalAdvance time.Duration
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
		b.updateAdvance(elapsed)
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
	return min(max(total.Milliseconds(), maxClockLeadMs), maxSlowLeadMs) + b.advance.Milliseconds()
}

func (b *blockClock) getSlowRoundDuration() time.Duration {
	sorted := b.roundDurations
	slices.Sort(sorted[:])
	return sorted[roundSampleCount-slowRoundCount]
}

// updateAdvance raises the advance at once. It lowers it by at most half of elapsed, so that timers keep running.
func (b *blockClock) updateAdvance(elapsed time.Duration) {
	neededAdvance := min(max(outcomeRounds*b.getSlowRoundDuration()-deadlineMargin, 0), MaxClockAdvance)
	advance := max(neededAdvance, b.advance-elapsed/2)
	b.offsetMs += advance.Milliseconds() - b.advance.Milliseconds()
	b.totalAdvance += max(advance-b.advance, 0)
	b.advance = advance
}
