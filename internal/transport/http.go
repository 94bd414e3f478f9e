package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"
)

// Limits of the HTTP side of a Server. Streaming calls rule out a timeout on whole requests.
const (
	maxHTTPHeaderBytes    = 16 << 10
	httpReadHeaderTimeout = 10 * time.Second
	// maxHTTP2FrameBytes is the protocol's minimum, since net/http allocates a frame's declared length.
	maxHTTP2FrameBytes = 16 << 10
	// maxHTTP2StreamCount lets a client hold that many long polls on one connection.
	maxHTTP2StreamCount = 1024
	// fieldOverheadBytes is the memory of a parsed header field, without its name and value.
	fieldOverheadBytes = 80
	// plainReadTimeout bounds a request and its body in ServePlainHTTP, which has no streaming calls.
	plainReadTimeout = 30 * time.Second
)

// newHTTPServer returns a server for Leases, with or without TLS. It charges them for their open requests.
// It has no IdleTimeout, whose timer would retain an HTTP/2 connection that closed with open streams: Go 1.26
// restarts it after stopping it. The limiter evicts idle connections instead.
func newHTTPServer(ctx context.Context, handler http.Handler) *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			lease := GetLease(request.Context())
			if !lease.addCharge(1, 0) {
				panic(http.ErrAbortHandler) // A return could send status 200 before the socket closes.
			}
			defer lease.addCharge(-1, 0)
			headerBytes := measureHeader(request)
			lease.AddHeldBytes(headerBytes)
			defer lease.AddHeldBytes(-headerBytes)
			handler.ServeHTTP(writer, request)
			if request.ProtoMajor == 2 {
				// Otherwise a response that the client does not take would wait without a charge.
				_ = request.Body.Close()
				_ = http.NewResponseController(writer).Flush()
			}
		}),
		MaxHeaderBytes:    maxHTTPHeaderBytes,
		ReadHeaderTimeout: httpReadHeaderTimeout,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxHTTP2StreamCount, MaxReadFrameSize: maxHTTP2FrameBytes, SendPingTimeout: http2PingInterval, PingTimeout: maxDrainTime},
		ErrorLog:          log.New(io.Discard, "", 0), // Any client could fill the log.
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnState: func(socket net.Conn, state http.ConnState) {
			if stream, isHTTP1 := socket.(*http1Stream); isHTTP1 && state != http.StateClosed {
				stream.setReadingHeader(state != http.StateActive)
			}
		},
		ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
			switch stream := socket.(type) {
			case *http1Stream:
				socket = getSocket(stream.Conn)
			case http2Stream:
				socket = stream.lease
			}
			socket.(*Lease).addCharge(1, 0)
			return context.WithValue(ctx, leaseKey{}, socket)
		},
	}
}

// measureHeader estimates the memory of a request's header, which HPACK can encode in far fewer bytes.
func measureHeader(request *http.Request) int {
	headerBytes := len(request.Method) + len(request.Host) + len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			headerBytes += fieldOverheadBytes + len(name) + len(value)
		}
	}
	return headerBytes + len(request.Trailer)*fieldOverheadBytes
}

// ServePlainHTTP serves handler without TLS on a further listener, within the same limits as Serve.
// It returns nil once ctx ends.
func (s *Server) ServePlainHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := newHTTPServer(ctx, handler)
	server.ReadTimeout = plainReadTimeout
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(limitedListener{listener, s.limiter}); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serving HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}

// http1Stream charges an incomplete header, which net/http parses line by line into many times its size.
type http1Stream struct {
	meteredStream
	lease           *Lease
	isReadingHeader bool
	headerBytes     int
}

func (s *http1Stream) Read(buffer []byte) (int, error) {
	byteCount, err := s.meteredStream.Read(buffer)
	if s.isReadingHeader {
		addedBytes := byteCount + bytes.Count(buffer[:byteCount], []byte{'\n'})*fieldOverheadBytes
		s.headerBytes += addedBytes
		s.lease.AddHeldBytes(addedBytes)
	}
	return byteCount, err
}

// setReadingHeader is called between reads. It releases the charge, which the request's handler takes over.
func (s *http1Stream) setReadingHeader(isReadingHeader bool) {
	s.lease.AddHeldBytes(-s.headerBytes)
	s.isReadingHeader, s.headerBytes = isReadingHeader, 0
}

// http2Stream yields before each frame of an anonymous client, so that the handlers of its earlier requests
// start and are charged. Otherwise net/http opens maxHTTP2StreamCount requests on every ready connection before any handler runs.
type http2Stream struct {
	net.Conn
	lease *Lease
}

func (s http2Stream) Read(buffer []byte) (int, error) {
	if s.lease.IsAnonymous() {
		if runtime.Gosched(); !s.lease.addCharge(0, 0) {
			return 0, net.ErrClosed // TLS may still have frames in its buffer.
		}
	}
	byteCount, err := s.Conn.Read(buffer)
	if byteCount > 0 {
		s.lease.http2Timeouts.recordRead()
	}
	return byteCount, err
}

func (s http2Stream) Write(data []byte) (int, error) {
	// Both fail only if the connection is closed. An expired deadline would fail a key update of TLS.
	_ = s.SetWriteDeadline(s.lease.http2Timeouts.getWriteDeadline())
	defer func() { _ = s.SetWriteDeadline(time.Time{}) }()
	return s.Conn.Write(data)
}

func (s http2Stream) Close() error {
	s.lease.http2Timeouts.stopTimer()
	return s.Conn.Close()
}

// httpListener hands connections that completed their handshake to an http.Server.
type httpListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newHTTPListener(address net.Addr) *httpListener {
	return &httpListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

// serveHTTP serves handler until ctx ends.
func (l *httpListener) serveHTTP(ctx context.Context, handler http.Handler, windowBytes int) {
	server := newHTTPServer(ctx, handler)
	server.HTTP2.MaxReceiveBufferPerConnection, server.HTTP2.MaxReceiveBufferPerStream = windowBytes, windowBytes
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true) // net/http does not see the TLS inside an http2Stream.
	context.AfterFunc(ctx, func() { _ = l.Close() })
	_ = server.Serve(l) // Fails only once l is closed.
	_ = server.Close()
}

// offerConnection reports whether the HTTP server took secure.
func (l *httpListener) offerConnection(secure *tls.Conn) bool {
	lease := getSocket(secure).(*Lease)
	var stream net.Conn = &http1Stream{meteredStream: meteredStream{secure}, lease: lease}
	if secure.ConnectionState().NegotiatedProtocol == "h2" {
		lease.http2Timeouts = startHTTP2Timeouts(secure)
		stream = http2Stream{meteredStream{secure}, lease}
	}
	select {
	case l.connections <- stream:
		return true
	case <-l.closed:
		if lease.http2Timeouts != nil {
			lease.http2Timeouts.stopTimer()
		}
		return false
	}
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
