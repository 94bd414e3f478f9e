package client

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

const (
	// An iteration that is late by more than maxTimerError delays the next by throttleFactor times the excess, up to maxThrottleDelay.
	maxTimerError    = time.Millisecond
	throttleFactor   = 8
	maxThrottleDelay = 500 * time.Millisecond
)

// pollThrottle slows a polling loop whose iterations are slow or scheduled late. Otherwise the processes of one
// directory would take the CPU from the one that they all wait for.
type pollThrottle struct {
	// dueAt is when the previous sleep should have ended, or zero.
	dueAt time.Time
	delay time.Duration
}

// sleep waits for at least interval, and reports false if ctx ends first.
func (p *pollThrottle) sleep(ctx context.Context, interval time.Duration) bool {
	if !p.dueAt.IsZero() {
		p.delay = min(max(p.delay*3/4, throttleFactor*(time.Since(p.dueAt)-maxTimerError)), maxThrottleDelay)
	}
	interval = max(interval, p.delay)
	p.dueAt = time.Now().Add(interval)
	return precisetimer.SleepUnlessCanceled(ctx, interval)
}
