// Package latency computes the percentiles of the lab's reports.
package latency

import (
	"fmt"
	"slices"
	"time"
)

// Percentiles holds milliseconds. A nil value, null in JSON, falls on an operation that never
// completed, or belongs to an empty sample.
type Percentiles struct {
	P50  *float64 `json:"p50"`
	P99  *float64 `json:"p99"`
	P999 *float64 `json:"p999"`
	Max  *float64 `json:"max"`
}

// ComputePercentiles returns nearest-rank percentiles over offeredCount operations, of which those in
// completed finished and the others sort last. It sorts completed in place.
func ComputePercentiles(completed []time.Duration, offeredCount int) Percentiles {
	slices.Sort(completed)
	selectRank := func(perMille int) *float64 {
		rank := (offeredCount*perMille + 999) / 1000
		if rank == 0 || rank > len(completed) {
			return nil
		}
		return new(float64(completed[rank-1].Microseconds()) / 1000)
	}
	return Percentiles{P50: selectRank(500), P99: selectRank(990), P999: selectRank(999), Max: selectRank(1000)}
}

// String returns the percentiles on one line.
func (p Percentiles) String() string {
	format := func(value *float64) string {
		if value == nil {
			return "none"
		}
		return fmt.Sprintf("%.2f ms", *value)
	}
	return fmt.Sprintf("p50 %s, p99 %s, p99.9 %s, max %s", format(p.P50), format(p.P99), format(p.P999), format(p.Max))
}
