package cpulimit

import (
	"time"

	"golang.org/x/sys/unix"
)

// readCPUTime returns the user and system time of all threads of the process with pid.
func readCPUTime(pid int) (time.Duration, error) {
	// This is the clock ID that clock_getcpuclockid(3) returns.
	const schedulerClock = 2
	var reading unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|schedulerClock, &reading)
	return time.Duration(reading.Nano()), err
}
