//go:build !linux

package counters

import (
	"time"

	"golang.org/x/sys/unix"
)

func readClock(id int32) time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(id, &reading) // It fails only for an unknown id.
	return time.Duration(reading.Nano())
}

func readProcessStatus() []byte { return nil }
