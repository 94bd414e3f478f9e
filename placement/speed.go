package placement

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A slower owner takes a job once the others reach spillUtilization * delay / (delay + spillDelayMs), where delay
	// is what it would add. At about that utilization, their queues would add as much.
	spillUtilization = fullUtilization * 17 / 16
	spillDelayMs     = 4
	// Run times within one part in speedToleranceDivisor count as equal.
	speedToleranceDivisor = 8
)

// preferFastOwners raises the ranks of the owners that would delay a job of costMs, so the shortest jobs go to them first.
func preferFastOwners(view *View, costMs uint32, ranks *[record.OwnerCount]int64) {
	var slowdowns [record.OwnerCount]int64
	for index := range slowdowns {
		if slowdowns[index] = math.MaxUint32; ranks[index] != unusable {
			slowdowns[index] = int64(view.Owners[index].SlowdownPercent)
		}
	}
	sorted := slowdowns
	slices.Sort(sorted[:])
	// No job is faster than its third replica.
	tolerated := sorted[record.VoteQuorum-1] * (speedToleranceDivisor + 1) / speedToleranceDivisor
	for index, slowdown := range slowdowns {
		if delayMs := int64(costMs) * (slowdown - tolerated) / 100; delayMs > 0 {
			// The owner's own utilization orders owners of equal speed.
			floor := spillUtilization*delayMs/(delayMs+spillDelayMs) + (max(min(ranks[index], fullUtilization), 0)-fullUtilization)/16
			ranks[index] = max(ranks[index], floor)
		}
	}
}
