package node

import (
	"context"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/counters"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

const (
	// FlushInterval is how much of a node's CPU time, transfers and network faults SIGKILL can hide.
	FlushInterval = 100 * time.Millisecond
	// StartNotice is how long before the start its time should be published.
	StartNotice = 3 * FlushInterval
)

// meter copies the growth of a value into a counter.
type meter struct {
	counter  *atomic.Uint64
	read     func() uint64
	previous uint64
}

func (p *process) addMeter(name string, read func() uint64) {
	p.meters = append(p.meters, meter{counter: p.counters.Get(name), read: read})
}

// hasStarted reports whether the warm-up is over.
func (p *process) hasStarted() bool {
	start := p.start.Load()
	return start != nil && time.Since(*start) >= 0
}

func (p *process) isProfiled() bool {
	return p.plan.ProfileDirectory != "" && (p.node.Role == localcluster.RoleSeat || p.node.GetName() == "worker:0:0")
}

func (p *process) pollStart(ctx context.Context, group *sync.WaitGroup) {
	if p.start.Load() != nil {
		return
	}
	start := p.state.readStart()
	if start.IsZero() {
		return
	}
	p.start.Store(&start)
	for _, handler := range p.startHandlers {
		handler(start)
	}
	if p.isProfiled() {
		group.Go(func() {
			if err := WriteProfiles(ctx, p.plan.ProfileDirectory, p.node.GetName(), start, p.plan.TraceDuration); err != nil {
				p.logger.Error("cannot write the profiles", "error", err)
			}
		})
	}
}

func (p *process) runMonitor(ctx context.Context, group *sync.WaitGroup) {
	p.addMeter(history.CounterCPUNs, func() uint64 { return uint64(counters.GetProcessCPUTime()) })
	sampler := sampler{process: p, peakRSSBytes: p.counters.Get(history.CounterPeakRSSBytes)}
	for ctx.Err() == nil {
		p.pollStart(ctx, group)
		started := p.hasStarted()
		for index := range p.meters {
			current := &p.meters[index]
			value := current.read()
			if started {
				current.counter.Add(value - current.previous)
			}
			current.previous = value
		}
		if started {
			sampler.takeSample()
			for _, poll := range p.pollers {
				poll()
			}
		}
		if started && time.Since(*p.start.Load()) > p.plan.TraceDuration {
			p.tracer.Flush(ctx) // The run may end at any time now, with SIGKILL.
		}
		_ = p.timers.Sleep(ctx, FlushInterval) // The loop's condition checks ctx.
	}
}

// sampler records memory once a second, and for a seat also CPU.
type sampler struct {
	*process
	peakRSSBytes    *atomic.Uint64
	previousTime    time.Time
	previousSecond  int
	previousCPUTime time.Duration
}

func (s *sampler) takeSample() {
	now := time.Now()
	second := int(now.Sub(*s.start.Load()) / time.Second)
	if second == s.previousSecond && !s.previousTime.IsZero() {
		return
	}
	cpuTime := counters.GetProcessCPUTime()
	current, peak := counters.ReadResidentBytes()
	s.peakRSSBytes.Store(max(s.peakRSSBytes.Load(), peak))
	if s.node.Role == localcluster.RoleSeat && !s.previousTime.IsZero() {
		cores := math.Round(1000*float64(cpuTime-s.previousCPUTime)/float64(now.Sub(s.previousTime))) / 1000
		if err := s.state.AppendLine(s.node.GetName()+samplesExtension, history.Sample{Second: second, Cores: cores, RSSBytes: current}); err != nil {
			s.logger.Error("cannot store a sample", "error", err)
		}
	}
	s.previousTime, s.previousSecond, s.previousCPUTime = now, second, cpuTime
}

// WriteProfiles profiles this process's CPU during the trace, and its heap at the trace's end.
func WriteProfiles(ctx context.Context, directory, name string, start time.Time, duration time.Duration) error {
	end := start.Add(duration)
	path := filepath.Join(directory, strings.ReplaceAll(name, ":", "-"))
	if _, err := os.Stat(path + ".cpu.pprof"); err == nil && time.Now().After(end) {
		return nil // A process that restarts after the trace keeps its predecessor's profiles.
	}
	if !SleepUntil(ctx, start) {
		return nil
	}
	cpuErr := history.WriteFile(path+".cpu.pprof", func(output io.Writer) error {
		if err := pprof.StartCPUProfile(output); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		SleepUntil(ctx, end)
		return nil
	})
	return errors.Join(cpuErr, history.WriteFile(path+".heap.pprof", pprof.WriteHeapProfile))
}
