// Package testnetwork is a network in memory, for tests that run under testing/synctest.
package testnetwork

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Link is the condition of all connections to one address.
type Link struct {
	// Delay is added in each direction.
	Delay time.Duration
	// Paused holds back all bytes, as a stopped process or a silent partition does.
	Paused bool
	// Down resets the connections and refuses new ones.
	Down bool
}

// Network is a transport.Network in memory. Writes never block, so it works under testing/synctest.
type Network struct {
	mutex sync.Mutex
	// The rest is guarded by mutex, and so is every pipe.
	listeners map[string]*listener
	links     map[string]Link
	pipes     map[string][]*pipe
	source    netip.Addr
	lastPort  uint16
}

// New returns a Network without listeners.
func New() *Network {
	return &Network{listeners: map[string]*listener{}, links: map[string]Link{}, pipes: map[string][]*pipe{}}
}

// SetSource sets the address that listeners see for later connections.
func (n *Network) SetSource(source netip.Addr) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.source = source
}

// SetLink replaces the condition of address.
func (n *Network) SetLink(address string, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links[address] = link
	for _, current := range n.pipes[address] {
		if link.Down {
			current.segments, current.closed = nil, true
		}
		current.changed.Broadcast()
	}
}

// SilenceConnections makes the present connections to address hold back all bytes for good, as after a change of the dialer's address.
func (n *Network) SilenceConnections(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, current := range n.pipes[address] {
		current.isSilenced = true
	}
}

// Listen implements transport.Network. It replaces port 0 by one that it has not chosen before.
func (n *Network) Listen(address string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	parsed, _ := netip.ParseAddrPort(address) // A host name gives the zero value.
	if parsed.IsValid() && parsed.Port() == 0 {
		n.lastPort++
		parsed = netip.AddrPortFrom(parsed.Addr(), n.lastPort)
		address = parsed.String()
	}
	n.listeners[address] = &listener{network: n, address: parsed, accepted: make(chan net.Conn, 1024), closed: make(chan struct{})}
	return n.listeners[address], nil
}

// Dial implements transport.Network.
func (n *Network) Dial(_ context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target := n.listeners[address]
	if target == nil || target.isClosed || n.links[address].Down || len(target.accepted) == cap(target.accepted) {
		return nil, syscall.ECONNREFUSED
	}
	upstream, downstream := &pipe{changed: sync.Cond{L: &n.mutex}}, &pipe{changed: sync.Cond{L: &n.mutex}}
	n.pipes[address] = append(n.pipes[address], upstream, downstream)
	target.accepted <- &conn{network: n, address: address, source: n.source, input: upstream, output: downstream}
	return &conn{network: n, address: address, input: downstream, output: upstream}, nil
}

type listener struct {
	network  *Network
	address  netip.AddrPort
	accepted chan net.Conn
	closed   chan struct{}
	isClosed bool // Guarded by network.mutex.
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close also closes the connections that were not accepted.
func (l *listener) Close() error {
	l.network.mutex.Lock()
	if !l.isClosed {
		l.isClosed = true
		close(l.closed)
	}
	l.network.mutex.Unlock()
	for {
		select {
		case pending := <-l.accepted:
			_ = pending.Close()
		default:
			return nil
		}
	}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

type segment struct {
	data      []byte
	arrivalAt time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	segments   []segment
	closed     bool
	isSilenced bool
	changed    sync.Cond
}

type conn struct {
	network       *Network
	address       string
	source        netip.Addr
	input, output *pipe
	// Guarded by network.mutex.
	closed       bool
	readDeadline time.Time
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for {
		now, wakeAt, segments := time.Now(), c.readDeadline, c.input.segments
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case !wakeAt.IsZero() && !now.Before(wakeAt):
			return 0, os.ErrDeadlineExceeded
		case c.network.links[c.address].Paused || c.input.isSilenced:
		case len(segments) == 0 && c.input.closed:
			return 0, io.EOF
		case len(segments) == 0:
		case !now.Before(segments[0].arrivalAt):
			count := copy(buffer, segments[0].data)
			if segments[0].data = segments[0].data[count:]; len(segments[0].data) == 0 {
				segments[0], c.input.segments = segment{}, segments[1:]
			}
			return count, nil
		case wakeAt.IsZero() || segments[0].arrivalAt.Before(wakeAt):
			wakeAt = segments[0].arrivalAt
		}
		c.waitForChange(wakeAt)
	}
}

func (c *conn) waitForChange(wakeAt time.Time) {
	if !wakeAt.IsZero() {
		defer time.AfterFunc(time.Until(wakeAt), func() {
			c.network.mutex.Lock()
			defer c.network.mutex.Unlock()
			c.input.changed.Broadcast()
		}).Stop()
	}
	c.input.changed.Wait()
}

func (c *conn) Write(data []byte) (int, error) {
	data = slices.Clone(data)
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.output.closed {
		return 0, syscall.EPIPE
	}
	c.output.segments = append(c.output.segments, segment{data, time.Now().Add(c.network.links[c.address].Delay)})
	c.output.changed.Broadcast()
	return len(data), nil
}

func (c *conn) Close() error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.closed, c.input.closed, c.output.closed = true, true, true
	c.input.changed.Broadcast()
	c.output.changed.Broadcast()
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.readDeadline = deadline
	c.input.changed.Broadcast()
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *conn) SetWriteDeadline(time.Time) error     { return nil }
func (c *conn) LocalAddr() net.Addr                  { return new(net.TCPAddr) }
func (c *conn) RemoteAddr() net.Addr                 { return &net.TCPAddr{IP: c.source.AsSlice()} }
