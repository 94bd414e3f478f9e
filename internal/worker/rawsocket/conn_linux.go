package rawsocket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawConn leaves waiting, deadlines and closing to the runtime's poller.
type rawConn struct {
	net.Conn
	descriptor syscall.RawConn
}

func wrapConn(conn net.Conn) net.Conn {
	descriptor, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return conn
	}
	return &rawConn{conn, descriptor}
}

// SyscallConn implements syscall.Conn, for socket options.
func (c *rawConn) SyscallConn() (syscall.RawConn, error) { return c.descriptor, nil }

// transferBytes makes one read or write call on a buffer that is not empty.
func transferBytes(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		byteCount, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		if errno == 0 {
			return int(byteCount), 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (c *rawConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var byteCount int
	var errno syscall.Errno
	err := c.descriptor.Read(func(descriptor uintptr) bool {
		byteCount, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case byteCount == 0:
		return 0, io.EOF
	}
	return byteCount, nil
}

func (c *rawConn) Write(buffer []byte) (int, error) {
	var writtenBytes int
	var errno syscall.Errno
	err := c.descriptor.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && writtenBytes < len(buffer); {
			var byteCount int
			byteCount, errno = transferBytes(syscall.SYS_WRITE, descriptor, buffer[writtenBytes:])
			writtenBytes += byteCount
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return writtenBytes, err
}
