// Package gctuning lowers GOGC as the live heap grows, to keep a process within its memory. Unlike a memory limit,
// that cannot make the collector run continuously (journal/junk-floods.md).
package gctuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// percentStep keeps changes rare, since each one stops the world.
const percentStep = 10

// Budget bounds the heap at HeapBytes, as far as a GOGC between MinPercent and MaxPercent can.
type Budget struct {
	HeapBytes              uint64
	MinPercent, MaxPercent int
}

var startOnce sync.Once

// Start adjusts GOGC after each collection for the rest of the process's life, unless the environment sets it.
// Only the first call in a process has an effect.
func (b Budget) Start() {
	if os.Getenv("GOGC") == "" {
		startOnce.Do(func() { b.adjustPercent(0) })
	}
}

// computePercent returns the highest GOGC at which a heap of liveBytes stays within the budget.
func (b Budget) computePercent(liveBytes uint64) int {
	percent := int(b.HeapBytes*100/max(liveBytes, 1<<20)) - 100
	return min(max(percent-percent%percentStep, b.MinPercent), b.MaxPercent)
}

func (b Budget) adjustPercent(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	percent := b.computePercent(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	// The next collection frees this object. It holds a pointer, so it shares no allocation with another.
	runtime.AddCleanup(new(*byte), b.adjustPercent, percent)
}
