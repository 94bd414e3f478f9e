package e2e

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/deviceprotocol"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// rivalRelay holds the keys of the only worker of owner 1, and of one of its devices.
type rivalRelay struct {
	*testCluster
	id     record.WorkerID
	key    ed25519.PrivateKey
	device client.Identity
}

func startRivalRelay(t *testing.T) *rivalRelay {
	c := startCluster(t, localcluster.Spec{WorkerCount: 7, Slots: 1})
	keys, err := c.LoadWorkerKeys(1)
	require.NoError(t, err)
	_, device := c.enrollDevice(1, "rival")
	require.NoError(t, c.Kill(c.ListNames(localcluster.RoleWorker, 1)...))
	return &rivalRelay{c, record.WorkerID{Owner: 1}, slices.Collect(maps.Values(keys))[0], device}
}

// dialCarrier returns a connection to seat 0, and its first message.
func (r *rivalRelay) dialCarrier(key ed25519.PrivateKey) (*transport.Conn, *relayprotocol.Clock, error) {
	conn, err := transport.Dial(r.ctx, transport.TCP{}, r.Manifest.Owners[0].SeatAddress, relayprotocol.SeatProtocol, key, r.Manifest.Owners[0].SeatTLSKey)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = conn.Close() })
	conn.EnableKeepalive(relayprotocol.KeepaliveInterval, testTimeout)
	require.NoError(r.t, relayprotocol.SendOwner(conn, r.id.Owner))
	message, err := relayprotocol.ReceiveFromSeat(conn)
	clock, _ := message.(*relayprotocol.Clock)
	return conn, clock, err
}

func (r *rivalRelay) newRequest(sequence uint64, input []byte) record.Request {
	return record.Request{
		JobID:  record.JobID{Device: record.DeviceID{Owner: r.id.Owner, Name: "rival"}, Sequence: sequence},
		Kernel: kernel.ColdChain, KernelVersion: kernel.Version, CostMs: 250, InputBytes: uint32(len(input)), InputDigest: sha256.Sum256(input),
	}
}

// newDelivery returns count requests that leave a gap in the device's sequence.
func (r *rivalRelay) newDelivery(carrier record.Owner, firstTag uint32, count int, deviceKey ed25519.PrivateKey) *relayprotocol.Delivery {
	id := r.Manifest.ID()
	delivery := &relayprotocol.Delivery{Batch: &payload.RelayBatch{Relay: r.id, Key: record.GetPublicKey(r.key), ExpiryMs: 1 << 50}}
	for tag := range uint32(count) {
		request := r.newRequest(uint64(firstTag+tag)+10, nil)
		signed := record.SignedRequest{Request: request, Signature: id.Sign(deviceKey, &record.Submission{RequestDigest: id.Hash(&request), EntrySeat: r.id.Owner})}
		delivery.Batch.Submissions = append(delivery.Batch.Submissions, payload.Submission{SignedRequest: signed, DeviceKey: r.device.GetPublicKey()})
		delivery.Tags = append(delivery.Tags, firstTag+tag)
	}
	delivery.Batch.SignFor(id, r.key, carrier)
	return delivery
}

func TestRivalRelayCannotHarmItsCarrier(t *testing.T) {
	r, otherKey := startRivalRelay(t), testconsortium.DeriveKey("other")
	_, _, err := r.dialCarrier(otherKey)
	require.Error(t, err, "a key that is not enrolled")

	alteredVote := payload.SignVote(r.Manifest.ID(), r.key, record.Vote{Worker: r.id})
	alteredVote.Output = []byte("altered")
	for name, delivery := range map[string]*relayprotocol.Delivery{
		"forged request":      r.newDelivery(0, 1, 1, otherKey),
		"another carrier":     r.newDelivery(2, 1, 1, r.device.Key),
		"altered vote":        {Votes: []payload.Vote{alteredVote}},
		"another owner's job": {Watches: []relayprotocol.Watch{{Tag: 1, Request: &record.Request{JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}, Kernel: "k"}}}},
	} {
		conn, _, err := r.dialCarrier(r.key)
		require.NoError(t, err)
		// A seat that is not ready drops a delivery unread.
		go func() {
			for relayprotocol.SendDelivery(conn, delivery) == nil {
				time.Sleep(100 * time.Millisecond)
			}
		}()
		for err == nil {
			var message codec.Value
			message, err = relayprotocol.ReceiveFromSeat(conn)
			_, hasAnswers := message.(*deviceprotocol.AnswerBatch)
			require.False(t, hasAnswers, name)
		}
	}

	// The log answers each request that the carrier has proposed.
	const maxBurst, maxPerSecond, burstDeliveryCount, reconnectCount = 16384, 1000, 32, 20
	var deliveries []*relayprotocol.Delivery
	for index := range uint32(burstDeliveryCount) {
		deliveries = append(deliveries, r.newDelivery(0, index*relayprotocol.MaxDeliveryItems, relayprotocol.MaxDeliveryItems, r.device.Key))
	}
	startTime, answerCount := time.Now(), 0
	// floodUntilClosed repeats burst as soon as the carrier has answered it.
	floodUntilClosed := func(burst []*relayprotocol.Delivery) {
		conn, _, err := r.dialCarrier(r.key)
		require.NoError(t, err)
		for err == nil {
			for _, delivery := range burst {
				err = errors.Join(err, relayprotocol.SendDelivery(conn, delivery))
			}
			for expectedCount := answerCount + len(burst)*relayprotocol.MaxDeliveryItems; err == nil && answerCount < expectedCount; {
				var message codec.Value
				message, err = relayprotocol.ReceiveFromSeat(conn)
				if answers, isBatch := message.(*deviceprotocol.AnswerBatch); isBatch && err == nil {
					answerCount += len(*answers)
				}
			}
			require.LessOrEqual(t, float64(answerCount), maxBurst+maxPerSecond*time.Since(startTime).Seconds())
		}
	}
	floodUntilClosed(deliveries)
	require.GreaterOrEqual(t, answerCount, maxBurst/2, "the carrier has not proposed the flood")
	for range reconnectCount { // A new connection brings no new tokens.
		floodUntilClosed(deliveries[:8])
	}
	device, _ := r.enrollDevice(0, "camera")
	r.runJob(device, 1)
	status, err := r.client.GetStatus(r.ctx)
	require.NoError(t, err)
	require.False(t, status.Owners[0].Throttled, "the log has penalized the carrier")
}

// A relay adds the lifetime of its batches to this clock, so they expire only if it is the log's.
func TestCarrierSendsTheLogClock(t *testing.T) {
	r := startRivalRelay(t)
	device, identity := r.enrollDevice(0, "camera")
	logOutcome := func(seed uint64) record.Checkpoint {
		return r.fetchJob(identity, r.runJob(device, seed).JobID, 0).Result.Certificate.Outcome.Checkpoint.Checkpoint
	}
	earlier := logOutcome(1)
	var clockMs uint64
	waitUntil(r.ctx, t, func() error {
		_, clock, err := r.dialCarrier(r.key)
		require.NoError(t, err)
		if clockMs = clock.TimeMs; clockMs < earlier.ClockMs {
			return errors.New("the seat has not applied the outcome")
		}
		return nil
	})
	require.LessOrEqual(t, clockMs, logOutcome(2).ClockMs)
}

// discardingHandler is the upload.Handler of a node that only sends.
type discardingHandler struct{ upload.Handler }

// rivalPeer is the connection of a rivalRelay to victim, an idle worker of one slot.
type rivalPeer struct {
	*rivalRelay
	victim record.Endpoint
	// ack and input are those of an ended job of the rival, which victim has run.
	ack      *record.Ack
	input    []byte
	node     *upload.Node
	messages chan *relayprotocol.PeerMessage
}

func startRivalPeer(t *testing.T) *rivalPeer {
	p := &rivalPeer{rivalRelay: startRivalRelay(t), input: newJob(1).Input, messages: make(chan *relayprotocol.PeerMessage, 64)}
	device, _ := p.enrollDevice(p.id.Owner, "camera")
	handle, err := device.Submit(p.ctx, client.Job{Kernel: kernel.ColdChain, Input: p.input, Cost: 250 * time.Millisecond})
	require.NoError(t, err)
	p.ack, err = handle.WaitAck(p.ctx)
	require.NoError(t, err)
	result, err := handle.Collect(p.ctx)
	require.NoError(t, err)
	require.Equal(t, record.StatusCertified, result.Status)
	p.victim = p.ack.Record.Replicas[slices.IndexFunc(p.ack.Record.Replicas, func(replica record.Endpoint) bool {
		return slices.ContainsFunc(result.Certificate.Votes, func(vote record.SignedVote) bool { return vote.Vote.Worker == replica.Worker })
	})]
	p.node = upload.NewNode(upload.NodeOptions{Key: p.key, Handler: discardingHandler{}, HandleMessage: func(_ record.PublicKey, body []byte) error {
		message := new(relayprotocol.PeerMessage)
		err := codec.Decode(body, message)
		p.messages <- message
		return err
	}})
	t.Cleanup(p.node.Close)
	return p
}

func (p *rivalPeer) sendMessage(message relayprotocol.PeerMessage) {
	p.node.SendMessage(&p.victim, codec.Append(nil, &message))
}

// receiveMessage returns the next message of kind, or for 0 of any kind, about requestDigest, or nil after timeout.
func (p *rivalPeer) receiveMessage(kind relayprotocol.PeerKind, requestDigest record.Digest, timeout time.Duration) *relayprotocol.PeerMessage {
	for expired := time.After(timeout); ; {
		select {
		case message := <-p.messages:
			if (kind == 0 || message.Kind == kind) && message.RequestDigest == requestDigest {
				return message
			}
		case <-expired:
			require.NoError(p.t, p.ctx.Err())
			return nil
		}
	}
}

// offerRun reports whether the victim accepts request, whose other replicas are those of otherOwners.
func (p *rivalPeer) offerRun(request *record.Request, otherOwners ...record.Owner) bool {
	offer := relayprotocol.PeerMessage{
		Kind: relayprotocol.PeerOffer, RequestDigest: p.Manifest.ID().Hash(request), Request: request, Replicas: []record.WorkerID{p.victim.Worker}, MayQueue: true,
	}
	for _, owner := range otherOwners {
		offer.Replicas = append(offer.Replicas, record.WorkerID{Owner: owner})
	}
	// The victim ignores a relay until its seat has sent the fleet.
	for {
		p.sendMessage(offer)
		if reply := p.receiveMessage(relayprotocol.PeerReply, offer.RequestDigest, time.Second); reply != nil {
			return reply.Verdict == relayprotocol.Accepted
		}
	}
}

func TestUnloggedRunsStopAtTheCredit(t *testing.T) {
	// The victim gives a credit of four such runs.
	for p, runCount := startRivalPeer(t), 0; ; runCount++ {
		request := p.newRequest(uint64(runCount)+1, p.input)
		if !p.offerRun(&request) {
			require.Equal(t, 4, runCount)
			return
		}
		require.Less(t, runCount, 4)
		digest := p.Manifest.ID().Hash(&request)
		p.node.StartPush(upload.Push{Peer: &p.victim, RequestDigest: digest, Input: upload.WrapBuffer(p.input)}, nil)
		require.True(t, p.receiveMessage(relayprotocol.PeerVote, digest, testTimeout).Vote.Verify(p.Manifest.ID()))
	}
}

func TestReplayedAckRepaysNoCredit(t *testing.T) {
	p := startRivalPeer(t)
	request, runCount := &p.ack.Record.Request, 0
	digest := p.Manifest.ID().Hash(request)
	// The victim declines until its seat has ended the logged task.
	waitUntil(p.ctx, t, func() error {
		if !p.offerRun(request) {
			return errors.New("the victim declines the first offer")
		}
		return nil
	})
	for ; p.offerRun(request); runCount++ {
		require.Less(t, runCount, 4)
		p.node.StartPush(upload.Push{Peer: &p.victim, RequestDigest: digest, Input: upload.WrapBuffer(p.input)}, nil)
		// A release before the vote would rightly repay the rest of the run.
		for awaited := []relayprotocol.PeerKind{relayprotocol.PeerProofRequest, relayprotocol.PeerVote}; len(awaited) > 0; {
			message := p.receiveMessage(0, digest, testTimeout)
			require.NotNil(t, message)
			awaited = slices.DeleteFunc(awaited, func(kind relayprotocol.PeerKind) bool { return kind == message.Kind })
		}
		p.sendMessage(relayprotocol.PeerMessage{Kind: relayprotocol.PeerProof, RequestDigest: digest, Ack: p.ack})
		p.sendMessage(relayprotocol.PeerMessage{Kind: relayprotocol.PeerRelease, RequestDigest: digest})
	}
}
