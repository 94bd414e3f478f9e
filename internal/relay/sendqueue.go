package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file holds what a relay does when links are short. It refuses a job before its upload and not after it, starts no deadline
// before the replicas have the input, and lets no timeout answer a queue with further transfers.

const (
	// A queue stands if at least minStandingCount inputs are in it or behind it, none has been quick for maxSendDelay, and the oldest
	// has waited that long or the uploads are slow too.
	minStandingCount = 4
	maxSendDelay     = 500 * time.Millisecond
	quickSendDelay   = maxSendDelay / 4
	// maxDeliveryTime limits a binding whose request waits for the replicas' inputs.
	maxDeliveryTime = 30 * time.Second
	// uploadDecay lets about 16 uploads count.
	uploadDecay = 15.0 / 16
)

type sendQueue struct {
	// jobs are those whose whole input the relay has, and some replica lacks.
	jobs []*job
	// quickAt is when a replica last had an input within quickSendDelay.
	quickAt time.Duration
	// slowBytes and timelyBytes sum the recent uploads that took longer than maxBindingAge, and the others.
	slowBytes, timelyBytes float64
}

// sending is a binding's part in the sendQueue.
type sending struct {
	// queuedAt is when the job entered the queue, behind precedingBytes, or 0.
	queuedAt       time.Duration
	precedingBytes int
	// brokenCount counts the relay's transfers that have failed.
	brokenCount int
}

// isDelivered reports whether three runs need nothing more before the log.
func (j *job) isDelivered() bool {
	return j.countRuns(func(open *run) bool { return open.inputAt != 0 || open.hasVoted || open.isHeld }) >= record.VoteQuorum
}

// reviewSendQueue follows each event of j.
func (r *Relay) reviewSendQueue(j *job) {
	q := &r.sendQueue
	if !isStreamed(&j.Request) {
		return
	}
	switch index, belongs := slices.Index(q.jobs, j), j.boundAt != 0 && j.inputAt != 0 && !j.isDelivered(); {
	case index >= 0 && !belongs:
		q.jobs = slices.Delete(q.jobs, index, index+1)
	case belongs && j.queuedAt == 0:
		for _, earlier := range q.jobs {
			count := earlier.countRuns(func(open *run) bool { return open.awaitsInput() && !open.dependsOnForwarder() })
			j.precedingBytes += count * int(earlier.Request.InputBytes)
		}
		j.queuedAt, q.jobs = r.now, append(q.jobs, j)
	}
}

// recordConfirmation follows that of a transfer of j.
func (r *Relay) recordConfirmation(j *job) {
	if j.queuedAt != 0 && r.now-j.queuedAt < quickSendDelay {
		r.sendQueue.quickAt = r.now
	}
}

// isSendQueueStanding tells a queue from a burst or a few stalled transfers, as CoDel does.
func (r *Relay) isSendQueueStanding() bool {
	q := &r.sendQueue
	return len(q.jobs) > 0 && len(q.jobs)+r.backlog.waitingCount >= minStandingCount && r.now-q.quickAt > maxSendDelay &&
		(r.now-q.jobs[0].queuedAt > maxSendDelay || q.slowBytes > q.timelyBytes)
}

func (j *job) hadSlowUpload() bool {
	return isStreamed(&j.Request) && j.inputAt-j.submittedAt > maxBindingAge
}

// recordUpload follows the arrival of the input of j.
func (r *Relay) recordUpload(j *job) {
	q := &r.sendQueue
	if q.slowBytes, q.timelyBytes = q.slowBytes*uploadDecay, q.timelyBytes*uploadDecay; j.hadSlowUpload() {
		q.slowBytes += float64(j.Request.InputBytes)
	} else {
		q.timelyBytes += float64(j.Request.InputBytes)
	}
}

// awaitsDelivery reports whether the request of j, which is bound and has its input, stays out of the log, because a link may be
// saturated. If only devices are slow, that takes one transfer. Without a standing queue, the job waits about as long as its upload took.
func (r *Relay) awaitsDelivery(j *job) bool {
	if !isStreamed(&j.Request) || j.isSent || j.isDelivered() {
		return false
	}
	isSuspicious := j.hadSlowUpload() || slices.ContainsFunc(j.runs, func(open *run) bool { return open.linkWait > quickSendDelay })
	return r.isSendQueueStanding() || isSuspicious && r.now-max(j.boundAt, j.inputAt) < j.getRetryTime()
}

// getRetryTime returns how long j may wait for links, rather than be uploaded again.
func (j *job) getRetryTime() time.Duration {
	return min(max(j.inputAt-j.submittedAt, maxQueueWait), maxDeliveryTime)
}

// isDeliveryStuck reports whether j needs other replicas. No broken transfer is repeated, and only a logged run pulls.
func (r *Relay) isDeliveryStuck(j *job) bool {
	return r.awaitsDelivery(j) && (r.now-j.boundAt >= maxDeliveryTime || len(j.runs)-j.brokenCount < record.VoteQuorum)
}

// isDelivering reports whether a request waits for its replicas' inputs.
func (r *Relay) isDelivering() bool { return slices.ContainsFunc(r.sendQueue.jobs, r.awaitsDelivery) }

// renewOffers keeps the replicas of j, which no seat has, from taking their runs for abandoned.
func (r *Relay) renewOffers(j *job) {
	for _, open := range j.runs {
		if open.isAccepted && r.now-max(open.offeredAt, open.renewedAt) >= IdleOfferTimeout/2 {
			open.renewedAt = r.now
			r.sendOffer(j, open, []record.WorkerID{open.Worker})
		}
	}
}

// postponeBinding reports whether it has refused or deferred j, which has no run. While most bytes arrive too late for their
// binding, forwarding them as they arrive would be in vain.
func (r *Relay) postponeBinding(j *job) bool {
	switch {
	case j.inputAt != 0 || !isStreamed(&j.Request):
		return false
	case r.isSendQueueStanding():
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "the relay's link is full"))
		return true
	}
	if r.sendQueue.slowBytes > r.sendQueue.timelyBytes {
		j.isDeferred, j.proposal = true, proposal{}
	}
	return j.isDeferred
}

// awaitLinks follows a binding that has failed for the workers' links. Their estimates may be wrong, so it is repeated once the input has
// arrived, and then for a while.
func (r *Relay) awaitLinks(j *job) {
	if j.inputAt == 0 {
		r.deferBinding(j)
	} else if j.linksFullAt = cmp.Or(j.linksFullAt, r.now); r.now-j.linksFullAt >= j.getRetryTime() {
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "the workers' links are full"))
	} else {
		r.releaseRuns(j, func(*run) bool { return true })
		j.binding, j.voting, j.carriage = binding{resumeAt: r.now + replyValidity}, voting{}, carriage{}
	}
}
