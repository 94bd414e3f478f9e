package transport

import (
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

	"github.com/kaldmark-port/tallyport/internal/descriptors"
)

const (
	// defaultMaxConnections bounds the authenticated connections, unless RLIMIT_NOFILE allows fewer.
	defaultMaxConnections = 1 << 16
	// maxClientCertificateBytes bounds a client's X.509 chain, whose parsed form can be 70 times as large.
	maxClientCertificateBytes = 1 << 10
	// expectedDescriptorCount covers the devices of a relay whose siblings have failed. Their table takes 128 KiB.
	expectedDescriptorCount = 1 << 14
	// acceptRetryDelay follows an Accept error, such as a lack of file descriptors.
	acceptRetryDelay = 20 * time.Millisecond
)

// Handler serves one connection of a raw protocol. It must check the client's credential itself, and then
// call Lease.Authenticate. The server closes conn when the handler returns or ctx ends.
type Handler func(ctx context.Context, conn *Conn)

// Server serves several protocols on one port, selected by ALPN. Its key and its raw protocols can change while it serves.
type Server struct {
	httpHandler http.Handler
	// http2WindowBytes is 0 for the default of net/http, 1 MiB.
	http2WindowBytes int
	limiter          *limiter

	mutex sync.Mutex
	// config and handlers are replaced, never modified. They are guarded by mutex.
	config   *tls.Config
	handlers map[string]Handler
}

// NewServer returns a server that proves ownKey.
func NewServer(ownKey ed25519.PrivateKey) *Server {
	config := newTLSConfig(ownKey)
	config.ClientAuth = tls.RequestClientCert
	config.VerifyConnection = checkClientCertificateSize
	server := &Server{config: config, handlers: make(map[string]Handler)}
	server.SetMaxConnections(defaultMaxConnections)
	return server
}

// applyChange lets change modify copies of s.config and s.handlers, which later handshakes use.
func (s *Server) applyChange(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.config, s.handlers = s.config.Clone(), maps.Clone(s.handlers)
	change()
	if s.config.NextProtos = slices.Sorted(maps.Keys(s.handlers)); s.httpHandler != nil {
		s.config.NextProtos = append(s.config.NextProtos, "h2", "http/1.1")
	}
}

// SetKey makes later handshakes prove ownKey.
func (s *Server) SetKey(ownKey ed25519.PrivateKey) {
	s.applyChange(func() { s.config.Certificates = []tls.Certificate{wrapKey(ownKey)} })
}

func checkClientCertificateSize(state tls.ConnectionState) error {
	chainBytes := 0
	for _, certificate := range state.PeerCertificates {
		chainBytes += len(certificate.Raw)
	}
	if chainBytes > maxClientCertificateBytes {
		return fmt.Errorf("client's X.509 chain has %d bytes, the limit is %d", chainBytes, maxClientCertificateBytes)
	}
	return nil
}

// SetMaxConnections bounds the authenticated connections. RLIMIT_NOFILE may allow fewer. Call it before Serve.
func (s *Server) SetMaxConnections(maxCount int) {
	s.limiter = newLimiter(descriptors.GetBudget().AcceptedCount, maxCount)
}

// GetStats returns the gauges and counters of the accepted connections.
func (s *Server) GetStats() ConnectionStats { return s.limiter.getStats() }

// RecheckCredentials moves the connections of account whose credential is revoked to AccountShared.
func (s *Server) RecheckCredentials(account Account) { s.limiter.recheckCredentials(account) }

// Handle registers the handler of a raw protocol, whose name should end in a version.
func (s *Server) Handle(protocol string, handler Handler) {
	s.applyChange(func() { s.handlers[protocol] = handler })
}

// HandleUntilDone is Handle for a protocol that is removed, and whose connections close, when lifetime ends.
func (s *Server) HandleUntilDone(lifetime context.Context, protocol string, handler Handler) {
	s.Handle(protocol, func(_ context.Context, conn *Conn) {
		defer conn.closeOnCancel(lifetime)()
		handler(lifetime, conn)
	})
	context.AfterFunc(lifetime, func() { s.applyChange(func() { delete(s.handlers, protocol) }) })
}

// HandleHTTP registers the handler of HTTP/2, HTTP/1.1 and clients without ALPN. Call it before Serve.
func (s *Server) HandleHTTP(handler http.Handler) { s.applyChange(func() { s.httpHandler = handler }) }

// SetHTTP2Window sets the receive window of each HTTP/2 connection and stream. Call it before Serve. A handler that leaves
// a body unread for long must charge its Lease.
func (s *Server) SetHTTP2Window(windowBytes int) { s.http2WindowBytes = windowBytes }

// Serve accepts connections until ctx ends, and then returns nil. It closes listener and every
// connection, and waits for the raw handlers.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A second Close would not wait for the first, and the caller may listen on the address again at once.
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	defer closeListener()
	context.AfterFunc(ctx, closeListener)

	descriptors.GrowTable(expectedDescriptorCount)
	var web *httpListener
	if s.httpHandler != nil {
		web = newHTTPListener(listener.Addr())
		group.Go(func() { web.serveHTTP(ctx, s.httpHandler, s.http2WindowBytes) })
	}
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			lease := s.limiter.admitSocket(socket)
			group.Go(func() { s.serveSocket(ctx, lease, web, &group) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accepting on %s: %w", listener.Addr(), err)
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) serveSocket(ctx context.Context, socket *Lease, web *httpListener, group *sync.WaitGroup) {
	s.mutex.Lock()
	config, handlers := s.config, s.handlers
	s.mutex.Unlock()
	stream := tls.Server(newBatchingSocket(socket), config)
	if err := runHandshake(ctx, stream); err != nil {
		_ = socket.Close()
	} else if handler := handlers[stream.ConnectionState().NegotiatedProtocol]; handler != nil {
		ctx := context.WithValue(ctx, leaseKey{}, socket)
		// The handshake grew this goroutine's stack; a new one stays small.
		group.Go(func() { serveConn(ctx, newSecureConn(stream), func(conn *Conn) { handler(ctx, conn) }) })
	} else if web == nil || !web.offerConnection(stream) {
		_ = socket.Close()
	}
}

func runHandshake(ctx context.Context, stream *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return stream.HandshakeContext(ctx)
}
