package simulator

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/worker/quota"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// This file, tasks.go and inputs.go model package worker around the product's relay.Relay, relay.Replica, slots and placement policy.
// This one has the connections. Its methods have the names of that package's.

// maxRedialDelay is that of transport.MaintainConnection.
const maxRedialDelay = 160 * time.Millisecond

// workerHost is an enrolled worker.
type workerHost struct {
	host
	name, address string
	key           ed25519.PrivateKey
	publicKey     record.PublicKey
	slotCount     int
	// process is the last one, which may have ended.
	process *worker
}

// worker is one process of a workerHost.
type worker struct {
	*workerHost
	program
	uploader uploader
	relay    *relay.Relay
	replica  *relay.Replica
	slots    *slots.Queue[*task]
	timerAt  time.Duration
	// memory is nil until claimMemory needs it.
	memory *quota.Quota

	// tasks is in the order of creation.
	tasks                []*task
	isHeartbeatScheduled bool
	// seat is nil until the link has brought a snapshot.
	seat                         *socket
	hasConnected, usesRivalSeats bool
	firstRequestAt               time.Duration
	carriers                     [record.OwnerCount]carrierConnection
}

type carrierConnection struct {
	socket *socket
	queue  []relay.SendToSeat
	// isServed is true once the seat has sent anything.
	isServed, followsDirectory bool
}

// channel is the connection of a client. digests holds its requests that lack a final answer, by tag.
type channel struct {
	socket  *socket
	digests map[uint32]record.Digest
}

// The first messages of connections.
type (
	channelGreeting struct{}
	carrierGreeting struct{ worker *workerHost }
	linkGreeting    struct{ worker *workerHost }
)

func (h *workerHost) start() {
	s := h.simulation
	policy, err := placement.New(placement.NameLoadAware, placement.Options{Seed: s.random.Uint64()})
	requireNoError(err)
	w := &worker{workerHost: h, relay: relay.New(h.owner, h.publicKey, policy, h.simulation.computeCost), slots: slots.New[*task](h.slotCount)}
	w.replica = relay.NewReplica(w.relay, w.slots, h.slotCount)
	w.uploader = uploader{program: &w.program, key: h.publicKey, peers: map[record.PublicKey]*socket{}}
	h.process, w.acceptSocket = w, w.acceptConnection
	w.startProgram(&h.host, w.performEffects)
	w.maintainSeatLink()
	if !s.isHonest(h.owner) {
		w.floodOffers()
	}
}

// dialSeat keeps a connection to seat, with a delay before each redial.
func (w *worker) dialSeat(seat record.Owner, greeting any, receive func(any), handleClose, redial func()) *socket {
	s := w.simulation
	return w.dial(s.drawSeatHost(seat), greeting, receive, func() {
		handleClose()
		w.schedule(s.drawDuration(maxRedialDelay/2, maxRedialDelay), redial)
	})
}

func (w *worker) maintainSeatLink() {
	var link *socket
	link = w.dialSeat(w.owner, linkGreeting{w.workerHost}, func(message any) {
		if w.seat = link; !w.hasConnected {
			w.maintainCarrier(w.owner)
		}
		w.applyUpdate(message.(*seatlink.Update))
	}, func() { w.seat = nil }, w.maintainSeatLink)
	link.enableKeepalive(seatlink.KeepaliveInterval, 2*seatlink.SilenceTimeout)
}

func (w *worker) maintainCarrier(seat record.Owner) {
	connection := &w.carriers[seat]
	connection.socket = w.dialSeat(seat, carrierGreeting{w.workerHost}, func(message any) { w.applySeatMessage(seat, message) }, func() {
		*connection = carrierConnection{socket: connection.socket}
		w.relay.HandleDisconnect(w.getUptime(), seat)
		w.reviewDirectory(w.getUptime())
	}, func() { w.maintainCarrier(seat) })
	connection.socket.enableKeepalive(relayprotocol.KeepaliveInterval, relayprotocol.SilenceTimeout)
}

func (w *worker) connectRivalSeats() {
	for seat := range record.Owner(record.OwnerCount) {
		if seat != w.owner && !w.usesRivalSeats {
			w.maintainCarrier(seat)
		}
	}
	w.usesRivalSeats = true
}

func (w *worker) applySeatMessage(seat record.Owner, message any) {
	w.carriers[seat].isServed = true
	w.relay.HandleDirectoryMessage(w.getUptime(), seat, message.(codec.Value))
	switch now := w.getUptime(); message := message.(type) {
	case *deviceprotocol.AnswerBatch:
		answers, areValid := w.simulation.restoreAnswers(*message, w.relay.FindRequest, seat != w.owner)
		if !areValid {
			w.simulation.checker.observeInvalidProof(seat, w.owner)
			w.carriers[seat].socket.close()
		}
		for index := range answers {
			w.relay.HandleAnswer(now, seat, &answers[index])
		}
	case *relayprotocol.PlacementSettings:
		w.relay.SetPlacement(message)
	case *relayprotocol.Clock:
		w.relay.HandleClock(now, seat, message.TimeMs)
		w.reviewDirectory(now)
	case *relayprotocol.DirectoryUpdate:
		if w.reviewDirectory(now); seat == w.owner {
			w.schedule(max(w.relay.Directory.GetOwnSeatDeadline()-now, 0), func() { w.reviewDirectory(w.getUptime()) })
		}
	case *relayprotocol.Observations:
		w.relay.HandleObservations(now, *message)
	}
}

func (w *worker) reviewDirectory(now time.Duration) {
	needsRivals := w.relay.NeedsRivals(now)
	if needsRivals && w.relay.Directory.GetSelf() != nil {
		w.connectRivalSeats()
	}
	for seat := range record.Owner(record.OwnerCount) {
		if connection := &w.carriers[seat]; seat != w.owner && connection.isServed && connection.followsDirectory != needsRivals {
			connection.followsDirectory = needsRivals
			connection.socket.send(&relayprotocol.Delivery{FollowsDirectory: &needsRivals})
		}
	}
}

// queueDelivery waits briefly, so that some batches have several jobs.
func (w *worker) queueDelivery(message relay.SendToSeat) {
	s, connection := w.simulation, &w.carriers[message.Seat]
	if !connection.socket.isOpen() || message.Submission != nil && s.drawLie(w.owner, lieUnloggedJobs) {
		return
	}
	if connection.queue = append(connection.queue, message); len(connection.queue) > 1 {
		return
	}
	w.schedule(s.drawDuration(0, 500*time.Microsecond), func() {
		// A batch is indivisible, so it must fit the run's blocks.
		const maxMessageBytes = 512
		for messages := range slices.Chunk(connection.queue, min(s.limits.PayloadBytes, maxPayloadBytes)/maxMessageBytes) {
			for _, delivery := range relay.BuildDeliveries(w.publicKey, messages) {
				if len(delivery.Votes) > 0 && s.drawLie(w.owner, lieHiddenVotes) {
					delivery.Votes = nil
				}
				if w.falsifyDelivery(delivery); delivery.Batch != nil {
					delivery.Batch.SignFor(s.consortium.Manifest.ID(), w.key, message.Seat)
				}
				connection.socket.send(delivery)
			}
		}
		connection.queue = nil
	})
}

func (w *worker) acceptConnection(accepted *socket, greeting any) {
	if peer, isPeer := greeting.(peerGreeting); isPeer {
		accepted.receive = func(message any) { w.receiveFromPeer(accepted, peer.key, message) }
		return
	}
	opened := &channel{accepted, map[uint32]record.Digest{}}
	accepted.receive = func(message any) {
		if arrived, isChunk := message.(chunk); isChunk {
			w.receiveChunk(accepted, record.PublicKey{}, opened, arrived)
		} else {
			w.handleDeviceMessage(opened, message.(*relayprotocol.DeviceMessage))
		}
	}
	accepted.handleClose = func() {
		clear(opened.digests)
		w.relay.Disconnect(w.getUptime(), opened)
	}
	accepted.send(&relayprotocol.Notice{Kind: relayprotocol.NoticeGreeting, Siblings: w.relay.Directory.ListSiblings()})
}

// handleDeviceMessage leaves the request's signature to the carrier.
func (w *worker) handleDeviceMessage(from *channel, message *relayprotocol.DeviceMessage) {
	now, subscriber := w.getUptime(), relay.Subscriber{Link: from, Tag: message.Tag}
	submission := relay.Submission{SignedRequest: message.Request, Subscriber: subscriber, IsAcked: message.Kind == relayprotocol.DeviceResubmit, IsAhead: message.IsAhead}
	switch submission.DeviceKey = w.relay.Directory.FindDeviceKey(message.Request.Request.JobID.Device); {
	case message.Kind == relayprotocol.DevicePing:
		from.socket.send(&relayprotocol.Notice{Kind: relayprotocol.NoticePong, IsBacklogMoving: w.relay.IsBacklogMoving(now)})
	case message.Kind == relayprotocol.DeviceCancel:
		delete(from.digests, message.Tag)
		w.relay.Cancel(now, subscriber)
	case message.Kind == relayprotocol.DeviceProceed:
		w.relay.Proceed(now, subscriber)
	case w.relay.Directory.GetSelf() == nil || (!w.relay.IsAvailable(now) || w.isCutOff()) && !w.relay.HasJob(w.simulation.consortium.Manifest.ID().Hash(&submission.Request)):
		from.socket.send(&relayprotocol.Notice{Kind: relayprotocol.NoticeUnavailable, Tag: message.Tag})
	case submission.DeviceKey == record.PublicKey{}:
		from.sendAnswer(deviceprotocol.Answer{Kind: deviceprotocol.AnswerUnauthorized, Tag: message.Tag})
	default:
		w.connectRivalSeats()
		digest := w.simulation.consortium.Manifest.ID().Hash(&submission.Request)
		submission.RequestDigest, from.digests[message.Tag] = digest, digest
		if w.relay.SetOwnLoad(now, w.replica.CountRuns()); w.relay.Submit(now, submission) {
			t := w.openOfferedTask(&submission.Request, digest, w.relay.Directory.GetSelf())
			if t.channel, t.keptUntil = from, 0; t.input != nil {
				w.relay.HandleInput(now, digest)
			}
		}
		w.performEffects()
		w.simulation.checker.checkAnswered(w, from)
	}
}

func (w *worker) isCutOff() bool {
	const dialTime = 250 * time.Millisecond
	w.firstRequestAt = cmp.Or(w.firstRequestAt, w.getUptime())
	return w.getUptime()-w.firstRequestAt >= dialTime && !slices.ContainsFunc(w.carriers[:], func(connection carrierConnection) bool { return connection.isServed })
}

func (c *channel) sendAnswer(answer deviceprotocol.Answer) {
	if answer.Kind.IsFinal() {
		delete(c.digests, answer.Tag)
	}
	c.socket.send(&deviceprotocol.AnswerBatch{answer})
}

func (w *worker) receiveFromPeer(from *socket, key record.PublicKey, message any) {
	switch message := message.(type) {
	case chunk:
		w.receiveChunk(from, key, nil, message)
	case receipt:
		w.relay.HandleTransfer(w.getUptime(), message.requestDigest, key, message.isVerified)
	case pull:
		w.handlePull(message.requestDigest, key)
	case *relayprotocol.PeerMessage:
		if w.isPeerMessageValid(key, message) {
			w.applyPeerMessage(key, message)
		}
	}
}

func (w *worker) isPeerMessageValid(key record.PublicKey, message *relayprotocol.PeerMessage) bool {
	s := w.simulation
	switch message.Kind {
	case relayprotocol.PeerVote:
		return w.relay.AwaitsVote(message.RequestDigest, key) && message.Vote.Verify(s.consortium.Manifest.ID())
	case relayprotocol.PeerProof:
		return w.replica.TakeProofRequest(key, message.RequestDigest) && w.verifyProof(message)
	case relayprotocol.PeerProofRequest:
		w.replayProof(key, message.RequestDigest)
	}
	return true
}

func (w *worker) verifyProof(message *relayprotocol.PeerMessage) bool {
	s := w.simulation
	if message.Ack != nil {
		return s.consortium.Manifest.ID().Hash(&message.Ack.Record.Request) == message.RequestDigest && s.workload.verifier.VerifyRecord(message.Ack.Record, &message.Ack.Inclusion) == nil
	}
	return message.Extension.Record.RequestDigest == message.RequestDigest && s.workload.verifier.VerifyRecord(message.Extension.Record, &message.Extension.Inclusion) == nil
}

func (w *worker) applyPeerMessage(key record.PublicKey, message *relayprotocol.PeerMessage) {
	switch now := w.getUptime(); message.Kind {
	case relayprotocol.PeerOffer:
		if w.relay.Directory.GetSelf() == nil && w.relay.NeedsRivals(now) {
			w.connectRivalSeats()
		}
		w.replica.HandleOffer(now, key, message, true)
	case relayprotocol.PeerRelease:
		w.replica.HandleRelease(now, key, message.RequestDigest)
	case relayprotocol.PeerProof:
		w.replica.HandleProof(now, key, message)
	default:
		w.relay.HandlePeerMessage(now, key, message)
	}
}

func (w *worker) sendToPeer(peer *record.Endpoint, message *relayprotocol.PeerMessage) {
	if t := w.findTask(message.RequestDigest); t != nil && message.Kind == relayprotocol.PeerRelease {
		t.stopFeed(peer.TLSKey)
	}
	switch {
	case peer.TLSKey == w.publicKey:
		w.applyPeerMessage(w.publicKey, message)
	case w.simulation.isHonest(w.owner):
		w.simulation.checker.observePeerMessage(w, peer, message)
		w.uploader.sendPeerMessage(peer, message)
	default:
		w.sendFalsePeerMessage(peer, message)
	}
}

func (w *worker) performEffects() {
	for effect := w.relay.TakeEffect(); effect != nil; effect = w.relay.TakeEffect() {
		switch effect := effect.(type) {
		case relay.AnswerDevice:
			effect.Link.(*channel).sendAnswer(effect.Answer)
		case relay.ReportUnavailable:
			effect.Link.(*channel).socket.send(&relayprotocol.Notice{Kind: relayprotocol.NoticeUnavailable, Tag: effect.Tag})
		case relay.SendToPeer:
			w.sendToPeer(&effect.Peer, &effect.Message)
		case relay.SendToSeat:
			if watch := effect.Watch; watch != nil {
				watch.DeviceKey = w.relay.Directory.FindDeviceKey(watch.Request.JobID.Device)
			}
			w.queueDelivery(effect)
		case relay.Feed:
			w.startFeed(w.findTask(effect.RequestDigest), effect)
		case relay.AcceptRun:
			w.acceptRun(&effect)
		case relay.DropRun:
			w.dropRun(w.findTask(effect.RequestDigest))
		case relay.ReportVote:
			if !w.simulation.drawLie(w.owner, lieHiddenVotes) {
				w.reportOutput(w.findTask(effect.RequestDigest))
			}
		case relay.EndTask:
			w.endRelayedTask(w.findTask(effect.RequestDigest), effect.MayBeLogged)
		}
	}
	w.slots.Schedule(w.getUptime(), w.startRun, w.suspendRun)
	w.armTimer(&w.timerAt, w.relay.GetNextDeadline(), w.relay.HandleDeadlines)
}
