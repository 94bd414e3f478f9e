package relay

import "time"

// This file keeps new jobs from a log that is behind. More would only lengthen its queues, until their batches expire after their runs.

const (
	// While a request has had no ack for maxLogDelay, new jobs wait without replicas. They are refused after batchLifetime.
	maxLogDelay = 500 * time.Millisecond
	// bindingsPerAck lets the backlog shrink without a burst.
	bindingsPerAck = 2
)

// backlog holds jobs oldest first. Each list may still have some that no longer belong there.
type backlog struct {
	// unacked have gone to a seat, and waiting are deferred because of those.
	unacked, waiting []*job
}

// findOldestUnacked returns nil if every request has its ack.
func (b *backlog) findOldestUnacked() *job {
	for len(b.unacked) > 0 && (b.unacked[0].ack != nil || b.unacked[0].hasEnded) {
		b.unacked[0], b.unacked = nil, b.unacked[1:]
	}
	if len(b.unacked) == 0 {
		return nil
	}
	return b.unacked[0]
}

func (r *Relay) isLogBehind() bool {
	oldest := r.backlog.findOldestUnacked()
	return oldest != nil && r.now-oldest.firstSentAt >= maxLogDelay
}

// awaitsLog reports whether j, which has no run, must wait behind the log or behind the jobs that do.
func (r *Relay) awaitsLog(j *job) bool {
	if j.backlogDueAt == 0 && !j.hasLeftBacklog && (r.isLogBehind() || len(r.backlog.waiting) > 0) {
		j.backlogDueAt, r.backlog.waiting = r.now+batchLifetime, append(r.backlog.waiting, j)
	}
	return j.backlogDueAt != 0
}

// advanceBacklog follows each ack, and each end of a job without one.
func (r *Relay) advanceBacklog() {
	b := &r.backlog
	for count := 0; !r.isLogBehind() && len(b.waiting) > 0 && (count < bindingsPerAck || len(b.unacked) == 0); {
		j := b.waiting[0]
		if b.waiting[0], b.waiting = nil, b.waiting[1:]; !j.hasEnded {
			j.backlogDueAt, j.hasLeftBacklog = 0, true
			r.reviewJob(j)
			count++
		}
	}
}
