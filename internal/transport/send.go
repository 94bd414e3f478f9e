package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"slices"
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
	isWriter := c.err == nil && c.appendFrameLocked(frame{kind: kind, body: body, written: written})
	c.mutex.Unlock()
	if isWriter {
		return c.writeFirstBatch(ctx)
	}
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
	if c.appendFrameLocked(next) {
		go func() { c.writeQueue(c.swapBatch(nil)) }()
	}
}

// appendFrameLocked reports whether the Conn was idle, in which case the caller must start the writing.
func (c *Conn) appendFrameLocked(next frame) (isWriter bool) {
	c.queue = append(c.queue, next)
	c.queuedBytes += next.getQueuedBytes()
	c.sentCount++
	isWriter, c.writing = !c.writing, true
	return isWriter
}

// writeFirstBatch writes on the calling goroutine, which saves a caller that waits anyway two
// goroutine switches. It leaves any later batch to a new goroutine.
func (c *Conn) writeFirstBatch(ctx context.Context) error {
	batch := c.swapBatch(nil)
	if len(batch) == 0 {
		return c.Err() // Only closing empties the queue.
	}
	stop := c.closeOnCancel(ctx)
	err := c.writeBatch(batch)
	stop()
	if next := c.swapBatch(batch); len(next) > 0 {
		go c.writeQueue(next)
	}
	return err
}

// writeQueue writes batch, and then further ones until the queue is empty or the Conn closes.
func (c *Conn) writeQueue(batch []frame) {
	for ; len(batch) > 0; batch = c.swapBatch(batch) {
		_ = c.writeBatch(batch) // An error empties the queue.
	}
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

// writeBatch closes the Conn if a write fails.
func (c *Conn) writeBatch(batch []frame) (err error) {
	if slices.ContainsFunc(batch, func(next frame) bool { return len(next.body) >= minBatchedBytes }) {
		err = c.batcher.batchWrites(func() error { return c.writeFrames(batch) })
	} else {
		err = c.writeFrames(batch)
	}
	if err != nil {
		return c.closeWithError(err)
	}
	for _, next := range batch {
		if next.written != nil {
			close(next.written)
		}
	}
	return nil
}

func (c *Conn) writeFrames(batch []frame) error {
	writer := writerPool.Get().(*bufio.Writer)
	writer.Reset(c.stream)
	defer writerPool.Put(writer)
	defer writer.Reset(nil)
	for _, next := range batch {
		// A bufio.Writer keeps its first error for Flush.
		_, _ = writer.Write(binary.BigEndian.AppendUint32(append(writer.AvailableBuffer(), next.kind), uint32(len(next.body))))
		_, _ = writer.Write(next.body)
	}
	return writer.Flush()
}
