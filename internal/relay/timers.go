package relay

import (
	"container/heap"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
)

const (
	// maxLogTimeout is below endedJobRetention, so that a relay still has the proof that a replica asks for.
	maxLogTimeout = 1500 * time.Millisecond
	// minWakeInterval postpones a time that was already due when its job last woke.
	minWakeInterval = time.Millisecond
)

// jobTimer is a job's entry in Relay.timers. wakeAt is always after wokeAt, so HandleDeadlines takes each job at most once.
type jobTimer struct {
	wakeAt, wokeAt time.Duration
	heapIndex      int
}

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
	if j.wakeAt = r.computeWakeAt(j); j.wakeAt <= j.wokeAt {
		j.wakeAt = j.wokeAt + minWakeInterval
	}
	heap.Fix(&r.timers, j.heapIndex)
}

// computeWakeAt returns the earliest time on which HandleDeadlines or reviewJob would act.
func (r *Relay) computeWakeAt(j *job) time.Duration {
	if j.hasEnded {
		return j.expiresAt
	}
	wakeAt := getEarliest(j.expiresAt, j.getUnbindAt(), j.flushAt, j.proofDueAt)
	if j.isDeferred { // reviewJob skips it.
		return wakeAt
	}
	wakeAt = getEarliest(wakeAt, j.proposal.dueAt, j.resumeAt, j.hedgeRetryAt)
	for _, open := range j.runs {
		wakeAt = getEarliest(wakeAt, r.getDueAt(j, open))
	}
	return wakeAt
}

// getEarliest ignores the times that are 0.
func getEarliest(times ...time.Duration) (earliest time.Duration) {
	for _, at := range times {
		if earliest == 0 || at != 0 && at < earliest {
			earliest = at
		}
	}
	return earliest
}

// GetNextDeadline returns when HandleDeadlines is due, or 0 if it never is.
func (r *Relay) GetNextDeadline() time.Duration {
	if len(r.timers) == 0 {
		return r.delays.reportAt
	}
	return getEarliest(r.timers[0].wakeAt, r.delays.reportAt)
}

// HandleDeadlines acts on every timeout up to now.
func (r *Relay) HandleDeadlines(now time.Duration) {
	r.now = now
	isDue := func(dueAt time.Duration) bool { return dueAt != 0 && dueAt <= now }
	for len(r.timers) > 0 && isDue(r.timers[0].wakeAt) {
		j := r.timers[0]
		switch j.wokeAt = now; {
		case j.hasEnded:
			r.removeJob(j)
		case isDue(j.expiresAt) && j.isSent && !r.carriers.isConnected():
			if j.Subscriber.Link != nil {
				r.emit(ReportUnavailable{j.Subscriber})
			}
			r.denyJob(j, deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnknown}) // The device may still reach the seats.
		case isDue(j.expiresAt):
			r.denyJob(j, newRefusal(overloadRetryAfterMs, j.describeTimeout()))
			r.refuseStoppedBacklog()
		default:
			if isDue(j.getUnbindAt()) {
				r.reviewBinding(j)
			}
			if isDue(j.flushAt) {
				r.flushEntries(j)
			}
			if isDue(j.proofDueAt) {
				r.handleProofTimeout(j)
			}
		}
		r.reviewJob(j)
	}
	if r.advanceBacklog(); isDue(r.delays.reportAt) {
		r.reportDelays()
	}
}

func (j *job) describeTimeout() string {
	switch {
	case j.ack != nil:
		return "no seat has sent the outcome"
	case j.isSent:
		return "no seat has logged the request"
	}
	return "the input has not arrived"
}

// extendTimeout raises the timeout of a worker's step to half of the usual time to an ack. That time shows a shortage of cores, in which
// all steps are late now and then, and to repeat them would make it worse. No worker can raise it.
func (r *Relay) extendTimeout(timeout time.Duration) time.Duration {
	return max(timeout, r.GetAckDelay()/2)
}

// extendLogTimeout is extendTimeout for a step that passes through the log.
func (r *Relay) extendLogTimeout(timeout time.Duration) time.Duration {
	return max(timeout, min(2*r.carriers.proofDelay.getTimeout(), maxLogTimeout))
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
