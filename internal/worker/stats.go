package worker

import (
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relay"
)

// Counters collects one worker's statistics. The zero value is ready for Options.Counters.
type Counters struct {
	runsStarted, runsCompleted, runsCanceled, runsFailed    atomic.Uint64
	inputBytesReceived, mismatches, declines, pushes, pulls atomic.Uint64
	suspensions, relayedJobs                                atomic.Uint64
	activeRuns                                              atomic.Int64
	worker                                                  atomic.Pointer[worker]
}

// Stats is a snapshot of Counters. Its unsigned fields only grow.
type Stats struct {
	RunsStarted uint64
	// RunsCompleted gave an output. RunsCanceled lost their job, and RunsFailed gave an error.
	RunsCompleted, RunsCanceled, RunsFailed uint64
	// Suspensions counts how often a run gave up its slot.
	Suspensions uint64
	// Relay counts the events of the jobs that this worker relays.
	Relay relay.Stats
	// RelayedJobs counts the requests that this worker took from devices.
	RelayedJobs    uint64
	InputBytesSent uint64
	// InputBytesReceived includes duplicate and corrupt transfers.
	InputBytesReceived uint64
	// Mismatches counts the transfers whose size or digest was not the request's.
	Mismatches uint64
	Declines   uint64
	// Pushes and Pulls count what this worker sent.
	Pushes, Pulls uint64

	// Ready is whether the worker has a link to its seat, is up in the log, and is not draining.
	Ready            bool
	OpenTasks        int
	ActiveRuns       int
	InputMemoryBytes int64
	// Connections counts the upload protocol's.
	Connections int
}

// GetStats returns the current values. It may be called before, during and after Run.
func (c *Counters) GetStats() Stats {
	stats := Stats{
		RunsStarted:        c.runsStarted.Load(),
		RunsCompleted:      c.runsCompleted.Load(),
		RunsCanceled:       c.runsCanceled.Load(),
		RunsFailed:         c.runsFailed.Load(),
		RelayedJobs:        c.relayedJobs.Load(),
		Suspensions:        c.suspensions.Load(),
		InputBytesReceived: c.inputBytesReceived.Load(),
		Mismatches:         c.mismatches.Load(),
		Declines:           c.declines.Load(),
		Pushes:             c.pushes.Load(),
		Pulls:              c.pulls.Load(),
		ActiveRuns:         int(c.activeRuns.Load()),
	}
	if w := c.worker.Load(); w != nil {
		stats.Connections, stats.InputBytesSent = w.node.GetConnectionCount(), w.node.GetSentBytes()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		stats.Relay = w.relay.GetStats()
		stats.Ready = w.seat != nil && w.loggedState == payload.WorkerUp && !w.draining
		stats.OpenTasks, stats.InputMemoryBytes = len(w.tasks), w.memory.GetUsedBytes()+w.unchargedBytes
	}
	return stats
}
