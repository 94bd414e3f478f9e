// Package slots shares a worker's slots among device owners, and measures their speed.
//
// No slot idles while a run waits. Runs of a higher priority.Class go first, and suspend those of a lower one. Within a
// class, owners get slots in proportion to their shares, also by suspending each other's runs, and one owner's oldest
// job goes first, unless its kernel is demoted. A run rises to guaranteed before its job could miss the deadline. See journal/shares.md.
package slots

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

// From borrowedAge a job's runs are at least borrowed. From guaranteedAge they are guaranteed, and keep their slots. The
// first step serves most old runs without delaying the owners that are within their shares.
const (
	borrowedAge   = 10 * time.Second
	guaranteedAge = 16 * time.Second
)

// Entry describes a run that has its input.
type Entry[T comparable] struct {
	Run   T
	Owner record.Owner
	Class priority.Class
	// Share is Owner's weight. That of the latest entry applies to all of the owner's runs.
	Share uint32
	Cost  time.Duration
	// IsCostEstimated marks a run of a user's kernel. Its cost is only its author's estimate, so it does not measure the worker's speed.
	IsCostEstimated bool
	// Kernel and KernelVersion group the runs of Owner for Queue.Demote.
	Kernel        string
	KernelVersion uint16
	// AssignedAt is when the job was assigned, on the clock that the Queue's methods get.
	AssignedAt time.Duration
	// ReadyAt is when the run had its input, on the same clock.
	ReadyAt time.Duration
}

type entry[T comparable] struct {
	Entry[T]
	isRunning, isSuspended bool
	// slotTime is the time for which the run held a slot before resumedAt.
	slotTime, resumedAt time.Duration
}

// ownerQueue holds one owner's runs of one class, each list sorted by AssignedAt.
type ownerQueue[T comparable] struct {
	waiting, running []*entry[T]
}

// Queue holds the runs that wait for a slot or hold one. It is not safe for concurrent use.
type Queue[T comparable] struct {
	slotCount, runningCount, suspendedCount int
	entries                                 map[T]*entry[T]
	classes                                 [priority.ClassCount][record.OwnerCount]ownerQueue[T]
	shares                                  [record.OwnerCount]int64
	// estimatedCount counts the entries with IsCostEstimated.
	estimatedCount int
	// costSum is that of all entries.
	costSum time.Duration
	// lastStarts holds the startCount at each owner's last start. It breaks ties.
	startCount uint64
	lastStarts [record.OwnerCount]uint64
	speed      speedMeter
	// demotions holds when each demotion ends.
	demotions map[demotionKey]time.Duration
}

// New returns a Queue with slotCount free slots.
func New[T comparable](slotCount int) *Queue[T] {
	return &Queue[T]{slotCount: slotCount, entries: map[T]*entry[T]{}, demotions: map[demotionKey]time.Duration{}}
}

// Push makes a run wait for a slot.
func (q *Queue[T]) Push(added Entry[T]) {
	e := &entry[T]{Entry: added}
	q.entries[e.Run], q.shares[e.Owner] = e, int64(max(e.Share, 1))
	q.linkEntry(e)
}

// SetClass changes the class of run, if the queue has it.
func (q *Queue[T]) SetClass(run T, class priority.Class) {
	if e := q.entries[run]; e != nil {
		q.unlinkEntry(e)
		e.Class = class
		q.linkEntry(e)
	}
}

// Remove withdraws run, if the queue has it, and frees its slot.
func (q *Queue[T]) Remove(run T) {
	if e := q.entries[run]; e != nil {
		q.unlinkEntry(e)
		delete(q.entries, run)
	}
}

// Complete is Remove for a run that has its output, whose time is then a sample of the worker's speed unless
// Entry.IsCostEstimated is set.
func (q *Queue[T]) Complete(run T, now time.Duration) {
	switch e := q.entries[run]; {
	case e == nil:
	case e.IsCostEstimated:
		q.speed.addEstimatedRun(now, e.getSlotTime(now), e.Cost)
	default:
		q.speed.addSample(e.Owner, now, e.getSlotTime(now), e.Cost)
	}
	q.Remove(run)
}

// Schedule gives the slots to the runs that should have them. It calls suspend for each run that loses its slot, and
// start for each that gets one. Neither may call the Queue.
func (q *Queue[T]) Schedule(now time.Duration, start, suspend func(T)) {
	q.expireDemotions(now)
	for len(q.entries) > q.runningCount {
		q.promoteOldRuns(now)
		next := q.findNextRun(now)
		if q.runningCount == q.slotCount {
			victim := q.findVictim(next, now)
			if victim == nil {
				return
			}
			q.setRunning(victim, false, now)
			suspend(victim.Run)
		}
		q.setRunning(next, true, now)
		q.startCount++
		q.lastStarts[next.Owner] = q.startCount
		start(next.Run)
	}
}

func (q *Queue[T]) promoteOldRuns(now time.Duration) {
	for class := priority.Guaranteed + 1; class < priority.ClassCount; class++ {
		for owner := range record.OwnerCount {
			queue := &q.classes[class][owner]
			q.promoteRuns(&queue.waiting, priority.Guaranteed, now-guaranteedAge)
			if class > priority.Borrowed {
				q.promoteRuns(&queue.waiting, priority.Borrowed, now-borrowedAge)
				q.promoteRuns(&queue.running, priority.Borrowed, now-borrowedAge)
			}
		}
	}
}

// promoteRuns moves the runs of list that were assigned until assignedAt to class.
func (q *Queue[T]) promoteRuns(list *[]*entry[T], class priority.Class, assignedAt time.Duration) {
	for len(*list) > 0 && (*list)[0].AssignedAt <= assignedAt {
		q.SetClass((*list)[0].Run, class)
	}
}

// compareUsage compares the slots for each unit of share of two runs' owners, if a's had aExtra more and b's bExtra more.
func (q *Queue[T]) compareUsage(a *entry[T], aExtra int, b *entry[T], bExtra int) int {
	aCount, bCount := len(q.classes[a.Class][a.Owner].running)+aExtra, len(q.classes[b.Class][b.Owner].running)+bExtra
	return cmp.Compare(int64(aCount)*q.shares[b.Owner], int64(bCount)*q.shares[a.Owner])
}

// findNextRun returns the oldest eligible run of the owner with the least usage in the highest class. One must wait.
func (q *Queue[T]) findNextRun(now time.Duration) (next *entry[T]) {
	for class := 0; next == nil; class++ {
		var firstRuns [record.OwnerCount]*entry[T]
		// Owners take turns until a run is late although it had its input. Otherwise an owner would win every tie by delaying its inputs.
		hasLateRun := false
		for owner := range firstRuns {
			first := q.findFirstEligible(class, owner)
			firstRuns[owner] = first
			hasLateRun = hasLateRun || first != nil && q.computeLateness(first, now-max(first.AssignedAt, first.ReadyAt)) > 0
		}
		compareLateness := func(a, b *entry[T]) int {
			if !hasLateRun {
				return 0
			}
			return cmp.Compare(q.computeLateness(a, now-a.AssignedAt), q.computeLateness(b, now-b.AssignedAt))
		}
		for owner, first := range firstRuns {
			if first != nil && (next == nil || cmp.Or(
				q.compareUsage(first, 0, next, 0),
				compareLateness(next, first),
				cmp.Compare(q.lastStarts[owner], q.lastStarts[next.Owner]),
			) < 0) {
				next = first
			}
		}
	}
	return next
}

// computeLateness returns how long after guaranteedAge e would end if it started at age, or 0. Owners with equal usage alternate by
// run, not by time, so on few slots an owner's short runs could miss the deadline between the others' long ones.
// It is 0 while the queue has only built-in kernels' runs, and for a demoted kernel, whose backlog would otherwise always go first.
func (q *Queue[T]) computeLateness(e *entry[T], age time.Duration) time.Duration {
	if q.estimatedCount == 0 || !q.isPreferred(e) {
		return 0
	}
	return max(age+e.Cost-guaranteedAge, 0)
}

// findVictim returns the run that next may suspend, or nil: the newest of the owner with the most usage in the lowest
// class. A suspended run keeps its kernel's memory, so there are at most three for each slot. The second is kept for
// borrowed runs that preempt a lower class, and the third for guaranteed runs.
func (q *Queue[T]) findVictim(next *entry[T], now time.Duration) (victim *entry[T]) {
	for class := int(priority.Penalized); victim == nil && class >= int(next.Class); class-- {
		for owner := range record.OwnerCount {
			running := q.classes[class][owner].running
			if len(running) == 0 {
				continue
			}
			if newest := running[len(running)-1]; !newest.isOld(now) && (victim == nil || q.compareUsage(newest, -1, victim, -1) > 0) {
				victim = newest
			}
		}
	}
	if victim == nil || victim.Class == next.Class && q.compareUsage(next, 1, victim, -1) > 0 {
		return nil
	}
	maxPerSlot := 1
	if next.Class == priority.Guaranteed {
		maxPerSlot = 3
	} else if next.Class == priority.Borrowed && victim.Class != next.Class {
		maxPerSlot = 2
	}
	if q.suspendedCount < maxPerSlot*q.slotCount {
		return victim
	}
	return nil
}

func (q *Queue[T]) setRunning(e *entry[T], isRunning bool, now time.Duration) {
	q.unlinkEntry(e)
	e.slotTime, e.resumedAt = e.getSlotTime(now), now
	e.isRunning, e.isSuspended = isRunning, !isRunning
	q.linkEntry(e)
}

// countEntry adds delta to the count of e's state, and returns the list for that state.
func (q *Queue[T]) countEntry(e *entry[T], delta int) *[]*entry[T] {
	queue := &q.classes[e.Class][e.Owner]
	if q.costSum += time.Duration(delta) * e.Cost; e.IsCostEstimated {
		q.estimatedCount += delta
	}
	if e.isRunning {
		q.runningCount += delta
		return &queue.running
	}
	if e.isSuspended {
		q.suspendedCount += delta
	}
	return &queue.waiting
}

func (q *Queue[T]) linkEntry(e *entry[T]) {
	list := q.countEntry(e, 1)
	index := len(*list)
	for index > 0 && e.AssignedAt < (*list)[index-1].AssignedAt {
		index--
	}
	*list = slices.Insert(*list, index, e)
}

func (q *Queue[T]) unlinkEntry(e *entry[T]) {
	list := q.countEntry(e, -1)
	index := slices.Index(*list, e)
	*list = slices.Delete(*list, index, index+1)
}

func (e *entry[T]) isOld(now time.Duration) bool { return now-e.AssignedAt >= guaranteedAge }

func (e *entry[T]) getSlotTime(now time.Duration) time.Duration {
	if e.isRunning {
		return e.slotTime + now - e.resumedAt
	}
	return e.slotTime
}
