package seat

import (
	"math"
	"time"
)

const (
	// The minimum round doubles at doublingJobRate, and stops growing at maxRoundFactor. Under load,
	// larger blocks save more time in queues for the CPU than longer rounds add (journal/peak-latency.md).
	doublingJobRate = 6000
	maxRoundFactor  = 8
	// While jobs wait for workers, a round may take 1/roundsPerJobDelay of that delay, up to
	// maxDelayedRoundFactor. A job's eleven rounds then add a fifth, and the seats use far less CPU.
	roundsPerJobDelay     = 50
	maxDelayedRoundFactor = 10
	// jobRateTimeConstant is short, so that rounds lengthen before a surge has built a queue.
	jobRateTimeConstant = 200 * time.Millisecond
)

// roundPacer derives the minimum round from the log's job rate and job delay, which all seats see alike.
type roundPacer struct {
	sampledAt       time.Time
	assignmentCount uint64
	jobsPerSecond   float64
}

// computeMinRound takes the scheduler's count of assignments, which restarts at a snapshot.
func (p *roundPacer) computeMinRound(base time.Duration, now time.Time, assignmentCount uint64, jobDelay time.Duration) time.Duration {
	if elapsed := now.Sub(p.sampledAt).Seconds(); elapsed > 0 && assignmentCount >= p.assignmentCount {
		sample := float64(assignmentCount-p.assignmentCount) / elapsed
		p.jobsPerSecond = sample + (p.jobsPerSecond-sample)*math.Exp(-elapsed/jobRateTimeConstant.Seconds())
	}
	p.sampledAt, p.assignmentCount = now, assignmentCount
	byRate := time.Duration(float64(base) * min(1+p.jobsPerSecond/doublingJobRate, maxRoundFactor))
	return max(byRate, min(jobDelay/roundsPerJobDelay, maxDelayedRoundFactor*base))
}
