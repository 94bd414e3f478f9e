package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/seat/deviceapi/deviceapitest"
)

// At the seats, the deadline would run during the upload.
func TestLargeInputBypassesRelaysOnlyIfItFitsTheDeadline(t *testing.T) {
	const inputBytes, outageDuration = 1_000_000, 30 * time.Second
	t.Parallel()
	for faultName, fault := range map[string]struct {
		link   deviceapitest.Link
		faults relayFaults
	}{
		"unavailable": {faults: relayFaults{IsUnavailable: true}},
		"down":        {link: deviceapitest.Link{Down: true}},
		"paused":      {link: deviceapitest.Link{Paused: true}},
	} {
		for uplinkName, uplink := range map[string]struct {
			mbitPerSecond float64
			ackCount      int
		}{"slow": {0.256, 0}, "fast": {2, 1}} {
			t.Run(faultName+"/"+uplinkName, func(t *testing.T) {
				runWithRelays(t, func(t *testing.T, f *fixture) {
					f.client = f.newLink(uplink.mbitPerSecond, 0).newClient(client.Options{})
					devices := f.newDevices(1)
					f.runJob(devices[0], f.newJob())
					f.setRelayLinks(fault.link)
					f.setRelayFaults(fault.faults)
					jobs := f.startSizedLoad([]int{inputBytes}, outageDuration, devices...)
					require.EqualValues(t, 1+uplink.ackCount, f.client.GetStats().Acks)
					f.setRelayLinks(deviceapitest.Link{})
					f.setRelayFaults(relayFaults{})
					require.NoError(t, f.findFailedJob(jobs))
				})
			})
		}
	}
}

// A seat lists no relays while too few others are connected, but still proves what it has logged.
func TestResumedJobIsCollectedFromSeatsThatListNoRelays(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		directory := f.createDirectory()
		f.runProcess(directory)
		f.abandonJob(directory)
		require.NoError(t, f.collectResumedJob(f.copyDirectory(directory))) // The original directory never sees the ack.

		f.setRelayFaults(relayFaults{IsUnavailable: true})
		f.applyScenario(seatScenario{faults: faults{ListsNoRelays: true}}, 0, 1, 2)
		for _, seat := range f.Seats[3:] {
			f.Network.SetLink(seat.Address, deviceapitest.Link{Down: true})
		}
		_, device := f.openProcess(directory)
		handles, err := device.Resume(t.Context(), nil)
		require.NoError(t, err)
		require.Len(t, handles, 1)
		_, err = handles[0].Collect(f.newContext(time.Minute))
		require.NoError(t, err)
	})
}

// A new connection takes three round trips until its first response, which say nothing about the uplink's rate.
func TestUplinkSampleExcludesHandshakes(t *testing.T) {
	const inputBytes, outageDuration = 1_000_000, 90 * time.Second
	t.Parallel()
	for name, uplink := range map[string]struct {
		mbitPerSecond float64
		roundTrip     time.Duration
		ackCount      int
	}{
		"fast/1.5s": {10, 1500 * time.Millisecond, 1},
		"fast/2s":   {10, 2 * time.Second, 1},
		"slow/2s":   {0.256, 2 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, func(t *testing.T, f *fixture) {
				f.client = f.newLink(uplink.mbitPerSecond, uplink.roundTrip).newClient(client.Options{})
				devices := f.newDevices(1)
				f.runJob(devices[0], f.newJob())
				f.setRelayLinks(deviceapitest.Link{Down: true})
				jobs := f.startSizedLoad([]int{inputBytes}, outageDuration, devices...)
				require.EqualValues(t, 1+uplink.ackCount, f.client.GetStats().Acks)
				f.setRelayLinks(deviceapitest.Link{})
				require.NoError(t, f.findFailedJob(jobs))
			})
		})
	}
}
