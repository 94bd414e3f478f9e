package precisetimer

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer is safe for concurrent use, with one waiting goroutine.
type Timer struct {
	file       *os.File
	descriptor syscall.RawConn
}

// New returns a timer that is not set.
func New() (*Timer, error) {
	number, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("creating a timerfd: %w", err)
	}
	file := os.NewFile(uintptr(number), "timerfd")
	descriptor, err := file.SyscallConn()
	return &Timer{file: file, descriptor: descriptor}, err
}

// Set makes the timer fire once after delay, instead of at the time that it was set to before.
func (t *Timer) Set(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))} // Zero would stop it.
	// Both calls fail only once the timer is closed.
	_ = t.descriptor.Control(func(number uintptr) { _ = unix.TimerfdSettime(int(number), 0, &setting, nil) })
}

// Wait returns true when the timer fires, and false once it is closed.
func (t *Timer) Wait() bool {
	return t.descriptor.Read(readExpiration) == nil
}

// handleExpirations calls handle each time the timer fires, and possibly more often, until it is
// closed. The poller is edge-triggered and stays armed during the call, so no read is necessary.
func (t *Timer) handleExpirations(handle func()) {
	_ = t.descriptor.Read(func(uintptr) bool {
		handle()
		return false
	})
}

// readExpiration reports whether the timerfd had fired. The call cannot block, so it bypasses the
// runtime, which would otherwise wake its monitor thread each time.
func readExpiration(number uintptr) bool {
	var expirationCount uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, number, uintptr(unsafe.Pointer(&expirationCount)), unsafe.Sizeof(expirationCount))
	return errno == 0
}

// Close releases the timer. It may be called again.
func (t *Timer) Close() { _ = t.file.Close() }
