package sender

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// checkRelayUseAfterInterruptions breaks the connection to a healthy relay interruptionCount times during an upload at 128 kbit/s.
// A seat answers a discovery after each interruption. It returns an error if the job goes to the seats.
func checkRelayUseAfterInterruptions(t *testing.T, interruptionCount int) error {
	const inputBytes, bytesPerSecond = 600_000, 16_000
	s, d, j, now := New(1), new(Device), &Job{InputBytes: inputBytes}, time.Second
	relays := []record.Endpoint{{Address: "relay"}}
	s.RestoreRelays(relays, 0)
	s.Submit(now, d, j)
	s.HandlePong(now, j.link)
	now += time.Second
	require.True(t, s.HandleProgress(now, j, bytesPerSecond))
	for index := range interruptionCount {
		now += time.Second
		for s.askedAt == 0 { // The connection breaks, and each redial fails.
			require.NotNil(t, j.link)
			s.HandleClose(now, j.link, false)
		}
		now += 100 * time.Millisecond
		s.HandleDiscovery(now, relays, true)
		if slices.Contains(s.effects, Effect(UseSeats{d})) {
			return fmt.Errorf("after %d interruptions, the job goes to the seats with an input that needs %d s", index+1, inputBytes/bytesPerSecond)
		}
		require.NotNil(t, j.link, "the job has no relay after interruption %d", index+1)
	}
	return nil
}

// A seat would start the deadline of 25 s before the upload.
func TestInterruptedSlowUploadStaysAtItsRelay(t *testing.T) {
	require.NoError(t, checkRelayUseAfterInterruptions(t, 1))
	require.NoError(t, checkRelayUseAfterInterruptions(t, 2))
}
