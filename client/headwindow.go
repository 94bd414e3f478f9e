package client

import (
	"context"
	"sync"
	"time"
)

const (
	maxHeadPollCount = 256
	// maxHeadPollDelay, plus a round trip for TCP's slow start, is how far a poll may exceed minDuration before it shrinks the window.
	maxHeadPollDelay = 500 * time.Millisecond
)

// headPollWindow bounds the concurrent polls for devices' heads. Each downloads a proof from every seat, so those
// of a restarted gateway would fill a slow link and all time out. The window doubles in each round of timely polls.
type headPollWindow struct {
	// freeSlots holds one element for each poll that may start.
	freeSlots chan struct{}

	mutex sync.Mutex
	// slotCount includes the used slots, and is at least 1. Both fields are guarded by mutex.
	slotCount int
	// minDuration is that of the fastest poll, counting from the last one that had the only slot.
	minDuration time.Duration
}

func newHeadPollWindow() *headPollWindow {
	w := &headPollWindow{freeSlots: make(chan struct{}, maxHeadPollCount), slotCount: 1}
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
	w.mutex.Lock()
	startedAt, isOnlySlot := time.Now(), w.slotCount == 1
	w.mutex.Unlock()
	timer := time.AfterFunc(rebaseTimeout+coldRoundTrips*c.roundTrip.get(), func() { w.releaseSlot(false) })
	return func(hasSucceeded bool) {
		if timer.Stop() {
			w.releaseSlot(hasSucceeded && w.recordDuration(time.Since(startedAt), isOnlySlot) <= maxHeadPollDelay+c.roundTrip.get())
		}
	}
}

// recordDuration returns how far duration exceeds minDuration. No other poll has delayed one with isOnlySlot, so its
// duration shows a link that has become slower.
func (w *headPollWindow) recordDuration(duration time.Duration, isOnlySlot bool) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isOnlySlot || duration < w.minDuration {
		w.minDuration = duration
	}
	return duration - w.minDuration
}

func (w *headPollWindow) releaseSlot(isTimely bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case !isTimely && w.slotCount > 1:
		w.slotCount--
		return
	case isTimely && len(w.freeSlots) == 0 && w.slotCount < maxHeadPollCount:
		w.slotCount++
		w.freeSlots <- struct{}{}
	}
	w.freeSlots <- struct{}{}
}
