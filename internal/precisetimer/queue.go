package precisetimer

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// Queue lets any number of goroutines sleep on one Timer, at about one system call for each sleep.
// It is safe for concurrent use.
type Queue struct {
	timer     *Timer
	startTime time.Time
	group     sync.WaitGroup

	mutex sync.Mutex
	// sleepers is sorted by deadline, and timer is set to the first deadline or earlier. It is
	// guarded by mutex.
	sleepers []sleeper
}

type sleeper struct {
	deadline time.Duration // From Queue.startTime.
	expired  chan struct{}
}

// NewQueue returns a Queue, which the caller must Close.
func NewQueue() (*Queue, error) {
	timer, err := New()
	if err != nil {
		return nil, err
	}
	q := &Queue{timer: timer, startTime: time.Now()}
	q.group.Go(func() { timer.handleExpirations(q.wakeSleepers) })
	return q, nil
}

// Close releases the timer. After it, only the end of its context ends a Sleep.
func (q *Queue) Close() {
	q.timer.Close()
	q.group.Wait()
}

// Sleep returns nil after duration, or the error of ctx if that ends first.
func (q *Queue) Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	own := sleeper{deadline: time.Since(q.startTime) + duration, expired: make(chan struct{})}
	q.mutex.Lock()
	index := q.countDueLocked(own.deadline)
	if q.sleepers = slices.Insert(q.sleepers, index, own); index == 0 {
		q.timer.Set(own.deadline - time.Since(q.startTime))
	}
	q.mutex.Unlock()
	select {
	case <-own.expired:
		return nil
	case <-ctx.Done():
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.sleepers = slices.DeleteFunc(q.sleepers, func(other sleeper) bool { return other == own })
		return ctx.Err()
	}
}

// countDueLocked returns the number of sleepers whose deadline is at most limit.
func (q *Queue) countDueLocked(limit time.Duration) int {
	return sort.Search(len(q.sleepers), func(index int) bool { return q.sleepers[index].deadline > limit })
}

func (q *Queue) wakeSleepers() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Since(q.startTime)
	dueCount := q.countDueLocked(now)
	for _, due := range q.sleepers[:dueCount] {
		close(due.expired)
	}
	if q.sleepers = slices.Delete(q.sleepers, 0, dueCount); len(q.sleepers) > 0 {
		q.timer.Set(q.sleepers[0].deadline - now)
	}
}
