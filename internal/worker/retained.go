package worker

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This file lets a relay keep an input that the device has sent to the replicas. Both sides retain their task beyond
// the job's end, and the relay then pulls the input, so that this delays no job.

const (
	// retentionTick is the time that a relay gives each replica.
	retentionTick = 500 * time.Millisecond
	// A retained task is freed after maxIdleTicks without a transfer, and at the latest after maxRetentionTicks.
	maxIdleTicks      = 6
	maxRetentionTicks = 40
)

// retention is the state of a task in worker.retainedTasks.
type retention struct {
	timer                                              *time.Timer
	tickCount, idleTickCount, pullCount, receivedBytes int
}

// retainTaskLocked reports whether t, which has ended, has an input that its relay may want, or is that relay.
func (w *worker) retainTaskLocked(t *task) bool {
	if t.isRelay(w.publicKey) {
		if w.history.inputs == nil || !t.stages.input.IsZero() {
			return false
		}
		w.pullRetainedInputLocked(t)
	} else if t.Relay == nil || t.input == nil || !t.isInputFromDevice {
		return false
	}
	w.markEvictableLocked(t)
	w.retainedTasks[t.RequestDigest] = t
	t.retention.timer = time.AfterFunc(retentionTick, func() { w.advanceRetention(t) })
	return true
}

func (w *worker) advanceRetention(t *task) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.retainedTasks[t.RequestDigest] != t {
		return
	}
	state, receivedBytes, longestPrefixBytes := &t.retention, 0, 0
	for _, r := range t.receptions {
		prefixBytes := len(r.buffer.GetBytes())
		receivedBytes, longestPrefixBytes = receivedBytes+prefixBytes, max(longestPrefixBytes, prefixBytes)
	}
	p := t.findPush(t.Relay.TLSKey)
	isIdle := receivedBytes == state.receivedBytes && (p == nil || p.source == nil)
	// At the rate of the last tick, a slow transfer would not end within maxRetentionTicks.
	isSlow := (receivedBytes-state.receivedBytes)*(maxRetentionTicks-state.tickCount-1) < t.getInputBytes()-longestPrefixBytes
	if state.tickCount, state.receivedBytes = state.tickCount+1, receivedBytes; isIdle {
		state.idleTickCount++
	}
	if state.tickCount == maxRetentionTicks || state.idleTickCount == maxIdleTicks {
		w.freeTaskLocked(t)
		return
	}
	if state.timer.Reset(retentionTick); (isIdle || isSlow) && t.isRelay(w.publicKey) {
		w.pullRetainedInputLocked(t)
	}
}

// pullRetainedInputLocked asks the next replica, and goes on to the others while they refuse.
func (w *worker) pullRetainedInputLocked(t *task) {
	holders := w.listHolders(t)
	if t.retention.pullCount == len(holders) {
		return
	}
	t.retention.pullCount++
	w.Counters.pulls.Add(1)
	w.sender.Pull(holders[t.retention.pullCount-1], t.RequestDigest, func(err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if err != nil && w.retainedTasks[t.RequestDigest] == t {
			w.pullRetainedInputLocked(t)
		}
	})
}

// findReceivingTaskLocked returns the task that may take offer, or nil.
func (w *worker) findReceivingTaskLocked(offer *upload.Offer) *task {
	if t := w.retainedTasks[offer.RequestDigest]; t != nil && t.isRelay(w.publicKey) && t.findReplica(offer.PeerKey) >= 0 {
		return t
	}
	return w.tasks[offer.RequestDigest]
}

// discardRetainedTaskLocked makes way for a new task of the same job, which follows a canceled early one.
func (w *worker) discardRetainedTaskLocked(requestDigest record.Digest) {
	if t := w.retainedTasks[requestDigest]; t != nil {
		delete(w.retainedTasks, requestDigest)
		t.retention.timer.Stop()
		w.finishReceptionsLocked(t, upload.ErrUnknownJob)
		w.dropInputLocked(t)
	}
}

// freeTaskLocked frees the input of t, which has ended.
func (w *worker) freeTaskLocked(t *task) {
	if t.stages.input.IsZero() && t.isRelay(w.publicKey) {
		w.history.notReceivedCount.Add(1)
	}
	w.discardRetainedTaskLocked(t.RequestDigest)
	w.dropInputLocked(t)
}
