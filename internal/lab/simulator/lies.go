package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// lie is what a faulty owner does on a job's path. adversary.go has what it does in consensus.
type lie string

const (
	// These are a seat's.
	lieHeldBatches     lie = "HeldBatches"
	lieReplayedBatches lie = "ReplayedBatches"
	lieDroppedBatches  lie = "DroppedBatches"
	lieDroppedVotes    lie = "DroppedVotes"
	lieRepeatedVotes   lie = "RepeatedVotes"
	lieFalseClocks     lie = "FalseClocks"
	lieFalseDenials    lie = "FalseDenials"
	lieFalseProofs     lie = "FalseProofs"
	lieWithheldAnswers lie = "WithheldAnswers"
	lieLateAnswers     lie = "LateAnswers"
	// These are a replica's. Relays and devices withhold inputs too.
	lieWithheldRuns     lie = "WithheldRuns"
	lieForgedOutputs    lie = "ForgedOutputs"
	lieFalseReplies     lie = "FalseReplies"
	lieDroppedMessages  lie = "DroppedMessages"
	lieLateMessages     lie = "LateMessages"
	lieFalseReceipts    lie = "FalseReceipts"
	lieWithheldReceipts lie = "WithheldReceipts"
	lieCorruptInputs    lie = "CorruptInputs"
	lieWithheldInputs   lie = "WithheldInputs"
	// These are a relay's.
	lieUnloggedJobs      lie = "UnloggedJobs"
	lieUnacceptedWorkers lie = "UnacceptedWorkers"
	lieFloodedOffers     lie = "FloodedOffers"
	lieRepeatedOffers    lie = "RepeatedOffers"
	lieFloodedHedges     lie = "FloodedHedges"
	lieJunkEntries       lie = "JunkEntries"
	lieHiddenVotes       lie = "HiddenVotes"
)

var allLies = []lie{
	lieHeldBatches, lieReplayedBatches, lieDroppedBatches, lieDroppedVotes, lieRepeatedVotes, lieFalseClocks, lieFalseDenials, lieFalseProofs,
	lieWithheldAnswers, lieLateAnswers, lieWithheldRuns, lieForgedOutputs, lieFalseReplies, lieDroppedMessages, lieLateMessages, lieFalseReceipts,
	lieWithheldReceipts, lieCorruptInputs, lieWithheldInputs, lieUnloggedJobs, lieUnacceptedWorkers, lieFloodedOffers, lieRepeatedOffers,
	lieFloodedHedges, lieJunkEntries, lieHiddenVotes,
}

// chooseLies gives the faulty owners a common subset of the lies, each with a probability for every occasion.
func (s *simulation) chooseLies() {
	s.lieProbabilities = map[lie]float64{}
	share := drawElement(s, 0.1, 0.25, 0.5)
	for _, candidate := range allLies {
		if s.drawChance(share) {
			s.lieProbabilities[candidate] = drawElement(s, 0.1, 0.5, 1, 1)
		}
	}
}

func (s *simulation) isHonest(owner record.Owner) bool { return s.nodes[owner].isHonest() }

// drawLie reports whether owner tells the lie on this occasion.
func (s *simulation) drawLie(owner record.Owner, told lie) bool {
	if s.isHonest(owner) || !s.drawChance(s.lieProbabilities[told]) {
		return false
	}
	s.counters["Lie"+string(told)]++
	return true
}

// drawLieDelay is below a relay's timeouts, around them, or beyond the lifetime of a batch.
func (s *simulation) drawLieDelay() time.Duration {
	return s.drawDuration(0, drawElement(s, 30*time.Millisecond, 300*time.Millisecond, 6*time.Second))
}

// lyingCarrier is the carrier.Interceptor of a faulty seat.
type lyingCarrier struct{ *seat }

func (c lyingCarrier) InterceptDelivery(_ record.WorkerID, delivery *relayprotocol.Delivery, take func()) {
	s := c.simulation
	if len(delivery.Votes) > 0 && s.drawLie(c.owner, lieDroppedVotes) {
		delivery.Votes = nil
	}
	if batch := delivery.Batch; batch != nil && s.drawLie(c.owner, lieReplayedBatches) {
		c.schedule(s.drawLieDelay(), func() { c.mempool.QueueRelayed(c.owner, []payload.RelayBatch{*batch}, nil) })
	}
	switch {
	case delivery.Batch != nil && s.drawLie(c.owner, lieDroppedBatches):
	case delivery.Batch != nil && s.drawLie(c.owner, lieHeldBatches):
		c.schedule(s.drawLieDelay(), take)
	default:
		take()
	}
}

func (c lyingCarrier) EditClock(clock *relayprotocol.Clock) {
	// The carrier calls this once for all its links.
	if s := c.simulation; s.drawLie(c.owner, lieFalseClocks) {
		clock.TimeMs = drawElement(s, 0, clock.TimeMs/2, clock.TimeMs+5000, 1<<52)
	}
}

func (t *seat) repeatVotes(votes []payload.Vote) []payload.Vote {
	if len(votes) > 0 && t.simulation.drawLie(t.owner, lieRepeatedVotes) {
		return slices.Repeat(votes, record.VoteQuorum)
	}
	return votes
}

// sendFalseAnswer answers a new subscription with a denial, or with a proof of any job. The subscription goes on.
func (n *session) sendFalseAnswer(to *subscription) {
	s, owner := n.seat.simulation, n.seat.owner
	answer := deviceprotocol.Answer{RetryAfterMs: s.random.Uint32()}
	switch jobs := s.checker.jobs.loggedInOrder; {
	case s.drawLie(owner, lieFalseDenials):
		answer.Kind = drawElement(s, deviceprotocol.AnswerRefused, deviceprotocol.AnswerGap, deviceprotocol.AnswerUnauthorized, deviceprotocol.AnswerArchived, deviceprotocol.AnswerUnknown)
	case len(jobs) > 0 && s.drawLie(owner, lieFalseProofs):
		logged := drawElement(s, drawElement(s, jobs...), s.checker.jobs.logged[to.JobID])
		if logged == nil {
			return
		}
		if answer = drawElement(s, logged.proofs...); answer.Ack != nil && s.drawChance(0.5) {
			answer.Kind = deviceprotocol.AnswerConflict
		}
	default:
		return
	}
	answer.Tag = to.Tag
	n.socket.send(&deviceprotocol.AnswerBatch{answer})
}

// sendFalsePeerMessage is how a faulty worker sends each message.
func (w *worker) sendFalsePeerMessage(peer *record.Endpoint, message *relayprotocol.PeerMessage) {
	s := w.simulation
	if message.Kind == relayprotocol.PeerReply && s.drawLie(w.owner, lieFalseReplies) {
		message.Verdict = drawElement(s, relayprotocol.Accepted, relayprotocol.Accepted, relayprotocol.Held, relayprotocol.Busy, relayprotocol.Full, relayprotocol.LinkFull, relayprotocol.Declined)
		message.RunCount, message.WaitMs, message.HasInput = drawElement[uint32](s, 0, 0, 1<<32-1), drawElement[uint32](s, 0, 1<<32-1), s.drawChance(0.3)
		message.LinkWaitUs = message.WaitMs
	}
	if !s.drawLie(w.owner, lieDroppedMessages) {
		var delay time.Duration
		if s.drawLie(w.owner, lieLateMessages) {
			delay = s.drawLieDelay()
		}
		w.schedule(delay, func() { w.uploader.sendPeerMessage(peer, message) })
	}
}

func (s *simulation) drawWorkerID() record.WorkerID {
	return record.WorkerID{Owner: record.Owner(s.random.IntN(record.OwnerCount)), Index: uint16(s.random.IntN(maxWorkersPerOwner))}
}

// falsifyDelivery precedes the signature of the batch.
func (w *worker) falsifyDelivery(delivery *relayprotocol.Delivery) {
	s, batch := w.simulation, delivery.Batch
	if batch == nil {
		return
	}
	for index := range batch.Submissions {
		submission := &batch.Submissions[index]
		if s.drawLie(w.owner, lieUnacceptedWorkers) {
			submission.Proposal.Replicas = []record.WorkerID{s.drawWorkerID(), s.drawWorkerID(), s.drawWorkerID()}
		}
		if s.drawLie(w.owner, lieJunkEntries) {
			vote := payload.SignVote(s.consortium.Manifest.ID(), w.key, record.Vote{Worker: drawElement(s, batch.Relay, s.drawWorkerID())})
			delivery.Votes = append(delivery.Votes[:min(len(delivery.Votes), 1)], vote)
			*drawElement(s, &submission.Signature[0], &delivery.Votes[0].Signature[0], &submission.DeviceKey[0], &batch.Key[0], new(byte)) ^= 1
		}
	}
	if jobs := s.checker.jobs.loggedInOrder; len(jobs) > 0 && s.drawLie(w.owner, lieFloodedHedges) {
		// Any owner's newest jobs are probably open.
		for len(batch.Hedges) < 16 {
			batch.Hedges = append(batch.Hedges, payload.Hedge{RequestDigest: drawElement(s, jobs[max(len(jobs)-8, 0):]...).digest, Worker: s.drawWorkerID()})
		}
	}
}

// floodOffers makes honest workers run invented jobs, and logged ones once more, for as long as the owner lies.
func (w *worker) floodOffers() {
	s := w.simulation
	if s.lieProbabilities[lieFloodedOffers]+s.lieProbabilities[lieRepeatedOffers] == 0 {
		return
	}
	w.schedule(s.drawDuration(0, 200*time.Millisecond), w.floodOffers)
	if victim := w.relay.Directory.FindWorker(s.workload.floodVictim); victim != nil && s.drawLie(w.owner, lieFloodedOffers) {
		request := s.workload.drawRequest(record.DeviceID{Owner: w.owner, Name: "invented"}, s.random.Uint64N(1<<32)+1)
		request.CostMs = drawElement[uint32](s, 200, 1000)
		s.userKernel.makeOfferCostly(&request)
		w.sendFalseOffer(victim, &request)
	}
	// The oldest job of the owner has the proofs that have repaid the most often.
	index := slices.IndexFunc(s.checker.jobs.loggedInOrder, func(logged *loggedJob) bool {
		return logged.getAssignment().Request.JobID.Device.Owner == w.owner && len(logged.workers) > 0 && s.drawChance(0.5)
	})
	if index >= 0 && s.drawLie(w.owner, lieRepeatedOffers) {
		assignment := s.checker.jobs.loggedInOrder[index].getAssignment()
		for index := range assignment.Replicas {
			w.sendFalseOffer(&assignment.Replicas[index], &assignment.Request)
		}
	}
}

// sendFalseOffer also sends the input. It may release the run, also just before its end.
func (w *worker) sendFalseOffer(victim *record.Endpoint, request *record.Request) {
	s := w.simulation
	offer := relayprotocol.PeerMessage{
		Kind: relayprotocol.PeerOffer, RequestDigest: s.consortium.Manifest.ID().Hash(request), Request: request, Replicas: []record.WorkerID{victim.Worker}, MayQueue: true,
	}
	if victim.TLSKey == w.publicKey {
		return
	}
	w.uploader.sendPeerMessage(victim, &offer)
	inputBytes, cost := int(request.InputBytes), s.computeCost(request)
	w.uploader.startTransfer(victim, &transfer{requestDigest: offer.RequestDigest, inputBytes: inputBytes, source: &buffer{byteCount: inputBytes}, handleStatus: func(transferStatus) {}})
	if s.drawChance(0.7) {
		w.schedule(s.drawDuration(0, 2*cost+300*time.Millisecond), func() {
			w.uploader.sendPeerMessage(victim, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerRelease, RequestDigest: offer.RequestDigest})
		})
	}
}

// replayProof answers the proof request of the worker with key, for a job that this relay no longer has.
func (w *worker) replayProof(key record.PublicKey, requestDigest record.Digest) {
	s := w.simulation
	if logged := s.checker.jobs.loggedByDigest[requestDigest]; logged != nil && s.drawLie(w.owner, lieRepeatedOffers) {
		w.uploader.sendPeerMessage(&record.Endpoint{TLSKey: key}, &relayprotocol.PeerMessage{Kind: relayprotocol.PeerProof, RequestDigest: requestDigest, Ack: logged.proofs[0].Ack})
	}
}
