package client

import (
	"context"
	"sync"
	"time"
)

const (
	maxHeadPollCount = 256
	// maxHeadPollDelay is how much slower than the fastest one a poll may be before it shrinks the window.
	maxHeadPollDelay = 500 * time.Millisecond
)

// headPollWindow bounds the concurrent polls for devices' heads. Each downloads a proof from every seat, so those
// of a restarted gateway would fill a slow link and all time out. The window doubles in each round of timely polls.
type headPollWindow struct {
	// freeSlots holds one element for each poll that may start.
	freeSlots chan struct{}

	mutex sync.Mutex
	// slotCount includes the used slots, and is at least 1. Both fields are guarded by mutex.
	slotCount   int
	minDuration time.Duration
}

func newHeadPollWindow() *headPollWindow {
	w := &headPollWindow{freeSlots: make(chan struct{}, maxHeadPollCount), slotCount: 1, minDuration: rebaseTimeout}
	w.freeSlots <- struct{}{}
	return w
}

// acquireHeadPollSlot waits for a slot, or until ctx or the Client ends. A poll that outlasts rebaseTimeout loses its slot.
func (c *Client) acquireHeadPollSlot(ctx context.Context) (release func(hasSucceeded bool)) {
	w := c.headPolls
	select {
	case <-w.freeSlots:
	case <-ctx.Done():
		return func(bool) {}
	case <-c.ctx.Done():
		return func(bool) {}
	}
	startedAt := time.Now()
	timer := time.AfterFunc(rebaseTimeout+coldRoundTrips*c.roundTrip.get(), func() { w.releaseSlot(0, false) })
	return func(hasSucceeded bool) {
		if timer.Stop() {
			w.releaseSlot(time.Since(startedAt), hasSucceeded)
		}
	}
}

func (w *headPollWindow) releaseSlot(duration time.Duration, hasSucceeded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if hasSucceeded {
		w.minDuration = min(w.minDuration, duration)
	}
	switch isTimely := hasSucceeded && duration <= w.minDuration+maxHeadPollDelay; {
	case !isTimely && w.slotCount > 1:
		w.slotCount--
		return
	case isTimely && len(w.freeSlots) == 0 && w.slotCount < maxHeadPollCount:
		w.slotCount++
		w.freeSlots <- struct{}{}
	}
	w.freeSlots <- struct{}{}
}
