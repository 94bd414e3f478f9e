package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// This file lets the seats' long responses share a slow link. Progress is counted on the sockets, since
// the bytes of a canceled call may precede those of the next.

// minProgressBytes exceeds a handshake. It is a fifth of what one of seven seats gets of the slowest link in readTimeout.
const minProgressBytes = 4 << 10

// maxStarvedCallCount is how many failures of a seat are attributed to the other seats' responses.
const maxStarvedCallCount = 3

// receivedCounts holds the bytes that each seat has sent on its connections for unary calls.
type receivedCounts [record.OwnerCount]int64

func (c *Client) getReceivedCounts() (counts receivedCounts) {
	for seat := range counts {
		counts[seat] = c.receivedBytes[seat].Load()
	}
	return counts
}

func (c *Client) hasProgressed(seat record.Owner, since receivedCounts) bool {
	return c.receivedBytes[seat].Load()-since[seat] >= minProgressBytes
}

func (c *Client) hasAnyProgressed(since receivedCounts) bool {
	for seat := range record.Owner(record.OwnerCount) {
		if c.hasProgressed(seat, since) {
			return true
		}
	}
	return false
}

// withProgressTimeout returns a context that ends once seat has made no progress in a period of timeout.
func (c *Client) withProgressTimeout(ctx context.Context, seat record.Owner, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for counts := c.getReceivedCounts(); precisetimer.SleepUnlessCanceled(ctx, timeout); counts = c.getReceivedCounts() {
			if !c.hasProgressed(seat, counts) {
				cancel(context.DeadlineExceeded)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// acquireDownloadSlot returns when the retry of a broken download may have the link to itself, or ctx ends. A seat
// ends a response after maxReadTimeout, so the slot is not held for longer.
func (p *poll[T]) acquireDownloadSlot(ctx context.Context) (release func()) {
	select {
	case p.downloadSlot <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	timer := time.AfterFunc(maxReadTimeout, func() { <-p.downloadSlot })
	return func() {
		if timer.Stop() {
			<-p.downloadSlot
		}
	}
}

// expectsDownload reports whether a seat without an answer among replies may soon have one.
func expectsDownload[T any](c *Client, replies []reply[T], since receivedCounts) bool {
	return slices.ContainsFunc(replies, func(current reply[T]) bool {
		return isRefusal(current.err) || current.isInterrupted || !isAnswer(current.err) && c.hasProgressed(current.seat, since)
	})
}

func isRefusal(err error) bool { return errors.As(err, new(*RefusedError)) }
