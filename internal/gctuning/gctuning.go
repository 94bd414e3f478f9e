// Package gctuning trades memory for the collector's CPU time while the heap is small.
package gctuning

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Policy chooses GOGC. Unlike a memory limit, it cannot make the collector run continuously (journal/junk-floods.md).
type Policy struct {
	MinPercent, MaxPercent int
	// PercentStep keeps changes rare, since each one stops the world.
	PercentStep     int
	HeapBudgetBytes uint64
}

// ComputePercent returns the highest GOGC at which a heap of liveBytes stays within HeapBudgetBytes.
func (p Policy) ComputePercent(liveBytes uint64) int {
	percent := int(p.HeapBudgetBytes*100/max(liveBytes, 1<<20)) - 100
	return min(max(percent-percent%p.PercentStep, p.MinPercent), p.MaxPercent)
}

// Start adjusts GOGC after each collection, for the rest of the process's life. Call it once in a process.
func (p Policy) Start() { p.adjustPercent(0) }

func (p Policy) adjustPercent(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	percent := p.ComputePercent(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	// The next collection frees this object. It holds a pointer, so it shares no allocation with another.
	runtime.AddCleanup(new(*byte), p.adjustPercent, percent)
}
