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
}

func (t *runTime) code(c *codec.Codec) {
	c.Int64(&t.sampleCount)
	c.Int64(&t.overheadMicros)
	c.Int64(&t.excessSumMicros)
	c.Int64(&t.costSumMicros)
	c.Int64(&t.excessPermille)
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
	spreadMs := excessMs + costMs/128
	if r.runTime.sampleCount < warmSampleCount {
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

// ObserveFirstVote learns from the time between a run's start and its job's first vote.
func (r *Row) ObserveFirstVote(costMs, elapsedMs int64) {
	t := &r.runTime
	t.sampleCount = min(t.sampleCount+1, warmSampleCount)
	if costMs < shortCostMs {
		overheadMs := min(max(elapsedMs-costMs, 0), maxLatenessMs)
		t.overheadMicros += ((overheadMs-initialOverheadMs)*1000 - t.overheadMicros) / 32
		return
	}
	excessMs := min(max(elapsedMs-costMs-t.getOverheadMs(), -costMs/8), costMs*(maxSlowdownPercent-100)/100)
	t.excessSumMicros += excessMs*1000 - t.excessSumMicros/32
	t.costSumMicros += costMs*1000 - t.costSumMicros/32
	t.excessPermille = max(t.excessSumMicros*1000/max(t.costSumMicros, 1), 0)
}

// ObserveLateness moves owner's percentile toward a run's lateness: a step up is 49 times a step
// down, so it settles where 2% of the runs are later.
func (r *Row) ObserveLateness(owner record.Owner, latenessMs int64) {
	p := &r.pairs[owner]
	stepMicros := p.latenessMicros/16 + 500
	if latenessMs*1000 > p.latenessMicros {
		p.latenessMicros = min(p.latenessMicros+stepMicros, maxLatenessMs*1000)
	} else {
		p.latenessMicros = max(p.latenessMicros-stepMicros/49, 0)
	}
	r.changed = true
}
