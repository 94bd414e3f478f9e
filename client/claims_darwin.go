package client

// F_OFD_SETLK and F_OFD_GETLK of <sys/fcntl.h>, which package unix lacks.
const (
	setLockCommand = 90
	getLockCommand = 92
)
