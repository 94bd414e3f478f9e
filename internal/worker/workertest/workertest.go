// Package workertest runs workers inside a test process, with real TLS.
package workertest

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Timeout bounds every wait for something that must happen.
const Timeout = 20 * time.Second

// WaitUntil polls condition, and fails the test after Timeout.
func WaitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	require.Eventually(tb, condition, Timeout, 2*time.Millisecond, description)
}

// Listen returns a loopback listener that closes when the test ends.
func Listen(tb testing.TB) net.Listener {
	listener, err := GetNetwork(tb).Listen("127.0.0.1:0")
	require.NoError(tb, err)
	tb.Cleanup(func() { _ = listener.Close() })
	return listener
}

// Serve runs server until the test ends, and returns its address.
func Serve(tb testing.TB, server *transport.Server) string {
	listener := Listen(tb)
	ServeListener(tb, server, listener)
	return listener.Addr().String()
}

// ServeListener runs server on listener until the test ends.
func ServeListener(tb testing.TB, server *transport.Server, listener net.Listener) {
	stopped := make(chan error)
	go func() { stopped <- server.Serve(tb.Context(), listener) }()
	tb.Cleanup(func() { require.NoError(tb, <-stopped) })
}

// GenerateInput returns inputBytes random bytes.
func GenerateInput(inputBytes int) []byte {
	input := make([]byte, inputBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, rand.Uint64()))).Read(input) // It never fails.
	return input
}

// RunnerFunc adapts a function to kernel.Runner.
type RunnerFunc func(context.Context, kernel.Job) ([]byte, error)

// Run calls f.
func (f RunnerFunc) Run(ctx context.Context, job kernel.Job) ([]byte, error) { return f(ctx, job) }

// HashInput is the default kernel. Its output is the input's SHA-256.
func HashInput(_ context.Context, job kernel.Job) ([]byte, error) {
	digest := sha256.Sum256(job.Input)
	return digest[:], nil
}

// Worker is a worker that a test configures and then starts.
type Worker struct {
	record.Endpoint
	Config  config.Worker
	Options worker.Options
	// Network is the worker's Options.Network.
	Network *Network

	abort   chan struct{}
	drain   context.CancelFunc
	stopped chan struct{}
}

// DeriveWorkerKey returns the TLS key of the worker with id.
func DeriveWorkerKey(id record.WorkerID) ed25519.PrivateKey {
	return testconsortium.DeriveKey(fmt.Sprint("worker ", id))
}

// NewWorker returns a worker with a bound port, which does not yet run.
func NewWorker(tb testing.TB, m *manifest.Manifest, id record.WorkerID, seatAddress string) *Worker {
	key, network := DeriveWorkerKey(id), &Network{inner: GetNetwork(tb), listener: Listen(tb)}
	address := network.listener.Addr().String()
	return &Worker{
		Endpoint: record.Endpoint{Worker: id, Address: address, TLSKey: record.GetPublicKey(key)},
		Config: config.Worker{
			Manifest: m, Owner: id.Owner, Name: fmt.Sprint("w", id.Index), Key: key,
			AdvertisedAddress: address, ListenAddress: address, SeatAddress: seatAddress,
			Slots: 4, InputMemoryBytes: 256 << 20,
		},
		Options: worker.Options{Runner: RunnerFunc(HashInput), Network: network},
		Network: network,
	}
}

// Start runs the worker until Kill, Drain or the end of the test. A stopped worker can start again.
func (w *Worker) Start(tb testing.TB) {
	var ctx context.Context
	ctx, w.drain = context.WithCancel(context.Background())
	w.abort, w.stopped = make(chan struct{}), make(chan struct{})
	w.Options.Abort, w.Options.Counters = w.abort, new(worker.Counters)
	go func() {
		defer close(w.stopped)
		if err := worker.Run(ctx, &w.Config, w.Options); err != nil {
			tb.Errorf("worker %v: %v", w.Worker, err)
		}
	}()
	tb.Cleanup(w.Kill)
}

// Kill stops the worker without draining.
func (w *Worker) Kill() {
	select {
	case <-w.stopped:
	default:
		close(w.abort)
		<-w.stopped
	}
	w.drain()
}

// Drain begins the drain, and returns a channel that is closed when the worker has stopped.
func (w *Worker) Drain() <-chan struct{} {
	w.drain()
	return w.stopped
}

// GetStats returns the statistics since the last Start.
func (w *Worker) GetStats() worker.Stats { return w.Options.Counters.GetStats() }
