package relay

import (
	"bytes"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes one job's request and votes into the log, and its proofs back.

const (
	// batchLifetime is how long a carrier can delay a request. The relay and the replicas hold the input for longer.
	batchLifetime = 2 * time.Second
	// voteDelay is how long a vote waits for the job's others, with which it shares its frame and its output.
	voteDelay = 5 * time.Millisecond
	// maxTimeoutDoublings makes the longest timeout about a second.
	maxTimeoutDoublings = 5
)

// carriage is a job's exchange with the seats.
type carriage struct {
	// submission is nil until the job is ready for the log.
	submission *payload.Submission
	expiryMs   uint64
	seats      [record.OwnerCount]subscription
	// sentCount counts the subscriptions that the job has had.
	sentCount int
	// replicaEndpoints are those of the ack and the extensions.
	replicaEndpoints []record.Endpoint
	// The first flushedCount of votes are due at the seats. The others are at flushAt.
	votes        []payload.Vote
	flushedCount int
	flushAt      time.Duration
	// proofDueAt is set while the job awaits its ack, or has the votes for its outcome.
	proofDueAt   time.Duration
	timeoutCount int
}

// subscription is what one seat has got of a job.
type subscription struct {
	// sentAt is 0 unless the seat follows the job.
	sentAt    time.Duration
	voteCount int
	hasDenied bool
	// hasAcked keeps a seat from repeating an old ack, which would count as a slow delivery.
	hasAcked bool
}

func (c *carriage) isSent() bool { return c.submission != nil }

func (r *Relay) startCarriage(j *job) {
	self := r.Directory.GetSelf()
	logTimeMs, hasLogTime := r.carriers.estimateLogTimeMs(r.now)
	if self == nil || !hasLogTime {
		r.refuseJob(j, "the relay is not connected to the seats")
		return
	}
	j.submission = &payload.Submission{
		SignedRequest: j.SignedRequest, DeviceKey: j.DeviceKey, Proposal: placement.Proposal{RelayIndex: self.Worker.Index, Replicas: j.listWorkers()},
		HeadStartMs: uint16(min(r.carriers.proofDelay.mean, batchLifetime).Milliseconds()),
	}
	j.expiryMs, j.expiresAt, j.unbindAt = logTimeMs+uint64(batchLifetime.Milliseconds()), r.now+batchLifetime, 0
	r.reviewCarriers()
	r.awaitProof(j)
	r.sendToCarriers(j)
	r.updateTimer(j)
}

func (r *Relay) awaitProof(j *job) {
	j.proofDueAt = r.now + r.carriers.proofDelay.getTimeout()<<min(j.timeoutCount, maxTimeoutDoublings)
}

// sendToCarriers gives each active seat what it lacks of j, and reports whether one did not follow j yet.
func (r *Relay) sendToCarriers(j *job) (hasNewSeat bool) {
	for seat := range r.carriers.iterateActive {
		sent := &j.seats[seat]
		message := SendToSeat{Seat: seat, Tag: j.getTag(), Votes: j.votes[sent.voteCount:j.flushedCount:j.flushedCount]}
		switch {
		case sent.hasDenied || sent.sentAt != 0 && len(message.Votes) == 0:
			continue
		case sent.sentAt != 0:
		case j.ack == nil:
			message.Submission, message.ExpiryMs = j.submission, j.expiryMs
			message.Relay = record.WorkerID{Owner: r.Directory.owner, Index: j.submission.Proposal.RelayIndex}
		default:
			message.Watch = &relayprotocol.Watch{Tag: j.getTag(), JobID: j.Request.JobID, AckHeight: j.ack.Checkpoint.Checkpoint.Height}
		}
		if sent.voteCount = j.flushedCount; sent.sentAt == 0 {
			sent.sentAt, hasNewSeat = r.now, true
			if j.sentCount++; j.sentCount > 1 {
				r.carriers.copyDebt++
			}
		}
		r.emit(message)
	}
	return hasNewSeat
}

func (r *Relay) cancelSubscriptions(j *job) {
	for seat := range record.Owner(record.OwnerCount) {
		if j.seats[seat].sentAt != 0 {
			r.emit(SendToSeat{Seat: seat, Tag: j.getTag(), IsCanceled: true})
		}
	}
}

func (r *Relay) addVote(j *job, vote *payload.Vote) {
	if slices.ContainsFunc(j.votes, func(known payload.Vote) bool { return known.Worker == vote.Worker }) {
		return
	}
	if isRemote := func(vote payload.Vote) bool { return vote.Key != r.Directory.key }; isRemote(*vote) && !slices.ContainsFunc(j.votes, isRemote) {
		r.recordFirstVote(j)
	}
	if j.votes = append(j.votes, *vote); len(j.votes) == record.VoteQuorum {
		r.flushVotes(j)
	} else if j.flushAt == 0 {
		j.flushAt = r.now + voteDelay
	}
}

func (r *Relay) flushVotes(j *job) {
	if j.flushedCount, j.flushAt = len(j.votes), 0; !j.isSent() {
		return
	}
	if r.sendToCarriers(j); j.ack != nil {
		r.awaitOutcome(j)
	}
}

// awaitOutcome expects a proof only if the relay's own votes decide the job. Otherwise the log adds replicas, in its own time.
func (r *Relay) awaitOutcome(j *job) {
	differs := func(vote payload.Vote) bool { return !bytes.Equal(vote.Output, j.votes[0].Output) }
	if j.proofDueAt, j.timeoutCount = 0, 0; j.flushedCount == record.VoteQuorum && !j.ack.Record.Repaired && !slices.ContainsFunc(j.votes, differs) {
		r.awaitProof(j)
	}
}

func (r *Relay) handleProofTimeout(j *job) {
	if !r.sendToCarriers(j) {
		j.timeoutCount++
		r.replaceLateCarriers()
	}
	r.awaitProof(j)
}

// HandleAnswer takes an answer of seat, which is restored and, unless seat is the relay's own, verified.
func (r *Relay) HandleAnswer(now time.Duration, seat record.Owner, answer *deviceprotocol.Answer) {
	r.now = now
	j := r.byTag[answer.Tag]
	if j == nil || j.seats[seat].sentAt == 0 {
		return
	}
	sentAt := j.seats[seat].sentAt
	if answer.Kind.IsFinal() {
		j.seats[seat] = subscription{hasDenied: true}
	}
	switch {
	case answer.Kind == deviceprotocol.AnswerAck:
		if answer.Ack.Record.EntrySeat == seat && !j.seats[seat].hasAcked {
			j.seats[seat].hasAcked = true
			r.carriers.recordDelivery(seat, sentAt, now)
		}
		if j.ack == nil {
			r.handleAck(j, answer)
		}
	case answer.Kind == deviceprotocol.AnswerExtension && j.ack != nil:
		r.addLoggedReplicas(j, answer.Extension.Record.Replicas)
		r.answerDevice(j, *answer)
	case answer.Kind == deviceprotocol.AnswerOutcome && j.ack != nil:
		r.carriers.provenAt = now
		r.answerDevice(j, *answer)
		r.endJob(j)
	case answer.Kind.IsFinal():
		r.handleDenial(j, seat, answer)
	}
	r.updateTimer(j)
}

func (r *Relay) handleAck(j *job, answer *deviceprotocol.Answer) {
	assignment := answer.Ack.Record
	j.ack, j.expiresAt = answer.Ack, r.now+outcomeTimeout
	r.answerDevice(j, *answer)
	r.releaseReplicas(j, func(bound replica) bool { return slices.Contains(assignment.Replicas, bound.Endpoint) })
	r.sendProofs(j)
	if assignment.Relay == nil || assignment.Relay.TLSKey != r.Directory.key {
		r.refuseJob(j, "the log has named another relay")
		return
	}
	if j.replicaEndpoints = assignment.Replicas; len(j.replicas) < len(assignment.Replicas) {
		r.emit(SetReplicas{j.RequestDigest, assignment.Replicas})
	}
	r.awaitOutcome(j)
}

func (r *Relay) addLoggedReplicas(j *job, added []record.Endpoint) {
	for _, endpoint := range added {
		if !slices.Contains(j.replicaEndpoints, endpoint) {
			j.replicaEndpoints = append(slices.Clip(j.replicaEndpoints), endpoint)
			r.emit(SetReplicas{j.RequestDigest, j.replicaEndpoints})
		}
	}
}

// handleDenial leaves conflicts, gaps and refusals to the device, which has the outbox.
func (r *Relay) handleDenial(j *job, seat record.Owner, answer *deviceprotocol.Answer) {
	denialCount, isFollowed := 0, false
	for _, sent := range j.seats {
		if isFollowed = isFollowed || sent.sentAt != 0; sent.hasDenied {
			denialCount++
		}
	}
	switch {
	case denialCount >= record.VoteQuorum || seat == r.Directory.owner && !isFollowed:
		reason := answer.Reason
		if answer.Kind != deviceprotocol.AnswerRefused {
			reason = "the seats did not take the request"
		}
		r.refuseJob(j, reason)
	case !isFollowed && !r.sendToCarriers(j):
		r.replaceCarriers()
		r.sendToCarriers(j)
	}
}
