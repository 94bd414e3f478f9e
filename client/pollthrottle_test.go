package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollIntervalGrowsOnlyWhileIterationsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 2 * time.Millisecond
		var throttle pollThrottle
		measureSleep := func(iterationTime time.Duration) time.Duration {
			time.Sleep(iterationTime)
			startedAt := time.Now()
			require.True(t, throttle.sleep(t.Context(), interval))
			return time.Since(startedAt)
		}
		require.Equal(t, interval, measureSleep(0))
		require.Equal(t, interval, measureSleep(maxTimerError))
		require.Greater(t, measureSleep(20*time.Millisecond), 100*time.Millisecond)
		require.Equal(t, maxThrottleDelay, measureSleep(time.Hour))
		for range 30 {
			measureSleep(0)
		}
		require.Equal(t, interval, measureSleep(0))
	})
}
