package relay

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file takes one job's request, hedges and votes into the log, and its proofs back.

const (
	// batchLifetime is how long a carrier can delay a request. The relay and the replicas hold the input for longer.
	batchLifetime = 2 * time.Second
	// voteDelay is how long a vote that decides nothing waits for the job's others, with which it shares its frame and its output.
	voteDelay = 40 * time.Millisecond
	// maxTimeoutDoublings makes the longest timeout about a second.
	maxTimeoutDoublings = 5
)

// carriage is a job's exchange with the seats.
type carriage struct {
	isSent bool
	// submission is nil if the job had its ack before it came here.
	submission *payload.Submission
	seats      [record.OwnerCount]subscription
	probe      probe

	ack   *deviceprotocol.Answer
	ackAt time.Duration
	// lastExtension is the position of the last one in the log.
	lastExtension logPosition
	hedges        []payload.Hedge
	// The first flushedCount of votes are due at the seats. The others are at flushAt.
	votes        []payload.Vote
	flushedCount int
	flushAt      time.Duration
	// proofDueAt is set while the job awaits its ack, or expectsProof.
	proofDueAt   time.Duration
	timeoutCount int
}

type logPosition struct {
	height uint64
	index  uint32
}

// subscription is what one seat has got of a job.
type subscription struct {
	// sentAt is 0 unless the seat carries the job.
	sentAt, votesSentAt   time.Duration
	hedgeCount, voteCount int
	hasDenied             bool
	// hasAcked keeps a seat from repeating an old ack, which would count as a slow delivery.
	hasAcked bool
	// isForOutcome marks a challenge that began after the ack.
	isChallenge, isForOutcome bool
}

func (r *Relay) startCarriage(j *job) {
	self := r.Directory.GetSelf()
	_, hasLogTime := r.carriers.estimateLogTimeMs(r.now)
	if self == nil || !hasLogTime {
		r.denyJob(j, newRefusal(overloadRetryAfterMs, "the relay is not connected to the seats"))
		return
	}
	if !j.IsAcked {
		j.submission = &payload.Submission{
			SignedRequest: j.SignedRequest, DeviceKey: j.DeviceKey, IsAhead: j.IsAhead, Proposal: placement.Proposal{RelayIndex: self.Worker.Index, Replicas: j.listWorkers()},
		}
	}
	j.isSent, j.expiresAt = true, r.now+batchLifetime
	r.carriers.unacked = append(r.carriers.unacked, j)
	r.hedger.debt = max(r.hedger.debt-hedgesPerJob, 0)
	r.reviewLead()
	r.returnToOwnSeat()
	r.sendToCarrier(j)
	r.awaitProof(j)
	r.reviewCarrier(j)
	r.startProbe(j)
	r.updateTimer(j)
}

func (r *Relay) awaitProof(j *job) {
	j.proofDueAt = r.now + r.carriers.proofDelay.getTimeout()<<min(j.timeoutCount, maxTimeoutDoublings)
}

func (j *job) newWatch() *relayprotocol.Watch {
	watch := &relayprotocol.Watch{Tag: j.getTag(), Request: &j.Request}
	if j.ack != nil {
		watch.AckHeight = j.ack.GetHeight()
	}
	return watch
}

// sendToSeat gives each copy a new expiry, since the oldest would otherwise end a whole batch.
func (r *Relay) sendToSeat(j *job, seat record.Owner) (isNew bool) {
	sent := &j.seats[seat]
	logTimeMs, _ := r.carriers.estimateLogTimeMs(r.now)
	message := SendToSeat{
		Seat: seat, Tag: j.getTag(), Relay: r.Directory.lastID, ExpiryMs: logTimeMs + uint64(batchLifetime.Milliseconds()),
		Hedges: j.hedges[sent.hedgeCount:len(j.hedges):len(j.hedges)], Votes: j.votes[sent.voteCount:j.flushedCount:j.flushedCount],
	}
	switch {
	case !r.carriers.seats[seat].isConnected || sent.hasDenied || sent.sentAt != 0 && len(message.Votes)+len(message.Hedges) == 0:
		return false
	case sent.sentAt != 0:
	case j.ack == nil && !j.IsAcked:
		message.Submission = j.submission
	default:
		message.Watch = j.newWatch()
	}
	if sent.hedgeCount, sent.voteCount, sent.votesSentAt = len(j.hedges), j.flushedCount, r.now; sent.sentAt == 0 {
		sent.sentAt, isNew = r.now, true
	}
	r.emit(message)
	return isNew
}

func (r *Relay) closeCarriage(j *job) {
	r.finishProbe(j)
	r.carriers.unacked.findOldest((*job).awaitsAck) // It trims the queue.
	for seat := range record.Owner(record.OwnerCount) {
		if j.seats[seat].sentAt != 0 {
			r.emit(SendToSeat{Seat: seat, Tag: j.getTag(), IsCanceled: true})
		}
	}
}

func (r *Relay) queueVote(j *job, vote *payload.Vote) {
	j.votes = append(j.votes, *vote)
	if matchingCount := j.countMatchingVotes(); matchingCount >= record.VoteQuorum || matchingCount < len(j.votes) {
		r.flushEntries(j)
	} else if j.flushAt == 0 {
		j.flushAt = r.now + voteDelay
	}
}

func (r *Relay) flushEntries(j *job) {
	if j.flushedCount, j.flushAt = len(j.votes), 0; !j.isSent {
		return
	}
	if r.sendToCarrier(j); j.ack != nil {
		r.awaitOutcome(j)
	}
}

func (r *Relay) awaitOutcome(j *job) {
	if j.proofDueAt, j.timeoutCount = 0, 0; j.expectsProof() {
		r.awaitProof(j)
	}
}

// expectsProof reports whether j, which has its ack, has no replicas, or the relay's votes decide it or differ so that only an extension can bring further ones.
// A large output takes a further commit and may be paced, and another carrier would log a second copy. If this one drops it, the replicas' own seats take over.
func (j *job) expectsProof() bool {
	return len(j.ack.Ack.Record.Replicas) == 0 || len(j.votes) >= record.VoteQuorum && !j.hasLargeOutput() &&
		(j.countMatchingVotes() >= record.VoteQuorum || j.countRuns(func(open *run) bool { return !open.hasVoted && !open.isLate }) == 0)
}

// hasLargeOutput reports whether a quorum of the votes is large, which two liars cannot cause.
func (j *job) hasLargeOutput() bool {
	largeCount := 0
	for index := range j.votes {
		if j.votes[index].IsLarge() {
			largeCount++
		}
	}
	return largeCount >= record.VoteQuorum
}

func (r *Relay) handleProofTimeout(j *job) {
	if r.reviewLead(); !r.sendToCarrier(j) {
		j.timeoutCount++
		r.challengeLateCarrier(j)
	}
	r.awaitProof(j)
}

// HandleAnswer takes an answer of seat, which is restored and, unless seat is the relay's own, verified.
func (r *Relay) HandleAnswer(now time.Duration, seat record.Owner, answer *deviceprotocol.Answer) {
	r.now = now
	j := r.byTag[answer.Tag]
	if j == nil || j.seats[seat].sentAt == 0 && !j.probe.isAt(seat) {
		return
	}
	earlier, sent := j.seats, j.seats[seat]
	if answer.Kind.IsFinal() && sent.sentAt != 0 {
		j.seats[seat] = subscription{hasDenied: true}
	}
	switch {
	case answer.Kind == deviceprotocol.AnswerAck:
		if sent.sentAt != 0 && !sent.hasAcked && answer.Ack.Record.EntrySeat == seat && j.submission != nil && (seat == r.carriers.current || j.ack == nil) {
			j.seats[seat].hasAcked = true
			r.carriers.recordDelivery(sent.sentAt, now)
		}
		if r.reviewAck(j, seat); j.ack == nil {
			r.handleAck(j, new(*answer))
			r.reviewProof(answer.Ack.Record.EntrySeat, &earlier[answer.Ack.Record.EntrySeat])
		}
		r.recordProbeAck(j, seat)
	case answer.Kind == deviceprotocol.AnswerExtension && j.ack != nil:
		r.handleExtension(j, new(*answer))
	case answer.Kind == deviceprotocol.AnswerOutcome && j.ack != nil:
		r.answerDevice(j, *answer)
		r.endJob(j)
		// No outcome names the seat that has carried its votes.
		if index := slices.IndexFunc(earlier[:], func(other subscription) bool { return other.isForOutcome }); index >= 0 {
			r.reviewProof(record.Owner(index), &earlier[index])
		}
	case answer.Kind.IsFinal() && sent.sentAt != 0:
		r.handleDenial(j, seat, answer)
	case answer.Kind == deviceprotocol.AnswerConflict && seat == r.Directory.owner:
		r.denyJob(j, *answer) // The own seat only watches, but no carrier can log the request either.
	}
	r.reviewJob(j)
	r.advanceBacklog()
}

// handleAck makes the job's runs those of the log, which may have repaired them or taken those of another relay.
func (r *Relay) handleAck(j *job, answer *deviceprotocol.Answer) {
	j.ack, j.ackAt, j.expiresAt, j.isDeferred = answer, r.now, r.now+outcomeTimeout, false
	for seat := range j.seats {
		j.seats[seat].hasDenied = false // That concerned the request, and the seat may still be needed for the votes.
	}
	r.recordAck(j)
	r.answerDevice(j, *answer)
	if j.IsAcked {
		j.boundAt = r.now
	}
	r.addLoggedRuns(j, answer, answer.Ack.Record.Replicas)
	r.releaseUnloggedRuns(j)
	if len(answer.Ack.Record.Replicas) == 0 {
		j.isDeferred = true // The log has ended the job at once.
		r.releaseRuns(j, func(*run) bool { return true })
	}
	// The log has dropped any hedge or vote that came while the request waited there. An outcome that comes with the ack saves the repetition.
	if j.IsAhead && j.flushedCount+len(j.hedges) > 0 {
		for seat := range j.seats {
			j.seats[seat].hedgeCount, j.seats[seat].voteCount = 0, 0
		}
		j.flushAt = r.now + 1
	}
	r.awaitOutcome(j)
}

// releaseUnloggedRuns keeps the hedges that the log can still take.
func (r *Relay) releaseUnloggedRuns(j *job) {
	var proposed []record.WorkerID
	if j.submission != nil {
		proposed = j.submission.Proposal.Replicas
	}
	var isLogged [record.OwnerCount]bool
	for _, open := range j.runs {
		isLogged[open.Worker.Owner] = isLogged[open.Worker.Owner] || open.proof != nil
	}
	r.releaseRuns(j, func(open *run) bool {
		return open.proof == nil && (isLogged[open.Worker.Owner] || slices.Contains(proposed, open.Worker))
	})
	r.dropReleasedVotes(j)
}

func (r *Relay) dropReleasedVotes(j *job) {
	isReleased := func(vote payload.Vote) bool { return j.findRun(vote.Worker.Owner, vote.Key) == nil }
	if slices.ContainsFunc(j.votes, isReleased) {
		// Earlier messages share the old array.
		j.votes, j.flushedCount = slices.DeleteFunc(slices.Clone(j.votes), isReleased), 0
		for seat := range j.seats {
			j.seats[seat].voteCount = 0
		}
		r.flushEntries(j)
	}
}

func (r *Relay) handleExtension(j *job, answer *deviceprotocol.Answer) {
	last, position := j.lastExtension, logPosition{answer.GetCheckpoint().Height, answer.Extension.Index}
	if position.height > last.height || position.height == last.height && position.index > last.index {
		j.lastExtension = position
		r.addLoggedRuns(j, answer, answer.Extension.Record.Replicas)
		r.releaseUnloggedRuns(j)
		r.answerDevice(j, *answer)
	}
}

// handleDenial passes conflicts, gaps and refusals on to the device, which has the outbox.
func (r *Relay) handleDenial(j *job, seat record.Owner, answer *deviceprotocol.Answer) {
	denialCount, isCarried := 0, false
	for _, sent := range j.seats {
		if isCarried = isCarried || sent.sentAt != 0; sent.hasDenied {
			denialCount++
		}
	}
	switch {
	case seat == r.Directory.owner && (denialCount >= record.VoteQuorum || !isCarried):
		r.denyJob(j, *answer)
	case denialCount >= record.VoteQuorum:
		r.denyJob(j, convertRivalDenial(answer))
	case !isCarried && !r.sendToCarrier(j):
		r.challengeWithJob(j, record.MaxFaultyOwners, true)
	}
}

// convertRivalDenial keeps little more than the kind of answer. One of the job's denials is honest, but this one may be a liar's.
func convertRivalDenial(answer *deviceprotocol.Answer) deviceprotocol.Answer {
	switch answer.Kind {
	case deviceprotocol.AnswerRefused, deviceprotocol.AnswerLinksFull:
		return newRefusal(min(answer.RetryAfterMs, overloadRetryAfterMs), "three seats have not logged the request")
	case deviceprotocol.AnswerGap:
		return deviceprotocol.Answer{Kind: deviceprotocol.AnswerGap}
	default:
		return deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnknown}
	}
}
