package relay

import "time"

// This file measures how long the worker's machine stops, as under a hypervisor that takes its cores. Timers show that
// without any job at risk, whereas a relay learns it only from late jobs, and forgets it while it avoids the worker.

const (
	// The mean covers about pauseSampleCount timers. maxPauseSample keeps one long pause from counting for long.
	pauseSampleCount = 32
	maxPauseSample   = 100 * time.Millisecond
	// A job meets the machine pausesPerJob times: with its offer, its input and its vote.
	pausesPerJob = 3
)

type pauseMeter struct{ meanTimerDelay time.Duration }

// estimateDelay returns what pauses add to a job on average.
func (m *pauseMeter) estimateDelay() time.Duration { return pausesPerJob * m.meanTimerDelay }

// RecordTimerDelay takes the time by which a periodic timer of the worker was late.
func (p *Replica) RecordTimerDelay(delay time.Duration) {
	m := &p.relay.pauses
	m.meanTimerDelay += (min(delay, maxPauseSample) - m.meanTimerDelay) / pauseSampleCount
}
