package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes a write block while the socket holds byteCount bytes that TCP has not sent yet.
// Unlike a smaller send buffer, that does not limit the bytes in flight. It does nothing unless the
// socket is a TCP connection that implements syscall.Conn, or a Wrapper of one.
func (c *Conn) LimitUnsentBytes(byteCount int) { limitUnsentBytes(c.socket, byteCount) }

// LimitUnsentBytes is Conn.LimitUnsentBytes for an HTTP connection. It accepts a nil Lease.
func (l *Lease) LimitUnsentBytes(byteCount int) {
	if l != nil {
		limitUnsentBytes(l.Conn, byteCount)
	}
}

func limitUnsentBytes(socket net.Conn, byteCount int) {
	switch conn := socket.(type) {
	case Wrapper:
		limitUnsentBytes(conn.NetConn(), byteCount)
	case syscall.Conn:
		if descriptor, err := conn.SyscallConn(); err == nil {
			_ = descriptor.Control(func(number uintptr) {
				_ = unix.SetsockoptInt(int(number), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount) // Without it, the send buffer is the limit.
			})
		}
	}
}
