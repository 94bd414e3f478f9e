package slots

import (
	"math"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// The speed is that of the latest speedWindow of slot time. Samples also fade with speedTimeConstant, so that
	// one run is enough to correct the speed of a worker that was left idle for being slow.
	speedWindow       = 8 * time.Second
	speedTimeConstant = time.Second
	// priorTime of nominal speed keeps the fixed overhead of a few short runs from counting as a slowdown.
	priorTime = 50 * time.Millisecond
	// Runs of less than minSampleCost measure mostly that overhead.
	minSampleCost = 10 * time.Millisecond
	// reportedRatio is the change that is worth a report.
	reportedRatio = 1.125
)

// speedMeter compares slot time with cost. Waiting for an input or a slot counts as neither.
type speedMeter struct {
	timeSum, costSum float64
	sampledAt        time.Duration
	// percent is the last result of Queue.UpdateSlowdown.
	percent uint16
}

func (m *speedMeter) addSample(now, slotTime, cost time.Duration) {
	if cost < minSampleCost {
		cost = slotTime
	}
	kept := min(math.Exp(-float64(now-m.sampledAt)/float64(speedTimeConstant)), float64(speedWindow)/m.timeSum)
	// A kernel that rejects its input returns at once, which must not look like speed.
	m.timeSum, m.costSum, m.sampledAt = m.timeSum*kept+float64(slotTime), m.costSum*kept+float64(min(cost, 2*slotTime)), now
}

// GetSlowdownPercent returns the payload.WorkerStatus.SlowdownPercent as of the last UpdateSlowdown.
func (q *Queue[T]) GetSlowdownPercent() uint16 { return q.speed.percent }

// UpdateSlowdown reports whether GetSlowdownPercent has changed. Call it after Complete, and periodically while runs hold
// slots: one that is already slower than the completed ones counts too, since on shared cores none may complete for seconds.
func (q *Queue[T]) UpdateSlowdown(now time.Duration) bool {
	m := q.speed
	for e := range q.iterateRunning {
		if slotTime := e.getSlotTime(now); float64(slotTime) > float64(e.Cost)*q.speed.getRatio() {
			m.addSample(now, slotTime, e.Cost)
		}
	}
	ratio, reported := m.getRatio(), max(float64(m.percent)/100, 1)
	switch {
	case ratio*ratio < reportedRatio:
		q.speed.percent = 0
	case max(ratio/reported, reported/ratio) > reportedRatio:
		q.speed.percent = uint16(min(ratio*100, math.MaxUint16))
	}
	return q.speed.percent != m.percent
}

func (m *speedMeter) getRatio() float64 {
	return max((m.timeSum+float64(priorTime))/(m.costSum+float64(priorTime)), 1)
}

// iterateRunning is an iter.Seq.
func (q *Queue[T]) iterateRunning(yield func(*entry[T]) bool) {
	for class := range q.classes {
		for owner := range record.OwnerCount {
			for _, e := range q.classes[class][owner].running {
				if !yield(e) {
					return
				}
			}
		}
	}
}
