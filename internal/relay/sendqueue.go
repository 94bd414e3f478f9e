package relay

import (
	"slices"
	"time"
)

// This file keeps a relay's links from moving bytes in vain. Beyond their capacity, a job is refused before its upload and not after
// it, and no timeout answers the relay's own queue with further transfers.

const (
	// maxSendDelay is the wait in the sendQueue beyond which new jobs are refused.
	maxSendDelay = 500 * time.Millisecond
	// uploadDecay lets about 16 uploads count.
	uploadDecay = 15.0 / 16
)

type sendQueue struct {
	// jobs are those whose whole input the relay has, and is sending. Some may no longer be.
	jobs []*job
	// quickAt is when an input last left the queue within a quarter of maxSendDelay.
	quickAt time.Duration
	// slowBytes and timelyBytes sum the recent uploads that took longer than maxBindingAge, and the others.
	slowBytes, timelyBytes float64
}

// countBytes returns the sizes of the timely transfers, and drops the jobs without one.
func (q *sendQueue) countBytes() (totalBytes int) {
	q.jobs = slices.DeleteFunc(q.jobs, func(j *job) bool {
		count := j.countRuns(func(open *run) bool { return open.awaitsInput() && !open.isLate && !open.dependsOnForwarder() })
		totalBytes += count * int(j.Request.InputBytes)
		return count == 0
	})
	return totalBytes
}

// enterSendQueue follows each review of a bound job.
func (r *Relay) enterSendQueue(j *job) {
	if q := &r.sendQueue; j.queuedAt == 0 && j.inputAt != 0 && isStreamed(&j.Request) && slices.ContainsFunc(j.runs, (*run).awaitsInput) {
		j.queuedAt, j.precedingBytes = r.now, q.countBytes()
		q.jobs = append(q.jobs, j)
	}
}

// reviewSendQueue follows the end of a transfer of j.
func (r *Relay) reviewSendQueue(j *job) {
	if j.queuedAt != 0 && r.now-j.queuedAt < maxSendDelay/4 {
		r.sendQueue.quickAt = r.now
	}
	r.sendQueue.countBytes()
}

// isSendQueueFull reports a standing queue, as CoDel does: the oldest input is overdue, no other has been quick, and a new one would be overdue too.
func (r *Relay) isSendQueueFull() bool {
	q := &r.sendQueue
	expectedLag := time.Duration(computeSizeFactor(q.countBytes()) * float64(r.hedger.inputLag.mean))
	return len(q.jobs) > 0 && min(r.now-q.jobs[0].queuedAt, r.now-q.quickAt, expectedLag) > maxSendDelay
}

// recordUpload follows the arrival of the input of j.
func (r *Relay) recordUpload(j *job) {
	q := &r.sendQueue
	if q.slowBytes, q.timelyBytes = q.slowBytes*uploadDecay, q.timelyBytes*uploadDecay; r.now-j.submittedAt > maxBindingAge {
		q.slowBytes += float64(j.Request.InputBytes)
	} else {
		q.timelyBytes += float64(j.Request.InputBytes)
	}
}

// postponeBinding reports whether it has refused or deferred j, which has no run. While most bytes arrive too late for their
// binding, forwarding them as they arrive would be in vain.
func (r *Relay) postponeBinding(j *job) bool {
	switch {
	case j.inputAt != 0 || !isStreamed(&j.Request):
		return false
	case r.isSendQueueFull():
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "the relay's link is full"))
		return true
	}
	j.isDeferred = r.sendQueue.slowBytes > r.sendQueue.timelyBytes
	return j.isDeferred
}

// awaitLinks follows a binding that has failed for the workers' links. Their estimates may be wrong, so it is repeated once the input has
// arrived, and then for maxQueueWait.
func (r *Relay) awaitLinks(j *job) {
	if j.inputAt != 0 && r.now-j.inputAt >= maxQueueWait {
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "the workers' links are full"))
	} else if r.deferBinding(j); j.inputAt != 0 {
		j.isDeferred, j.resumeAt = false, r.now+replyValidity
	}
}
