package userkernel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSteadyGrowthIsCheckedRightAfterItExceedsTheLimit(t *testing.T) {
	const limitBytes = 500 << 20
	for _, bytesPerMicrosecond := range []int64{50, 1000, 8000} {
		var residentBytes int64
		var totalTime time.Duration
		checkCount := 0
		for interval := checkInterval; residentBytes <= limitBytes; checkCount++ {
			grownBytes := bytesPerMicrosecond * interval.Microseconds()
			residentBytes, totalTime = residentBytes+grownBytes, totalTime+interval
			interval = computeCheckInterval(limitBytes-residentBytes, grownBytes, interval)
		}
		require.LessOrEqual(t, residentBytes-limitBytes, bytesPerMicrosecond*time.Millisecond.Microseconds())
		require.Less(t, checkCount, int(totalTime/checkInterval)+10)
	}
	require.Equal(t, checkInterval, computeCheckInterval(0, 0, minCheckInterval), "constant memory at the limit")
	require.Equal(t, 50*time.Millisecond, computeCheckInterval(200<<20, 0, checkInterval))
	require.Equal(t, maxCheckInterval, computeCheckInterval(1<<40, 0, checkInterval))
}
