// Package slots shares a worker's slots among device owners.
//
// No slot idles while a run waits. A short queue is served in order of arrival, so that the busiest
// owner does not take all of a burst's delay. In a longer one, a free slot goes to the waiting owner with
// the fewest runs in progress, and among those to the one that was served least recently. One owner's
// runs start in order.
//
// A *background* run has a late input, or is beyond its owner's rate. It uses only a slot that no other
// run needs, and is suspended when one does (journal/background-runs.md). It is *promoted* to an
// ordinary run if its owner has few of them, or before its job could miss the deadline.
package slots

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// LateInputDelay is the time after its task at which an input is late, unless it is then arriving.
const LateInputDelay = 150 * time.Millisecond

// A background run is promoted backgroundWait after its input, but at a job age within these bounds. The log
// does not count a promoted run as load, so a backlog must have time to drain first.
const (
	backgroundWait  = 5 * time.Second
	minPromotionAge = 12 * time.Second
	maxPromotionAge = 20 * time.Second
)

const (
	// A short queue has at most one run for every slotsPerQueuedRun slots.
	slotsPerQueuedRun = 6
	// The runs of one owner that are promoted before their time take one slot in slotsPerPromotedSlot.
	slotsPerPromotedSlot = 128
)

// GetShortQueueLength returns how many runs can wait for slotCount slots and still start in order of arrival.
func GetShortQueueLength(slotCount int) int { return slotCount / slotsPerQueuedRun }

// Entry is a run that waits for a slot or holds one.
type Entry[T comparable] struct {
	Run   T
	Owner record.Owner
	Cost  time.Duration
	// AssignedAt is when the job was assigned, and ReadyAt when the run got its input, on the clock of Acquire.
	AssignedAt, ReadyAt time.Duration
	Background          bool
}

// getDueAt returns the time from which the entry waits as an ordinary run.
func (e *Entry[T]) getDueAt() time.Duration {
	if !e.Background {
		return e.ReadyAt
	}
	return e.AssignedAt + min(max(e.ReadyAt-e.AssignedAt+backgroundWait, minPromotionAge), maxPromotionAge)
}

func (e *Entry[T]) isBefore(other *Entry[T]) bool {
	return cmp.Or(cmp.Compare(e.getDueAt(), other.getDueAt()), cmp.Compare(e.ReadyAt, other.ReadyAt)) < 0
}

// Queue holds the runs that wait for a slot. It is not safe for concurrent use.
type Queue[T comparable] struct {
	slotCount, freeCount int
	startCount           uint64
	owners               [record.OwnerCount]ownerQueue[T]
	// suspended holds at most slotCount waiting runs, which keep their kernel's memory.
	suspended map[T]struct{}
}

type ownerQueue[T comparable] struct {
	waiting, waitingBackground, runningBackground entryList[T]
	runningCount                                  int
	// lastStart is the Queue's startCount at this owner's last start.
	lastStart       uint64
	nextPromotionAt time.Duration
}

// New returns a Queue with slotCount free slots.
func New[T comparable](slotCount int) *Queue[T] {
	return &Queue[T]{slotCount: slotCount, freeCount: slotCount, suspended: map[T]struct{}{}}
}

// Push makes a run wait for a slot.
func (q *Queue[T]) Push(entry Entry[T]) {
	if owner := &q.owners[entry.Owner]; entry.Background {
		owner.waitingBackground.insert(entry)
	} else {
		owner.waiting.insert(entry)
	}
}

// Remove withdraws a run that waits or is suspended.
func (q *Queue[T]) Remove(owner record.Owner, run T) {
	q.owners[owner].waiting.remove(run)
	q.owners[owner].waitingBackground.remove(run)
	delete(q.suspended, run)
}

// Acquire takes a slot for the next run, which starts or resumes, if a slot is free and a run waits.
func (q *Queue[T]) Acquire(now time.Duration) (run T, acquired bool) {
	var oldest, leastServed, leastServedBackground *ownerQueue[T]
	waitingCount, promotesEarly := 0, q.allowsEarlyPromotion()
	for index := range q.owners {
		owner := &q.owners[index]
		q.promoteRuns(owner, now, promotesEarly)
		if len(owner.waiting) > 0 {
			waitingCount += len(owner.waiting)
			leastServed = pickLessServed(leastServed, owner)
			if oldest == nil || owner.waiting[0].ReadyAt < oldest.waiting[0].ReadyAt {
				oldest = owner
			}
		} else if len(owner.waitingBackground) > 0 {
			leastServedBackground = pickLessServed(leastServedBackground, owner)
		}
	}
	var next Entry[T]
	switch {
	case q.freeCount == 0 || waitingCount == 0 && leastServedBackground == nil:
		return run, false
	case waitingCount > GetShortQueueLength(q.slotCount):
		next = leastServed.waiting.removeFirst()
	case waitingCount > 0:
		next = oldest.waiting.removeFirst()
	default:
		next = leastServedBackground.waitingBackground.removeFirst()
		leastServedBackground.runningBackground.insert(next)
	}
	delete(q.suspended, next.Run)
	q.freeCount--
	q.startCount++
	q.owners[next.Owner].runningCount++
	q.owners[next.Owner].lastStart = q.startCount
	return next.Run, true
}

// countWaitingRuns counts the ordinary runs that wait.
func (q *Queue[T]) countWaitingRuns() (count int) {
	for index := range q.owners {
		count += len(q.owners[index].waiting)
	}
	return count
}

// allowsEarlyPromotion is false for a worker of a few slots, unless ordinary runs have a backlog. A promoted run
// blocks a slot that the log counts as free, and there the next run would wait for much of its cost.
func (q *Queue[T]) allowsEarlyPromotion() bool {
	return GetShortQueueLength(q.slotCount) > 0 || q.freeCount > 0 && q.countWaitingRuns() > q.freeCount
}

func (q *Queue[T]) promoteRuns(owner *ownerQueue[T], now time.Duration, promotesEarly bool) {
	for len(owner.waitingBackground) > 0 && (now >= owner.waitingBackground[0].getDueAt() || promotesEarly && now >= owner.nextPromotionAt) {
		entry := owner.waitingBackground.removeFirst()
		entry.Background = false
		owner.waiting.insert(entry)
		owner.nextPromotionAt = now + entry.Cost*slotsPerPromotedSlot/time.Duration(q.slotCount)
	}
}

func pickLessServed[T comparable](best, candidate *ownerQueue[T]) *ownerQueue[T] {
	if best == nil || cmp.Or(cmp.Compare(candidate.runningCount, best.runningCount), cmp.Compare(candidate.lastStart, best.lastStart)) < 0 {
		return candidate
	}
	return best
}

// Preempt frees a slot for an ordinary run that has none, and returns the run that the caller must suspend:
// the newest background run of the owner with the most. That run waits again.
func (q *Queue[T]) Preempt() (run T, found bool) {
	victim := &q.owners[0]
	for index := range q.owners {
		if owner := &q.owners[index]; len(owner.runningBackground) > len(victim.runningBackground) {
			victim = owner
		}
	}
	if q.countWaitingRuns() <= q.freeCount || len(victim.runningBackground) == 0 || len(q.suspended) == q.slotCount {
		return run, false
	}
	entry := victim.runningBackground[len(victim.runningBackground)-1]
	q.Release(entry.Owner, entry.Run)
	q.Push(entry)
	q.suspended[entry.Run] = struct{}{}
	return entry.Run, true
}

// Demote makes a run that holds a slot a background run.
func (q *Queue[T]) Demote(entry Entry[T]) { q.owners[entry.Owner].runningBackground.insert(entry) }

// Release frees the slot that Acquire took for a run of owner.
func (q *Queue[T]) Release(owner record.Owner, run T) {
	q.freeCount++
	q.owners[owner].runningCount--
	q.owners[owner].runningBackground.remove(run)
}

// entryList is sorted by Entry.isBefore.
type entryList[T comparable] []Entry[T]

func (l *entryList[T]) insert(entry Entry[T]) {
	index := len(*l)
	for index > 0 && entry.isBefore(&(*l)[index-1]) {
		index--
	}
	*l = slices.Insert(*l, index, entry)
}

func (l *entryList[T]) removeFirst() (first Entry[T]) {
	first, (*l)[0] = (*l)[0], first
	if len(*l) == 1 {
		*l = (*l)[:0] // Keeps the array, so that an uncontended Push allocates nothing.
	} else {
		*l = (*l)[1:]
	}
	return first
}

func (l *entryList[T]) remove(run T) {
	*l = slices.DeleteFunc(*l, func(entry Entry[T]) bool { return entry.Run == run })
}
