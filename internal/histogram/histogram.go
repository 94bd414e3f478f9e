// Package histogram counts durations in fixed logarithmic buckets. A Histogram is a plain value
// without atomics or pointers, so a part keeps it among its other counters, under their lock, and a
// copy is a snapshot.
package histogram

import (
	"math/bits"
	"time"
)

const (
	// Buckets up to 2 ms are one resolution wide. After that each doubling has 4 buckets.
	resolution         = 250 * time.Microsecond
	bucketsPerDoubling = 4
	// overflowIndex is the bucket of the durations above 65,536 ms.
	overflowIndex = 17 * bucketsPerDoubling
)

// Histogram is a distribution of durations. The zero value is empty.
type Histogram struct {
	counts [overflowIndex + 1]uint64
	// sumSeconds is a float because a Duration would overflow within days at the peak rate.
	sumSeconds float64
}

// Observe counts duration. A negative one counts as zero.
func (h *Histogram) Observe(duration time.Duration) {
	units := uint64((max(duration, 1) - 1) / resolution)
	shift := max(bits.Len64(units)-3, 0)
	h.counts[min(shift*bucketsPerDoubling+int(units>>shift), overflowIndex)]++
	h.sumSeconds += float64(max(duration, 0)) * 1e-9
}

// getLowerBound returns the exclusive lower bound of a bucket, which is the upper one of its predecessor.
func getLowerBound(index int) time.Duration {
	shift := max(index/bucketsPerDoubling-1, 0)
	return time.Duration(index-shift*bucketsPerDoubling) * resolution << shift
}

// GetCount returns the number of observations.
func (h *Histogram) GetCount() (count uint64) {
	for _, bucketCount := range h.counts {
		count += bucketCount
	}
	return count
}

// GetSumSeconds returns the sum of the observations.
func (h *Histogram) GetSumSeconds() float64 { return h.sumSeconds }

// Subtract returns the observations since earlier, a copy of h. It reports false if a count has
// decreased, as it does when the histogram's owner was replaced in between.
func (h *Histogram) Subtract(earlier *Histogram) (Histogram, bool) {
	difference := Histogram{sumSeconds: h.sumSeconds - earlier.sumSeconds}
	for index, count := range h.counts {
		if count < earlier.counts[index] {
			return Histogram{}, false
		}
		difference.counts[index] = count - earlier.counts[index]
	}
	return difference, true
}

// EstimateQuantile interpolates within the bucket that holds quantile, which is in (0, 1]. It
// reports false if the histogram is empty.
func (h *Histogram) EstimateQuantile(quantile float64) (time.Duration, bool) {
	rank := quantile * float64(h.GetCount())
	for index, count := range h.counts {
		if count > 0 && rank <= float64(count) {
			lower, upper := getLowerBound(index), getLowerBound(min(index+1, overflowIndex))
			return lower + time.Duration(float64(upper-lower)*rank/float64(count)), true
		}
		rank -= float64(count)
	}
	return 0, false
}

// ComputeCumulativeCounts maps 1 ms, 2 ms, 4 ms and so on, in seconds, to the number of
// observations that are at most that long.
func (h *Histogram) ComputeCumulativeCounts() map[float64]uint64 {
	counts := make(map[float64]uint64, overflowIndex/bucketsPerDoubling)
	var total uint64
	for index, count := range h.counts[:overflowIndex] {
		if total += count; (index+1)%bucketsPerDoubling == 0 {
			counts[float64(getLowerBound(index+1).Milliseconds())/1000] = total
		}
	}
	return counts
}
