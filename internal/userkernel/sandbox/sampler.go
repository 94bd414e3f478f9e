package sandbox

import (
	"cmp"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A group's scans get one part in scanTimeDivisor of the time for which it is not stopped, and may use maxScanCredit of that at once.
	scanTimeDivisor = 250
	maxScanCredit   = 20 * time.Millisecond
	// followedMemberCount bounds the work of an estimate between scans.
	followedMemberCount = 3
)

// usageSampler holds a group's last scan.
type usageSampler struct {
	usage Usage
	// followed has the program and its largest descendants.
	followed []member
	// creditEmptyAt is when the credit for scans was, or will be, 0.
	creditEmptyAt time.Time
	// stoppedAt is zero unless the group is stopped.
	stoppedAt time.Time
}

// Stop suspends every process of the group until Continue.
func (g *Group) Stop() {
	g.SendSignal(syscall.SIGSTOP)
	g.sampler.stoppedAt = time.Now()
}

// Continue does nothing to a group that is not stopped. A stopped group cannot grow, so it has earned no scan.
func (g *Group) Continue() {
	if s := &g.sampler; !s.stoppedAt.IsZero() {
		g.SendSignal(syscall.SIGCONT)
		s.creditEmptyAt, s.stoppedAt = s.creditEmptyAt.Add(time.Since(s.stoppedAt)), time.Time{}
	}
}

// EstimateUsage is MeasureUsage at a bounded cost. Without credit for a scan, it adds the growth of the largest processes
// to the last one. An estimate never exceeds limitBytes unless a scan confirms it.
func (g *Group) EstimateUsage(limitBytes int64) Usage {
	s, now := &g.sampler, time.Now()
	if now.Before(s.creditEmptyAt) {
		estimate := s.usage
		for index, earlier := range s.followed {
			current := readMember(earlier.directory)
			// Only the program's process ID cannot have been reused.
			if estimate.ResidentBytes += current.residentBytes - earlier.residentBytes; index == 0 {
				estimate.PeakBytes = max(estimate.PeakBytes, current.peakBytes)
			}
		}
		if estimate.ResidentBytes <= limitBytes {
			return estimate
		}
	}
	scanTime := measureCPUTime(func() { s.usage, s.followed = g.scanMembers(limitBytes) })
	slices.SortFunc(s.followed[1:], func(a, b member) int { return cmp.Compare(b.residentBytes, a.residentBytes) })
	s.followed = s.followed[:min(len(s.followed), followedMemberCount)]
	s.creditEmptyAt = now.Add(max(s.creditEmptyAt.Sub(now), -scanTimeDivisor*maxScanCredit) + scanTimeDivisor*scanTime)
	return s.usage
}

// measureCPUTime omits the time for which run waits for a core.
func measureCPUTime(run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before) // The clock exists.
	run()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}
