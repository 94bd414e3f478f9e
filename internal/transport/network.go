// Package transport carries frames and HTTP over TLS 1.3 with pinned Ed25519 keys.
//
// Invariants:
//   - A peer's identity is the key whose possession the TLS handshake proved. No certificate
//     authority, host name or wall clock takes part.
//   - Frames on one Conn arrive in order and without gaps, until the Conn closes.
//   - Every queue has a limit in bytes, and every received frame a limit that the receiver chooses.
//   - All connections that a Server accepts share its limits on descriptors and memory; see limiter.
package transport

import (
	"context"
	"net"
	"time"
)

// Network opens byte streams. The lab wraps it to inject faults.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// GetRoundTrip returns the round trip that network has measured, or 0 if it measures none. Timeouts grow by it.
func GetRoundTrip(network Network) time.Duration {
	if measuring, ok := network.(interface{ GetRoundTrip() time.Duration }); ok {
		return measuring.GetRoundTrip()
	}
	return 0
}

// TCP is the operating system's Network.
type TCP struct{}

// Dial connects to host:port.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Listen binds host:port.
func (TCP) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }
