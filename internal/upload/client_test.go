package upload_test

import (
	"context"
	"crypto/sha256"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// receiver is a Node that takes any input whose SHA-256 is the request digest.
type receiver struct {
	*upload.Node
	record.Endpoint
	network       *workertest.Network
	receivedBytes atomic.Uint64
	storedCount   atomic.Int64
	brokenCount   atomic.Int64
}

func startReceiver(tb testing.TB, name string) *receiver {
	r, key := &receiver{network: workertest.NewNetwork(tb)}, testconsortium.DeriveKey(name)
	r.Node = upload.NewNode(upload.NodeOptions{ClientOptions: upload.ClientOptions{Network: workertest.GetNetwork(tb)}, Key: key, Handler: r, ReceivedBytes: &r.receivedBytes})
	listener, err := r.network.Listen("127.0.0.1:0")
	require.NoError(tb, err)
	r.Endpoint = record.Endpoint{Address: listener.Addr().String(), TLSKey: record.GetPublicKey(key)}
	server := transport.NewServer(key)
	r.Register(server)
	workertest.ServeListener(tb, server, listener)
	tb.Cleanup(r.Close)
	return r
}

func (r *receiver) HandleOffer(offer *upload.Offer) {
	if offer.Inline != nil {
		r.HandleInput(offer, nil)
	} else {
		offer.Accept(upload.NewBuffer(offer.InputBytes))
	}
}

func (r *receiver) HandleInput(offer *upload.Offer, err error) {
	switch {
	case err != nil:
		r.brokenCount.Add(1)
	case offer.InputDigest != offer.RequestDigest:
		offer.Finish(upload.ErrMismatch)
	default:
		r.storedCount.Add(1)
		offer.Finish(nil)
	}
}

func (*receiver) HandlePull(record.Digest, record.PublicKey) error { return upload.ErrNoInput }

func (r *receiver) newRequest(inputBytes int) upload.Request {
	input := workertest.GenerateInput(inputBytes)
	return upload.Request{Worker: r.Endpoint, RequestDigest: sha256.Sum256(input), Input: input}
}

func newClient(t *testing.T, network transport.Network, stallTimeout time.Duration) *upload.Client {
	client := upload.NewClient(upload.ClientOptions{Network: network, StallTimeout: stallTimeout})
	t.Cleanup(client.Close)
	return client
}

func TestConcurrentUploadsShareTwoConnections(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		r, client := startReceiver(t, "worker"), newClient(t, workertest.GetNetwork(t), workertest.Timeout)
		var group errgroup.Group
		totalBytes := 0
		for index := range 200 {
			request := r.newRequest(index * index * 10)
			totalBytes += len(request.Input)
			group.Go(func() error { return client.Upload(t.Context(), request) })
		}
		require.NoError(t, group.Wait())
		require.EqualValues(t, 200, r.storedCount.Load())
		require.EqualValues(t, totalBytes, r.receivedBytes.Load())
		require.Equal(t, 2, r.GetConnectionCount())
	})
}

func TestDeadWorkerAndWrongKeyAreUnreachable(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		r, client := startReceiver(t, "worker"), newClient(t, workertest.GetNetwork(t), workertest.Timeout)
		request := r.newRequest(100)
		request.Worker.TLSKey[0]++
		err := client.Upload(t.Context(), request)
		require.ErrorIs(t, err, upload.ErrUnreachable)
		require.ErrorIs(t, err, transport.ErrWrongKey)

		require.NoError(t, client.Upload(t.Context(), r.newRequest(100)))
		r.Close()
		require.ErrorIs(t, client.Upload(t.Context(), r.newRequest(100)), upload.ErrUnreachable)
	})
}

func TestSilentWorkerStallsAndRecovers(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		r, client := startReceiver(t, "worker"), newClient(t, workertest.GetNetwork(t), 0)
		waitUntilUploaded := func() {
			workertest.WaitUntil(t, "upload succeeds", func() bool { return client.Upload(t.Context(), r.newRequest(100)) == nil })
		}
		waitUntilUploaded()
		r.network.PauseAfter(0)
		// The first fails on the open connection, and the others in the handshakes of new ones.
		for _, inputBytes := range []int{100, 100, 100, 100_000} {
			require.ErrorIs(t, client.Upload(t.Context(), r.newRequest(inputBytes)), upload.ErrStalled)
		}
		r.network.Resume()
		waitUntilUploaded()
	})
}

func TestStolenKeyAtSilentAddressDelaysNothing(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		r, client := startReceiver(t, "worker"), newClient(t, workertest.GetNetwork(t), 10*workertest.Timeout)
		misdirected := r.newRequest(100)
		misdirected.Worker.Address = workertest.Listen(t).Addr().String()
		result := make(chan error, 1)
		client.Start(misdirected, func(err error) { result <- err })
		require.NoError(t, client.Upload(t.Context(), r.newRequest(100)))
		require.Empty(t, result)
		client.Close()
		require.ErrorIs(t, <-result, upload.ErrClosed)
		require.ErrorIs(t, client.Upload(t.Context(), r.newRequest(100)), upload.ErrClosed)
	})
}

func TestCancelReachesReceiver(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		network := workertest.NewNetwork(t)
		r, client := startReceiver(t, "worker"), newClient(t, network, workertest.Timeout)
		network.PauseAfter(1 << 20)
		ctx, cancel := context.WithCancel(t.Context())
		request := r.newRequest(4 << 20)
		request.Progress = func(receivedBytes int) {
			if receivedBytes > 0 {
				cancel()
			}
		}
		require.ErrorIs(t, client.Upload(ctx, request), context.Canceled)
		network.Resume()
		require.NoError(t, client.Upload(t.Context(), r.newRequest(1<<20)))
		require.EqualValues(t, 1, r.brokenCount.Load())
		require.Equal(t, 1, r.GetConnectionCount())
	})
}

func TestIdleStreamDelaysNoOtherAndWorkersShareConnections(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		left, right := startReceiver(t, "left"), startReceiver(t, "right")
		left.StartPush(upload.Push{Peer: &right.Endpoint, RequestDigest: record.Digest{}, Input: upload.NewBuffer(1 << 20)}, func(error) {})
		workertest.WaitUntil(t, "connection is open", func() bool { return right.GetConnectionCount() == 1 })
		for _, pair := range [][2]*receiver{{left, right}, {right, left}} {
			request, result := pair[1].newRequest(2<<20), make(chan error, 1)
			pair[0].StartPush(upload.Push{Peer: &request.Worker, RequestDigest: request.RequestDigest, Input: upload.WrapBuffer(request.Input)}, func(err error) { result <- err })
			require.NoError(t, <-result)
			require.EqualValues(t, 1, pair[1].storedCount.Load())
		}
		require.Equal(t, 1, left.GetConnectionCount())
	})
}
