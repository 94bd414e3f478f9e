package node

import (
	"context"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/lab/byzantine"
	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/transfer"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/record"
)

func (p *process) runWorker(ctx context.Context) error {
	workerConfig, err := config.LoadWorker(p.layout.GetConfigPath(p.node))
	if err != nil {
		return err
	}
	p.logger = workerConfig.Log.NewLogger(os.Stderr)
	if p.plan.TransferOnly {
		return p.runMonitored(ctx, func() error { return transfer.RunReceiver(ctx, p.layout, workerConfig, p.network, p.logger) })
	}
	worker.AddNetworkThread(workerConfig.Slots)
	worker.LimitHeap(workerConfig.InputMemoryBytes)
	stats := new(worker.Counters)
	p.addMeter(history.CounterRuns, func() uint64 { return stats.GetStats().RunsStarted })
	p.addMeter(history.CounterInputBytes, func() uint64 { return stats.GetStats().InputBytesReceived })
	options := worker.Options{Runner: p.newRunner(), Network: p.network, Logger: p.logger, Counters: stats, Abort: ctx.Done()}
	options.Tracer = p.tracer.GetExporter()
	byzantine.ConfigureWorker(ctx, p.getByzantineConfig(), workerConfig, &options)
	return p.runMonitored(ctx, func() error { return worker.Run(ctx, workerConfig, options) })
}

// runner is a kernel.Runner that applies slow faults.
type runner struct {
	*process
	compute           workload.Compute
	slowCount, slotNs *atomic.Uint64
	// runCounts and completedCostsMs are indexed by device owner.
	runCounts, completedCostsMs [record.OwnerCount]atomic.Uint64
}

func (p *process) newRunner() *runner {
	r := &runner{process: p, compute: workload.GetCompute(p.layout.Manifest), slotNs: p.counters.Get(history.CounterSlotNs)}
	for owner := range r.runCounts {
		p.addMeter(history.CounterOwnerRunsPrefix+strconv.Itoa(owner), r.runCounts[owner].Load)
		p.addMeter(history.CounterOwnerCostMsPrefix+strconv.Itoa(owner), r.completedCostsMs[owner].Load)
	}
	if p.schedule.Contains(faults.Slow) {
		r.slowCount = p.counters.Get(counters.FaultPrefix + string(faults.Slow))
	}
	return r
}

// Run implements kernel.Runner. The slow factor at the start of a run holds for all of it.
func (r *runner) Run(ctx context.Context, job kernel.Job) (output []byte, err error) {
	start, factor := time.Now(), r.schedule.GetSlowFactor()
	defer r.countSlotTime(ctx, start)
	if request := worker.GetRequest(ctx); request != nil {
		r.runCounts[request.JobID.Device.Owner].Add(1)
		defer func() {
			if err == nil {
				r.completedCostsMs[request.JobID.Device.Owner].Add(uint64(request.CostMs))
			}
		}()
	}
	if factor > 1 {
		r.slowCount.Add(1)
	}
	duration := time.Duration(job.CostMs) * time.Millisecond
	if r.compute == workload.ComputeTimed {
		output = workload.ComputeTimedOutput(job.Input)
	} else if output, err = r.runKernel(ctx, job); err != nil {
		return nil, err
	} else {
		duration = time.Since(start) - work.GetSuspendedTime(ctx)
	}
	return output, r.holdSlot(ctx, start.Add(time.Duration(min(float64(duration)*factor, float64(time.Hour)))))
}

// countSlotTime counts the part of an ending run that lies within the trace, less its share of the run's suspensions.
func (r *runner) countSlotTime(ctx context.Context, runStart time.Time) {
	traceStart := r.start.Load()
	if traceStart == nil {
		return
	}
	startOffset, endOffset := runStart.Sub(*traceStart), time.Since(*traceStart)
	if overlap := min(endOffset, r.plan.TraceDuration) - max(startOffset, 0); overlap > 0 {
		suspendedShare := float64(work.GetSuspendedTime(ctx)) / float64(endOffset-startOffset)
		r.slotNs.Add(uint64(float64(overlap) * max(0, 1-suspendedShare)))
	}
}

// holdSlot waits until end, plus the time for which the run is suspended.
func (r *runner) holdSlot(ctx context.Context, end time.Time) error {
	for {
		suspendedTime := work.GetSuspendedTime(ctx)
		if err := r.timers.Sleep(ctx, time.Until(end)+suspendedTime); err != nil {
			return err
		}
		if err := work.Yield(ctx); err != nil || work.GetSuspendedTime(ctx) == suspendedTime {
			return err
		}
	}
}

// runKernel runs a real kernel and records its CPU time.
func (r *runner) runKernel(ctx context.Context, job kernel.Job) ([]byte, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := counters.GetThreadCPUTime()
	output, err := kernel.Builtin{}.Run(ctx, job)
	if request := worker.GetRequest(ctx); err == nil && request != nil && r.hasStarted() {
		run := history.Run{Device: request.JobID.Device.Name, Sequence: request.JobID.Sequence, CPUTime: counters.GetThreadCPUTime() - before}
		err = r.state.AppendLine(r.node.GetName()+runsExtension, run)
	}
	return output, err
}
