package faultnet

import (
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// maxHeldBytes stands for the kernel's send buffer: a Write blocks beyond it.
	maxHeldBytes = 8 << 20
	// lingerTimeout bounds a held write to a peer that does not read, once the conn is closed.
	lingerTimeout = 5 * time.Second
)

// conn holds written bytes until they are due and the process is not isolated.
type conn struct {
	net.Conn
	network *Network
	closed  chan struct{}

	mutex     sync.Mutex
	changed   sync.Cond // Signals a change of heldBytes or err.
	held      []chunk   // Guarded by mutex, like the fields below.
	heldBytes int
	draining  bool  // Whether a goroutine runs drainChunks.
	err       error // Ends further writes.
}

type chunk struct {
	data    []byte
	dueTime time.Time
}

func newConn(inner net.Conn, network *Network) *conn {
	c := &conn{Conn: inner, network: network, closed: make(chan struct{})}
	c.changed.L = &c.mutex
	return c
}

// NetConn implements transport.Wrapper.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.network.passesReads {
		c.network.waitWhileIsolated(c.closed)
	}
	if c.isClosed() {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *conn) Write(data []byte) (int, error) {
	delay := c.network.getDelay()
	c.mutex.Lock()
	if c.err == nil && delay == 0 && !c.draining && !c.isWriteHeld() {
		c.mutex.Unlock()
		return c.Conn.Write(data)
	}
	defer c.mutex.Unlock()
	for c.err == nil && c.heldBytes >= maxHeldBytes {
		c.changed.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	if delay > 0 {
		c.network.delayedCount.Add(1)
	}
	c.holdLocked(chunk{slices.Clone(data), time.Now().Add(delay)})
	return len(data), nil
}

func (c *conn) holdLocked(next chunk) {
	c.held, c.heldBytes = append(c.held, next), c.heldBytes+len(next.data)
	if !c.draining {
		c.draining = true
		go c.drainChunks()
	}
}

// drainChunks writes the held chunks when they are due, and then carries out a pending Close.
func (c *conn) drainChunks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.held) > 0 {
		next := c.held[0]
		c.held[0], c.held = chunk{}, c.held[1:]
		c.mutex.Unlock()
		time.Sleep(time.Until(next.dueTime))
		if !c.network.passesWrites {
			c.network.waitWhileIsolated(nil)
		}
		if c.isClosed() {
			_ = c.SetWriteDeadline(time.Now().Add(lingerTimeout))
		}
		_, err := c.Conn.Write(next.data)
		c.mutex.Lock()
		if c.heldBytes -= len(next.data); err != nil {
			c.err, c.held, c.heldBytes = err, nil, 0
		}
		c.changed.Broadcast()
	}
	if c.draining = false; c.isClosed() {
		_ = c.Conn.Close()
	}
}

func (c *conn) isWriteHeld() bool { return !c.network.passesWrites && c.network.isIsolated() }

func (c *conn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// Close returns at once. The peer sees it after the held bytes, and after any isolation.
func (c *conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed() {
		return nil
	}
	c.err = net.ErrClosed
	close(c.closed)
	c.changed.Broadcast()
	if !c.draining && !c.isWriteHeld() {
		return c.Conn.Close()
	}
	c.holdLocked(chunk{})
	_ = c.SetWriteDeadline(time.Now().Add(lingerTimeout))
	return c.SetReadDeadline(time.Now()) // Unblocks a Read.
}
