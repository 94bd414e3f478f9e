package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
)

// The log goes on signing in epoch 0, so its proofs are what a holder of the retired keys could forge.
func TestFreshDeviceTakesNoProofUnderRetiredKeysFromItsRelay(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		f.applyScenario(seatScenario{faults: faults{EpochProofs: amendManifest(retireAllSigningKeys)}}, 0, 1, 2, 3, 4, 5, 6)
		f.setRelayFaults(relayFaults{StatedEpoch: 1})
		fresh := f.newClientOf(f.CopyFoundingManifest(), f.Network)
		f.runJob(f.newDevice(fresh, 0, "camera"), f.newJob())
		require.EqualValues(t, 1, fresh.GetManifest().Epoch)
		require.Zero(t, fresh.GetStats().RelayedAcks)
	})
}

func TestRelaysThatNameAnUnprovenEpochAreBypassed(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		f.setRelayFaults(relayFaults{StatedEpoch: 7})
		require.Less(t, f.finishLoad(f.startLoad(f.newDevices(1), 1, 0))[0], time.Second)
		require.Zero(t, f.client.GetStats().RelayedAcks)
	})
}

func TestConnectedDeviceAsksTheSeatsForKernelVersionsOnlyAfterAnAmendment(t *testing.T) {
	runWithRelays(t, func(t *testing.T, f *fixture) {
		dialer := &recordingDialer{Dialer: f.Network}
		own := f.newClientOf(amendManifest(addUserKernel(1)), dialer)
		f.setRelayFaults(relayFaults{StatedEpoch: 1, HoldsRequests: true})
		f.startLoad([]*client.Device{f.newDevice(own, 0, "camera")}, 1, 2*time.Second)
		require.NoError(t, own.FetchAmendments(t.Context(), f.newUserKernelJob()))
		require.Len(t, dialer.listAddresses(), 2)

		f.applyScenario(seatScenario{faults: faults{EpochProofs: amendManifest(addUserKernel(1), addUserKernel(2))}}, 0, 1, 2, 3, 4, 5, 6)
		f.setRelayFaults(relayFaults{StatedEpoch: 2, HoldsRequests: true})
		time.Sleep(time.Millisecond)
		require.NoError(t, own.FetchAmendments(t.Context(), f.newUserKernelJob()))
		require.EqualValues(t, 2, own.GetManifest().Epoch)
	})
}
