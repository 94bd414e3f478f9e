package slots

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/record"
)

// One slot in minSpareDivisor is taken to be left for a lower class, since the runs of a higher one end, and old runs rise.
const minSpareDivisor = 8

// limitClass returns class, or the lowest in which a run of owner waits. A new run that overtook those would delay them, so it
// counts as waiting behind them.
func (q *Queue[T]) limitClass(owner record.Owner, class priority.Class) priority.Class {
	for lower := class + 1; lower < priority.ClassCount; lower++ {
		if len(q.classes[lower][owner].waiting) > 0 {
			class = lower
		}
	}
	return class
}

// EstimateWait implements relay.Slots.
func (q *Queue[T]) EstimateWait(owner record.Owner, class priority.Class, share uint32, pendingCount int, pendingCost time.Duration) (runCount int, wait time.Duration, isFirst bool) {
	weight, lowerClass := float64(max(share, 1)), q.limitClass(owner, class)
	runCount, wait, isFirst = q.estimateWaitInClass(owner, lowerClass, weight, pendingCount, pendingCost)
	if lowerClass != class { // The owner's new runs queue in class, and do not raise that estimate.
		_, ownWait, _ := q.estimateWaitInClass(owner, class, weight, pendingCount, pendingCost)
		wait = max(wait, ownWait)
	}
	return runCount, wait, isFirst
}

func (q *Queue[T]) estimateWaitInClass(owner record.Owner, class priority.Class, weight float64, pendingCount int, pendingCost time.Duration) (runCount int, wait time.Duration, isFirst bool) {
	spareCount, totalWeight, runCount := q.slotCount, weight, pendingCount
	for higher := range class + 1 {
		for other := range q.classes[higher] {
			queue := &q.classes[higher][other]
			count := len(queue.waiting) + len(queue.running)
			if runCount += count; higher < class {
				spareCount -= count
			} else if count > 0 && other != int(owner) {
				totalWeight += float64(q.shares[other])
			}
		}
	}
	own := &q.classes[class][owner]
	ownCount := len(own.running) + len(own.waiting) + pendingCount
	if runCount < q.slotCount || float64(ownCount+1) <= float64(spareCount)*weight/totalWeight {
		return runCount, 0, true
	}
	// The owner has its part by weight, or what it holds or the others leave if that is more. One of its runs ends in each meanCost/slotCount.
	slotCount := max(float64(max(spareCount*minSpareDivisor, q.slotCount))/minSpareDivisor*weight/totalWeight, float64(len(own.running)))
	slotCount = max(slotCount, float64(q.slotCount-runCount+ownCount))
	ownCost, aheadCount := pendingCost, float64(ownCount)-slotCount
	for _, list := range [...][]*entry[T]{own.running, own.waiting} {
		for _, e := range list {
			ownCost += e.Cost
		}
	}
	if ownCount == 0 {
		ownCost = q.getMeanRunningCost()
	}
	meanCost := float64(ownCost) / float64(max(ownCount, 1)) * float64(max(q.speed.percent, 100)) / 100
	return runCount, max(time.Duration(meanCost*(max(aheadCount, 0)+1)/slotCount), time.Millisecond), len(own.waiting)+pendingCount == 0
}

func (q *Queue[T]) getMeanRunningCost() (cost time.Duration) {
	for e := range q.iterateRunning {
		cost += e.Cost
	}
	return cost / time.Duration(max(q.runningCount, 1))
}
