package e2e

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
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

// dialCarrier returns a connection to seat 0, or the error that takes the place of its first message.
func (r *rivalRelay) dialCarrier(key ed25519.PrivateKey) (*transport.Conn, error) {
	conn, err := transport.Dial(r.ctx, transport.TCP{}, r.Manifest.Owners[0].SeatAddress, relayprotocol.SeatProtocol, key, r.Manifest.Owners[0].SeatTLSKey)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = conn.Close() })
	conn.EnableKeepalive(relayprotocol.KeepaliveInterval, testTimeout)
	require.NoError(r.t, relayprotocol.SendOwner(conn, r.id.Owner))
	_, err = relayprotocol.ReceiveFromSeat(conn)
	return conn, err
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
	_, err := r.dialCarrier(otherKey)
	require.Error(t, err, "a key that is not enrolled")

	alteredVote := payload.SignVote(r.Manifest.ID(), r.key, record.Vote{Worker: r.id})
	alteredVote.Output = []byte("altered")
	for name, delivery := range map[string]*relayprotocol.Delivery{
		"forged request":      r.newDelivery(0, 1, 1, otherKey),
		"another carrier":     r.newDelivery(2, 1, 1, r.device.Key),
		"altered vote":        {Votes: []payload.Vote{alteredVote}},
		"another owner's job": {Watches: []relayprotocol.Watch{{Tag: 1, JobID: record.JobID{Device: record.DeviceID{Name: "camera"}, Sequence: 1}}}},
	} {
		conn, err := r.dialCarrier(r.key)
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
	const floodCount, maxBurst, maxPerSecond = 160 * relayprotocol.MaxDeliveryItems, 2048, 200
	conn, err := r.dialCarrier(r.key)
	require.NoError(t, err)
	var deliveries []*relayprotocol.Delivery
	for tag := uint32(0); tag < floodCount; tag += relayprotocol.MaxDeliveryItems {
		deliveries = append(deliveries, r.newDelivery(0, tag, relayprotocol.MaxDeliveryItems, r.device.Key))
	}
	var answerCount atomic.Int64
	go func() {
		for message, err := relayprotocol.ReceiveFromSeat(conn); err == nil; message, err = relayprotocol.ReceiveFromSeat(conn) {
			if answers, isBatch := message.(*deviceprotocol.AnswerBatch); isBatch {
				answerCount.Add(int64(len(*answers)))
			}
		}
	}()
	startTime := time.Now()
	for _, delivery := range deliveries {
		require.NoError(t, relayprotocol.SendDelivery(conn, delivery))
		require.NoError(t, conn.Flush(r.ctx))
	}
	waitUntil(r.ctx, t, func() error {
		if answerCount.Load() < maxBurst/2 {
			return errors.Join(errors.New("the carrier has not proposed the flood"), relayprotocol.SendDelivery(conn, deliveries[0]))
		}
		return nil
	})
	device, _ := r.enrollDevice(0, "camera")
	r.runJob(device, 1)
	require.LessOrEqual(t, float64(answerCount.Load()), maxBurst+maxPerSecond*time.Since(startTime).Seconds())
	status, err := r.client.GetStatus(r.ctx)
	require.NoError(t, err)
	require.False(t, status.Owners[0].Throttled, "the log has penalized the carrier")
}

// discardingHandler is the upload.Handler of a node that only sends.
type discardingHandler struct{ upload.Handler }

func TestUnloggedRunsStopAtTheCredit(t *testing.T) {
	r := startRivalRelay(t)
	device, _ := r.enrollDevice(0, "camera")
	handle, err := device.Submit(r.ctx, newJob(1))
	require.NoError(t, err)
	ack, err := handle.WaitAck(r.ctx)
	require.NoError(t, err)
	_, err = handle.Collect(r.ctx)
	require.NoError(t, err)
	victim, messages := ack.Record.Replicas[0], make(chan *relayprotocol.PeerMessage, 64)
	node := upload.NewNode(upload.NodeOptions{Key: r.key, Handler: discardingHandler{}, HandleMessage: func(_ record.PublicKey, body []byte) error {
		message := new(relayprotocol.PeerMessage)
		err := codec.Decode(body, message)
		if message.Kind != relayprotocol.PeerProofRequest {
			messages <- message
		}
		return err
	}})
	defer node.Close()

	// An idle worker of one slot gives a credit of four such runs.
	input, voteCount := newJob(2).Input, 0
	for sequence := uint64(1); ; sequence++ {
		request := r.newRequest(sequence, input)
		offer := &relayprotocol.PeerMessage{
			Kind: relayprotocol.PeerOffer, RequestDigest: r.Manifest.ID().Hash(&request), Request: &request, Replicas: []record.WorkerID{victim.Worker}, MayQueue: true,
		}
		var reply *relayprotocol.PeerMessage
		for reply == nil || reply.RequestDigest != offer.RequestDigest {
			node.SendMessage(&victim, codec.Append(nil, offer))
			select {
			case reply = <-messages:
			case <-time.After(time.Second): // The victim ignores a relay until its seat has sent the fleet.
				require.NoError(t, r.ctx.Err())
			}
		}
		if reply.Verdict == relayprotocol.Declined {
			break
		}
		node.StartPush(upload.Push{Peer: &victim, RequestDigest: offer.RequestDigest, Input: upload.WrapBuffer(input)}, nil)
		for reply.Kind != relayprotocol.PeerVote {
			reply = <-messages
		}
		require.True(t, reply.Vote.Verify(r.Manifest.ID()))
		voteCount++
		require.LessOrEqual(t, voteCount, 4)
	}
	require.Equal(t, 4, voteCount)
}
