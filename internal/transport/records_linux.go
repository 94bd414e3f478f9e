package transport

import "syscall"

// setLowWaterMark ignores errors: a closed socket fails the next read, and a system without the option keeps the mark at 1.
func setLowWaterMark(descriptor syscall.RawConn, byteCount int) {
	_ = descriptor.Control(func(number uintptr) {
		_ = syscall.SetsockoptInt(int(number), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, byteCount)
	})
}
