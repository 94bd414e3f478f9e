package slots

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/priority"
)

// ExceedsBacklog implements relay.Slots. The order depends on classes and shares, which later runs change. So it assumes that
// the new run goes first, and then the shortest. A short run then adds at most its own cost, however long the others are.
func (q *Queue[T]) ExceedsBacklog(now, cost time.Duration, pendingCount int, pendingCost, limit time.Duration, isProtected func(priority.Class, time.Duration) bool) bool {
	limit = limit * 100 / time.Duration(max(q.speed.percent, 100))
	if len(q.entries)+pendingCount < q.slotCount || q.costSum+pendingCost+cost <= limit*time.Duration(q.slotCount) {
		return false
	}
	remaining := slices.Repeat([]time.Duration{pendingCost / time.Duration(max(pendingCount, 1))}, pendingCount)
	for _, e := range q.entries {
		if isProtected(e.Class, e.Cost) {
			remaining = append(remaining, max(e.Cost-e.getSlotTime(now), 0))
		}
	}
	slices.Sort(remaining)
	freeTimes := append(make([]time.Duration, q.slotCount-1), cost)
	for _, duration := range remaining {
		if freeTimes[0] > limit {
			return true
		}
		endTime := freeTimes[0] + duration
		index, _ := slices.BinarySearch(freeTimes[1:], endTime)
		freeTimes = slices.Insert(freeTimes[1:], index, endTime)
	}
	return false
}
