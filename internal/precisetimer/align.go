package precisetimer

import "time"

var processStartTime = time.Now()

// ComputeAlignedDelay returns the time until the process's age is next a multiple of interval.
// Periodic timers that use it fire together, so that an idle process wakes once for all of them.
func ComputeAlignedDelay(interval time.Duration) time.Duration {
	// The age is negative under testing/synctest.
	return interval - (time.Since(processStartTime)%interval+interval)%interval
}
