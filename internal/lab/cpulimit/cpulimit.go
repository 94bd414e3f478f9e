// Package cpulimit applies limit_cpu faults to a child process, without privileges.
//
// It reads the process's CPU clock, and stops the process while that is ahead of the limit. The process thus runs in
// bursts, as under a control group's quota or on an overcommitted host.
package cpulimit

import (
	"context"
	"fmt"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
)

const (
	pollInterval = 5 * time.Millisecond
	// burstTime is how much unused time a process may save. It covers the granularity of the CPU clock and of the polls.
	burstTime = 2 * pollInterval
)

// budget is a token bucket of CPU time.
type budget struct{ balance time.Duration }

// charge accounts for usedTime of CPU in elapsedTime, and reports whether the process must stop. cores is +Inf without a limit.
func (b *budget) charge(usedTime, elapsedTime time.Duration, cores float64) (isExceeded bool) {
	if math.IsInf(cores, 1) {
		b.balance = 0
		return false
	}
	b.balance = time.Duration(min(float64(b.balance-usedTime)+cores*float64(elapsedTime), cores*float64(burstTime)))
	return b.balance < 0
}

func getLowestLimit(schedule *faults.Schedule) float64 {
	cores := math.Inf(1)
	for fault := range schedule.ListActive(faults.LimitCPU) {
		cores = min(cores, fault.Cores)
	}
	return cores
}

// Enforce limits the process with pid by schedule, until ctx ends or the process exits. It calls countStop each time
// that it stops the process for the limit.
//
// The caller may apply pause faults to the same process. Enforce repeats SIGSTOP at each poll, also during a pause, so
// a SIGCONT of either side that crosses the other's SIGSTOP lasts one pollInterval at most.
func Enforce(ctx context.Context, pid int, schedule *faults.Schedule, countStop func()) error {
	if !schedule.Contains(faults.LimitCPU) {
		return nil
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer process.Release() //nolint:errcheck // It fails only on Windows.
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var account budget
	var previousCPUTime time.Duration
	previousTime, wasExceeded, isStopped := time.Time{}, false, false
	for {
		cpuTime, err := readCPUTime(pid)
		if process.Signal(syscall.Signal(0)) != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("limit_cpu: reading the CPU time of process %d: %w", pid, err)
		}
		now := time.Now()
		isExceeded := !previousTime.IsZero() && account.charge(cpuTime-previousCPUTime, now.Sub(previousTime), getLowestLimit(schedule)) && ctx.Err() == nil
		if isExceeded && !wasExceeded {
			countStop()
		}
		// A signal fails only after the exit, which the next poll notices.
		if isExceeded || schedule.GetRemainingTime(faults.Pause) > 0 {
			isStopped, _ = true, process.Signal(syscall.SIGSTOP)
		} else if isStopped {
			isStopped, _ = false, process.Signal(syscall.SIGCONT)
		}
		if ctx.Err() != nil {
			return nil
		}
		previousTime, previousCPUTime, wasExceeded = now, cpuTime, isExceeded
		<-ticker.C
	}
}
