package engine

import (
	"context"
	"sync"
)

// signal wakes one goroutine. Notifications that it has not seen yet merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait reports whether a notification came before ctx ended.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// queue passes items to one consumer, in batches. The producer pushes, which never blocks, and then
// notifies signal. The backlog bounds the length.
type queue[T any] struct {
	signal signal
	mutex  sync.Mutex
	items  []T // Guarded by mutex.
}

func newQueue[T any]() *queue[T] { return &queue[T]{signal: newSignal()} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
}

// swapItems returns the queued items, and reuses the memory of the batch that it returned before.
func (q *queue[T]) swapItems(previous []T) []T {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = previous[:0]
	return items
}
