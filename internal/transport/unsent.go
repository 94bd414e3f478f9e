package transport

import "golang.org/x/sys/unix"

// LimitUnsentBytes makes a write block while the socket holds byteCount bytes that TCP has not sent yet.
// Unlike a smaller send buffer, that does not limit the bytes in flight. It does nothing unless the
// socket is a TCP connection or a Wrapper of one.
func (c *Conn) LimitUnsentBytes(byteCount int) {
	if descriptor := findDescriptor(c.socket); descriptor != nil {
		_ = descriptor.Control(func(number uintptr) {
			_ = unix.SetsockoptInt(int(number), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount) // Without it, the send buffer is the limit.
		})
	}
}
