package histogram

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAgainstSortedDurations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h Histogram
		var durations []time.Duration
		for _, units := range rapid.SliceOfN(rapid.Int64Range(0, 1<<18-1), 1, 200).Draw(t, "units") {
			duration := time.Duration(units)*resolution + time.Duration(rapid.IntRange(0, 1).Draw(t, "nanoseconds"))
			h.Observe(duration)
			durations = append(durations, duration)
		}
		slices.Sort(durations)
		for boundSeconds, count := range h.ComputeCumulativeCounts() {
			expectedCount, _ := slices.BinarySearch(durations, time.Duration(math.Round(boundSeconds*1e9))+1)
			require.EqualValues(t, expectedCount, count, "bound %g s", boundSeconds)
		}
		for _, quantile := range []float64{0.5, 0.99, 1} {
			expected := durations[int(math.Ceil(quantile*float64(len(durations))))-1]
			actual, found := h.EstimateQuantile(quantile)
			require.True(t, found)
			require.InDelta(t, float64(expected), float64(actual), float64(max(expected/4, resolution)))
		}
	})
}

func TestExtremeDurations(t *testing.T) {
	var h Histogram
	_, found := h.EstimateQuantile(0.5)
	require.False(t, found)
	h.Observe(math.MinInt64)
	h.Observe(math.MaxInt64)
	counts := h.ComputeCumulativeCounts()
	require.Equal(t, []uint64{1, 1, 2}, []uint64{counts[0.001], counts[65.536], h.GetCount()})
	maximum, _ := h.EstimateQuantile(1)
	require.Equal(t, 65536*time.Millisecond, maximum)
}

func TestSubtract(t *testing.T) {
	var h Histogram
	h.Observe(time.Second)
	earlier := h
	h.Observe(time.Millisecond)
	difference, valid := h.Subtract(&earlier)
	require.True(t, valid)
	require.EqualValues(t, 1, difference.GetCount())
	require.InDelta(t, 0.001, difference.GetSumSeconds(), 1e-9)
	_, valid = earlier.Subtract(&h)
	require.False(t, valid)
}

func BenchmarkObserve(b *testing.B) {
	var h Histogram
	for duration := time.Duration(0); b.Loop(); duration += 7919 * time.Microsecond {
		h.Observe(duration & (1<<31 - 1))
	}
}
