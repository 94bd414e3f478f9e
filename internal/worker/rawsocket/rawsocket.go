// Package rawsocket is TCP whose reads and writes bypass the Go scheduler's system call hooks.
//
// In an otherwise idle process, each ordinary system call wakes the runtime's monitor thread, which
// then polls for a while. Sockets are non-blocking and do not need it. Skipping it halves a worker's
// context switches; see journal/worker-wake-ups.md.
//
// That thread also preempts goroutines: while it sleeps, a kernel that computes on the last free processor
// delays network I/O by up to 250 ms. So a worker needs a processor beyond its slots (worker.AddNetworkThread).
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
