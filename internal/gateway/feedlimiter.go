package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A seat allows 32 streams for a reader, and 128 for an owner. A feed has one at each seat, and a second at its source.
	// These limits leave room for those, and for other consumers.
	maxReaderFeeds, maxOwnerFeeds = 24, 96
	// minLeaseDuration is how long a webhook keeps its feed although others wait.
	minLeaseDuration = 2 * time.Second
)

var errLeaseReleased = errors.New("the webhook has released its feed")

// feedLimiter lets webhooks take turns if they would exceed the seats' limits of streams. Its zero value is ready for use.
type feedLimiter struct {
	// queues maps a record.Principal or a record.Owner to its *feedQueue.
	queues sync.Map
}

// feedQueue admits feeds in the order of their arrival.
type feedQueue struct {
	slots       *semaphore.Weighted
	waiterCount atomic.Int32
}

func (l *feedLimiter) getQueue(key any, maxFeeds int64) *feedQueue {
	queue, _ := l.queues.LoadOrStore(key, &feedQueue{slots: semaphore.NewWeighted(maxFeeds)})
	return queue.(*feedQueue)
}

func (q *feedQueue) acquireSlot(ctx context.Context) error {
	if q.slots.TryAcquire(1) {
		return nil
	}
	q.waiterCount.Add(1)
	defer q.waiterCount.Add(-1)
	return q.slots.Acquire(ctx, 1)
}

// feedLease permits one feed until ctx ends. Only its webhook's goroutine uses it.
type feedLease struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// queues is empty after release.
	queues     []*feedQueue
	acquiredAt time.Time
}

// acquireLease fails only if ctx ends.
func (l *feedLimiter) acquireLease(ctx context.Context, reader record.Principal) (*feedLease, error) {
	lease := new(feedLease)
	lease.ctx, lease.cancel = context.WithCancelCause(ctx)
	for _, queue := range []*feedQueue{l.getQueue(reader, maxReaderFeeds), l.getQueue(reader.Owner, maxOwnerFeeds)} {
		if err := queue.acquireSlot(ctx); err != nil {
			lease.release()
			return nil, err
		}
		lease.queues = append(lease.queues, queue)
	}
	lease.acquiredAt = time.Now()
	return lease, nil
}

// release ends the feed with errLeaseReleased. Further calls do nothing.
func (l *feedLease) release() {
	l.cancel(errLeaseReleased)
	for _, queue := range l.queues {
		queue.slots.Release(1)
	}
	l.queues = nil
}

// releaseIfContended is called only after progress, so that short leases cannot starve a feed on a slow link.
func (l *feedLease) releaseIfContended() {
	for _, queue := range l.queues {
		if queue.waiterCount.Load() > 0 && time.Since(l.acquiredAt) >= minLeaseDuration {
			l.release()
			return
		}
	}
}
