package consensus

import (
	"slices"
	"time"
)

const (
	// maxClockLeadMs is how far an own block's clock may be ahead of the log clock, unless rounds are slow.
	maxClockLeadMs = 2000
	// clockLagRounds exceeds the rounds by which the log clock trails the newest block.
	clockLagRounds = 7
	// A round that takes longer than maxRoundDuration is an outage.
	maxRoundDuration = 5 * time.Second
	// Rounds count as slow once slowRoundCount of the last roundSampleCount were. An outage lengthens only one.
	slowRoundCount, roundSampleCount = 3, 8
)

// blockClock gives own blocks their clocks.
type blockClock struct {
	offsetMs int64
	// round and time are those of the last reading. round is 0 before the first.
	round uint64
	time  time.Duration
	// roundDurations holds the newest samples first, and 0 for an outage.
	roundDurations [roundSampleCount]time.Duration
}

// readClockMs returns the monotonic clock plus an offset, which it first resets if the sum is below the log
// clock or too far above it. So time lost in an outage is never made up.
func (b *blockClock) readClockMs(now time.Duration, round, logClockMs uint64) uint64 {
	b.addRound(now, round)
	monotonicMs, agreedMs := now.Milliseconds(), int64(logClockMs)
	clockMs := min(max(monotonicMs+b.offsetMs, agreedMs), agreedMs+b.computeMaxLeadMs())
	b.offsetMs = clockMs - monotonicMs
	return uint64(clockMs)
}

func (b *blockClock) addRound(now time.Duration, round uint64) {
	duration := (now - b.time) / time.Duration(round-b.round)
	if b.round == 0 || duration > maxRoundDuration {
		duration = 0
	}
	copy(b.roundDurations[1:], b.roundDurations[:])
	b.roundDurations[0], b.round, b.time = duration, round, now
}

// computeMaxLeadMs allows for the time that a commit takes. Otherwise slow rounds would slow the log clock down.
func (b *blockClock) computeMaxLeadMs() int64 {
	sorted := b.roundDurations
	slices.Sort(sorted[:])
	return max(maxClockLeadMs, clockLagRounds*sorted[roundSampleCount-slowRoundCount].Milliseconds())
}
