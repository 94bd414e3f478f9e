package worker

import (
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// This test runs in real time, since fake time stops while a goroutine waits for a mutex.
func TestHungWorkerIsUnhealthyAndSilent(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	network := testnetwork.New()
	w := newWorker(&config.Worker{Manifest: testconsortium.New().Manifest, Key: testconsortium.DeriveKey("worker"), Slots: 1, InputMemoryBytes: 1 << 26}, Options{Network: network})
	defer w.stop()
	handler := w.newMetricsHandler()
	getHealthCode := func() int {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/healthz", nil))
		return response.Code
	}
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = w.server.Serve(t.Context(), listener) }()
	channel, err := upload.DialChannel(t.Context(), network, &record.Endpoint{Address: listener.Addr().String(), TLSKey: w.publicKey})
	require.NoError(t, err)
	defer channel.Close()
	_, err = channel.Receive() // The greeting.
	require.NoError(t, err)
	go func() {
		for err := error(nil); err == nil; {
			_, err = channel.Receive()
		}
	}()

	w.mutex.Lock()
	unlock := sync.OnceFunc(w.mutex.Unlock)
	defer unlock()
	channel.AddMessage(codec.Append(nil, &relayprotocol.DeviceMessage{Kind: relayprotocol.DevicePing}))
	_, err = channel.Write()
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		readCount := channel.GetReadCount()
		time.Sleep(hangTimeout)
		return channel.GetReadCount() == readCount
	}, timeout, time.Millisecond, "the device goes on hearing from the worker")
	require.Equal(t, http.StatusServiceUnavailable, getHealthCode())

	unlock()
	require.Eventually(t, func() bool { return getHealthCode() == http.StatusOK }, timeout, time.Millisecond)
}

func TestHungWorkerExitsAfterItsSignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startTime := time.Now()
		require.ErrorContains(t, runWithExitTimeout(ctx, func() error {
			<-t.Context().Done()
			return nil
		}), "has not stopped")
		require.Equal(t, time.Hour+exitTimeout, time.Since(startTime))
	})
}

func TestExitTimeoutExcludesTheKeptInputs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorker(&config.Worker{Manifest: testconsortium.New().Manifest, Key: testconsortium.DeriveKey("worker"), Slots: 1, InputMemoryBytes: 1 << 26}, Options{
			Network: testnetwork.New(),
			// This stands for a drain that takes all its time.
			SelfTest: func() error { time.Sleep(drainTimeout); return io.EOF },
		})
		writeAt := time.Now().Add(exitTimeout + 5*time.Second)
		slowDisk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { time.Sleep(time.Until(writeAt)); return nil }))
		w.history.inputs = keptinput.New(slowDisk, config.KeptInputs{Directory: "inputs", Retention: config.Duration{Duration: time.Hour}, MaxMiB: 8}, w.Logger)
		w.history.inputs.Keep(sha256.Sum256([]byte("photo")), []byte("photo"), func() {})
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		assert.ErrorIs(t, w.run(ctx), io.EOF)
		assert.EqualValues(t, 1, w.history.inputs.GetStats().KeptCount)
		time.Sleep(time.Minute)
	})
}

func TestRunTimeExcludesAPauseOfTheWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepTime = 2 * time.Second
		w := newWorker(&config.Worker{Manifest: testconsortium.New().Manifest, Key: testconsortium.DeriveKey("worker"), Slots: 1, InputMemoryBytes: 1 << 26}, Options{
			Network: testnetwork.New(),
			Runner:  sleepingRunner(2 * stepTime),
		})
		defer w.stop()
		w.mutex.Lock()
		running := w.addTaskLocked(record.Digest{}, 0)
		running.Request, running.Runs, running.input = new(record.Request), true, upload.WrapBuffer(nil)
		w.queueRunLocked(running)
		delete(w.tasks, running.RequestDigest) // A run may outlast its task.
		w.mutex.Unlock()

		time.Sleep(stepTime)
		w.mutex.Lock()
		w.startedAt = w.startedAt.Add(-time.Minute) // The uptime passes without a timer, as in a pause.
		w.mutex.Unlock()
		w.runGroup.Wait()
		require.InDelta(t, 2*stepTime, running.runTime, float64(stepTime/10))
	})
}

type sleepingRunner time.Duration

func (duration sleepingRunner) Run(context.Context, kernel.Job) ([]byte, error) {
	time.Sleep(time.Duration(duration))
	return nil, nil
}
