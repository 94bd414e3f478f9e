package gctuning

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testBudget = Budget{HeapBytes: 768 << 20, MinPercent: 50, MaxPercent: 200}

func TestGCPercentKeepsTheHeapWithinItsBudget(t *testing.T) {
	for liveMiB, expected := range map[uint64]int{0: 200, 180: 200, 256: 200, 300: 150, 330: 130, 384: 100, 512: 50, 8192: 50} {
		require.Equal(t, expected, testBudget.computePercent(liveMiB<<20), "%d MiB live", liveMiB)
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
	t.Setenv("GOGC", "")
	testBudget.Start()
	waitForPercent(200)
	retained := make([]byte, testBudget.HeapBytes*3/4) // Its pages are never touched.
	waitForPercent(50)
	runtime.KeepAlive(retained)
	waitForPercent(200)
}
