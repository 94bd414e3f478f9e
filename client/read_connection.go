package client

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// readIdleTimeout closes a connection for unary reads, which costs a seat three times as much memory.
	readIdleTimeout = time.Minute
	// readSilenceTimeout closes such a connection if a ping has had no effect for 10 s.
	readSilenceTimeout = handshakeTimeout + 10*time.Second
	// maxHTTP2FrameBytes is the protocol's minimum, so that the client acknowledges a long response as it arrives.
	maxHTTP2FrameBytes = 16 << 10
	// maxConcurrentReads bounds the unary reads that one Client has in flight at each seat.
	maxConcurrentReads = 64
)

func (c *Client) newTransport(seat record.Owner) *http.Transport {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return &http.Transport{
		Protocols:              protocols,
		TLSClientConfig:        c.newSeatTLSConfig(seat),
		TLSHandshakeTimeout:    handshakeTimeout,
		IdleConnTimeout:        readIdleTimeout,
		MaxConnsPerHost:        1,
		MaxResponseHeaderBytes: maxHeaderBytes,
		DisableCompression:     true,
		DialContext:            func(ctx context.Context, _, _ string) (net.Conn, error) { return c.dialReadSocket(ctx, seat) },
		// The answer to a ping may wait behind a long response, so ownedSocket detects silence instead.
		HTTP2: &http.HTTP2Config{SendPingTimeout: handshakeTimeout, PingTimeout: time.Hour, MaxReadFrameSize: maxHTTP2FrameBytes},
	}
}

// dialReadSocket connects to seat for unary calls. The dial outlives its call and blocks the seat's later calls, so
// Close ends the socket, as does a move of the seat before the first received byte.
func (c *Client) dialReadSocket(ctx context.Context, seat record.Owner) (net.Conn, error) {
	m := c.GetManifest()
	socketContext, cancelSocket := context.WithCancel(c.ctx)
	stopWatching := watchSeatAddress(socketContext, m, seat, cancelSocket)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(socketContext, cancel)()
	socket, err := transport.Connect(ctx, c.network, m.Owners[seat].SeatAddress)
	c.recordDial(seat, err)
	if err != nil {
		cancelSocket()
		return nil, err
	}
	context.AfterFunc(socketContext, func() { _ = socket.Close() })
	return &ownedSocket{Conn: socket, release: cancelSocket, stopWatching: stopWatching, receivedBytes: &c.receivedBytes[seat]}, nil
}

// ownedSocket is a connection that closes with its Client, or after readSilenceTimeout.
type ownedSocket struct {
	net.Conn
	release, stopWatching func()
	receivedBytes         *atomic.Int64
}

func (s *ownedSocket) Read(buffer []byte) (int, error) {
	defer s.stopWatching()
	defer time.AfterFunc(readSilenceTimeout, s.release).Stop()
	byteCount, err := s.Conn.Read(buffer)
	s.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func (s *ownedSocket) Close() error {
	defer s.release()
	return s.Conn.Close()
}
