// Package slots shares a worker's slots among device owners.
//
// No slot idles while a run waits. A short queue is served in order of arrival, so that the busiest
// owner does not take all of a burst's delay. In a longer one, a free slot goes to the waiting owner with
// the fewest runs in progress, and among those to the one that was served least recently. One owner's
// runs start in order. Nothing is preempted.
package slots

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// A short queue has at most one run for every slotsPerQueuedRun slots.
const slotsPerQueuedRun = 6

// Queue holds the runs that wait for a slot. It is not safe for concurrent use.
type Queue[T comparable] struct {
	freeCount, shortQueueLength int
	pushCount, startCount       uint64
	owners                      [record.OwnerCount]ownerQueue[T]
}

type ownerQueue[T comparable] struct {
	waiting      []waitingRun[T]
	runningCount int
	// lastStart is the Queue's startCount at this owner's last start.
	lastStart uint64
}

type waitingRun[T comparable] struct {
	run T
	// serial is the Queue's pushCount at the run's Push.
	serial uint64
}

// New returns a Queue with slotCount free slots.
func New[T comparable](slotCount int) *Queue[T] {
	return &Queue[T]{freeCount: slotCount, shortQueueLength: slotCount / slotsPerQueuedRun}
}

// Push makes run wait for a slot.
func (q *Queue[T]) Push(owner record.Owner, run T) {
	q.pushCount++
	q.owners[owner].waiting = append(q.owners[owner].waiting, waitingRun[T]{run, q.pushCount})
}

// Remove withdraws run, if it still waits.
func (q *Queue[T]) Remove(owner record.Owner, run T) {
	q.owners[owner].waiting = slices.DeleteFunc(q.owners[owner].waiting, func(waiting waitingRun[T]) bool { return waiting.run == run })
}

// Acquire takes a slot for the next run, if a slot is free and a run waits.
func (q *Queue[T]) Acquire() (run T, acquired bool) {
	next := q.findNextOwner()
	if next == nil || q.freeCount == 0 {
		return run, false
	}
	run, next.waiting[0] = next.waiting[0].run, waitingRun[T]{}
	if len(next.waiting) == 1 {
		next.waiting = next.waiting[:0] // Keeps the array, so that an uncontended Push allocates nothing.
	} else {
		next.waiting = next.waiting[1:]
	}
	q.freeCount--
	q.startCount++
	next.runningCount++
	next.lastStart = q.startCount
	return run, true
}

// findNextOwner returns nil if no run waits.
func (q *Queue[T]) findNextOwner() *ownerQueue[T] {
	var oldest, leastServed *ownerQueue[T]
	waitingCount := 0
	for index := range q.owners {
		owner := &q.owners[index]
		if len(owner.waiting) == 0 {
			continue
		}
		waitingCount += len(owner.waiting)
		if oldest == nil || owner.waiting[0].serial < oldest.waiting[0].serial {
			oldest = owner
		}
		if leastServed == nil || cmp.Or(cmp.Compare(owner.runningCount, leastServed.runningCount), cmp.Compare(owner.lastStart, leastServed.lastStart)) < 0 {
			leastServed = owner
		}
	}
	if waitingCount <= q.shortQueueLength {
		return oldest
	}
	return leastServed
}

// Release frees a slot that Acquire took for a run of owner.
func (q *Queue[T]) Release(owner record.Owner) {
	q.freeCount++
	q.owners[owner].runningCount--
}
