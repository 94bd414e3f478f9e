package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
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

// resumeBesideSlowLog returns an error unless a directory's 200 jobs enter a log that commits once a second within 10 s.
func (f *fixture) resumeBesideSlowLog(roundTrip time.Duration) error {
	directory := f.createDirectory()
	f.queueOffline(directory, 200, 100)
	f.applyScenario(seatScenario{link: deviceapitest.Link{Delay: roundTrip / 2}}, 0, 1, 2, 3, 4, 5, 6)
	f.Log.SetStalled(true)
	_, device := f.openProcess(directory)
	handles := f.resumeJobs(device, 200)
	for range 10 {
		time.Sleep(time.Second)
		f.Log.SetStalled(false)
		time.Sleep(15 * time.Millisecond)
		f.Log.SetStalled(true)
	}
	if sequence, _ := f.Log.GetDeviceHead(handles[0].GetJobID().Device); sequence < 200 {
		return fmt.Errorf("10 checkpoints hold only %d of 200 requests", sequence)
	}
	return nil
}

func TestBacklogOfANearbyDirectoryFillsTheCheckpointsOfASlowLog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) { require.NoError(t, f.resumeBesideSlowLog(20*time.Millisecond)) })
}

func TestBacklogOfADistantDirectoryFillsTheCheckpointsOfASlowLog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) { require.NoError(t, f.resumeBesideSlowLog(150*time.Millisecond)) })
}

func TestSmallBacklogInMemoryDoesNotFailOnASlowLink(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.runSmallBacklog(f.newDevice(f.newClientOnSlowLink(time.Second), 0, "camera")))
	})
}

// The proofs alone need about a minute of the downlink.
func TestSmallBacklogAtARelayTakesOnlyTheTimeOfItsProofs(t *testing.T) {
	for _, deviceCount := range []int{1, 40} {
		t.Run(fmt.Sprint(deviceCount), func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				f.client = f.newClientOnSlowLink(time.Second)
				jobs := f.startSizedLoad(repeatSizes(400, 100), 0, f.newDevices(deviceCount)...)
				time.Sleep(time.Minute)
				require.Less(t, slices.Max(f.finishLoad(jobs)), 80*time.Second)
				f.requireNoSeatSubmissions()
			})
		})
	}
}
