package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// A run counts as load from its assignment until its vote commits, but holds a slot only for its cost. So
// a full worker may be about to have a free slot, or be busy for seconds. With a few slots on each worker,
// that difference decides the tail.
const (
	// A worker of more than maxScannedSlots has a departure soon enough, and one of more than
	// maxRunsPerSlot no longer starts its runs in the order of their assignment.
	maxScannedSlots = 16
	maxRunsPerSlot  = 2
	// A run whose vote is late is expected to hold its slot for its lateness over latenessDivisor. It may be
	// slow, but may also wait for its input without a slot.
	latenessDivisor = 4
)

// predictDepartureMs returns how long a new run on w would queue, from the starts and costs of the runs
// ahead of it. It returns neverMs for a full worker with too many slots or runs. The result does not
// depend on the order of w.loadingJobs, which a restore changes.
func (s *Scheduler) predictDepartureMs(w *worker) int64 {
	if w.hasFreeSlot() || w.runCount == 0 {
		return 0
	}
	if w.offeredSlots > maxScannedSlots || w.runCount > maxRunsPerSlot*w.offeredSlots {
		return neverMs
	}
	waitsMs := make([]int64, 0, maxRunsPerSlot*maxScannedSlots)
	for _, j := range w.loadingJobs.values {
		if j == nil {
			continue
		}
		row := &s.owners[j.deviceOwner].standing
		remainingMs := j.runs[w.endpoint.Worker.Owner].startMs + j.costMs*row.GetSlowdownPercent()/100 - s.clockMs
		waitsMs = append(waitsMs, max(remainingMs, (-remainingMs-row.GetOverheadMs())/latenessDivisor, 0))
	}
	if w.runCount == w.offeredSlots {
		return slices.Min(waitsMs)
	}
	slices.Sort(waitsMs)
	return waitsMs[w.runCount-w.offeredSlots]
}

// awaitsDeparture reports whether a new run on w is known to have to wait.
func (s *Scheduler) awaitsDeparture(w *worker) bool {
	waitMs := s.predictDepartureMs(w)
	return waitMs > 0 && waitMs != neverMs
}

// predictWaitMs returns how long a new run of deviceOwner on w would queue.
func (s *Scheduler) predictWaitMs(w *worker, deviceOwner record.Owner) int64 {
	if waitMs := s.predictDepartureMs(w); waitMs != neverMs {
		return waitMs
	}
	return w.estimateWaitMs(deviceOwner)
}
