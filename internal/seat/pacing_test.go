package seat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinimumRoundFollowsTheJobRate(t *testing.T) {
	var pacer roundPacer
	now, assignmentCount := time.Now(), uint64(0)
	for _, step := range []struct {
		jobsPerSecond uint64
		expectedMs    float64
	}{{0, 2}, {12_000, 6}, {100_000, 16}, {3000, 3}, {0, 2}} {
		var minRound time.Duration
		for range 30 {
			now, assignmentCount = now.Add(100*time.Millisecond), assignmentCount+step.jobsPerSecond/10
			minRound = pacer.computeMinRound(2*time.Millisecond, now, assignmentCount, 0)
		}
		require.InDelta(t, step.expectedMs, minRound.Seconds()*1000, 0.01)
	}
	require.InDelta(t, 2*time.Millisecond, pacer.computeMinRound(2*time.Millisecond, now.Add(time.Second), 0, 0), 1000, "after a snapshot")
}

func TestMinimumRoundFollowsTheJobDelay(t *testing.T) {
	for jobDelay, expected := range map[time.Duration]time.Duration{
		100 * time.Millisecond: 2 * time.Millisecond,
		500 * time.Millisecond: 10 * time.Millisecond,
		time.Minute:            20 * time.Millisecond,
	} {
		require.Equal(t, expected, new(roundPacer).computeMinRound(2*time.Millisecond, time.Now(), 0, jobDelay))
	}
}
