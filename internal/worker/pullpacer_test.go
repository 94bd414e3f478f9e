package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPullsWithoutInputsExhaustTheBudget(t *testing.T) {
	var pacer pullPacer
	now := time.Now()
	countAllowedPulls := func() (count int) {
		for pacer.chargePull(now) {
			count++
		}
		return count
	}
	require.Equal(t, 32, countAllowedPulls())
	now = now.Add(2 * time.Second)
	require.Equal(t, 4, countAllowedPulls())
	for range 16 {
		pacer.recordInput(0)
	}
	pacer.refundPull()
	require.Equal(t, 3, countAllowedPulls())
}

func TestPullDelayFollowsTheUsualWait(t *testing.T) {
	var pacer pullPacer
	for _, step := range []struct{ waitMs, firstMs, urgentMs float64 }{{5, 150, 30}, {200, 600, 200}, {20_000, 1000, 1000}, {5, 150, 30}} {
		for range 40 {
			pacer.recordInput(time.Duration(step.waitMs) * time.Millisecond)
		}
		require.InDelta(t, step.firstMs, pacer.computeDelay(false).Seconds()*1000, 1)
		require.InDelta(t, step.urgentMs, pacer.computeDelay(true).Seconds()*1000, 1)
	}
}
