package relay

import (
	"container/heap"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes the devices' requests, keeps their order, and answers them.

const (
	// reconnectTimeout is how long a disconnected device can resume its uploads.
	reconnectTimeout = 30 * time.Second
	// A device's further requests are refused beyond these.
	maxUnsentJobs  = 256
	maxUnsentBytes = 32 << 20
	// retryAfterMs follows a refusal whose cause is soon gone. overloadRetryAfterMs is a fraction of maxQueueWait, so the workers stay busy.
	retryAfterMs         = 50
	overloadRetryAfterMs = 250
)

// refusal is the last one of a device. Its requests beyond that sequence were in flight, and could only leave a gap.
type refusal struct {
	// serial is that of the refused job, with which this is removed.
	serial, sequence uint64
	answer           deviceprotocol.Answer
}

func newRefusal(retryAfterMs uint32, reason string) deviceprotocol.Answer {
	return deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, RetryAfterMs: retryAfterMs, Reason: reason}
}

// Submit starts a job, or moves an open one to the submission's subscriber. It reports whether the job is then open.
// If the caller has the input already, it calls HandleInput next.
func (r *Relay) Submit(now time.Duration, submission Submission) bool {
	r.now = now
	switch known := r.findOpenJob(submission.RequestDigest); {
	case r.bySubscriber[submission.Subscriber] != nil:
		r.Refuse(submission.Subscriber, "the tag is in use")
	case known != nil:
		r.replaceSubscriber(known, &submission)
	case r.Directory.GetSelf() == nil:
		r.Refuse(submission.Subscriber, "the relay does not know the fleet")
	case len(r.byTag) >= relayprotocol.MaxFollowedJobs:
		r.Refuse(submission.Subscriber, "the relay has too many jobs")
	default:
		r.startJob(submission)
	}
	return r.HasJob(submission.RequestDigest)
}

func (r *Relay) replaceSubscriber(j *job, submission *Submission) {
	r.answerDevice(j, newRefusal(retryAfterMs, "the request came again on another connection"))
	delete(r.bySubscriber, j.Subscriber)
	j.Subscriber, r.bySubscriber[submission.Subscriber] = submission.Subscriber, j
	if j.ack != nil {
		r.answerDevice(j, *j.ack)
	}
	if !j.isSent {
		j.expiresAt, j.IsAhead, j.mayProceed = r.now+inputTimeout, submission.IsAhead, !submission.IsAhead
		r.dropAbandonedJobs(j)
		r.reviewJob(j)
	}
}

func (r *Relay) startJob(submission Submission) {
	r.lastSerial++
	j := &job{Submission: submission, serial: r.lastSerial, cost: r.computeCost(&submission.Request), submittedAt: r.now, mayProceed: !submission.IsAhead, expiresAt: r.now + inputTimeout, binding: binding{isDeferred: true}}
	r.byDigest[j.RequestDigest], r.byTag[j.getTag()], r.bySubscriber[j.Subscriber] = j, j, j
	heap.Push(&r.timers, j)
	device, sequence := j.getDevice(), j.Request.JobID.Sequence
	if r.dropAbandonedJobs(j); j.IsAcked {
		r.startCarriage(j)
		r.advanceDevice(device)
		return
	}
	if last, isRefused := r.refusals[device]; isRefused && sequence > last.sequence {
		r.denyJob(j, last.answer)
		return
	}
	delete(r.refusals, device)
	unsentBytes := 0
	for _, earlier := range r.unsent[device] {
		unsentBytes += int(earlier.Request.InputBytes)
	}
	if len(r.unsent[device]) >= maxUnsentJobs || unsentBytes > maxUnsentBytes {
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "the device has too many jobs that wait for their inputs"))
		return
	}
	r.reviewBalance(j)
	index := r.countUnsentBefore(device, sequence+1)
	r.unsent[device] = slices.Insert(r.unsent[device], index, j)
	j.isDeferred = index > 0 && r.unsent[device][index-1].isDeferred
	r.reviewJob(j)
}

func (r *Relay) countUnsentBefore(device record.DeviceID, sequence uint64) int {
	count := len(r.unsent[device])
	for count > 0 && r.unsent[device][count-1].Request.JobID.Sequence >= sequence {
		count--
	}
	return count
}

// dropAbandonedJobs ends the unsent jobs that the device of next has passed over since it reconnected. Their own connection may still seem open.
func (r *Relay) dropAbandonedJobs(next *job) {
	for device := next.getDevice(); len(r.unsent[device]) > 0; {
		oldest := r.unsent[device][0]
		isAbandoned := oldest.Subscriber.Link == nil || oldest.Subscriber.Link != next.Subscriber.Link && oldest.inputAt == 0
		if !isAbandoned || oldest.Request.JobID.Sequence > next.Request.JobID.Sequence {
			return
		}
		r.answerDevice(oldest, newRefusal(retryAfterMs, "a later request came on another connection"))
		r.removeUnsent(device, 0, 1)
		r.endJob(oldest)
	}
}

// Proceed follows a relayprotocol.DeviceProceed.
func (r *Relay) Proceed(now time.Duration, subscriber Subscriber) {
	if j := r.bySubscriber[subscriber]; j != nil {
		r.now, j.mayProceed = now, true
		r.enterWindow(j)
		r.reviewJob(j)
	}
}

// isComplete reports whether j needs nothing more from its device.
func (j *job) isComplete() bool { return j.inputAt != 0 && j.mayProceed }

// advanceDevice sends the device's oldest jobs if they are ready, and binds the deferred ones that soon will be.
func (r *Relay) advanceDevice(device record.DeviceID) {
	for len(r.unsent[device]) > 0 && r.unsent[device][0].isComplete() && r.unsent[device][0].boundAt != 0 && !r.awaitsDelivery(r.unsent[device][0]) {
		j := r.unsent[device][0]
		r.removeUnsent(device, 0, 1)
		r.startCarriage(j)
	}
	// A failed binding shortens the list. The jobs behind a waiting one are reviewed in its turn.
	for index, jobs := 0, r.unsent[device]; index < len(jobs) && jobs[index].isComplete() && !jobs[index].isWaiting; index++ {
		if j := jobs[index]; j.isDeferred {
			j.isDeferred = false
			r.completeBinding(j)
			r.updateTimer(j)
			jobs = r.unsent[device]
		}
	}
}

func (r *Relay) removeUnsent(device record.DeviceID, start, end int) {
	if r.unsent[device] = slices.Delete(r.unsent[device], start, end); len(r.unsent[device]) == 0 {
		delete(r.unsent, device)
	}
}

// Cancel withdraws a request unless a seat has it. Then the job goes on without answers.
func (r *Relay) Cancel(now time.Duration, subscriber Subscriber) {
	if j := r.bySubscriber[subscriber]; j != nil {
		r.now, j.Subscriber = now, Subscriber{}
		if delete(r.bySubscriber, subscriber); !j.isSent {
			r.denyJob(j, newRefusal(retryAfterMs, "an earlier request was canceled"))
		}
	}
}

// Disconnect reports the end of link. Its jobs go on, and those that no seat has wait for the device to submit them again.
func (r *Relay) Disconnect(now time.Duration, link any) {
	r.now = now
	for _, j := range r.listJobs(func(j *job) bool { return j.Subscriber.Link == link }) {
		delete(r.bySubscriber, j.Subscriber)
		if j.Subscriber = (Subscriber{}); !j.isSent {
			j.expiresAt = now + reconnectTimeout
			r.updateTimer(j)
		}
	}
}

// Refuse answers a request that does not become a job.
func (r *Relay) Refuse(subscriber Subscriber, reason string) {
	answer := newRefusal(retryAfterMs, reason)
	answer.Tag = subscriber.Tag
	r.stats.Refusals++
	r.emit(AnswerDevice{subscriber.Link, answer})
}

// denyJob ends j with a final answer other than an outcome. If j has no ack, the device's later jobs that no seat has are refused.
func (r *Relay) denyJob(j *job, answer deviceprotocol.Answer) {
	if j.hasEnded {
		return
	}
	device, sequence, later := j.getDevice(), j.Request.JobID.Sequence, newRefusal(retryAfterMs, "an earlier request was not logged")
	if last, isRefused := r.refusals[device]; isRefused && answer.Kind == deviceprotocol.AnswerGap {
		answer = last.answer
	}
	if answer.Kind == deviceprotocol.AnswerRefused {
		r.stats.Refusals++
		later = answer
	}
	r.answerDevice(j, answer)
	if r.endJob(j); j.ack != nil || j.IsAcked {
		return
	}
	start := r.countUnsentBefore(device, sequence)
	for _, next := range r.unsent[device][start:] {
		if sequence = next.Request.JobID.Sequence; next != j {
			r.answerDevice(next, later)
			r.endJob(next)
		}
	}
	r.removeUnsent(device, start, len(r.unsent[device]))
	// A device that has canceled j or disconnected has no request in flight behind it, and may repeat j at another relay.
	if j.Subscriber.Link != nil {
		r.refusals[device] = refusal{j.serial, max(sequence, r.refusals[device].sequence), later}
	}
}

func (r *Relay) answerDevice(j *job, answer deviceprotocol.Answer) {
	if answer.Tag = j.Subscriber.Tag; j.Subscriber.Link != nil {
		r.emit(AnswerDevice{j.Subscriber.Link, answer})
	}
}
