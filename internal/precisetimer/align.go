package precisetimer

import "time"

// alignmentOrigin carries a monotonic reading, so later steps of the wall clock move no timer.
var alignmentOrigin = TruncateToSecond(time.Now())

// TruncateToSecond returns the start of the wall-clock second of instant. Unlike Time.Truncate, it
// keeps the monotonic reading.
func TruncateToSecond(instant time.Time) time.Time {
	return instant.Add(-time.Duration(instant.Nanosecond()))
}

// ComputeAlignedDelay returns the time until the next multiple of interval, counted from a whole
// second. Periodic timers that use it fire together, so an idle process wakes once for all of them and
// for the keepalives of peers whose clocks are synchronized (journal/idle-cluster.md).
func ComputeAlignedDelay(interval time.Duration) time.Duration {
	// The elapsed time is negative under testing/synctest.
	return interval - (time.Since(alignmentOrigin)%interval+interval)%interval
}
