package engine

import (
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/wal"
)

// maxApplyLagCommits is how far the application may trail the core in a seat that is caught up.
const maxApplyLagCommits = 1000

// Status is the core's status. Its CaughtUp also requires that the application is not far behind.
type Status struct {
	consensus.Status
	// AppliedIndex is the index of the last commit that the application applied or installed.
	AppliedIndex uint64
	// FetchingSnapshot reports that the seat waits for Application.FetchSnapshot.
	FetchingSnapshot bool
	// Replayed reports that the application has every commit that the WAL yielded at the start.
	Replayed bool
}

// Stats holds counters since New, and the size of the backlog.
type Stats struct {
	consensus.Stats
	WAL wal.Stats
	// BacklogBytes is the memory of the work that waits for the disk or the application.
	BacklogBytes int64
	// DroppedMessages came while the backlog was full. InvalidMessages came from faulty peers.
	DroppedMessages, InvalidMessages uint64
}

// GetStatus returns the current status.
func (e *Engine) GetStatus() Status {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	status := Status{Status: e.core.GetStatus(), AppliedIndex: e.appliedIndex.Load(), FetchingSnapshot: e.snapshotNeeded.Load()}
	status.CaughtUp = status.CaughtUp && e.running && !status.FetchingSnapshot && status.CommitIndex <= status.AppliedIndex+maxApplyLagCommits
	status.Replayed = e.running && status.AppliedIndex >= e.replayedIndex.Load()
	return status
}

// GetStats returns the counters.
func (e *Engine) GetStats() Stats {
	e.mutex.Lock()
	coreStats := e.core.GetStats()
	e.mutex.Unlock()
	return Stats{
		Stats:           coreStats,
		WAL:             e.wal.GetStats(),
		BacklogBytes:    e.backlog.bytes.Load(),
		DroppedMessages: e.droppedMessages.Load(),
		InvalidMessages: e.invalidMessages.Load(),
	}
}
