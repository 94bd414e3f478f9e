package scheduler

import (
	"container/heap"

	"github.com/kaldmark-port/tallyport/record"
)

// jobTable indexes jobs by request digest, by order of assignment and by timer.
type jobTable struct {
	byDigest       map[record.Digest]*job
	oldest, newest *job
	timers         timerHeap
}

func newJobTable() jobTable { return jobTable{byDigest: map[record.Digest]*job{}} }

func (t *jobTable) getCount() int { return t.timers.Len() }

func (t *jobTable) add(j *job) {
	t.byDigest[j.view.RequestDigest] = j
	if j.previous = t.newest; t.newest == nil {
		t.oldest = j
	} else {
		t.newest.next = j
	}
	t.newest = j
	heap.Push(&t.timers, j)
}

// remove leaves j.next intact, so that a scan in order of assignment can continue.
func (t *jobTable) remove(j *job) {
	delete(t.byDigest, j.view.RequestDigest)
	if j.previous == nil {
		t.oldest = j.next
	} else {
		j.previous.next = j.next
	}
	if j.next == nil {
		t.newest = j.previous
	} else {
		j.next.previous = j.previous
	}
	heap.Remove(&t.timers, t.timers.getPosition(j))
}

func (t *jobTable) setTimer(j *job, wakeMs int64) {
	if wakeMs != j.wakeMs {
		j.wakeMs = wakeMs
		t.timers.entries[t.timers.getPosition(j)].wakeMs = wakeMs
		heap.Fix(&t.timers, t.timers.getPosition(j))
	}
}

// timer repeats its job's sort key and ID, so that the heap's operations load no job.
type timer struct {
	wakeMs int64
	serial uint64
	id     int32
	job    *job
}

// timerHeap has a total order, so what it yields does not depend on its layout.
type timerHeap struct {
	entries []timer
	// positions holds each timer's index in entries.
	positions slab[int32]
}

func (h *timerHeap) getPosition(j *job) int { return int(h.positions.values[j.timerID]) }

func (h *timerHeap) Len() int { return len(h.entries) }

func (h *timerHeap) Less(a, b int) bool {
	first, second := &h.entries[a], &h.entries[b]
	return first.wakeMs < second.wakeMs || first.wakeMs == second.wakeMs && first.serial < second.serial
}

func (h *timerHeap) Swap(a, b int) {
	h.entries[a], h.entries[b] = h.entries[b], h.entries[a]
	h.positions.values[h.entries[a].id], h.positions.values[h.entries[b].id] = int32(a), int32(b)
}

func (h *timerHeap) Push(item any) {
	j := item.(*job)
	j.timerID = h.positions.add(int32(len(h.entries)))
	h.entries = append(h.entries, timer{j.wakeMs, j.serial, j.timerID, j})
}

func (h *timerHeap) Pop() any {
	last := len(h.entries) - 1
	h.positions.remove(h.entries[last].id)
	h.entries[last], h.entries = timer{}, h.entries[:last]
	return nil
}
