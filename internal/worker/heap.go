package worker

import "github.com/kaldmark-port/tallyport/internal/gctuning"

// LimitHeap keeps the process within inputMemoryBytes while its live heap allows, for the rest of its life.
// Otherwise garbage grows as large as the stored inputs. Those have no pointers, so frequent collections cost little.
func LimitHeap(inputMemoryBytes int64) {
	// minHeapBytes spares a worker with little input memory, whose heap is mostly pointers, frequent collections.
	const minHeapBytes = 256 << 20
	// An eighth is left for the executable, the runtime and pages that it has not yet released.
	gctuning.Budget{HeapBytes: max(uint64(inputMemoryBytes)/8*7, minHeapBytes), MinPercent: 10, MaxPercent: 100}.Start()
}
