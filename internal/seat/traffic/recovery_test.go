package traffic_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

func TestSlowLinkRecoversWhileTheOthersAreAlwaysDueAProbe(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.probeDurations[1] = 10 * healthyProbe
		f.runFor(time.Second)
		require.Equal(t, seatlink.LinkSlow, f.GetLinkStatus(1).State)
		for index, incomingBytes := range []uint64{30 * inputBytes, 0, 30 * inputBytes} {
			f.ApplyReport(uint16(index), &seatlink.Traffic{IncomingBytes: incomingBytes})
		}
		f.runFor(time.Second)
		f.probeDurations[1] = healthyProbe
		f.runFor(2 * time.Second)
		require.Equal(t, seatlink.LinkHealthy, f.GetLinkStatus(1).State)
	})
}
