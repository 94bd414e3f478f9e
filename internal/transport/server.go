package transport

import (
	"container/list"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// maxPendingHandshakes bounds the memory of unauthenticated connections. A further one evicts
	// the oldest, so that stalled handshakes cannot lock out new clients.
	maxPendingHandshakes = 4096
	// acceptRetryDelay follows an Accept error, such as a lack of file descriptors.
	acceptRetryDelay = 20 * time.Millisecond
)

// Handler serves one connection of a raw protocol. It must check conn.GetPeerKey itself. The server
// closes conn when the handler returns or ctx ends.
type Handler func(ctx context.Context, conn *Conn)

// Server serves several protocols on one port, selected by ALPN. Register them before Serve.
type Server struct {
	config      *tls.Config
	handlers    map[string]Handler
	httpHandler http.Handler

	mutex      sync.Mutex
	handshakes list.List // Of net.Conn, oldest first. Guarded by mutex.
}

// NewServer returns a server that proves ownKey.
func NewServer(ownKey ed25519.PrivateKey) *Server {
	config := newTLSConfig(ownKey)
	config.ClientAuth = tls.RequestClientCert
	return &Server{config: config, handlers: make(map[string]Handler)}
}

// Handle registers the handler of a raw protocol, whose name should end in a version.
func (s *Server) Handle(protocol string, handler Handler) { s.handlers[protocol] = handler }

// HandleHTTP registers the handler of HTTP/2, HTTP/1.1 and clients without ALPN.
func (s *Server) HandleHTTP(handler http.Handler) { s.httpHandler = handler }

// Serve accepts connections until ctx ends, and then returns nil. It closes listener and every
// connection, and waits for the raw handlers.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer listener.Close()
	context.AfterFunc(ctx, func() { _ = listener.Close() })

	s.config.NextProtos = slices.Sorted(maps.Keys(s.handlers))
	var web *httpListener
	if s.httpHandler != nil {
		s.config.NextProtos = append(s.config.NextProtos, "h2", "http/1.1")
		web = newHTTPListener(listener.Addr())
		group.Go(func() { web.serveHTTP(ctx, s.httpHandler) })
	}
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			group.Go(func() { s.serveSocket(ctx, socket, web, &group) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accepting on %s: %w", listener.Addr(), err)
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) serveSocket(ctx context.Context, socket net.Conn, web *httpListener, group *sync.WaitGroup) {
	stream := tls.Server(socket, s.config)
	if err := s.runHandshake(ctx, stream); err != nil {
		_ = socket.Close()
	} else if handler := s.handlers[stream.ConnectionState().NegotiatedProtocol]; handler != nil {
		// The handshake grew this goroutine's stack; a new one stays small.
		group.Go(func() { serveConn(ctx, newSecureConn(stream), func(conn *Conn) { handler(ctx, conn) }) })
	} else if web == nil || !web.offerConnection(stream) {
		_ = socket.Close()
	}
}

func (s *Server) runHandshake(ctx context.Context, stream *tls.Conn) error {
	s.mutex.Lock()
	if s.handshakes.Len() >= maxPendingHandshakes {
		_ = s.handshakes.Remove(s.handshakes.Front()).(net.Conn).Close()
	}
	element := s.handshakes.PushBack(stream.NetConn())
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.handshakes.Remove(element)
	}()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return stream.HandshakeContext(ctx)
}
