//go:build !linux

package precisetimer

import (
	"math"
	"sync"
	"time"
)

// Timer is safe for concurrent use, with one waiting goroutine.
type Timer struct {
	timer     *time.Timer
	closed    chan struct{}
	closeOnce sync.Once
}

// New returns a timer that is not set.
func New() (*Timer, error) {
	return &Timer{timer: time.NewTimer(math.MaxInt64), closed: make(chan struct{})}, nil
}

// Set makes the timer fire once after delay, instead of at the time that it was set to before.
func (t *Timer) Set(delay time.Duration) { t.timer.Reset(delay) }

// Wait returns true when the timer fires, and false once it is closed.
func (t *Timer) Wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

// handleExpirations calls handle each time the timer fires, until it is closed.
func (t *Timer) handleExpirations(handle func()) {
	for t.Wait() {
		handle()
	}
}

// Close releases the timer. It may be called again.
func (t *Timer) Close() { t.closeOnce.Do(func() { close(t.closed) }) }
