package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
)

const (
	// maxUnsyncedBytes bounds the blocks that wait for the core to ask for a sync.
	maxUnsyncedBytes = 8 << 20
	// maxCommitSyncDelay is how long a commit waits to share the sync of the next own block. A sync
	// of its own would often still be running when that block is made (journal/engine-latency.md).
	maxCommitSyncDelay = time.Millisecond
	// maxIdleSyncDelay replaces it for empty commits while no job is open. It exceeds the idle heartbeat,
	// so that an idle round takes one sync (journal/idle-cluster.md).
	maxIdleSyncDelay = 500 * time.Millisecond
	// maxTimerLead is how early the timer may fire. Under load, a timer that fires early costs less than
	// a system call at each change of the deadline. In an idle process, a wake-up costs far more.
	maxTimerLead = 20 * time.Millisecond
)

func (e *Engine) readClocks() consensus.Time {
	now := time.Now()
	return consensus.Time{Monotonic: now.Sub(e.startTime), WallTimeMs: uint64(max(now.UnixMilli(), 0))}
}

// runEvent runs event under the lock and advances the core, unless the engine is not running.
func (e *Engine) runEvent(event func(now consensus.Time)) {
	e.mutex.Lock()
	defer e.unlockAndNotifyWriter()
	if e.running {
		now := e.readClocks()
		event(now)
		e.advanceLocked(now)
	}
}

// unlockAndNotifyWriter ends a critical section that called advanceLocked. The runtime first runs the
// goroutine that was woken last, and that should be the writer, not one that waited for the lock.
func (e *Engine) unlockAndNotifyWriter() {
	isWriteDue := e.isWriteDue
	e.isWriteDue = false
	e.mutex.Unlock()
	if isWriteDue {
		e.outputs.signal.notify()
	}
}

func (e *Engine) advanceLocked(now consensus.Time) {
	if e.payloadReady.Swap(false) {
		e.core.NotifyPayload()
	}
	e.core.SetJobsOpen(e.jobsOpen.Load())
	e.core.SetPaused(e.paused.Load())
	e.core.SetDiskLow(e.diskSpace.isLow.Load())
	e.core.SetBaseRound(e.baseRound.Load())
	output := e.core.Advance(now)
	for owner, until := range output.PauseUntil {
		if until > now.Monotonic {
			e.peers[owner].pauseUntil.Store(int64(until))
		}
	}
	deadline := output.Deadline
	if e.submitOutputLocked(output) {
		dueTime := now.Monotonic + e.getMaxSyncDelay(&output)
		e.writeDeadline = min(cmp.Or(e.writeDeadline, dueTime), dueTime)
	}
	if len(output.Messages)+len(output.Reads) > 0 || e.writeDeadline != 0 && e.writeDeadline <= now.Monotonic {
		e.writeDeadline, e.isWriteDue = 0, true
	} else if e.writeDeadline != 0 {
		deadline = min(deadline, e.writeDeadline)
	}
	deadline = max(deadline, now.Monotonic+1)
	if e.timerDeadline == 0 || deadline < e.timerDeadline || deadline > e.timerDeadline+maxTimerLead {
		e.timerDeadline = deadline
		e.timer.Set(deadline - time.Since(e.startTime))
	}
}

// getMaxSyncDelay returns how long output may wait for the sync of the next own block.
func (e *Engine) getMaxSyncDelay(output *consensus.Output) time.Duration {
	if len(output.Commits) > 0 && len(output.Equivocations) == 0 && !e.jobsOpen.Load() && !slices.ContainsFunc(output.Commits, hasContent) {
		return maxIdleSyncDelay
	}
	return maxCommitSyncDelay
}

// hasContent reports whether commit does more than advance the log clock.
func hasContent(commit *consensus.Commit) bool {
	return commit.Position != nil || slices.ContainsFunc(commit.Blocks, func(block *consensus.Block) bool { return len(block.Payload) > 0 })
}

// submitOutputLocked does the part of output that needs no I/O, and queues the rest for the writer.
// It reports whether it queued anything; the caller notifies the writer.
func (e *Engine) submitOutputLocked(output consensus.Output) bool {
	if output.SetRecovering {
		e.wal.SetRecovering(true)
		output.Sync = true
	}
	for _, block := range output.Append {
		e.wal.Append(block.Reference, block.Encoding)
	}
	for _, block := range output.Prefetch {
		e.prefetcher.queueBlock(block)
	}
	if output.ClearRecovering {
		e.wal.SetRecovering(false) // Durable with the blocks above, or later.
		output.Sync = true
	}
	if output.NeedSnapshot && !e.snapshotNeeded.Swap(true) {
		e.tasks.signal.notify()
	}
	appendedBytes := sumBlockBytes(output.Append)
	e.unsyncedBytes += appendedBytes
	// The WAL serves only synced blocks.
	output.Sync = output.Sync || len(output.Reads) > 0 || e.unsyncedBytes > maxUnsyncedBytes
	if !output.Sync && len(output.Messages)+len(output.Commits)+len(output.Equivocations) == 0 {
		return false
	}
	pending := pendingOutput{Output: output}
	if output.Sync {
		pending.backlogBytes, e.unsyncedBytes = e.unsyncedBytes, 0
	}
	pending.backlogBytes += itemOverheadBytes + sumMessageBytes(output.Messages)
	queuedBytes := pending.backlogBytes
	for _, commit := range output.Commits {
		queuedBytes += getCommitBytes(commit)
	}
	e.backlog.add(queuedBytes)
	e.writerBytes.Add(pending.backlogBytes)
	e.outputs.push(pending)
	return true
}
