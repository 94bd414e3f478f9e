// Package hostclock reads a monotonic clock that all processes on one host share, so that one process
// can time an event in another.
package hostclock

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const calibrationCount = 16

// getOrigin returns the instant at which CLOCK_MONOTONIC was zero. Each sample is early by at most
// the duration of its system call, so the latest one is the most accurate.
var getOrigin = sync.OnceValue(func() (origin time.Time) {
	for sample := range calibrationCount {
		before := time.Now()
		var reading unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic(fmt.Sprintf("hostclock: reading CLOCK_MONOTONIC: %v", err))
		}
		if candidate := before.Add(-time.Duration(reading.Nano())); sample == 0 || candidate.After(origin) {
			origin = candidate
		}
	}
	return origin
})

// Now returns the host's monotonic time, without a system call.
func Now() time.Duration { return time.Since(getOrigin()) }

// ConvertToTime returns this process's time.Time for a value that Now returned in any process.
func ConvertToTime(reading time.Duration) time.Time { return getOrigin().Add(reading) }
