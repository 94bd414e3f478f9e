package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
)

func TestTricklingRelayIsBypassed(t *testing.T) {
	for name, jobCount := range map[string]int{"one job": 1, "jobs that share the relay": 3} {
		t.Run(name, func(t *testing.T) {
			runWithDeadline(t, func(t *testing.T, f *fixture) {
				link := f.newLink(1000, time.Millisecond)
				device := f.newDevice(link.newClient(client.Options{}), 0, "camera")
				f.finishLoad(f.startSizedLoad(repeatSizes(3, photoBytes), time.Second, device))
				link.slowAddresses.Store(f.Workers[0].Endpoint.Address, true)
				f.Log.SetPullDelay(500 * time.Millisecond)
				start := time.Now()
				f.finishLoad(f.startSizedLoad(repeatSizes(jobCount, photoBytes), 0, device))
				require.Less(t, time.Since(start), 5*time.Second)
			})
		})
	}
}

func TestTricklingRelayIsBypassedWithoutASuccessfulProbe(t *testing.T) {
	for name, test := range map[string]struct {
		mbitPerSecond float64
		probedLink    deviceapitest.Link
	}{
		"slow uplink":              {mbitPerSecond: 2},
		"probed replica is down":   {1000, deviceapitest.Link{Down: true}},
		"probed replica is silent": {1000, deviceapitest.Link{Paused: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDeadline(t, func(_ *testing.T, f *fixture) {
				link := f.newLink(test.mbitPerSecond, time.Millisecond)
				device := f.newDevice(link.newClient(client.Options{}), 0, "camera")
				f.runJob(device, f.newJobOfSize(photoBytes))
				link.slowAddresses.Store(f.Workers[0].Endpoint.Address, true)
				f.Network.SetLink(f.Workers[1].Endpoint.Address, test.probedLink)
				f.Log.SetPullDelay(500 * time.Millisecond)
				f.runJob(device, f.newJobOfSize(photoBytes))
			})
		})
	}
}

func TestUplinkThatSlowsDownIsProbedOnce(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		link := f.newLink(1000, time.Millisecond)
		process := link.newClient(client.Options{})
		device := f.newDevice(process, 0, "camera")
		f.runJob(device, f.newJobOfSize(photoBytes))
		link.setRate(2)
		for range 3 {
			f.runJob(device, f.newJobOfSize(photoBytes))
		}
		require.EqualValues(t, 5, process.GetStats().Uploads)
	})
}
