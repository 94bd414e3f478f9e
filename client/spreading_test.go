package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// limitedPaths gives each connection a rate of its own.
type limitedPaths struct {
	f             *fixture
	mbitPerSecond float64
}

func (p limitedPaths) Dial(ctx context.Context, address string) (net.Conn, error) {
	return p.f.newLink(p.mbitPerSecond, 2*time.Millisecond).Dial(ctx, address)
}

func TestBusyDeviceExceedsTheRateOfOnePathInOrder(t *testing.T) {
	const jobCount, inputBytes, interval = 60, 400_000, 20 * time.Millisecond
	runWithRelays(t, func(t *testing.T, f *fixture) {
		f.client = f.newClientOf(f.Manifest, limitedPaths{f, 80})
		device := f.newDevices(1)[0]
		f.runJob(device, f.newJobOfSize(inputBytes))
		startedAt := time.Now()
		f.finishLoad(f.startSizedLoad(repeatSizes(jobCount, inputBytes), interval, device))
		require.Less(t, time.Since(startedAt), jobCount*interval*5/4, "one path would take twice the load's duration")
		receivedBytes, channelCount := f.sumRelayCounts()
		require.Equal(t, (1+jobCount)*inputBytes, receivedBytes)
		require.Equal(t, len(f.relays), channelCount)
		f.requireNoSeatSubmissions()

		time.Sleep(time.Minute)
		openCount := 0
		for _, relay := range f.relays {
			openCount += int(relay.OpenChannelCount.Load())
		}
		require.Equal(t, 1, openCount)
	})
}
