// Package logqueue keeps a server running while the reader of its log does not read.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	maxQueuedLines = 4096
	// closeTimeout limits how long a blocked output delays the exit.
	closeTimeout = time.Second
)

type queuedLine struct {
	content []byte
	// droppedCount is the number of lines that were dropped just before this one.
	droppedCount int
}

// Queue is a writer that never blocks. Each Write is one line, and is dropped if the queue is full or closed.
type Queue struct {
	drained chan struct{}

	mutex        sync.Mutex
	lines        chan queuedLine // guarded by mutex; nil once closed
	droppedCount int             // guarded by mutex
}

// New returns a queue for output. It calls reportDrops, which may write to output, where lines are missing.
func New(output io.Writer, reportDrops func(lineCount int)) *Queue {
	lines := make(chan queuedLine, maxQueuedLines)
	q := &Queue{drained: make(chan struct{}), lines: lines}
	go func() {
		defer close(q.drained)
		for line := range lines {
			if line.droppedCount > 0 {
				reportDrops(line.droppedCount)
			}
			_, _ = output.Write(line.content) // The log is the only place to report that.
		}
	}()
	return q
}

func (q *Queue) Write(content []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case q.lines <- queuedLine{bytes.Clone(content), q.droppedCount}:
		q.droppedCount = 0
	default:
		q.droppedCount++
	}
	return len(content), nil
}

// Close waits until the queued lines are written, for at most closeTimeout. Call it once.
func (q *Queue) Close() {
	q.mutex.Lock()
	close(q.lines)
	q.lines = nil
	q.mutex.Unlock()
	select {
	case <-q.drained:
	case <-time.After(closeTimeout):
	}
}
