package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"sync"
)

const (
	// coalesceBytes is the plaintext of one full TLS record, and so of one system call.
	coalesceBytes = 16 << 10
	// frameOverheadBytes is charged per queued frame, so that empty frames are bounded too.
	frameOverheadBytes = 64
	// maxSpareFrames bounds the queue capacity that an idle Conn keeps.
	maxSpareFrames = 64
)

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, coalesceBytes) }}

// frame is an entry of the send queue.
type frame struct {
	kind uint8
	body []byte
	// written, if not nil, is closed once the frame is written. See SendBlocking.
	written chan struct{}
}

func (f *frame) getQueuedBytes() int { return len(f.body) + frameOverheadBytes }

// SetMaxQueuedBytes replaces DefaultMaxQueuedBytes.
func (c *Conn) SetMaxQueuedBytes(limit int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxQueuedBytes = limit
}

// GetQueuedBytes returns the size of the frames that are not yet written to the socket.
func (c *Conn) GetQueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes
}

// Send queues a frame and never blocks. kind must not be 0. Send retains body, so the caller must
// never modify it again. Frames that queue up are coalesced into few writes. The error is
// ErrQueueFull, or why the Conn closed. An empty queue accepts a frame of any size.
func (c *Conn) Send(kind uint8, body []byte) error {
	next := frame{kind: kind, body: body}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.err
	}
	if c.queuedBytes > 0 && c.queuedBytes+next.getQueuedBytes() > c.maxQueuedBytes {
		return ErrQueueFull
	}
	c.enqueueLocked(next)
	return nil
}

// SendBlocking sends a frame after those already queued, and waits until the socket has taken it.
// After a nil result the caller may reuse body. If ctx ends first, the Conn closes.
func (c *Conn) SendBlocking(ctx context.Context, kind uint8, body []byte) error {
	written := make(chan struct{})
	c.mutex.Lock()
	if c.err == nil {
		c.enqueueLocked(frame{kind: kind, body: body, written: written})
	}
	c.mutex.Unlock()
	select {
	case <-written:
		return nil
	case <-c.done:
		return c.Err()
	case <-ctx.Done():
		return c.closeWithError(ctx.Err())
	}
}

// Flush waits until the socket has taken every queued frame. If ctx ends first, the Conn closes.
func (c *Conn) Flush(ctx context.Context) error { return c.SendBlocking(ctx, keepaliveKind, nil) }

func (c *Conn) enqueueLocked(next frame) {
	c.queue = append(c.queue, next)
	c.queuedBytes += next.getQueuedBytes()
	c.sentCount++
	if !c.writing {
		c.writing = true
		go c.writeQueue()
	}
}

// writeQueue writes batches until the queue is empty or the Conn closes.
func (c *Conn) writeQueue() {
	writer := writerPool.Get().(*bufio.Writer)
	writer.Reset(c.stream)
	for batch := c.swapBatch(nil); len(batch) > 0; batch = c.swapBatch(batch) {
		if err := writeBatch(writer, batch); err != nil {
			_ = c.closeWithError(err)
		}
	}
	writer.Reset(nil)
	writerPool.Put(writer)
}

// swapBatch releases the written batch and takes the queue. An empty result ends the writer's turn.
func (c *Conn) swapBatch(written []frame) []frame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range written {
		c.queuedBytes -= written[index].getQueuedBytes()
	}
	if written != nil && cap(written) <= maxSpareFrames {
		clear(written)
		c.spareQueue = written[:0]
	}
	batch := c.queue
	if c.writing = len(batch) > 0; c.writing {
		c.queue, c.spareQueue = c.spareQueue, nil
	}
	return batch
}

func writeBatch(writer *bufio.Writer, batch []frame) error {
	for _, next := range batch {
		// A bufio.Writer keeps its first error for Flush.
		_, _ = writer.Write(binary.BigEndian.AppendUint32(append(writer.AvailableBuffer(), next.kind), uint32(len(next.body))))
		_, _ = writer.Write(next.body)
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	for _, next := range batch {
		if next.written != nil {
			close(next.written)
		}
	}
	return nil
}
