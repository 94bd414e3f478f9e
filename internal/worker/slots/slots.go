// Package slots shares a worker's slots among device owners.
//
// No slot idles while a run waits. A free slot goes to the waiting owner with the fewest runs in
// progress, and among those to the one that was served least recently. One owner's runs start in
// order. Nothing is preempted.
package slots

import (
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// Queue holds the runs that wait for a slot. It is not safe for concurrent use.
type Queue[T comparable] struct {
	freeCount  int
	startCount uint64
	owners     [record.OwnerCount]ownerQueue[T]
}

type ownerQueue[T comparable] struct {
	waiting      []T
	runningCount int
	// lastStart is the Queue's startCount at this owner's last start.
	lastStart uint64
}

// New returns a Queue with slotCount free slots.
func New[T comparable](slotCount int) *Queue[T] { return &Queue[T]{freeCount: slotCount} }

// Push makes run wait for a slot.
func (q *Queue[T]) Push(owner record.Owner, run T) {
	q.owners[owner].waiting = append(q.owners[owner].waiting, run)
}

// Remove withdraws run, if it still waits.
func (q *Queue[T]) Remove(owner record.Owner, run T) {
	if index := slices.Index(q.owners[owner].waiting, run); index >= 0 {
		q.owners[owner].waiting = slices.Delete(q.owners[owner].waiting, index, index+1)
	}
}

// Acquire takes a slot for the next run, if a slot is free and a run waits.
func (q *Queue[T]) Acquire() (run T, acquired bool) {
	var next *ownerQueue[T]
	for index := range q.owners {
		owner := &q.owners[index]
		if len(owner.waiting) > 0 && (next == nil || owner.runningCount < next.runningCount ||
			owner.runningCount == next.runningCount && owner.lastStart < next.lastStart) {
			next = owner
		}
	}
	if next == nil || q.freeCount == 0 {
		return run, false
	}
	run, next.waiting[0] = next.waiting[0], run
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

// Release frees a slot that Acquire took for a run of owner.
func (q *Queue[T]) Release(owner record.Owner) {
	q.freeCount++
	q.owners[owner].runningCount--
}
