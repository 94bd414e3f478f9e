package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file lets a relay keep an input that the device has sent to the replicas. Both sides retain their task beyond
// the job's end, and the relay then pulls the input, so that this delays no job. A late or repeated request can open
// another task of the same job. That leaves the retained one alone, since it may never get the input.

const (
	// retentionTick is the time that a relay gives each replica to offer the input.
	retentionTick     = 500 * time.Millisecond
	maxRetentionTicks = int(seatlink.RetentionTimeout / retentionTick)
	// A replica holds an input beyond baseRetentionTicks only while it has served the device's owner any retained input
	// within pullActivityTimeout. That owner may have a backlog, and must be able to repeat an interrupted transfer.
	baseRetentionTicks  = maxRetentionTicks / 2
	pullActivityTimeout = 20 * time.Second
	// A retained task is idle after maxIdleTicks without a transfer. Idle tasks count at least minIdleChargeBytes each,
	// and are freed beyond one part in idleMemoryDivisor of the input memory.
	maxIdleTicks       = 6
	minIdleChargeBytes = 256 << 10
	idleMemoryDivisor  = 4
	// A draining relay pulls for maxDrainIdleTicks without a transfer, which covers two rounds of a job's replicas.
	maxDrainIdleTicks = 24
)

// retention is the state of a task in worker.retainedTasks.
type retention struct {
	timer                    *time.Timer
	tickCount, idleTickCount int
	// idleChargeBytes is the task's part of worker.idleRetainedBytes.
	idleChargeBytes int64
	retainedPull
}

// retainTaskLocked reports whether t, which has ended, has an input that its relay may want, or is that relay.
func (w *worker) retainTaskLocked(t *task) bool {
	isRelay := t.isRelay(w.publicKey)
	if isRelay && !w.lacksKeptInputLocked(t) || !isRelay && (t.Relay == nil || t.input == nil || !t.isInputFromDevice && !t.isRelayReplaced) {
		return false
	}
	if w.discardRetainedTaskLocked(t.RequestDigest); isRelay {
		w.startRetainedPullLocked(t)
	}
	w.markEvictableLocked(t)
	w.retainedTasks[t.RequestDigest] = t
	t.retention.timer = time.AfterFunc(retentionTick, func() { w.advanceRetention(t) })
	return true
}

// lacksKeptInputLocked reports whether this worker is the relay of t, and has yet to keep its input.
func (w *worker) lacksKeptInputLocked(t *task) bool {
	return t.isRelay(w.publicKey) && w.history.inputs != nil && !t.hasHadInput && !w.history.hasKeptRequestLocked(t.RequestDigest)
}

// retainTaskCopyLocked pulls the input of a job that has ended, while its task t stays open for an upload that the device may have abandoned.
func (w *worker) retainTaskCopyLocked(t *task) {
	if w.retainedTasks[t.RequestDigest] == nil {
		w.retainTaskLocked(&task{Task: t.Task, createdAt: t.createdAt, epoch: t.epoch, hasHadInput: t.hasHadInput, isListed: true, ended: true})
	}
}

func (t *task) hasRetainedTransfer() bool {
	p := t.findPush(t.Relay.TLSKey)
	return len(t.receptions) > 0 || p != nil && p.source != nil
}

func (w *worker) advanceRetention(t *task) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.retainedTasks[t.RequestDigest] != t {
		return
	}
	state := &t.retention
	state.tickCount++
	isExpired := state.tickCount >= maxRetentionTicks || t.isRelay(w.publicKey) && !w.lacksKeptInputLocked(t)
	if t.hasRetainedTransfer() {
		w.recordPullActivityLocked(t)
	} else {
		state.idleTickCount++
		isExpired = isExpired || w.isUnrequestedLocked(t) || state.idleTickCount >= maxIdleTicks && !w.chargeIdleTaskLocked(t)
	}
	if isExpired {
		w.freeTaskLocked(t)
		return
	}
	if state.timer.Reset(retentionTick); t.isRelay(w.publicKey) {
		w.advanceRetainedPullLocked(t)
	}
}

// recordPullActivityLocked follows a pull or a tick of a transfer of t's input. It ignores a task that has not ended.
func (w *worker) recordPullActivityLocked(t *task) {
	if t.ended {
		w.pullActivityTimes[t.getDeviceOwner()] = time.Now()
	}
}

// isUnrequestedLocked reports whether t is a replica's task past baseRetentionTicks whose device's owner has stopped pulling.
func (w *worker) isUnrequestedLocked(t *task) bool {
	return !t.isRelay(w.publicKey) && t.retention.tickCount >= baseRetentionTicks &&
		time.Since(w.pullActivityTimes[t.getDeviceOwner()]) >= pullActivityTimeout
}

// chargeIdleTaskLocked reports whether t stays: for a relay that restarts, or whose transfer from another replica fails.
func (w *worker) chargeIdleTaskLocked(t *task) bool {
	if p := t.findPush(t.Relay.TLSKey); p != nil && p.isDelivered {
		return false
	}
	state, chargeBytes := &t.retention, int64(max(t.getInputBytes(), minIdleChargeBytes))
	if state.idleChargeBytes == 0 && w.idleRetainedBytes+chargeBytes <= w.config.InputMemoryBytes/idleMemoryDivisor {
		state.idleChargeBytes = chargeBytes
		w.idleRetainedBytes += chargeBytes
	}
	return state.idleChargeBytes > 0 && (t.input != nil || len(state.holders) > 0)
}

// countActiveRetainedTasksLocked counts the retained tasks that a drain waits for.
func (w *worker) countActiveRetainedTasksLocked() (count int) {
	for _, t := range w.retainedTasks {
		state := &t.retention
		if state.idleTickCount < maxIdleTicks || t.hasRetainedTransfer() || len(state.holders) > 0 && state.idleTickCount < maxDrainIdleTicks {
			count++
		}
	}
	return count
}

// discardRetainedTaskLocked frees the job's retained task, if it has one, and counts no loss.
func (w *worker) discardRetainedTaskLocked(requestDigest record.Digest) {
	if t := w.retainedTasks[requestDigest]; t != nil {
		delete(w.retainedTasks, requestDigest)
		w.idleRetainedBytes -= t.retention.idleChargeBytes
		t.retention.timer.Stop()
		w.finishReceptionsLocked(t, upload.ErrUnknownJob)
		w.dropInputLocked(t)
	}
}

// freeTaskLocked frees the input of t, which has ended.
func (w *worker) freeTaskLocked(t *task) {
	if w.lacksKeptInputLocked(t) {
		w.history.notReceivedCount.Add(1)
	}
	if w.retainedTasks[t.RequestDigest] == t {
		w.discardRetainedTaskLocked(t.RequestDigest)
	}
	w.dropInputLocked(t)
}
