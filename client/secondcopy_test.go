package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

// Without a relay, a further copy starts after each 8 s, and takes its part of the uplink from the first.
func TestUploadWithoutARelayThatFitsTheDeadlineIsCertified(t *testing.T) {
	runWithDeadline(t, func(t *testing.T, f *fixture) {
		const bytesPerSecond = 125_000
		f.client = f.newLink(1, 0).newClient(client.Options{})
		f.Log.RemoveRelays()
		f.Log.SetPullDelay(100 * time.Millisecond)
		devices := f.newDevices(1)
		require.NoError(t, f.findFailedJob(f.startSizedLoad([]int{7 * bytesPerSecond}, 0, devices...)))
		knownbug.ExpectFailure(t, "N48-4", f.findFailedJob(f.startSizedLoad([]int{20 * bytesPerSecond}, 0, devices...)))
	})
}
