package transport

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setLowWaterMark ignores errors: a closed socket fails the next read, and a system without the option keeps the mark at 1.
func setLowWaterMark(descriptor syscall.RawConn, byteCount int) {
	_ = descriptor.Control(func(number uintptr) {
		// The call never blocks, and an ordinary one would wake the runtime's monitor thread.
		value := int32(byteCount)
		_, _, _ = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, number, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	})
}
