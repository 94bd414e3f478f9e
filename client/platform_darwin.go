package client

import "golang.org/x/sys/unix"

// F_OFD_SETLK and F_OFD_GETLK of <sys/fcntl.h>, which package unix lacks.
const (
	setLockCommand = 90
	getLockCommand = 92
)

// uptimeClock includes the time of a suspension.
const uptimeClock = unix.CLOCK_MONOTONIC

func readBootID() ([]byte, error) { return unix.SysctlRaw("kern.bootsessionuuid") }
