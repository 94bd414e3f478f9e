package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutcomeArrivesAlthoughAllStreamsDieSilently(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		device := f.newDevice(f.client, 0, "camera")
		// The client asks every seat in turn for an overdue outcome.
		f.Log.SetRunDelay(24 * time.Second)
		f.runJob(device, f.newJob())
		f.Log.SetRunDelay(3 * time.Second)
		tracked := f.startJob(device, f.newJob())
		f.getEntrySeat(tracked)
		time.Sleep(time.Second)

		for _, seat := range f.Seats {
			f.Network.SilenceConnections(seat.Address)
		}
		_, err := tracked.handle.Collect(f.newContext(20 * time.Second))
		require.NoError(t, err)
	})
}
