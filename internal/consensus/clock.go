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

	// A job's outcome is final up to outcomeRounds after the blocks whose clocks pass its deadline. If those rounds come
	// to exceed deadlineMargin, the time from that deadline to the promised bound, the clock advances by the excess.
	outcomeRounds  = 8
	deadlineMargin = 5 * time.Second
	// Such advances sum to at most maxClockAdvance, and one part in advanceRateDivisor of the elapsed time.
	maxClockAdvance    = 10 * time.Second
	advanceRateDivisor = 5
	// maxClockStepMs bounds what one commit adds to the log clock, so that none steps over deadlineMargin. It is a replicated rule.
	maxClockStepMs = 4900
)

// blockClock gives own blocks their clocks.
type blockClock struct {
	offsetMs int64
	// round and time are those of the last reading. round is 0 before the first.
	round uint64
	time  time.Duration
	// roundDurations holds the newest samples first, and 0 for an outage.
	roundDurations [roundSampleCount]time.Duration
	// advance is what the present slow rounds have needed, and advanceDebt the part of maxClockAdvance that is used up.
	advance, advanceDebt time.Duration
	totalAdvance         time.Duration
}

// readClockMs returns the monotonic clock plus an offset, which it first resets if the sum is below the log
// clock or too far above it. So time lost in an outage is never made up.
func (b *blockClock) readClockMs(now time.Duration, round, logClockMs uint64) uint64 {
	b.advanceDebt = max(b.advanceDebt-(now-b.time)/advanceRateDivisor, 0)
	b.addRound(now, round)
	roundDuration := b.getSlowRoundDuration()
	b.advanceClock(min(max(outcomeRounds*roundDuration-deadlineMargin, 0), maxClockAdvance))
	// The lead allows for the time that a commit takes. Otherwise slow rounds would slow the log clock down.
	maxLeadMs := max(maxClockLeadMs, (clockLagRounds*roundDuration + b.advance).Milliseconds())
	monotonicMs, agreedMs := now.Milliseconds(), int64(logClockMs)
	clockMs := min(max(monotonicMs+b.offsetMs, agreedMs), agreedMs+maxLeadMs)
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

func (b *blockClock) getSlowRoundDuration() time.Duration {
	sorted := b.roundDurations
	slices.Sort(sorted[:])
	return sorted[roundSampleCount-slowRoundCount]
}

// advanceClock adds the growth of neededAdvance. It ignores a small decline, so that jitter adds nothing. No advance
// is taken back, which would delay the deadlines of the jobs that are acked meanwhile.
func (b *blockClock) advanceClock(neededAdvance time.Duration) {
	if neededAdvance <= b.advance/2 {
		b.advance = neededAdvance
	}
	if step := min(neededAdvance-b.advance, maxClockAdvance-b.advanceDebt); step > 0 {
		b.offsetMs += step.Milliseconds()
		b.advance, b.advanceDebt, b.totalAdvance = b.advance+step, b.advanceDebt+step, b.totalAdvance+step
	}
}
