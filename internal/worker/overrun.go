package worker

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/record"
)

// A run of a user's kernel is an overrun once it has taken twice its cost and overrunGrace. It then continues without
// its slot, so a kernel that hangs does not block other jobs until its timeout. While a kernel has as many overruns as
// the worker has slots, its further runs are deferred, also without a slot.
const overrunGrace = 200 * time.Millisecond

// overrunWatch follows one run. Its fields are guarded by worker.mutex.
type overrunWatch struct {
	kernelDigest record.Digest
	// dueTime is when the run is an overrun, if it is never suspended.
	dueTime               time.Time
	timer                 *time.Timer
	isOverrun, isDeferred bool
}

// startOverrunWatch returns once the run of t may start, or ctx has ended.
func (w *worker) startOverrunWatch(ctx context.Context, t *task) {
	request := GetRequest(ctx)
	entry := w.kernels.FindOffer(request.Kernel, request.KernelVersion)
	if entry == nil {
		return
	}
	watch := &overrunWatch{kernelDigest: entry.Digest}
	limit := 2*time.Duration(request.CostMs+entry.ComputeInputCostMs(request.InputBytes))*time.Millisecond + overrunGrace
	for work.Yield(ctx) == nil {
		if w.admitRun(ctx, t, watch, limit) {
			return
		}
	}
}

// admitRun starts the timer of watch, or else leaves the run suspended and reports false.
func (w *worker) admitRun(ctx context.Context, t *task, watch *overrunWatch, limit time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.overrunWatches[t] = watch
	if t.state == runSuspended {
		return false
	}
	if watch.isDeferred = w.overrunCounts[watch.kernelDigest] >= w.config.Slots; watch.isDeferred {
		w.suspendRunLocked(t)
		w.slots.Remove(t)
		w.startRunsLocked()
		return false
	}
	watch.dueTime, watch.timer = time.Now().Add(limit), time.AfterFunc(limit, func() { w.checkOverrun(ctx, t, watch) })
	return true
}

func (w *worker) checkOverrun(ctx context.Context, t *task, watch *overrunWatch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.overrunWatches[t] != watch:
	case t.state == runSuspended || time.Since(watch.dueTime) < work.GetSuspendedTime(ctx):
		watch.timer.Reset(overrunGrace)
	default:
		watch.isOverrun = true
		w.overrunCounts[watch.kernelDigest]++
		w.slots.Remove(t)
		w.startRunsLocked()
	}
}

// endOverrunWatchLocked reports whether the run of t had one. The end of an overrun requeues the deferred runs.
func (w *worker) endOverrunWatchLocked(t *task) bool {
	ended := w.overrunWatches[t]
	if ended == nil {
		return false
	}
	delete(w.overrunWatches, t)
	if ended.timer != nil {
		ended.timer.Stop()
	}
	if ended.isOverrun {
		w.overrunCounts[ended.kernelDigest]--
		for other, watch := range w.overrunWatches {
			if watch.isDeferred && watch.kernelDigest == ended.kernelDigest {
				watch.isDeferred = false
				w.slots.Push(w.newEntry(other))
			}
		}
	}
	return true
}
