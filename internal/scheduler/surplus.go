package scheduler

import "github.com/kaldmark-port/tallyport/record"

const (
	// Runs in transit make a fleet look full, while about one slot in minSpareSlotDivisor is free.
	minSpareSlotDivisor = 8

	// spareSearchWidth is the number of workers that findSpareWorker compares at most.
	spareSearchWidth = 64
)

// countAllRuns includes the surplus runs. They are no load for other jobs, but wait for each other.
func (w *worker) countAllRuns() int64 {
	runCount := w.runCount
	for _, surplusCount := range w.surplusRunCounts {
		runCount += int64(surplusCount)
	}
	return runCount
}

// hasUnevenSurplusQueue reports whether a surplus run would find more than a short queue on w, and more than the mean.
func (f *fleet) hasUnevenSurplusQueue(w *worker) bool {
	runCount := w.countAllRuns()
	return runCount >= w.offeredSlots+w.getShortQueueLength() && runCount*f.offeredSlots > (f.runCount+f.surplusRunCount)*w.offeredSlots
}

// findSpareWorker is findWorker for a run of a surplus job: it prefers the first usable worker with a slot that
// no run of either kind takes, and otherwise the one with the fewest runs for its slots.
func (s *Scheduler) findSpareWorker(owner, deviceOwner record.Owner, start uint64) *worker {
	workers, best := s.owners[owner].fleet.workers, s.findWorker(owner, deviceOwner, start)
	for offset := 0; best != nil && best.countAllRuns() >= best.offeredSlots && offset < min(len(workers), spareSearchWidth); offset++ {
		w := workers[(start+uint64(offset))%uint64(len(workers))]
		if w.isUsable(deviceOwner, s.clockMs) && w.countAllRuns()*best.offeredSlots < best.countAllRuns()*w.offeredSlots {
			best = w
		}
	}
	return best
}

// estimateSurplusWaitMs returns how long a new run of a surplus job would wait for the slots that others leave.
func (f *fleet) estimateSurplusWaitMs() int64 {
	spareSlots := max(f.offeredSlots-f.runCount, f.offeredSlots/minSpareSlotDivisor, 1)
	if f.surplusRunCount < spareSlots {
		return 0
	}
	return f.surplusMs / spareSlots
}
