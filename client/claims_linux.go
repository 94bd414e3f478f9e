package client

import "golang.org/x/sys/unix"

// The fcntl commands for locks that belong to an open file description.
const (
	setLockCommand = unix.F_OFD_SETLK
	getLockCommand = unix.F_OFD_GETLK
)
