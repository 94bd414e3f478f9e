package precisetimer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlignedDelayEndsAtAMultipleOfTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 250 * time.Millisecond
		require.Equal(t, interval, ComputeAlignedDelay(interval))
		time.Sleep(1300 * time.Millisecond)
		require.Equal(t, 200*time.Millisecond, ComputeAlignedDelay(interval))
	})
}
