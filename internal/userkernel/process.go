package userkernel

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/userkernel/sandbox"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// checkInterval spaces the checks of a running process's limits.
	checkInterval = 20 * time.Millisecond
	// A process whose memory is constant is checked as late as it could reach its limit at maxGrowthBytesPerMs, within maxCheckInterval.
	maxCheckInterval    = 100 * time.Millisecond
	maxGrowthBytesPerMs = 4 << 20
	// minCheckInterval applies to a process whose memory is about to exceed its limit.
	minCheckInterval = time.Millisecond
	// maxTickCharge is the most that one interval between checks counts toward a timeout. A longer one is a pause of the host.
	maxTickCharge  = 250 * time.Millisecond
	maxThreadCount = 512

	deniedAccessHint = "the sandbox lets a kernel write no file, also in /tmp and in /dev/shm, which the pools and locks of Python's multiprocessing need; " +
		"to let it read more, use --allow-path or kernel_allowed_paths"
)

// process is one sandboxed instance of a kernel. One goroutine uses it at a time.
type process struct {
	pool   *Pool
	group  *sandbox.Group
	stdout *bufio.Reader
	stderr stderrTail
	// transfers counts the goroutines that use the pipes.
	transfers sync.WaitGroup
	// isReady is set once the process has printed readyLine. Until then startPeakBytes follows its peak memory.
	isReady        bool
	startPeakBytes int64
	// residentBytes is from the last check.
	residentBytes int64
	// isUsed is set once the process has served a run.
	isUsed bool
	// idleSince is guarded by the pool's mutex.
	idleSince time.Time
}

// limits bound a process's start, or one of its runs.
type limits struct {
	// timeout excludes the time of suspensions, and of pauses of the host.
	timeout   time.Duration
	memoryMiB uint32
}

// superviseTransfer lets the process execute until transfer, which uses its pipes, returns.
// After an error the process is closed.
func (p *process) superviseTransfer(ctx context.Context, allowed limits, transfer func() error) error {
	result := make(chan error, 1)
	p.stderr.byteCount.Store(0)
	p.group.Continue()
	p.transfers.Go(func() { result <- transfer() })
	err := p.awaitResult(ctx, allowed, result)
	if err == nil {
		p.group.Stop()
		return nil
	}
	exitStatus := p.group.Close()
	p.transfers.Wait()
	if GetFaultStatus(err) == record.StatusKernelCrashed {
		err = fmt.Errorf("%w (%s)", err, exitStatus)
	}
	if tail := bytes.TrimSpace(p.stderr.tail); len(tail) > 0 {
		err = fmt.Errorf("%w; standard error ends with:\n%s", err, tail)
	}
	if bytes.Contains(bytes.ToLower(p.stderr.tail), []byte("permission denied")) {
		err = fmt.Errorf("%w\n%s", err, deniedAccessHint)
	}
	return err
}

func (p *process) awaitResult(ctx context.Context, allowed limits, result <-chan error) error {
	firstInterval := checkInterval
	if p.isReady {
		firstInterval = max(min(computeCheckInterval(int64(allowed.memoryMiB)<<20-p.residentBytes, 0, 0), allowed.timeout), checkInterval)
	}
	ticker := time.NewTicker(firstInterval)
	defer ticker.Stop()
	remaining, chargedAt, canceled, suspended := allowed.timeout, time.Now(), ctx.Done(), work.NotifySuspension(ctx)
	var abandoned <-chan time.Time
	var poolClosed <-chan struct{}
	for {
		select {
		case err := <-result:
			if err != nil {
				return err
			}
			p.group.FlushStderr()
			return p.checkUsage(allowed)
		case <-ticker.C:
			elapsed, previousBytes := time.Since(chargedAt), p.residentBytes
			if remaining, chargedAt = remaining-min(elapsed, maxTickCharge), time.Now(); remaining < 0 {
				return newFault(record.StatusKernelTimeout, "the process did not read its input and flush a line within %s", allowed.timeout)
			}
			if err := p.checkUsage(allowed); err != nil {
				return err
			}
			ticker.Reset(computeCheckInterval(int64(allowed.memoryMiB)<<20-p.residentBytes, p.residentBytes-previousBytes, elapsed))
			if p.group.HasExited() {
				p.group.SendSignal(syscall.SIGKILL) // Its descendants keep the pipes open.
			}
		case <-suspended:
			remaining -= min(time.Since(chargedAt), maxTickCharge)
			if err := p.awaitResumption(ctx); err != nil {
				return err
			}
			chargedAt, suspended = time.Now(), work.NotifySuspension(ctx)
		case <-canceled:
			// Finishing saves the process, which is worth about the time of starting another.
			canceled, abandoned, poolClosed = nil, time.After(2*p.pool.GetStats().StartDuration), p.pool.lifetime.Done()
		case <-poolClosed:
			return ctx.Err()
		case <-abandoned:
			return ctx.Err()
		}
	}
}

// computeCheckInterval returns half of the time in which memory that grew by grownBytes in elapsed will use up freeBytes.
func computeCheckInterval(freeBytes, grownBytes int64, elapsed time.Duration) time.Duration {
	if grownBytes <= 0 {
		return min(max(time.Duration(freeBytes/maxGrowthBytesPerMs)*time.Millisecond, checkInterval), maxCheckInterval)
	}
	interval := float64(elapsed) * float64(freeBytes) / float64(grownBytes) / 2
	return max(time.Duration(min(interval, float64(checkInterval))), minCheckInterval)
}

func (p *process) checkUsage(allowed limits) error {
	usage := p.group.EstimateUsage(int64(allowed.memoryMiB) << 20)
	p.residentBytes = usage.ResidentBytes
	if !p.isReady {
		p.startPeakBytes = usage.PeakBytes
	} else if usage.PeakBytes > p.startPeakBytes {
		usage.ResidentBytes = max(usage.ResidentBytes, usage.PeakBytes)
	}
	p.pool.updateStats(func(stats *Stats) { stats.PeakResidentBytes = max(stats.PeakResidentBytes, usage.ResidentBytes) })
	switch {
	case usage.ResidentBytes > int64(allowed.memoryMiB)<<20:
		return newFault(record.StatusKernelMemoryExceeded, "%d MiB are resident, and memory_mib is %d", usage.ResidentBytes>>20, allowed.memoryMiB)
	case usage.ThreadCount > maxThreadCount:
		return newFault(record.StatusKernelMemoryExceeded, "%d threads and processes exceed the limit of %d", usage.ThreadCount, maxThreadCount)
	case p.stderr.byteCount.Load() > maxStderrBytes:
		return newFault(record.StatusKernelOutputInvalid, "standard error exceeds the limit of %d bytes for one run", maxStderrBytes)
	}
	return nil
}

// awaitResumption stops the process for as long as the run of ctx is suspended.
func (p *process) awaitResumption(ctx context.Context) error {
	p.group.Stop()
	defer p.group.Continue()
	return work.Yield(ctx)
}
