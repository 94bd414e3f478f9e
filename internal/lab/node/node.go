package node

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/byzantine"
	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/faultnet"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/phases"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

// process holds what a seat and a worker have in common.
type process struct {
	state    State
	plan     Plan
	layout   *localcluster.Layout
	node     localcluster.Node
	target   faults.Target
	schedule *faults.Schedule
	network  *faultnet.Network
	counters *counters.File
	logger   *slog.Logger
	tracer   phases.Tracer
	// timers times the runs and the monitor. A time.Timer would add up to 1 ms to each run, and wake
	// the runtime's monitor thread.
	timers *precisetimer.Queue
	// meters, pollers and startHandlers are complete before the monitor starts, which alone uses them then.
	meters        []meter
	pollers       []func()
	startHandlers []func(time.Time)
	// start is nil until the start time is known.
	start atomic.Pointer[time.Time]
}

// Run runs the node with name until ctx ends.
func Run(ctx context.Context, state State, name string) (err error) {
	p := &process{state: state}
	if p.plan, err = state.ReadPlan(); err != nil {
		return err
	}
	if p.layout, err = localcluster.Open(p.plan.ClusterDirectory); err != nil {
		return err
	}
	index := slices.IndexFunc(p.layout.Nodes, func(node localcluster.Node) bool { return node.GetName() == name })
	if index < 0 {
		return fmt.Errorf("%q is not a node of %s", name, p.plan.ClusterDirectory)
	}
	if p.counters, err = state.OpenCounters(name); err != nil {
		return err
	}
	if p.timers, err = precisetimer.NewQueue(); err != nil {
		return err
	}
	defer p.timers.Close()
	if p.tracer, err = phases.OpenTracer(filepath.Dir(string(state)), phases.HostName, name); err != nil {
		return err
	}
	defer p.tracer.Close()
	p.node = p.layout.Nodes[index]
	p.target = GetTarget(p.node)
	p.schedule = faults.NewSchedule(p.plan.Faults, p.target, p.plan.TraceDuration)
	p.startHandlers = append(p.startHandlers, p.schedule.SetStart)
	p.configureNetwork()
	if !p.isProfiled() {
		runtime.MemProfileRate = 0 // The linker does the same to the product's binary, which has no profiler.
	}
	if p.node.Role == localcluster.RoleSeat {
		return p.runSeat(ctx)
	}
	return p.runWorker(ctx)
}

// GetTarget returns the target that names node alone.
func GetTarget(node localcluster.Node) faults.Target {
	return faults.Target{Kind: faults.TargetKind(node.Role), Owner: node.Owner, WorkerIndex: node.Index}
}

func (p *process) getByzantineConfig() byzantine.Config {
	return byzantine.Config{Layout: p.layout, Faults: p.plan.Faults, Process: p.target, Schedule: p.schedule, Counters: p.counters, Logger: p.logger}
}

// runMonitored calls run while the monitor runs. A restarted node has its faults from the first byte.
func (p *process) runMonitored(ctx context.Context, run func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	p.pollStart(ctx, &group)
	group.Go(func() { p.runMonitor(ctx, &group) })
	return run()
}
