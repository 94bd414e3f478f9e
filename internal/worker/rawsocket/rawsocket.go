// Package rawsocket is TCP whose reads and writes bypass the Go scheduler's system call hooks.
//
// In an otherwise idle process, each ordinary system call wakes the runtime's monitor thread, which
// then polls for a while. Sockets are non-blocking and do not need it. Skipping it halves a worker's
// context switches; see journal/worker-wake-ups.md.
//
// Seats use it. For workers it is off by default, because that thread also preempts goroutines: while it
// sleeps, a kernel that computes on the last free processor delays network I/O by up to 250 ms. Turn it
// on, through worker.Options.Network, if the Runner waits for an accelerator or a timer instead of computing.
package rawsocket

import (
	"context"
	"net"

	"github.com/kaldmark-port/tallyport/internal/transport"
)

// Network implements transport.Network. Outside Linux it equals transport.TCP.
type Network struct{}

// Dial connects to host:port.
func (Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := transport.TCP{}.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return wrapConn(conn), nil
}

// Listen binds host:port.
func (Network) Listen(address string) (net.Listener, error) {
	inner, err := transport.TCP{}.Listen(address)
	if err != nil {
		return nil, err
	}
	return listener{inner}, nil
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return wrapConn(conn), nil
}
