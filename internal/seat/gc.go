package seat

import (
	"sync"

	"github.com/kaldmark-port/tallyport/internal/gctuning"
)

const (
	// maxGCPercent halves the collector's CPU time. minGCPercent is Go's default.
	minGCPercent, maxGCPercent = 100, 200
	// heapBudgetBytes leaves a quarter of 1 GiB for the runtime and for pages that it has not yet released.
	heapBudgetBytes = 768 << 20
)

var (
	gcPolicy      = gctuning.Policy{MinPercent: minGCPercent, MaxPercent: maxGCPercent, PercentStep: 25, HeapBudgetBytes: heapBudgetBytes}
	startGCTuning = sync.OnceFunc(gcPolicy.Start)
)
