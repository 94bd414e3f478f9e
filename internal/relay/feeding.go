package relay

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file routes a job's input: to one replica, the forwarder, and from there to the others. So the relay sends it once.
// No job depends on a forwarder, since the relay itself feeds a replica that does not confirm the input in time.

const (
	// A transfer's lag is taken to be proportional to latencyBytes plus the input's size and what the relay was still sending before it.
	latencyBytes = 1 << 20
	// minInputTimeout is added to the timeout that the usual lag gives.
	minInputTimeout = 10 * time.Millisecond
)

// computeSizeFactor returns the lag of byteCount as a multiple of that of an empty input.
func computeSizeFactor(byteCount int) float64 { return 1 + float64(byteCount)/latencyBytes }

func (j *job) getSizeFactor() float64 {
	return computeSizeFactor(j.precedingBytes + int(j.Request.InputBytes))
}

func (r *Relay) getInputDueAt(j *job, open *run) time.Duration {
	if j.inputAt == 0 || open.fedAt == 0 {
		return 0
	}
	linkWait := open.linkWait
	if open.dependsOnForwarder() {
		linkWait = max(linkWait, open.forwarder.linkWait)
	}
	return max(j.inputAt, open.routedAt) + linkWait + minInputTimeout + time.Duration(j.getSizeFactor()*float64(r.hedger.inputLag.getTimeout()))
}

// feedRuns routes the input to the accepted runs that lack it. A later run replaces a late one, so it waits for no forwarder.
func (r *Relay) feedRuns(j *job) {
	var unfed []*run
	var forwarder *run
	for _, open := range j.runs {
		switch {
		case !open.isAccepted || open.inputAt != 0 || open.fedAt != 0:
		case open.isHeld && open.proof == nil: // The log may refuse the job, and the transfer would be lost.
		case r.isOwn(open):
			if j.inputAt != 0 {
				open.inputAt = r.now
			}
		case !isStreamed(&j.Request):
			if j.inputAt != 0 { // Such an input gets no confirmation.
				if !open.hasInputWithOffer {
					r.emit(Feed{RequestDigest: j.RequestDigest, Replica: open.Endpoint})
				}
				r.startTransfer(j, open)
				r.confirmInput(j, open)
			}
		case j.inputAt != 0 || !j.IsAcked:
			unfed = append(unfed, open)
			mayForward := j.ack == nil && open.Worker.Owner != r.Directory.owner
			if mayForward && (forwarder == nil || r.estimateDelay(j, open) < r.estimateDelay(j, forwarder)) {
				forwarder = open
			}
		}
	}
	if j.boundAt != r.now {
		forwarder = nil
	}
	var forwardTo []record.WorkerID
	for _, open := range unfed {
		if r.startTransfer(j, open); forwarder == nil {
			r.emit(Feed{RequestDigest: j.RequestDigest, Replica: open.Endpoint})
		} else if open != forwarder {
			open.forwarder, forwardTo = forwarder, append(forwardTo, open.Worker)
		}
	}
	if forwarder != nil {
		r.emit(Feed{RequestDigest: j.RequestDigest, Replica: forwarder.Endpoint, ForwardTo: forwardTo})
	}
}

func (r *Relay) startTransfer(j *job, open *run) {
	open.fedAt, open.routedAt = r.now, r.now
	r.binder.findWorker(open.Worker).bytesInFlight += uint64(j.Request.InputBytes)
}

func (open *run) awaitsInput() bool { return open.fedAt != 0 && open.inputAt == 0 }

func (open *run) dependsOnForwarder() bool { return open.forwarder != nil && !open.isBypassed }

// stopFeeding follows the confirmation or the end of a run.
func (r *Relay) stopFeeding(j *job, open *run) {
	if open.awaitsInput() {
		open.inputAt = r.now
		r.binder.findWorker(open.Worker).bytesInFlight -= uint64(j.Request.InputBytes)
	}
}

// HandleTransfer takes the result of a Feed, or the receipt of a replica that got the input from a forwarder.
func (r *Relay) HandleTransfer(now time.Duration, requestDigest record.Digest, key record.PublicKey, isDelivered bool) {
	j := r.findOpenJob(requestDigest)
	receiver := j.findAcceptedRun(key)
	if receiver == nil || !receiver.awaitsInput() {
		return
	}
	if r.now = now; isDelivered {
		r.recordConfirmation(j)
		r.confirmInput(j, receiver)
	} else {
		if !receiver.dependsOnForwarder() {
			j.brokenCount++
		}
		r.failRoute(j, receiver)
	}
	r.reviewJob(j)
}

// failRoute bypasses the forwarder of open if it has one. Otherwise it gives up on open, and bypasses that.
func (r *Relay) failRoute(j *job, open *run) {
	open.isLate = open.isLate || !open.dependsOnForwarder()
	for _, receiver := range j.runs {
		if receiver.awaitsInput() && receiver.dependsOnForwarder() && (receiver == open || receiver.forwarder == open) {
			receiver.isBypassed, receiver.routedAt = true, r.now
			r.stats.Bypasses++
			r.emit(Feed{RequestDigest: j.RequestDigest, Replica: receiver.Endpoint, IsBypass: true})
		}
	}
}

// getLag returns how long after the relay, and after startAt, open had the input, or has lacked it so far, as for an empty input.
func (r *Relay) getLag(j *job, open *run, startAt time.Duration) time.Duration {
	confirmedAt := open.inputAt
	if confirmedAt == 0 {
		confirmedAt = r.now
	}
	if j.inputAt == 0 {
		return 0
	}
	return time.Duration(float64(max(confirmedAt-max(j.inputAt, startAt), 0)) / j.getSizeFactor())
}

// confirmInput measures the transfer to receiver. The relay cannot tell a forwarder that withholds from a receiver that lies, so a slow second
// hop counts against both. A liar is in all of its slow hops, and an honest worker in few.
func (r *Relay) confirmInput(j *job, receiver *run) {
	if r.stopFeeding(j, receiver); receiver.isShadow {
		return
	}
	lag, usualLag := r.getLag(j, receiver, receiver.fedAt), r.hedger.inputLag.mean
	// A late transfer raises the timeout only if no other was faster, or two liars could raise it without bound.
	if isStreamed(&j.Request) && (!receiver.isLate || !j.hasFirstTransfer) {
		r.hedger.inputLag.addSample(r.getLag(j, receiver, receiver.routedAt))
	}
	if forwarder := receiver.forwarder; forwarder != nil {
		forwarderLag := r.getLag(j, forwarder, forwarder.fedAt)
		r.recordDelay(forwarder.Worker, 0, max(lag-forwarderLag-usualLag, 0))
		lag = max(lag-max(forwarderLag-usualLag, 0), 0)
	}
	r.recordDelay(receiver.Worker, 1, receiver.replyDelay+lag)
	if self := r.Directory.GetSelf(); self != nil && !j.hasFirstTransfer {
		j.hasFirstTransfer = true
		r.recordDelay(self.Worker, 1, receiver.replyDelay+lag)
	}
}
