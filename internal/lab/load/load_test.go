package load

import (
	"bytes"
	"context"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

// createGenerator returns a generator for real kernels, whose clients have not connected.
func createGenerator(t *testing.T, profile string, options Options) *Generator {
	var file bytes.Buffer
	_, err := workload.WriteTrace(&file, workload.Spec{Profile: profile, RatePerSecond: 100, Duration: time.Second, BusiestShare: 0.6})
	require.NoError(t, err)
	options.Trace, err = workload.ParseTrace(&file, workload.ComputeCPU)
	require.NoError(t, err)
	options.Layout = &localcluster.Layout{Manifest: testconsortium.New().Manifest, Nodes: make([]localcluster.Node, 3*record.OwnerCount)}
	options.ShardCount, options.DevicePrefix = 1, DefaultDevicePrefix
	g, err := New(options)
	require.NoError(t, err)
	t.Cleanup(g.Close)
	return g
}

func TestClientModeFollowsTheFlagAndOtherwiseTheInputSizes(t *testing.T) {
	for _, test := range []struct {
		profile   string
		options   Options
		perDevice bool
	}{
		{"port", Options{}, true},
		{"port", Options{ClientMode: ClientsGateway}, false},
		{"peak", Options{}, false},
		{"peak", Options{ClientMode: ClientsPerDevice}, true},
		{"peak", Options{UplinkMbitPerSecond: 10}, true},
	} {
		g, expectedCount := createGenerator(t, test.profile, test.options), record.OwnerCount
		if test.perDevice {
			expectedCount += len(g.Trace.Devices)
		}
		require.Len(t, g.clients, expectedCount, "%+v", test)
	}
}

func TestWarmUpHasEqualSharesAndIncludesEveryDevice(t *testing.T) {
	g := createGenerator(t, "port", Options{})
	jobs := slices.Concat(g.planWarmUpRounds()...)
	require.Zero(t, len(jobs)%record.OwnerCount)
	for index, device := range jobs {
		require.EqualValues(t, index%record.OwnerCount, device.GetIdentity().Principal.Owner)
	}
	for _, device := range g.devices {
		require.True(t, slices.Contains(jobs, device))
	}
	require.Equal(t, [][]byte{make([]byte, upload.MaxInlineBytes+1)}, listWarmUpInputs(g.Trace))
}

func TestWarmUpOnLoopbackRequiresEveryWorker(t *testing.T) {
	for address, expectedCount := range map[string]int{"127.0.0.1:7100": 14, "127.0.0.9:7100": 14, "[::1]:7100": 14, "192.0.2.1:7100": 10, "worker.example:7100": 10} {
		require.Equal(t, expectedCount, countRequiredWorkers(slices.Repeat([]localcluster.Node{{Address: address}}, 14)), address)
	}
}

func TestSenderWaitsForInputMemory(t *testing.T) {
	g := createGenerator(t, "port", Options{ClientMode: ClientsGateway})
	g.inputMemory = semaphore.NewWeighted(int64(g.Trace.Rows[0].InputBytes+g.Trace.Rows[1].InputBytes) - 1)
	require.True(t, g.reserveInputMemory(t.Context(), 0))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	require.False(t, g.reserveInputMemory(ctx, 1))
	g.observeEvent(0, &client.Event{Kind: client.EventError, Err: client.ErrClosed})
	require.True(t, g.reserveInputMemory(t.Context(), 1))
}

func TestShardMustFitTheOpenFileLimit(t *testing.T) {
	g := createGenerator(t, "port", Options{})
	deviceCount := uint64(len(g.Trace.Devices))
	require.NoError(t, g.checkOpenFileLimit(2*deviceCount))
	require.ErrorContains(t, g.checkOpenFileLimit(deviceCount), "open files")
	require.NoError(t, createGenerator(t, "peak", Options{}).checkOpenFileLimit(1))
}

func TestDirectUploadsNeedAnOpenFileForEachWorker(t *testing.T) {
	g := createGenerator(t, "port", Options{DirectUpload: true})
	deviceCount, workerCount := uint64(len(g.Trace.Devices)), uint64(len(g.Layout.ListWorkers()))
	require.NoError(t, g.checkOpenFileLimit((1+workerCount)*deviceCount))
	require.ErrorContains(t, g.checkOpenFileLimit(workerCount/2*deviceCount), "open files")
}

type failingNetwork struct {
	transport.Network
	err error
}

func (n failingNetwork) Dial(context.Context, string) (net.Conn, error) {
	return nil, &net.OpError{Op: "dial", Err: n.err}
}

func TestOnlyDialsWithoutADescriptorCountAsExhausted(t *testing.T) {
	for cause, expectedCount := range map[error]uint64{syscall.EMFILE: 1, syscall.ECONNREFUSED: 0} {
		network := sharedHost{Network: failingNetwork{err: cause}}
		_, err := network.Dial(t.Context(), "")
		require.ErrorIs(t, err, cause)
		require.Equal(t, expectedCount, network.exhaustedDialCount.Load())
		require.Equal(t, expectedCount > 0, network.checkExhaustion() != nil)
	}
}
