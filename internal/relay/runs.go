package relay

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// This file holds a job's runs, and matches them with those that the log has named.

// run is a job on one worker. It is offered, accepted, fed, confirmed and voted on, and each step has a timeout.
type run struct {
	record.Endpoint
	// renewedAt is 0 unless the offer was repeated to keep the run.
	renewedAt               time.Duration
	offeredAt               time.Duration
	awaitsReply, isAccepted bool
	// hasStaleList is whether the replicas have changed while the reply was pending. A second offer could get a second verdict.
	hasStaleList bool
	// hasInputWithOffer is whether an inline input has followed the offer.
	hasInputWithOffer bool
	// mayQueue is that of the offer. isHeld and the times are those of the reply.
	mayQueue, isHeld                   bool
	replyDelay, reportedWait, linkWait time.Duration
	// wait is the part of reportedWait for which the relay allows.
	wait time.Duration

	// fedAt is when the input began to flow toward the worker, and routedAt when it took its present route.
	fedAt, routedAt time.Duration
	// forwarder is nil unless the input was routed through that run's worker. It stays set after a bypass.
	forwarder  *run
	isBypassed bool
	// inputAt is when the worker confirmed the input, and heartbeatAt when it last reported its run.
	inputAt, heartbeatAt time.Duration
	hasVoted             bool
	// isLate is true once the job no longer counts on the run. Its vote is still taken.
	isLate, isShadow bool
	// isDoubtful is whether the job never counted on it, because its owner's last runs were late.
	isDoubtful bool

	// proof is the ack or extension that names the run, or nil.
	proof      *deviceprotocol.Answer
	needsProof bool
}

// findRun returns the last run of the worker of owner with key. Any owner can enroll a key, so that alone names no run. j may be nil.
func (j *job) findRun(owner record.Owner, key record.PublicKey) *run {
	return j.findLastRun(func(known *run) bool { return known.Worker.Owner == owner && known.TLSKey == key })
}

// findAcceptedRun returns the last run that the holder of key has accepted. j may be nil.
func (j *job) findAcceptedRun(key record.PublicKey) *run {
	return j.findLastRun(func(known *run) bool { return known.isAccepted && known.TLSKey == key })
}

// findSender returns the run to which a message from the holder of key refers. j may be nil.
func (j *job) findSender(key record.PublicKey, message *relayprotocol.PeerMessage) *run {
	if message.Kind == relayprotocol.PeerReply {
		return j.findRun(message.Owner, key)
	}
	return j.findAcceptedRun(key)
}

func (j *job) findLastRun(matches func(*run) bool) *run {
	if j != nil {
		for _, known := range slices.Backward(j.runs) {
			if matches(known) {
				return known
			}
		}
	}
	return nil
}

func (j *job) countRuns(matches func(*run) bool) (count int) {
	for _, known := range j.runs {
		if matches(known) {
			count++
		}
	}
	return count
}

func (r *Relay) isOwn(open *run) bool {
	return open.Worker.Owner == r.Directory.owner && open.TLSKey == r.Directory.key
}

// getDueAt returns when the present step of open is late, or 0.
func (r *Relay) getDueAt(j *job, open *run) time.Duration {
	switch {
	case open.isLate || open.hasVoted:
		return 0
	case !open.isAccepted:
		return open.offeredAt + r.getReplyTimeout()
	case open.inputAt == 0:
		return r.getInputDueAt(j, open)
	}
	return getEarliest(r.getVoteDueAt(j, open), r.getHeartbeatDueAt(j, open))
}

func (r *Relay) expireRuns(j *job) {
	for index := 0; index < len(j.runs); index++ {
		open := j.runs[index]
		switch dueAt := r.getDueAt(j, open); {
		case dueAt == 0 || dueAt > r.now:
		case !open.isAccepted:
			r.recordSilence(j, open)
			if r.failOffer(j, open); open.proof == nil {
				r.sendRelease(j, open)
				index--
			}
		case open.inputAt == 0 && !j.isSent && r.isSendQueueStanding():
			open.routedAt = r.now
		case open.inputAt == 0:
			r.failRoute(j, open)
		default:
			open.isLate = true
		}
	}
}

// releaseRuns withdraws the offers that match.
func (r *Relay) releaseRuns(j *job, matches func(*run) bool) {
	for index := 0; index < len(j.runs); index++ {
		if open := j.runs[index]; matches(open) {
			j.runs, index = slices.Delete(j.runs, index, index+1), index-1
			r.stopFeeding(j, open)
			r.sendRelease(j, open)
		}
	}
}

// sendRelease follows the removal of open. The release would reach the holder of its key, so it waits for any other run that this one may have accepted.
func (r *Relay) sendRelease(j *job, open *run) {
	if open.isAccepted || !slices.ContainsFunc(j.runs, func(other *run) bool { return other.TLSKey == open.TLSKey && other.Worker.Owner != open.Worker.Owner }) {
		r.emit(SendToPeer{open.Endpoint, relayprotocol.PeerMessage{Kind: relayprotocol.PeerRelease, RequestDigest: j.RequestDigest}})
	}
}

// addLoggedRuns takes the replicas of an ack or extension. The relay offers the job also to those that the log or another
// relay has chosen, so that they need no seat either.
func (r *Relay) addLoggedRuns(j *job, proof *deviceprotocol.Answer, replicas []record.Endpoint) {
	for _, endpoint := range replicas {
		logged := j.findRun(endpoint.Worker.Owner, endpoint.TLSKey)
		if logged == nil || logged.Worker != endpoint.Worker {
			logged = r.addRun(j, endpoint, true)
			r.sendOffer(j, logged, []record.WorkerID{endpoint.Worker})
			logged.isShadow = proof.Extension != nil && proof.Extension.Record.Reason == record.ReasonShadow
			logged.isLate = logged.isShadow
		}
		logged.proof = proof
		r.sendProof(j, logged)
	}
}

// sendProof answers the request of a replica, once the log has named it.
func (r *Relay) sendProof(j *job, open *run) {
	if open.needsProof && open.proof != nil {
		open.needsProof = false
		r.emit(SendToPeer{open.Endpoint, relayprotocol.PeerMessage{
			Kind: relayprotocol.PeerProof, RequestDigest: j.RequestDigest, Ack: open.proof.Ack, Extension: open.proof.Extension,
		}})
	}
}
