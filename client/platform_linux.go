package client

import (
	"os"

	"golang.org/x/sys/unix"
)

// The fcntl commands for locks that belong to an open file description.
const (
	setLockCommand = unix.F_OFD_SETLK
	getLockCommand = unix.F_OFD_GETLK
)

// uptimeClock includes the time of a suspension.
const uptimeClock = unix.CLOCK_BOOTTIME

func readBootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }
