package standing

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	minSlowMs  = 10
	minSlackMs = 20
	minStepMs  = 40
	// maxLatenessMs caps the learned lateness and overhead.
	maxLatenessMs = 1000

	// A job below shortCostMs measures the overhead; any other measures the slowdown.
	shortCostMs        = 100
	maxSlowdownPercent = 3200
	// Until a row has seen warmSampleCount jobs, its timers allow coldSlackMs and half the cost more.
	warmSampleCount = 64
	coldSlackMs     = 100
	// noiseFactor converts the 80th percentile of run time noise into a bound that few runs exceed.
	noiseFactor      = 4
	maxNoisePermille = 500
	// initialOverheadMs is about one pass through the log and one upload.
	initialOverheadMs = 25
)

// runTime models the time from a run's start to its vote's commit as overhead + cost * slowdown.
type runTime struct {
	sampleCount int64
	// overheadMicros is a moving average, as a difference from initialOverheadMs.
	overheadMicros int64
	// The ratio of these decaying sums is the slowdown less 1. Weighting by cost keeps the jitter of
	// short jobs out of the timers of long ones.
	excessSumMicros, costSumMicros int64
	// excessPermille is that ratio, and not negative.
	excessPermille int64
	// delayMs is a moving average of the time to the first vote beyond the cost, queueing included.
	delayMs int64
	// peakDelayMs is the longest such time of a run that did not queue. It halves in 90 s.
	peakDelayMs int64
}

func (t *runTime) code(c *codec.Codec) {
	c.Int64(&t.sampleCount)
	c.Int64(&t.overheadMicros)
	c.Int64(&t.excessSumMicros)
	c.Int64(&t.costSumMicros)
	c.Int64(&t.excessPermille)
	c.Int64(&t.delayMs)
	c.Int64(&t.peakDelayMs)
}

func (t *runTime) getOverheadMs() int64 { return initialOverheadMs + t.overheadMicros/1000 }

// Timing holds the timers for one run.
type Timing struct {
	// RunMs is the expected time from the run's start to its vote. Lateness counts from then, or from
	// the job's first vote if that is later.
	RunMs int64
	// SlowMs is the lateness above which a vote is scored as slow.
	SlowMs int64
	// SlackMs is the lateness at which the run is due, and is hedged.
	SlackMs int64
	// StepMs is the interval at which a late run is scored again.
	StepMs int64
}

// GetTiming returns the timers for a run of costMs.
func (r *Row) GetTiming(costMs int64) Timing {
	// A machine that is slower than its declared slots also varies by about that much.
	excessMs := costMs * r.runTime.excessPermille / 1000
	spreadMs := excessMs + costMs/128 + noiseFactor*costMs*r.noisePermille/1000
	// While even first votes queue, predicted starts are unreliable, and a hedge would queue too.
	spreadMs += 2 * max(r.runTime.delayMs-2*r.runTime.getOverheadMs(), 0)
	if !r.IsWarm() {
		spreadMs += coldSlackMs + costMs/2
	}
	slackMs := max(minSlackMs, 2*r.latenessMs) + spreadMs
	return Timing{
		RunMs:   r.runTime.getOverheadMs() + costMs + excessMs,
		SlowMs:  max(minSlowMs, r.latenessMs*5/4) + spreadMs,
		SlackMs: slackMs,
		StepMs:  max(minStepMs, slackMs),
	}
}

// GetSlowdownPercent returns the measured run time as a percentage of cost, at least 100.
func (r *Row) GetSlowdownPercent() int64 { return 100 + r.runTime.excessPermille/10 }

// GetOverheadMs returns the part of the time from a run's start to its vote that does not grow with cost.
func (r *Row) GetOverheadMs() int64 { return r.runTime.getOverheadMs() }

// IsWarm reports whether the row has seen enough jobs to know their run time.
func (r *Row) IsWarm() bool { return r.runTime.sampleCount == warmSampleCount }

// GetRecentDelayMs returns how long after their cost recent jobs got their first vote.
func (r *Row) GetRecentDelayMs() int64 { return r.runTime.delayMs }

// GetPeakDelayMs returns the longest recent time beyond its cost of a run that did not queue.
func (r *Row) GetPeakDelayMs() int64 { return r.runTime.peakDelayMs }

// ObserveDelay learns from the time between a job's input being due and its first vote.
func (r *Row) ObserveDelay(costMs, elapsedMs int64) {
	r.runTime.delayMs += (max(elapsedMs-costMs, 0) - r.runTime.delayMs) / 4
}

// ObserveRunTime learns from the time between a run's start and its job's first vote.
func (r *Row) ObserveRunTime(costMs, elapsedMs int64) {
	t := &r.runTime
	t.sampleCount = min(t.sampleCount+1, warmSampleCount)
	t.peakDelayMs = max(t.peakDelayMs, elapsedMs-costMs)
	if costMs < shortCostMs {
		overheadMs := min(max(elapsedMs-costMs, 0), maxLatenessMs)
		t.overheadMicros += ((overheadMs-initialOverheadMs)*1000 - t.overheadMicros) / 32
		return
	}
	excessMs := min(max(elapsedMs-costMs-t.getOverheadMs(), -costMs/8), costMs*(maxSlowdownPercent-100)/100)
	t.excessSumMicros += excessMs*1000 - t.excessSumMicros/32
	t.costSumMicros += costMs*1000 - t.costSumMicros/32
	t.updateExcess()
}

func (t *runTime) updateExcess() {
	t.excessPermille = max(t.excessSumMicros*1000/max(t.costSumMicros, 1), 0)
}

// advanceSecond lets an old slowdown fade, because no run measures it while all of them queue.
func (t *runTime) advanceSecond() {
	t.excessSumMicros -= t.excessSumMicros / 64
	t.peakDelayMs -= t.peakDelayMs / 128
	t.updateExcess()
}

// ObserveLateness moves owner's percentiles toward the lateness of a run of costMs. If a step up is
// n times a step down, a percentile settles where one run in n+1 is later.
func (r *Row) ObserveLateness(owner record.Owner, costMs, latenessMs int64) {
	p := &r.pairs[owner]
	r.changed = true
	if stepMicros := p.latenessMicros/16 + 500; latenessMs*1000 > p.latenessMicros {
		p.latenessMicros = min(p.latenessMicros+stepMicros, maxLatenessMs*1000)
	} else {
		p.latenessMicros = max(p.latenessMicros-stepMicros/49, 0)
	}
	if costMs < shortCostMs {
		return
	}
	// Leaving out the first minSlowMs keeps this at 0 unless the noise grows with the cost.
	if step := p.noisePermille/32 + 2; (latenessMs-minSlowMs)*1000 > p.noisePermille*costMs {
		p.noisePermille = min(p.noisePermille+4*step, maxNoisePermille)
	} else {
		p.noisePermille = max(p.noisePermille-step, 0)
	}
}
