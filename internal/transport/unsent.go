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

// DiscardUnsentOnClose makes Close reset the connection, so that the socket sends no more of what was written.
// It supports the same sockets as LimitUnsentBytes.
func (c *Conn) DiscardUnsentOnClose() {
	controlSocket(c.socket, func(descriptor int) {
		_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // Without it, the send buffer drains.
	})
}

// DisableTCPKeepalive lets the peer's radio sleep while the connection is idle. It supports the same sockets as LimitUnsentBytes.
func (c *Conn) DisableTCPKeepalive() {
	controlSocket(c.socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0) // Without it, Go's probes follow every 15 s.
	})
}

func limitUnsentBytes(socket net.Conn, byteCount int) {
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount) // Without it, the send buffer is the limit.
	})
}

// controlSocket calls control with the file descriptor of socket, if that has one.
func controlSocket(socket net.Conn, control func(descriptor int)) {
	switch conn := socket.(type) {
	case Wrapper:
		controlSocket(conn.NetConn(), control)
	case syscall.Conn:
		if descriptor, err := conn.SyscallConn(); err == nil {
			_ = descriptor.Control(func(number uintptr) { control(int(number)) })
		}
	}
}
