package descriptors

import (
	"os"

	"golang.org/x/sys/unix"
)

// GrowTable makes room for count descriptors, or as many as the limit allows. Linux doubles a process's table on demand, and each
// doubling blocks every accept, dial and open for 30 ms or more (journal/device-to-relay.md).
func GrowTable(count int) {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return // The table then grows on demand, as it does after the next error.
	}
	defer file.Close()
	if highest, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, min(count, getLimit())-1); err == nil {
		_ = unix.Close(highest)
	}
}
