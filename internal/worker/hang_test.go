package worker

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/config"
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
