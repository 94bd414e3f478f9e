package counters

import (
	"bytes"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// GetProcessCPUTime returns the user and system time of this process.
func GetProcessCPUTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// GetThreadCPUTime returns the user and system time of the thread, to which the caller must be locked.
func GetThreadCPUTime() time.Duration { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

// ReadResidentBytes returns this process's current and peak RSS, or zeros on a system without /proc.
// The peak of getrusage would include that of the parent before exec.
func ReadResidentBytes() (current, peak uint64) {
	status := readProcessStatus()
	readField := func(name string) (kibibytes uint64) {
		_, rest, _ := bytes.Cut(status, []byte(name))
		_, _ = fmt.Fscan(bytes.NewReader(rest), &kibibytes)
		return kibibytes
	}
	return readField("VmRSS:") << 10, readField("VmHWM:") << 10
}
