package seat

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// maxGCPercent halves the collector's CPU time. minGCPercent is Go's default: unlike a memory
	// limit, it cannot make the collector run continuously (journal/junk-floods.md).
	minGCPercent, maxGCPercent = 100, 200
	// gcPercentStep keeps changes rare, since each one stops the world.
	gcPercentStep = 25
	// heapBudgetBytes leaves a quarter of 1 GiB for the runtime and for pages that it has not yet released.
	heapBudgetBytes = 768 << 20
)

// computeGCPercent returns the highest GOGC at which a heap of liveBytes stays within heapBudgetBytes.
func computeGCPercent(liveBytes uint64) int {
	percent := int(heapBudgetBytes*100/max(liveBytes, 1<<20)) - 100
	return min(max(percent-percent%gcPercentStep, minGCPercent), maxGCPercent)
}

// startGCTuning adjusts GOGC after each collection, for the rest of the process's life.
var startGCTuning = sync.OnceFunc(func() { adjustGCPercent(0) })

func adjustGCPercent(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	// The next collection frees this object. It holds a pointer, so it shares no allocation with another.
	runtime.AddCleanup(new(*byte), adjustGCPercent, percent)
}
