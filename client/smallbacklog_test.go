package client_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

// newClientOnSlowLink returns a client that sends and receives 128 kbit/s.
func (f *fixture) newClientOnSlowLink(roundTrip time.Duration) *client.Client {
	link, downlink := f.newLink(0.128, roundTrip), rate.NewLimiter(16_000, linkPacketBytes)
	return f.newClientOf(f.Manifest, dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := link.Dial(ctx, address)
		return downlinkSocket{socket, downlink, f.t.Context()}, err
	}))
}

// runSmallBacklog starts 400 small jobs at once, and returns an error unless all are certified in 10 minutes.
func (f *fixture) runSmallBacklog(device *client.Device) error {
	jobs := make([]*trackedJob, 400)
	for index := range jobs {
		jobs[index] = f.startJob(device, f.newJobOfSize(100))
	}
	ctx, failedCount := f.newContext(10*time.Minute), 0
	for _, tracked := range jobs {
		if result, err := tracked.handle.Collect(ctx); err != nil || result.Status != record.StatusCertified {
			failedCount++
		}
	}
	if failedCount > 0 {
		return fmt.Errorf("%d of %d jobs are not certified", failedCount, len(jobs))
	}
	return nil
}

func TestSmallBacklogOfADirectoryDoesNotFailOnASlowLink(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		device, err := f.newClientOnSlowLink(time.Second).OpenDevice(t.Context(), directory)
		require.NoError(t, err)
		require.NoError(t, f.runSmallBacklog(device))
	})
}

func TestSmallBacklogInMemoryDoesNotFailOnASlowLink(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		knownbug.ExpectFailure(t, "N37-4", f.runSmallBacklog(f.newDevice(f.newClientOnSlowLink(time.Second), 0, "camera")))
	})
}
