package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/carrier"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/record"
)

// This file connects relays to the product's carrier, and models the sessions of package deviceapi, for relays and clients. A seat
// has the proofs up to its ledger's height, as if the backfill took no time.

const seatRetryAfterMs = 100

// session is the carrier.Conn and the carrier.Follower of a relay, or the connection of a client.
type session struct {
	seat             *seat
	socket           *socket
	isRelay, isRival bool
	subscriptions    []*subscription
	// The carrier iterates over a map, so its frames and closes wait for flushSessions, which has a fixed order.
	frames    []carrierFrame
	isClosing bool
}

type carrierFrame struct {
	kind uint8
	body []byte
}

type subscription struct {
	deviceprotocol.Query
	// answerCount is the number of the job's proofs that the subscriber has.
	answerCount int
	hasEnded    bool
}

// The first messages of a client's connections to a seat.
type (
	sessionGreeting struct{}
	relayQuery      struct{ owner record.Owner }
)

// seatClock is the carrier.Clock of a seat.
type seatClock struct{ *program }

func (c seatClock) Now() time.Time                            { return time.UnixMilli(startWallTimeMs).Add(c.getUptime()) }
func (c seatClock) AfterFunc(delay time.Duration, run func()) { c.schedule(delay, run) }

func (t *seat) startCarrier() {
	config := carrier.Config{
		Manifest: t.consortium.Manifest, Owner: t.owner, Clock: seatClock{&t.program}, IsReady: func() bool { return t.isReady },
		Placement:     relayprotocol.PlacementSettings{ExtraReplicas: t.simulation.workload.spareCount},
		ReadScheduler: func(read func(*scheduler.Scheduler)) { read(t.executor.GetScheduler()) },
		Queue: func(owner record.Owner, batches []payload.RelayBatch, votes []payload.Vote) {
			t.mempool.QueueRelayed(owner, batches, t.repeatVotes(votes))
		},
	}
	if !t.isHonest() {
		config.Interceptor = lyingCarrier{t}
	}
	t.carrier = carrier.New(config)
	t.schedule(relay.ClockInterval, t.sendClocks)
}

func (t *seat) sendClocks() {
	t.carrier.SendClock()
	t.schedule(relay.ClockInterval, t.sendClocks)
}

// publishToRelays follows each commit.
func (t *seat) publishToRelays(result *scheduler.Result) {
	t.carrier.Publish(result)
	t.armTimer(&t.directoryTimerAt, max(t.directoryDueAt, t.getUptime()), func(now time.Duration) {
		t.directoryDueAt = now + carrier.DirectoryInterval
		t.carrier.FollowState()
	})
	for _, skip := range result.Skips {
		if skip.Author == t.owner && skip.Reason != scheduler.SkipDuplicate {
			t.notifySkip(skip)
		}
	}
}

func (t *seat) notifySkip(skip scheduler.Skip) {
	answer := deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, RetryAfterMs: max(skip.RetryAfterMs, seatRetryAfterMs)}
	switch skip.Reason {
	case scheduler.SkipGap:
		answer = deviceprotocol.Answer{Kind: deviceprotocol.AnswerGap, Sequence: skip.HeadSequence + 1}
	case scheduler.SkipUnauthorized:
		answer = deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnauthorized}
	}
	for _, open := range t.sessions {
		for _, current := range open.subscriptions {
			if current.JobID == skip.JobID && current.answerCount == 0 {
				open.sendAnswer(current, answer)
			}
		}
	}
}

func (t *seat) acceptConnection(accepted *socket, greeting any) {
	switch greeting := greeting.(type) {
	case linkGreeting:
		t.acceptWorker(accepted, greeting.worker)
	case carrierGreeting:
		t.acceptRelay(t.openSession(accepted), greeting.worker)
	case sessionGreeting:
		opened := t.openSession(accepted)
		accepted.receive = func(message any) { opened.takeQueries(message.([]deviceprotocol.Query)) }
	case relayQuery:
		var relays relayprotocol.RelayList
		for _, worker := range t.executor.GetScheduler().ListWorkers(greeting.owner) {
			if worker.IsDelegated && worker.State == payload.WorkerUp && !t.simulation.drawLie(t.owner, lieFalseDenials) {
				relays = append(relays, worker.Endpoint)
			}
		}
		if t.syncedAt != 0 {
			accepted.send(&relays)
		}
		accepted.close()
	}
}

func (t *seat) openSession(accepted *socket) *session {
	opened := &session{seat: t, socket: accepted}
	t.sessions = append(t.sessions, opened)
	return opened
}

func (t *seat) acceptRelay(opened *session, worker *workerHost) {
	link := t.carrier.OpenLink(carrierConn{opened}, worker.owner, worker.publicKey)
	if link == nil {
		opened.socket.close()
		return
	}
	opened.isRelay, opened.isRival = true, worker.owner != t.owner
	opened.socket.enableKeepalive(relayprotocol.KeepaliveInterval, relayprotocol.SilenceTimeout)
	opened.socket.handleClose = func() { t.carrier.RemoveLink(link) }
	opened.socket.receive = func(message any) {
		delivery := message.(*relayprotocol.Delivery)
		take := func() {
			if err := t.carrier.TakeDelivery(link, opened, delivery); err != nil {
				t.simulation.checker.observeInvalidDelivery(worker.owner, t.owner, err)
				opened.isClosing = true
			}
		}
		if t.isHonest() {
			take()
		} else {
			lyingCarrier{t}.InterceptDelivery(record.WorkerID{}, delivery, take)
		}
	}
}

type carrierConn struct{ *session }

func (c carrierConn) Send(kind uint8, body []byte) error {
	c.frames = append(c.frames, carrierFrame{kind, body})
	return nil
}

func (c carrierConn) Close() error {
	c.isClosing = true
	return nil
}

// flushSessions follows each event of the seat.
func (t *seat) flushSessions() {
	for _, open := range t.sessions {
		for _, sent := range open.frames {
			message, err := relayprotocol.DecodeFromSeat(sent.kind, sent.body)
			requireNoError(err)
			if update, isUpdate := message.(*relayprotocol.DirectoryUpdate); isUpdate && open.isRival && t.simulation.drawLie(t.owner, lieFalseDirectories) {
				t.falsifyDirectory(update)
			}
			open.socket.transmit(message, len(sent.body), 1)
		}
		if open.frames = nil; open.isClosing {
			open.socket.close()
		}
	}
	t.sessions = slices.DeleteFunc(t.sessions, func(open *session) bool { return open.socket.isClosed })
}

// Follow implements carrier.Follower.
func (n *session) Follow(queries []deviceprotocol.Query, _ []record.PublicKey) int {
	for _, query := range queries {
		n.subscriptions = slices.DeleteFunc(n.subscriptions, func(old *subscription) bool { return old.Tag == query.Tag })
		if query.Request != nil {
			query.JobID = query.Request.JobID
		}
		if query.Kind != deviceprotocol.QueryCancel {
			added := &subscription{Query: query, answerCount: int(min(query.AckHeight, 1))}
			n.subscriptions = append(n.subscriptions, added)
			n.sendFalseAnswer(added)
		}
	}
	n.sendProofs()
	return len(n.subscriptions)
}

// Close implements carrier.Follower.
func (*session) Close() {}

// takeQueries models package intake, but leaves the order of the requests to the log.
func (n *session) takeQueries(queries []deviceprotocol.Query) {
	t := n.seat
	n.Follow(queries, nil)
	for _, current := range n.subscriptions {
		if current.Request == nil || !slices.ContainsFunc(queries, func(query deviceprotocol.Query) bool { return query.Tag == current.Tag }) {
			continue
		}
		switch head, isEnrolled := t.executor.GetScheduler().FindDevice(current.JobID.Device); {
		case current.JobID.Sequence <= head.Sequence:
		case !t.isReady || !isEnrolled:
			n.sendAnswer(current, deviceprotocol.Answer{Kind: deviceprotocol.AnswerRefused, RetryAfterMs: seatRetryAfterMs})
		case !t.simulation.drawLie(t.owner, lieDroppedBatches):
			submission := payload.Submission{SignedRequest: record.SignedRequest{Request: *current.Request, Signature: current.Signature}, DeviceKey: head.Key}
			t.mempool.QueueSubmissions([]mempool.Submission{{Submission: submission, RequestDigest: t.consortium.Manifest.ID().Hash(current.Request)}})
		}
	}
}

// sendProofs follows each new subscription, and each growth of the ledger.
func (n *session) sendProofs() {
	for _, current := range n.subscriptions {
		logged := n.seat.simulation.checker.jobs.logged[current.JobID]
		for ; logged != nil && current.answerCount < len(logged.proofs); current.answerCount++ {
			answer := logged.proofs[current.answerCount]
			if answer.GetCheckpoint().Height > n.seat.disk.ledgerHeight {
				break
			}
			if answer.Ack != nil && answer.Ack.Record.Request != *current.Request {
				answer.Kind = deviceprotocol.AnswerConflict
			}
			n.sendAnswer(current, answer)
		}
	}
	n.subscriptions = slices.DeleteFunc(n.subscriptions, func(current *subscription) bool { return current.hasEnded })
}

func (n *session) sendAnswer(to *subscription, answer deviceprotocol.Answer) {
	if to.hasEnded {
		return
	}
	s, owner, send := n.seat.simulation, n.seat.owner, func() { n.socket.send(&deviceprotocol.AnswerBatch{answer}) }
	switch answer.Tag, to.hasEnded = to.Tag, answer.Kind.IsFinal(); {
	case s.drawLie(owner, lieWithheldAnswers):
	case s.drawLie(owner, lieLateAnswers):
		n.seat.schedule(s.drawLieDelay(), send)
	default:
		send()
	}
}

// restoreAnswers returns the answers whose tags findRequest knows. With isVerified, it returns none if one has an invalid proof.
func (s *simulation) restoreAnswers(
	answers []deviceprotocol.Answer, findRequest func(tag uint32) (*record.Request, record.Digest), isVerified bool,
) (open []deviceprotocol.Answer, areValid bool) {
	for _, answer := range answers {
		request, digest := findRequest(answer.Tag)
		if request == nil {
			continue
		}
		var err error
		switch answer.Restore(request, digest); {
		case !isVerified:
		case answer.Kind == deviceprotocol.AnswerAck:
			err = s.workload.verifier.VerifyRecord(answer.Ack.Record, &answer.Ack.Inclusion)
		case answer.Kind == deviceprotocol.AnswerExtension:
			err = s.workload.verifier.VerifyRecord(answer.Extension.Record, &answer.Extension.Inclusion)
		case answer.Kind == deviceprotocol.AnswerOutcome:
			err = s.workload.verifier.VerifyCertificate(answer.Certificate)
		}
		if open = append(open, answer); err != nil {
			return nil, false
		}
	}
	return open, true
}
