package seat

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentKeepsTheHeapWithinItsBudget(t *testing.T) {
	for liveMiB, expected := range map[uint64]int{0: 200, 180: 200, 256: 200, 300: 150, 330: 125, 384: 100, 8192: 100} {
		require.Equal(t, expected, computeGCPercent(liveMiB<<20), "%d MiB live", liveMiB)
	}
}

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	waitForPercent := func(expected uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() == expected
		}, time.Minute, time.Millisecond)
	}
	startGCTuning()
	waitForPercent(maxGCPercent)
	retained := make([]byte, heapBudgetBytes/2) // Its pages are never touched.
	waitForPercent(minGCPercent)
	runtime.KeepAlive(retained)
	waitForPercent(maxGCPercent)
}
