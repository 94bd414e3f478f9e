// Package uplink limits, delays and counts the bytes of one device's network link.
//
// All connections of a Link share one token bucket, in turns of a packet or a millisecond of bytes.
// Only what the device sends is limited. A Link adds no delay, loss or buffer.
package uplink

import (
	"context"
	"io"
	"net"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/transport"
)

const (
	packetBytes = 1448
	// burstTurns lets a writer make up for a timer that fires late.
	burstTurns = 3
)

// Link is a transport.Network for one device.
type Link struct {
	transport.Network
	limiter   *rate.Limiter // Nil without a limit.
	turnBytes int

	sentBytes, receivedBytes atomic.Int64
}

// New returns a Link over inner that sends at most mbitPerSecond, or without a limit if that is 0.
func New(inner transport.Network, mbitPerSecond float64) *Link {
	link := &Link{Network: inner}
	if bytesPerSecond := mbitPerSecond * 1e6 / 8; bytesPerSecond > 0 {
		turnBytes := min(bytesPerSecond/1000, 1<<20)
		link.turnBytes = max(packetBytes, int(turnBytes))
		link.limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), max(packetBytes, int(burstTurns*turnBytes)))
	}
	return link
}

// GetByteCounts returns the TCP payload of all connections so far.
func (l *Link) GetByteCounts() (sent, received int64) {
	return l.sentBytes.Load(), l.receivedBytes.Load()
}

// Dial implements transport.Network.
func (l *Link) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := l.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	limited := &conn{Conn: socket, link: l}
	limited.ctx, limited.cancel = context.WithCancel(context.Background())
	return limited, nil
}

type conn struct {
	net.Conn
	link   *Link
	ctx    context.Context // Ends at Close.
	cancel context.CancelFunc
}

func (c *conn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.link.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func (c *conn) Write(data []byte) (int, error) { return c.link.SendBytes(c.ctx, c.Conn, data) }

// SendBytes writes data to output at the link's rate. It returns net.ErrClosed if ctx ends first.
func (l *Link) SendBytes(ctx context.Context, output io.Writer, data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		turn := data[writtenBytes:]
		if l.limiter != nil {
			turn = turn[:min(len(turn), l.turnBytes)]
			if l.limiter.WaitN(ctx, len(turn)) != nil {
				return writtenBytes, net.ErrClosed
			}
		}
		var byteCount int
		byteCount, err = output.Write(turn)
		writtenBytes += byteCount
		l.sentBytes.Add(int64(byteCount))
	}
	return writtenBytes, err
}

func (c *conn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
