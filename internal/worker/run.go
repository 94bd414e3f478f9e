package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/record"
)

type requestKey struct{}

// GetRequest returns the request of the job that Options.Runner was given ctx for, or nil.
func GetRequest(ctx context.Context) *record.Request {
	request, _ := ctx.Value(requestKey{}).(*record.Request)
	return request
}

// queueRunLocked makes t wait for a slot, if it is ready to run.
func (w *worker) queueRunLocked(t *task) {
	if t.Runs && !t.ended && t.state == runNotStarted && t.input != nil {
		t.state = runQueued
		w.recorder.Record(t.RequestDigest, jobtrace.RunQueued)
		delete(w.evictable, t)
		w.slots.Push(w.newEntry(t))
		w.startRunsLocked()
	}
}

// computeCost returns the slot time that the log charges for a run of request, or the request's own cost if its kernel is no longer listed.
func (w *worker) computeCost(request *record.Request) time.Duration {
	costMs, _ := w.config.Manifest.GetLatest().ComputeCostMs(request)
	return time.Duration(max(costMs, request.CostMs)) * time.Millisecond
}

func (w *worker) newEntry(t *task) slots.Entry[*task] {
	return slots.Entry[*task]{
		Run: t, Owner: t.getDeviceOwner(), Class: t.Class, Share: t.Share, Cost: w.computeCost(t.Request), AssignedAt: t.assignedAt, ReadyAt: w.getUptime(),
		Kernel: t.Request.Kernel, KernelVersion: t.Request.KernelVersion,
		IsCostEstimated: w.kernels.FindOffer(t.Request.Kernel, t.Request.KernelVersion) != nil,
	}
}

func (w *worker) getUptime() time.Duration { return time.Since(w.startedAt) }

// runClock is the uptime without the worker's own pauses, for which no owner must pay. It is guarded by worker.mutex.
type runClock struct{ elapsed, advancedAt time.Duration }

// advanceRunClockLocked returns the time of w.runClock. Each heartbeat calls it while a run is active, so a longer interval than maxStep is a pause.
func (w *worker) advanceRunClockLocked() time.Duration {
	const maxStep = 3 * seatlink.HeartbeatInterval
	now := w.getUptime()
	w.runClock = runClock{w.runClock.elapsed + min(now-w.runClock.advancedAt, maxStep), now}
	return w.runClock.elapsed
}

// reviewSlotsLocked reports a change of speed, and starts the runs whose turn it is.
func (w *worker) reviewSlotsLocked() {
	if w.slots.UpdateSlowdown(w.getUptime()) && w.seat != nil {
		w.sendStatusLocked(w.seat)
	}
	w.startRunsLocked()
	w.scheduleIdleReviewLocked()
}

// scheduleIdleReviewLocked lets a slowdown expire while the worker has no tasks, and so no heartbeat.
func (w *worker) scheduleIdleReviewLocked() {
	const idleReviewInterval = 5 * time.Second
	if w.isIdleReviewScheduled || len(w.tasks) > 0 || w.slots.GetSlowdownPercent() == 0 {
		return
	}
	w.isIdleReviewScheduled = true
	time.AfterFunc(idleReviewInterval, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isIdleReviewScheduled = false
		w.reviewSlotsLocked()
	})
}

func (w *worker) startRunsLocked() {
	w.slots.Schedule(w.getUptime(), w.startRunLocked, w.suspendRunLocked)
}

func (w *worker) suspendRunLocked(t *task) {
	t.state, t.runTime = runSuspended, t.runTime+w.advanceRunClockLocked()-t.resumedAt
	t.gate.Suspend()
	w.Counters.suspensions.Add(1)
	w.Counters.activeRuns.Add(-1)
}

// startRunLocked starts or resumes the run of t, which has a slot.
func (w *worker) startRunLocked(t *task) {
	w.Counters.activeRuns.Add(1)
	if t.resumedAt = w.advanceRunClockLocked(); t.state == runSuspended {
		t.state = runActive
		t.gate.Resume()
		return
	}
	request, input, vote := t.Request, t.input, record.Vote{RequestDigest: t.RequestDigest, Worker: w.getWorkerID(t)}
	t.gate, t.execution, t.runTime = work.Gate{}, relay.Execution{}, 0
	// A run of a user's kernel can lose its credit until admitRun has admitted it.
	entry := w.kernels.FindOffer(request.Kernel, request.KernelVersion)
	if entry == nil {
		t.execution = w.replica.StartExecution(t.RequestDigest)
	}
	ctx, cancel := context.WithCancel(work.WithGate(context.WithValue(context.Background(), requestKey{}, request), &t.gate))
	t.state, t.cancelRun = runActive, cancel
	input.Retain()
	w.recorder.Record(t.RequestDigest, jobtrace.RunStarted)
	w.Counters.runsStarted.Add(1)
	w.runGroup.Go(func() {
		defer cancel()
		var signed payload.Vote
		runCtx, err := w.startOverrunWatch(ctx, t, entry)
		if err != nil {
			input.Release()
		} else if vote.Output, err = w.runKernel(runCtx, request, input); err == nil {
			signed = payload.SignVote(w.config.Manifest.ID(), w.config.Key, vote)
		}
		w.finishRun(ctx, t, signed, err)
	})
}

// stopRunLocked withdraws a run that the log no longer needs. An active one keeps its slot until the
// kernel returns.
func (w *worker) stopRunLocked(t *task) {
	switch t.state {
	case runQueued:
		t.state = runNotStarted
		w.slots.Remove(t)
		w.markEvictableLocked(t)
	case runActive, runSuspended:
		t.cancelRun()
	}
}

// runKernel releases input, and turns a panic or an oversized output into an error.
func (w *worker) runKernel(ctx context.Context, request *record.Request, input *upload.Buffer) (output []byte, err error) {
	defer input.Release()
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	job := kernel.Job{Kernel: request.Kernel, Version: request.KernelVersion, CostMs: request.CostMs, Parameters: request.Parameters, Input: input.GetBytes()}
	if err := request.NamedInputs.CheckParts(job.Input); err != nil {
		return json.Marshal(work.Rejection{Message: err.Error(), Code: work.CodeInvalidInput})
	}
	job.NamedInputs = request.NamedInputs
	if output, err = w.Runner.Run(ctx, job); err == nil && len(output) > record.MaxOutputBytes && len(output) > w.getMaxOutputBytes(request) {
		err = fmt.Errorf("output has %d bytes, the limit is %d", len(output), w.getMaxOutputBytes(request))
	}
	return output, err
}

func (w *worker) finishRun(ctx context.Context, t *task, vote payload.Vote, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if t.state != runSuspended {
		w.Counters.activeRuns.Add(-1)
		t.runTime += w.advanceRunClockLocked() - t.resumedAt
	}
	w.replica.FinishExecution(t.execution, t.runTime)
	w.endOverrunWatchLocked(t)
	if err == nil {
		w.slots.Complete(t, w.getUptime())
	} else {
		w.slots.Remove(t)
	}
	t.cancelRun = nil
	w.markEvictableLocked(t)
	switch {
	case err == nil:
		t.state, t.vote = runSucceeded, vote
		w.recorder.Record(t.RequestDigest, jobtrace.RunEnded)
		w.Counters.runsCompleted.Add(1)
		if !t.ended && t.Runs {
			w.replica.HandleVote(w.getRelayTime(), &t.vote)
		}
	case ctx.Err() != nil:
		t.state = runNotStarted
		w.Counters.runsCanceled.Add(1)
		w.queueRunLocked(t) // The log may have asked for the run again meanwhile.
		if t.needsInput() && !t.declined {
			w.startPullsLocked(t)
		}
	default:
		t.state, t.declined, t.lacksKernel = runFailed, false, errors.Is(err, kernel.ErrUnknownKernel)
		t.kernelFault = userkernel.GetFaultStatus(err)
		w.declineLocked(t)
		// A device can make a kernel fail at will, so the log gets ever fewer of these lines.
		if count := w.Counters.runsFailed.Add(1); count&(count-1) == 0 {
			go w.Logger.Error("kernel failed", "job", w.config.Manifest.FormatJobID(t.Request.JobID), "kernel", t.Request.Kernel, "failures", count, "error", err)
		}
	}
	w.performRelayEffectsLocked()
	w.reviewSlotsLocked()
}
