package counters

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls in this file cannot block, so they bypass the runtime. An ordinary one would wake
// its monitor thread in each of hundreds of processes; see journal/worker-wake-ups.md.

// maxStatusBytes covers the memory fields of /proc/self/status.
const maxStatusBytes = 4096

// openProcessStatus returns a descriptor that stays open until the process exits.
var openProcessStatus = sync.OnceValues(func() (int, error) {
	return unix.Open("/proc/self/status", unix.O_RDONLY|unix.O_CLOEXEC, 0)
})

func readClock(id int32) time.Duration {
	var reading unix.Timespec
	// It fails only for an unknown id.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(id), uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}

// readProcessStatus returns the start of /proc/self/status, or nil if it cannot be read.
func readProcessStatus() []byte {
	descriptor, err := openProcessStatus()
	if err != nil {
		return nil
	}
	status := make([]byte, maxStatusBytes)
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(descriptor), uintptr(unsafe.Pointer(&status[0])), maxStatusBytes, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return status[:byteCount]
}
