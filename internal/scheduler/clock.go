package scheduler

import "math"

const (
	// neverMs is the time of a timer that is not set.
	neverMs = math.MaxInt64
	// maxStepMs bounds the time that one commit refills or decays.
	maxStepMs = 10_000
	// maxGapMs bounds how far timers trail the log clock after commit gaps.
	maxGapMs = 2000
)

// logClock is the time of the commits.
type logClock struct {
	nowMs int64
	// stepMs is how far the last commit that moved the clock moved it.
	stepMs int64
	// gapMs is how far timers trail the clock, so that a commit gap counts against nobody.
	gapMs int64
}

// advanceTo returns the step, and the number of seconds that begin in it. nowMs must be later than the clock.
func (c *logClock) advanceTo(nowMs int64) (stepMs, secondCount int64) {
	stepMs, secondCount = min(nowMs-c.nowMs, maxStepMs), min(nowMs/1000-c.nowMs/1000, maxStepMs/1000)
	// A step far longer than the previous one is a gap. The timers then catch up at 1.5 times speed.
	regularMs := min(stepMs, 2*c.stepMs+10)
	c.gapMs = min(max(c.gapMs-(regularMs+1)/2, 0)+stepMs-regularMs, maxGapMs)
	c.nowMs, c.stepMs = nowMs, stepMs
	return stepMs, secondCount
}

// getTimerMs returns the time against which runs are timed.
func (c *logClock) getTimerMs() int64 { return c.nowMs - c.gapMs }
