package transport

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Limits of the HTTP side of a Server. Streaming calls rule out a timeout on whole requests.
const (
	maxHTTPConnections    = 60_000
	maxHTTPHeaderBytes    = 16 << 10
	httpReadHeaderTimeout = 10 * time.Second
	httpIdleTimeout       = 5 * time.Minute
	http2PingInterval     = 30 * time.Second
	http2WriteTimeout     = 30 * time.Second
)

// httpListener hands connections that completed their handshake to an http.Server.
type httpListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
	openCount   atomic.Int64
}

func newHTTPListener(address net.Addr) *httpListener {
	return &httpListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

// serveHTTP serves handler until ctx ends.
func (l *httpListener) serveHTTP(ctx context.Context, handler http.Handler) {
	server := &http.Server{
		Handler:           handler,
		MaxHeaderBytes:    maxHTTPHeaderBytes,
		ReadHeaderTimeout: httpReadHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: http2PingInterval, WriteByteTimeout: http2WriteTimeout},
		ErrorLog:          log.New(io.Discard, "", 0), // Any client could fill the log.
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed || state == http.StateHijacked {
				l.openCount.Add(-1)
			}
		},
	}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	_ = server.Serve(l) // Fails only once l is closed.
	_ = server.Close()
}

// offerConnection reports whether the HTTP server took stream.
func (l *httpListener) offerConnection(stream net.Conn) bool {
	if l.openCount.Add(1) <= maxHTTPConnections {
		select {
		case l.connections <- stream:
			return true
		case <-l.closed:
		}
	}
	l.openCount.Add(-1)
	return false
}

func (l *httpListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.connections:
		return stream, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *httpListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *httpListener) Addr() net.Addr { return l.address }
