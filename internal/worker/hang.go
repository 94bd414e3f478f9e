package worker

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// This file keeps a worker that hangs from seeming alive. Its connections and its HTTP server run without worker.mutex, so they would go on.

const (
	// hangTimeout is the wait for worker.mutex from which the worker counts as hung.
	hangTimeout = time.Second
	// exitTimeout bounds the drain and the stop together, without the writing of the kept inputs.
	exitTimeout = drainTimeout + time.Second
)

var errExitTimeout = fmt.Errorf("the worker has not stopped within %v", exitTimeout)

// hangDetector tells whether target can be locked. However long that is held, at most one goroutine waits for it.
type hangDetector struct {
	target sync.Locker

	mutex sync.Mutex
	// pending is nil unless a goroutine waits for target. It is guarded by mutex.
	pending *lockAttempt
}

type lockAttempt struct {
	deadline time.Time
	done     chan struct{}
}

// startAttempt returns the pending attempt, or a new one.
func (d *hangDetector) startAttempt() *lockAttempt {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pending == nil {
		d.pending = &lockAttempt{deadline: time.Now().Add(hangTimeout), done: make(chan struct{})}
		go func() {
			d.target.Lock()
			defer d.target.Unlock()
			d.mutex.Lock()
			defer d.mutex.Unlock()
			close(d.pending.done)
			d.pending = nil
		}()
	}
	return d.pending
}

// isHung does not block, so it is true only from hangTimeout after an earlier call.
func (d *hangDetector) isHung() bool { return time.Now().After(d.startAttempt().deadline) }

// awaitLock reports whether target could be locked within hangTimeout.
func (d *hangDetector) awaitLock() bool {
	select {
	case <-d.startAttempt().done:
		return true
	case <-time.After(hangTimeout):
		return false
	}
}

// runWithExitTimeout returns the result of run, or errExitTimeout once ctx has been done for exitTimeout.
func runWithExitTimeout(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(exitTimeout):
		return errExitTimeout
	}
}
