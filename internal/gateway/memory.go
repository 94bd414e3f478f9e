package gateway

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"

	"github.com/kaldmark-port/tallyport/internal/config"
)

const (
	// otherMemoryMiB, the default input memory, the database's cache and the executable together take under 1 GiB.
	otherMemoryMiB = 608
	// gcPercent applies far below the limit.
	gcPercent = 200
)

// LimitMemory keeps the process near its budget for the rest of its life, unless GOGC or GOMEMLIMIT is set. Call it once.
func LimitMemory(settings *config.Gateway) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(gcPercent)
		adjustMemoryLimit((uint64(settings.InputMemoryMiB) + otherMemoryMiB) << 20)
	}
}

// adjustMemoryLimit runs after each collection. It stays a quarter above the memory in use, since the collector would
// otherwise run continuously once the connections alone exceed the budget.
func adjustMemoryLimit(budgetBytes uint64) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	runtimemetrics.Read(samples)
	debug.SetMemoryLimit(int64(max(budgetBytes, (samples[0].Value.Uint64()+samples[1].Value.Uint64())/4*5)))
	// The next collection frees this object. It holds a pointer, so it shares no allocation with another.
	runtime.AddCleanup(new(*byte), adjustMemoryLimit, budgetBytes)
}
