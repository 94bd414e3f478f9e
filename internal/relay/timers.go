package relay

import (
	"container/heap"
	"time"
)

// jobHeap holds all jobs, by wakeAt.
type jobHeap []*job

func (h jobHeap) Len() int           { return len(h) }
func (h jobHeap) Less(a, b int) bool { return h[a].wakeAt < h[b].wakeAt }

func (h jobHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *jobHeap) Push(item any) {
	item.(*job).heapIndex = len(*h)
	*h = append(*h, item.(*job))
}

func (h *jobHeap) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return item
}

// updateTimer follows each change of a time of j. A time of zero is not set.
func (r *Relay) updateTimer(j *job) {
	if j.heapIndex < 0 {
		return
	}
	if j.wakeAt = j.expiresAt; !j.hasEnded {
		for _, dueAt := range [...]time.Duration{j.getReplyDueAt(), j.unbindAt, j.flushAt, j.proofDueAt} {
			if dueAt != 0 {
				j.wakeAt = min(j.wakeAt, dueAt)
			}
		}
	}
	heap.Fix(&r.timers, j.heapIndex)
}

// GetNextDeadline returns when HandleDeadlines is due, or 0 if it never is.
func (r *Relay) GetNextDeadline() time.Duration {
	if len(r.timers) == 0 {
		return 0
	}
	return r.timers[0].wakeAt
}

// HandleDeadlines acts on every timeout up to now.
func (r *Relay) HandleDeadlines(now time.Duration) {
	r.now = now
	isDue := func(dueAt time.Duration) bool { return dueAt != 0 && dueAt <= now }
	for isDue(r.GetNextDeadline()) {
		j := r.timers[0]
		switch {
		case j.hasEnded:
			r.removeJob(j)
		case isDue(j.expiresAt):
			r.refuseJob(j, "the job timed out at the relay")
		case isDue(j.unbindAt):
			r.deferBinding(j)
		case isDue(j.getReplyDueAt()):
			r.replaceSilentReplicas(j)
		case isDue(j.flushAt):
			r.flushVotes(j)
		default:
			r.handleProofTimeout(j)
		}
		r.updateTimer(j)
	}
}

// delayEstimate derives a timeout from the mean and the mean deviation of a delay, as TCP does (RFC 6298).
type delayEstimate struct{ mean, deviation, minTimeout time.Duration }

// addSample limits a sample, so that a peer that answers late on purpose raises the timeout only slowly.
func (e *delayEstimate) addSample(delay time.Duration) {
	difference := min(delay, 2*e.getTimeout()) - e.mean
	e.mean += difference / 16
	e.deviation += (max(difference, -difference) - e.deviation) / 16
}

func (e *delayEstimate) getTimeout() time.Duration {
	return max(e.mean+max(e.mean, 4*e.deviation), e.minTimeout)
}
