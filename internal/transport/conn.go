package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// A frame on the wire:
//
//	+------+--------------------------+------+
//	| kind | body length (big-endian) | body |
//	|  1   |            4             | ...  |
//	+------+--------------------------+------+
const frameHeaderBytes = 5

// keepaliveKind is reserved. Callers use kinds from 1.
const keepaliveKind = 0

// initialBodyBytes is the most that ReadIncrementally allocates before the first byte.
const initialBodyBytes = 1 << 10

// DefaultMaxQueuedBytes is the initial limit of a Conn's send queue.
const DefaultMaxQueuedBytes = 4 << 20

var (
	// ErrQueueFull reports a Send that was not queued. The Conn stays open.
	ErrQueueFull = errors.New("send queue is full")
	// ErrFrameTooLarge reports a received frame above the receiver's limit.
	ErrFrameTooLarge = errors.New("frame is too large")
	// ErrSilent reports a peer that sent nothing for the silence timeout.
	ErrSilent = errors.New("peer is silent")
)

// Conn is a stream of frames. Its methods are safe for concurrent use, except that only one
// goroutine may receive. An idle Conn has no goroutine and no buffer beyond those of TLS.
type Conn struct {
	stream  net.Conn        // Carries the frames.
	socket  net.Conn        // Beneath stream. Closing it never blocks, unlike closing TLS.
	batcher *batchingSocket // Between stream and socket. Without TLS it is unused.
	peerKey record.PublicKey
	done    chan struct{}

	header [frameHeaderBytes]byte // Owned by the receiving goroutine.
	// readCount is incremented before and after each read, so it is odd while a read is blocked.
	readCount atomic.Uint64

	mutex          sync.Mutex
	queue          []frame     // Guarded by mutex, like the fields below.
	spareQueue     []frame     // Empty; keeps the capacity of the last written batch.
	queuedBytes    int         // Includes the batch that is being written.
	maxQueuedBytes int         // Limit of queuedBytes.
	writing        bool        // Whether a goroutine writes the queue.
	sentCount      uint64      // Frames queued so far.
	keepaliveTimer *time.Timer // Nil unless EnableKeepalive was called.
	err            error       // Why the Conn closed.
}

// NewConn frames an unencrypted stream, such as one end of net.Pipe in a test.
func NewConn(stream net.Conn, peerKey record.PublicKey) *Conn {
	return &Conn{stream: stream, socket: stream, batcher: new(batchingSocket), peerKey: peerKey, done: make(chan struct{}), maxQueuedBytes: DefaultMaxQueuedBytes}
}

func newSecureConn(stream *tls.Conn) *Conn {
	state := stream.ConnectionState()
	peerKey, _ := GetPeerKey(&state)
	conn := NewConn(meteredStream{stream}, peerKey)
	conn.socket, conn.batcher = getSocket(stream), stream.NetConn().(*batchingSocket)
	return conn
}

// GetPeerKey returns the key that the peer proved, or the zero key and false for an anonymous client.
func (c *Conn) GetPeerKey() (record.PublicKey, bool) {
	return c.peerKey, c.peerKey != record.PublicKey{}
}

// GetLease returns the Lease of a Conn that a Server accepted, and otherwise nil.
func (c *Conn) GetLease() *Lease {
	lease, _ := c.socket.(*Lease)
	return lease
}

// RemoteAddr returns the peer's network address.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// Done returns a channel that is closed when the Conn closes.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err returns why the Conn closed, or nil while it is open.
func (c *Conn) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

// Close discards the queued frames and unblocks every call. Use Flush first to deliver them.
func (c *Conn) Close() error {
	_ = c.closeWithError(net.ErrClosed)
	return nil
}

// closeWithError closes the Conn and returns the first cause that it was closed with.
func (c *Conn) closeWithError(cause error) error {
	c.mutex.Lock()
	if c.err != nil {
		defer c.mutex.Unlock()
		return c.err
	}
	c.err, c.queue = cause, nil
	if c.keepaliveTimer != nil {
		c.keepaliveTimer.Stop()
	}
	c.mutex.Unlock()
	close(c.done)
	_ = c.socket.Close()
	return cause
}

// closeOnCancel closes the Conn when ctx ends, unless the returned function was called before.
func (c *Conn) closeOnCancel(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = c.closeWithError(ctx.Err()) })
}

// SetReadDeadline bounds the receiving calls. The zero time removes the bound.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.stream.SetReadDeadline(deadline) }

// Receive returns the next frame in a new buffer. Any error closes the Conn.
func (c *Conn) Receive(maxBodyBytes int) (kind uint8, body []byte, err error) {
	kind, bodyBytes, err := c.ReceiveHeader(maxBodyBytes)
	if err != nil {
		return 0, nil, err
	}
	if body, err = c.GetLease().ReadMessage(bodyBytes, c.ReceiveBody); err != nil {
		return 0, nil, err
	}
	return kind, body, nil
}

// ReadIncrementally returns declaredBytes from readFull, in a buffer that grows only as they arrive.
func ReadIncrementally(declaredBytes int, readFull func([]byte) error) (body []byte, err error) {
	for len(body) < declaredBytes {
		grown := make([]byte, min(declaredBytes, max(2*len(body), initialBodyBytes)))
		offset := copy(grown, body)
		body = grown
		if err := readFull(body[offset:]); err != nil {
			return nil, err
		}
	}
	return body, nil
}

// ReceiveHeader starts the next frame. The caller must then read exactly bodyBytes, with one or more
// calls of ReceiveBody. The pair lets bulk data go straight into its final buffer.
func (c *Conn) ReceiveHeader(maxBodyBytes int) (kind uint8, bodyBytes int, err error) {
	for {
		if err := c.ReceiveBody(c.header[:]); err != nil {
			return 0, 0, err
		}
		kind, length := c.header[0], int64(binary.BigEndian.Uint32(c.header[1:]))
		if length > int64(maxBodyBytes) || kind == keepaliveKind && length > 0 {
			return 0, 0, c.closeWithError(fmt.Errorf("%w: kind %d has %d bytes, the limit is %d", ErrFrameTooLarge, kind, length, maxBodyBytes))
		}
		if kind != keepaliveKind {
			return kind, int(length), nil
		}
	}
}

// ReceiveBody fills buffer with the next bytes of the frame that ReceiveHeader started.
func (c *Conn) ReceiveBody(buffer []byte) error {
	if _, err := io.ReadFull((*countingReader)(c), buffer); err != nil {
		return c.closeWithError(err)
	}
	return nil
}

// ReceiveBodyUntilDeadline is ReceiveBody, except that the read deadline leaves the Conn open. The caller
// can then remove the deadline, and continue after byteCount bytes.
func (c *Conn) ReceiveBodyUntilDeadline(buffer []byte) (byteCount int, err error) {
	byteCount, err = io.ReadFull((*countingReader)(c), buffer)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		err = c.closeWithError(err)
	}
	return byteCount, err
}

// GetReadCount returns a count that changes whenever a receiving call gets bytes.
func (c *Conn) GetReadCount() uint64 { return c.readCount.Load() / 2 }

// countingReader reads a Conn's stream and maintains its readCount.
type countingReader Conn

func (r *countingReader) Read(buffer []byte) (int, error) {
	r.readCount.Add(1)
	defer r.readCount.Add(1)
	r.batcher.readsAhead = len(buffer) >= minBatchedBytes
	return r.stream.Read(buffer)
}

// EnableKeepalive sends an empty frame after each interval without traffic. If silenceTimeout is
// positive, it also closes the Conn with ErrSilent once a receiving call has got no byte for that
// long. Time is counted in elapsed intervals, so a pause of this process is not the peer's silence.
// Call it at most once.
func (c *Conn) EnableKeepalive(interval, silenceTimeout time.Duration) {
	var lastSentCount, lastReadCount uint64
	var silence time.Duration
	check := func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.err != nil {
			return
		}
		if readCount := c.readCount.Load(); readCount == lastReadCount && readCount%2 == 1 {
			silence += interval
		} else {
			silence, lastReadCount = 0, readCount
		}
		if silenceTimeout > 0 && silence >= silenceTimeout {
			go func() { _ = c.closeWithError(fmt.Errorf("%w for %v", ErrSilent, silence)) }()
			return
		}
		if c.sentCount == lastSentCount && !c.writing {
			c.enqueueLocked(frame{kind: keepaliveKind})
		}
		lastSentCount = c.sentCount
		c.keepaliveTimer.Reset(precisetimer.ComputeAlignedDelay(interval))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.keepaliveTimer = time.AfterFunc(interval, check)
	}
}
