package worker

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// A run of a user's kernel is an overrun once it has taken twice its cost and overrunGrace. It then continues without a
// slot, so a kernel that hangs does not block other jobs until its timeout, and a valid slow run waits for none of them.
// While a kernel has as many overruns as the worker has slots, its further runs for the owners of those are deferred.
const overrunGrace = 200 * time.Millisecond

// overrunCount counts the overruns of one kernel.
type overrunCount struct {
	total   int
	byOwner [record.OwnerCount]int
}

func (w *worker) addOverrunLocked(t *task, watch *overrunWatch, delta int) {
	count := w.overrunCounts[watch.kernelDigest]
	count.total += delta
	count.byOwner[t.getDeviceOwner()] += delta
	w.overrunCounts[watch.kernelDigest] = count
}

// overrunWatch follows one run. Its fields are guarded by worker.mutex.
type overrunWatch struct {
	kernelDigest record.Digest
	// allowedTime is twice the cost.
	allowedTime time.Duration
	observer    userkernel.Observer
	// dueTime is when the run is an overrun, if it is never suspended.
	dueTime               time.Time
	timer                 *time.Timer
	isOverrun, isDeferred bool
}

// startOverrunWatch returns the context for the run of t once that may start, or the error of ctx. entry is nil for a built-in kernel.
func (w *worker) startOverrunWatch(ctx context.Context, t *task, entry *manifest.Kernel) (context.Context, error) {
	if entry == nil {
		return ctx, nil
	}
	request := GetRequest(ctx)
	cost := time.Duration(request.CostMs+entry.ComputeInputCostMs(request.InputBytes)) * time.Millisecond
	watch := &overrunWatch{kernelDigest: entry.Digest, allowedTime: 2 * cost}
	for work.Yield(ctx) == nil {
		if w.admitRun(ctx, t, watch, watch.allowedTime+overrunGrace) {
			return userkernel.WithObserver(ctx, &watch.observer), nil
		}
	}
	return nil, ctx.Err()
}

// admitRun starts the execution and the timer of watch, or else leaves the run suspended or canceled and reports false.
func (w *worker) admitRun(ctx context.Context, t *task, watch *overrunWatch, limit time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.overrunWatches[t] = watch
	if t.state == runSuspended || ctx.Err() != nil {
		return false
	}
	count := w.overrunCounts[watch.kernelDigest]
	if watch.isDeferred = count.total >= w.config.Slots && count.byOwner[t.getDeviceOwner()] > 0; watch.isDeferred {
		w.suspendRunLocked(t)
		w.slots.Remove(t)
		w.startRunsLocked()
		return false
	}
	t.execution = w.replica.StartExecution(t.RequestDigest)
	watch.dueTime, watch.timer = time.Now().Add(limit), time.AfterFunc(limit, func() { w.checkOverrun(ctx, t, watch) })
	return true
}

func (w *worker) checkOverrun(ctx context.Context, t *task, watch *overrunWatch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.overrunWatches[t] != watch {
		return
	}
	if t.state == runSuspended || time.Since(watch.dueTime) < work.GetSuspendedTime(ctx) {
		watch.timer.Reset(overrunGrace)
		return
	}
	watch.isOverrun = true
	w.addOverrunLocked(t, watch, 1)
	w.slots.Demote(t, w.getUptime(), 0)
	w.slots.Remove(t)
	w.startRunsLocked()
}

// reportRetriedFaultLocked declines a run with its first fault, once its repetition can hardly meet the deadline.
func (w *worker) reportRetriedFaultLocked(t *task) {
	const reportAge = 23 * time.Second
	if watch := w.overrunWatches[t]; watch != nil && watch.observer.GetRetriedFault() != 0 && w.getUptime()-t.assignedAt >= reportAge {
		t.kernelFault = watch.observer.GetRetriedFault()
		w.declineLocked(t)
	}
}

// endOverrunWatchLocked ends the watch of the run of t, if it has one. The end of an overrun requeues the deferred runs.
func (w *worker) endOverrunWatchLocked(t *task) {
	ended := w.overrunWatches[t]
	if ended == nil {
		return
	}
	delete(w.overrunWatches, t)
	w.slots.Demote(t, w.getUptime(), ended.allowedTime)
	if ended.timer != nil {
		ended.timer.Stop()
	}
	if ended.isOverrun {
		w.addOverrunLocked(t, ended, -1)
		for other, watch := range w.overrunWatches {
			if watch.isDeferred && watch.kernelDigest == ended.kernelDigest {
				watch.isDeferred = false
				w.slots.Push(w.newEntry(other))
			}
		}
	}
}
