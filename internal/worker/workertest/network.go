package workertest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/internal/transport"
)

// Network is a network whose writes a test can stop.
type Network struct {
	inner transport.Network
	// listener, if not nil, is the result of the first Listen.
	listener net.Listener

	writtenBytes atomic.Int64
	// limitBytes, if not zero, is the value of writtenBytes from which writes block.
	limitBytes  atomic.Int64
	readLimiter atomic.Pointer[rate.Limiter]
}

// NewNetwork wraps GetNetwork(tb).
func NewNetwork(tb testing.TB) *Network { return &Network{inner: GetNetwork(tb)} }

// PauseAfter blocks all writes once byteCount more bytes are written.
func (n *Network) PauseAfter(byteCount int) {
	n.limitBytes.Store(max(n.writtenBytes.Load()+int64(byteCount), 1))
}

// Resume undoes PauseAfter.
func (n *Network) Resume() { n.limitBytes.Store(0) }

// LimitReadRate makes the reads of all connections share bytesPerSecond.
func (n *Network) LimitReadRate(bytesPerSecond int) {
	n.readLimiter.Store(rate.NewLimiter(rate.Limit(bytesPerSecond), 16<<10))
}

// Dial implements transport.Network.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.wrapConn(n.inner.Dial(ctx, address))
}

// Listen implements transport.Network.
func (n *Network) Listen(address string) (listener net.Listener, err error) {
	if listener, n.listener = n.listener, nil; listener == nil {
		listener, err = n.inner.Listen(address)
	}
	return &pausableListener{listener, n}, err
}

func (n *Network) wrapConn(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &pausableConn{Conn: conn, network: n, closed: make(chan struct{})}, nil
}

type pausableListener struct {
	net.Listener
	network *Network
}

func (l *pausableListener) Accept() (net.Conn, error) { return l.network.wrapConn(l.Listener.Accept()) }

type pausableConn struct {
	net.Conn
	network *Network
	closed  chan struct{}
	once    sync.Once
}

func (c *pausableConn) Read(buffer []byte) (int, error) {
	limiter := c.network.readLimiter.Load()
	if limiter == nil {
		return c.Conn.Read(buffer)
	}
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), limiter.Burst())])
	time.Sleep(limiter.ReserveN(time.Now(), byteCount).Delay())
	return byteCount, err
}

func (c *pausableConn) Write(data []byte) (int, error) {
	for {
		if limit := c.network.limitBytes.Load(); limit == 0 || c.network.writtenBytes.Load() < limit {
			c.network.writtenBytes.Add(int64(len(data)))
			return c.Conn.Write(data)
		}
		select {
		case <-c.closed:
			return 0, net.ErrClosed
		case <-time.After(time.Millisecond):
		}
	}
}

func (c *pausableConn) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
