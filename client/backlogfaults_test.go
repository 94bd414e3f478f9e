package client_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/lab/uplink"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

func TestRelayCrashFailsNoJobOfABacklog(t *testing.T) {
	for _, crashTime := range []time.Duration{7 * time.Second, 10 * time.Second, 11 * time.Second, 11800 * time.Millisecond} {
		t.Run(crashTime.String(), func(t *testing.T) {
			runWithRelays(t, func(_ *testing.T, f *fixture) {
				f.client = f.newLink(2, 0).newClient(client.Options{})
				jobs := f.startSizedLoad(repeatSizes(4, 1_500_000), 0, f.newDevices(1)...)
				time.Sleep(crashTime)
				f.Network.SetLink(f.findBusiestRelay().Endpoint.Address, deviceapitest.Link{Down: true})
				f.finishLoad(jobs)
			})
		})
	}
}

func TestBacklogSurvivesASlowdownOfAFastUplink(t *testing.T) {
	for _, mbitPerSecond := range []float64{40, 100} {
		t.Run(fmt.Sprint(mbitPerSecond), func(t *testing.T) {
			runWithRelays(t, func(_ *testing.T, f *fixture) {
				f.finishLoad(f.startBacklogBeforeSlowdown(mbitPerSecond, 2))
			})
		})
	}
}

func (f *fixture) startBacklogBeforeSlowdown(mbitPerSecond, slowMbitPerSecond float64) []*trackedJob {
	link := f.newLink(mbitPerSecond, 20*time.Millisecond)
	jobs := f.startSizedLoad(repeatSizes(18, photoBytes), 0, f.newDevice(link.newClient(client.Options{}), 0, "camera"))
	f.finishLoad(jobs[:3])
	link.setRate(slowMbitPerSecond)
	return jobs
}

// Each client releases its one input, and together they need 32 s of the link.
func TestManyClientsOnOneLinkFailNoAcceptedJob(t *testing.T) {
	runWithRelays(t, func(_ *testing.T, f *fixture) {
		link := f.newLink(2, 0)
		var jobs []*trackedJob
		for index := range 10 {
			jobs = append(jobs, f.startSizedLoad([]int{800_000}, 100*time.Millisecond, f.newDevice(link.newClient(client.Options{}), 0, fmt.Sprint("camera-", index)))...)
		}
		f.finishLoad(jobs)
	})
}

// The released inputs need over 30 s of the slowed link.
func TestBacklogSurvivesAHundredfoldSlowdown(t *testing.T) {
	runWithRelays(t, func(_ *testing.T, f *fixture) {
		f.finishLoad(f.startBacklogBeforeSlowdown(100, 1))
	})
}

func (f *fixture) findFailedJob(jobs []*trackedJob) error {
	for index, tracked := range jobs {
		result, err := tracked.handle.Collect(f.newContext(time.Minute))
		require.NoError(f.t, err)
		if result.Status != record.StatusCertified {
			return fmt.Errorf("accepted job %d ended as %s", index, result.Status)
		}
	}
	return nil
}

// dialerNetwork is a Network whose outgoing connections use dialer.
type dialerNetwork struct {
	transport.Network
	dialer client.Dialer
}

func (n dialerNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.dialer.Dial(ctx, address)
}

func TestInputCrossesALongRoundTripOnce(t *testing.T) {
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 2 * time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runWithRelaysOf(t, cameraPrincipal.Owner, func(t *testing.T, f *fixture) {
				const inputBytes = 250_000
				link := uplink.New(dialerNetwork{f.Network, f.newLink(1000, roundTrip)}, 2)
				process := f.newClientOf(f.Manifest, link)
				defer process.Close()
				device, err := process.OpenDevice(t.Context(), f.createDirectory())
				require.NoError(t, err)
				f.runJob(device, f.newJobOfSize(inputBytes))
				sentBytes, _ := link.GetByteCounts()
				require.Greater(t, int(sentBytes), inputBytes)
				require.Less(t, int(sentBytes), inputBytes+240_000)
				require.EqualValues(t, 1, process.GetStats().Uploads)
			})
		})
	}
}
