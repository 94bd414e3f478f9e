package slots

import (
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// The speed is that of the latest speedWindow of slot time. Samples also fade with speedTimeConstant, so that
	// one run is enough to correct the speed of a worker that was left idle for being slow.
	speedWindow       = 8 * time.Second
	speedTimeConstant = time.Second
	// Samples expire maxSampleAge after the last measured run. On shared cores, admission leaves workers idle for tens of
	// seconds, and would overload them if they forgot their slowdown meanwhile.
	maxSampleAge = 2 * time.Minute
	// priorTime of nominal speed keeps the fixed overhead of a few short runs from counting as a slowdown.
	priorTime = 50 * time.Millisecond
	// Runs of less than minSampleCost measure mostly that overhead.
	minSampleCost = 10 * time.Millisecond
	// reportedRatio is the change that is worth a report.
	reportedRatio = 1.125
	// The runs of one or two owners count as at most maxOutlierRatio times slower than those of the others that have had a
	// sample within referenceAge. Their costs may be too low, which says nothing about the worker.
	maxOutlierRatio = 4
	referenceAge    = 4 * time.Second
)

// ownerSamples holds the faded sums over one device owner's runs.
type ownerSamples struct {
	timeSum, costSum float64
	// ratio is that of the sums at sampledAt, the time of the last run of at least minSampleCost, or 0 before it.
	ratio     float64
	sampledAt time.Duration
}

// speedMeter compares slot time with cost. Waiting for an input or a slot counts as neither.
type speedMeter struct {
	owners    [record.OwnerCount]ownerSamples
	sampledAt time.Duration
	// activeAt is the last time at which a measured run completed or held a slot.
	activeAt time.Duration
	// percent is the last result of Queue.UpdateSlowdown.
	percent uint16
}

func (m *speedMeter) addSample(owner record.Owner, now, slotTime, cost time.Duration) {
	isMeasured := cost >= minSampleCost
	if !isMeasured {
		cost = slotTime
	}
	var timeSum float64
	for index := range m.owners {
		timeSum += m.owners[index].timeSum
	}
	kept := min(math.Exp(-float64(now-m.sampledAt)/float64(speedTimeConstant)), float64(speedWindow)/timeSum)
	for index := range m.owners {
		m.owners[index].timeSum *= kept
		m.owners[index].costSum *= kept
	}
	samples := &m.owners[owner]
	samples.timeSum += float64(slotTime)
	// A kernel that rejects its input returns at once, which must not look like speed.
	samples.costSum += float64(min(cost, 2*slotTime))
	m.sampledAt, m.activeAt = now, now
	if isMeasured {
		samples.ratio, samples.sampledAt = computeRatio(samples.timeSum, samples.costSum), now
	}
}

// GetSlowdownPercent returns the payload.WorkerStatus.SlowdownPercent as of the last UpdateSlowdown.
func (q *Queue[T]) GetSlowdownPercent() uint16 { return q.speed.percent }

// UpdateSlowdown reports whether GetSlowdownPercent has changed. Call it after Complete, and periodically while runs hold
// slots: one that is already slower than the completed ones counts too, since on shared cores none may complete for seconds.
// Also call it periodically while GetSlowdownPercent is not 0, so that the samples expire.
func (q *Queue[T]) UpdateSlowdown(now time.Duration) bool {
	q.expireSamples(now)
	m, completedRatio := q.speed, q.speed.getRatio()
	for e := range q.iterateRunning {
		if slotTime := e.getSlotTime(now); float64(slotTime) > float64(e.Cost)*completedRatio {
			m.addSample(e.Owner, now, slotTime, e.Cost)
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

func (q *Queue[T]) expireSamples(now time.Duration) {
	for e := range q.iterateRunning {
		if !e.IsCostEstimated {
			q.speed.activeAt = now
			return
		}
	}
	if now-q.speed.activeAt > maxSampleAge {
		clear(q.speed.owners[:])
	}
}

// addEstimatedRun takes a run whose cost is only an estimate, and so no sample. It discards samples older than
// referenceAge if its speed is closer to the nominal one than to theirs.
func (m *speedMeter) addEstimatedRun(now, slotTime, cost time.Duration) {
	if now-m.activeAt > referenceAge && float64(slotTime) < float64(cost)*math.Sqrt(m.getRatio()) {
		clear(m.owners[:])
	}
}

func (m *speedMeter) getRatio() float64 {
	var timeSum, costSum float64
	maxRatio := maxOutlierRatio * m.getReferenceRatio()
	for _, samples := range &m.owners {
		timeSum += min(samples.timeSum, samples.costSum*maxRatio)
		costSum += samples.costSum
	}
	return computeRatio(timeSum, costSum)
}

// getReferenceRatio returns the third highest ratio of the owners with a recent sample, or the lowest if there are fewer.
func (m *speedMeter) getReferenceRatio() float64 {
	ratios := make([]float64, 0, record.OwnerCount)
	for _, samples := range &m.owners {
		if samples.ratio > 0 && m.sampledAt-samples.sampledAt <= referenceAge {
			ratios = append(ratios, samples.ratio)
		}
	}
	if len(ratios) <= 1 {
		return math.MaxUint16
	}
	slices.Sort(ratios)
	return ratios[max(len(ratios)-1-record.MaxFaultyOwners, 0)]
}

func computeRatio(timeSum, costSum float64) float64 {
	return max((timeSum+float64(priorTime))/(costSum+float64(priorTime)), 1)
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
