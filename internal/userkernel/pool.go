package userkernel

import (
	"bufio"
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/userkernel/sandbox"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// startTimeout is the time in which a new process must print readyLine.
	startTimeout = 15 * time.Second
	// launcherMemoryMiB suffices for the sandbox's launcher, which is the process until it executes the kernel.
	launcherMemoryMiB = 128
	// Under emulation the limits only end a run that hangs. Vector instructions are several hundred times slower there.
	emulationSlowdown = 300
	emulatorMemoryMiB = 1024
)

// Pool keeps the processes of one kernel. It is safe for concurrent use.
type Pool struct {
	bundle *Bundle
	spec   sandbox.Spec
	// lifetime ends with Close, which then waits for loads.
	lifetime    context.Context
	endLifetime context.CancelFunc
	loads       sync.WaitGroup

	// mutex guards the fields below.
	mutex sync.Mutex
	// idle is in the order in which the processes became idle.
	idle []*process
	// waiters is in the order of arrival. While the pool is open, it is never longer than loadCount.
	waiters   []*waiter
	loadCount int
	stats     Stats
}

// Stats holds a Pool's measurements.
type Stats struct {
	// StartDuration is how long the latest process took to become ready.
	StartDuration     time.Duration
	PeakResidentBytes int64
	// RetriedFault is the latest fault of a reused process, after which the run was repeated on a new one.
	RetriedFault error
}

// NewPool returns a Pool without processes. It has at most one more of them than it has had concurrent runs.
func NewPool(bundle *Bundle, host config.KernelHost) *Pool {
	p := &Pool{
		bundle: bundle,
		spec:   sandbox.Spec{Command: bundle.expandCommand(runtime.GOARCH), Directory: bundle.Directory, AllowedPaths: host.AllowedPaths, SecretPath: host.KeyPath},
	}
	p.lifetime, p.endLifetime = context.WithCancel(context.Background())
	return p
}

// Run returns the kernel's output, within the limits of entry. It obeys the work.Gate of ctx.
// The error wraps a *Fault if the kernel is to blame.
func (p *Pool) Run(ctx context.Context, entry *manifest.Kernel, parameters string, input []byte, named ...record.NamedInput) ([]byte, error) {
	output, err := p.runWithRetry(ctx, entry, &request{parameters, input, named, entry.GetMaxOutputBytes()})
	// A process can open a file at any time.
	if err := p.bundle.requireUnmodified(); err != nil {
		return nil, err
	}
	return output, err
}

func (p *Pool) runWithRetry(ctx context.Context, entry *manifest.Kernel, run *request) ([]byte, error) {
	allowed := p.getLimits(time.Duration(entry.MaxCostMs)*time.Millisecond, entry.MemoryMiB)
	for needsUnused := false; ; needsUnused = true {
		instance, err := p.acquireProcess(ctx, needsUnused, entry.MemoryMiB)
		if err != nil {
			return nil, err
		}
		wasUsed := instance.isUsed
		output, err := p.attemptRun(ctx, instance, allowed, run)
		if err != nil {
			p.loadSpareProcess(entry.MemoryMiB)
		}
		if !wasUsed || GetFaultStatus(err) == 0 || ctx.Err() != nil {
			return output, err
		}
		// An earlier job may have leaked the memory, corrupted the state or printed the excess.
		p.updateStats(func(stats *Stats) { stats.RetriedFault = err })
		getObserver(ctx).retriedFault.Store(uint32(GetFaultStatus(err)))
	}
}

func (p *Pool) getLimits(timeout time.Duration, memoryMiB uint32) limits {
	if p.spec.Emulator != nil {
		return limits{emulationSlowdown * timeout, memoryMiB + emulatorMemoryMiB}
	}
	return limits{timeout, memoryMiB}
}

// attemptRun sends one request to instance, and keeps it if it responds.
func (p *Pool) attemptRun(ctx context.Context, instance *process, allowed limits, run *request) (output []byte, err error) {
	err = instance.superviseTransfer(ctx, allowed, func() (err error) {
		output, err = exchangeRequest(&instance.transfers, instance.group.Stdin, instance.stdout, run)
		return err
	})
	if err != nil {
		return nil, err
	}
	instance.isUsed = true
	p.releaseProcess(instance)
	return output, nil
}

func (p *Pool) startProcess(ctx context.Context, memoryMiB uint32) (instance *process, err error) {
	startTime := time.Now()
	if err := p.bundle.requireUnmodified(); err != nil {
		return nil, err
	}
	instance = &process{pool: p}
	if instance.group, err = sandbox.Start(p.spec, &instance.stderr); err != nil {
		return nil, err
	}
	instance.stdout = bufio.NewReader(instance.group.Stdout)
	allowed := p.getLimits(startTimeout, max(memoryMiB, launcherMemoryMiB))
	if err := instance.superviseTransfer(ctx, allowed, func() error { return readReadyLine(instance.stdout) }); err != nil {
		return nil, fmt.Errorf("await the first line, %q: %w", readyLine, err)
	}
	p.updateStats(func(stats *Stats) { stats.StartDuration = time.Since(startTime) })
	instance.isReady = true
	return instance, nil
}

// GetStats returns the measurements so far.
func (p *Pool) GetStats() Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.stats
}

func (p *Pool) updateStats(update func(*Stats)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.stats)
}
