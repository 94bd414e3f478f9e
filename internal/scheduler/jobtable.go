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

func (t *jobTable) getCount() int { return len(t.timers) }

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
	heap.Remove(&t.timers, j.heapIndex)
}

func (t *jobTable) setTimer(j *job, wakeMs int64) {
	if wakeMs != j.wakeMs {
		j.wakeMs = wakeMs
		t.timers[j.heapIndex].wakeMs = wakeMs
		heap.Fix(&t.timers, j.heapIndex)
	}
}

// timer repeats its job's sort key, so that a comparison does not load the job.
type timer struct {
	wakeMs int64
	serial uint64
	job    *job
}

// timerHeap has a total order, so what it yields does not depend on its layout.
type timerHeap []timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(a, b int) bool {
	return h[a].wakeMs < h[b].wakeMs || h[a].wakeMs == h[b].wakeMs && h[a].serial < h[b].serial
}

func (h timerHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].job.heapIndex, h[b].job.heapIndex = a, b
}

func (h *timerHeap) Push(item any) {
	j := item.(*job)
	j.heapIndex = len(*h)
	*h = append(*h, timer{j.wakeMs, j.serial, j})
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	j := (*h)[last].job
	(*h)[last] = timer{}
	*h = (*h)[:last]
	return j
}
