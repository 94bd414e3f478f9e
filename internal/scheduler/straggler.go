package scheduler

import "github.com/kaldmark-port/tallyport/record"

const (
	// A device owner avoids a worker after avoidMissCount late runs in a row, for a time that doubles
	// with each further one.
	avoidMissCount    = 2
	minAvoidMs        = 125
	maxAvoidDoublings = 7

	// Stragglers are isolated if their owner has at most maxIsolatedStragglers, and
	// workersPerStraggler workers for each.
	maxIsolatedStragglers = 4
	workersPerStraggler   = 4
	maxStragglerRuns      = 2
)

func (w *worker) isStraggler(deviceOwner record.Owner) bool {
	return w.missCounts[deviceOwner] >= avoidMissCount
}

// isAvoided allows a worker whose time of avoidance has passed one run at a time, until its runs are
// timely again. Being idle, it would otherwise attract every run until the first of them is late.
func (w *worker) isAvoided(deviceOwner record.Owner, clockMs int64) bool {
	return w.avoidUntilMs[deviceOwner] > clockMs || w.isStraggler(deviceOwner) && w.ownerRunCounts[deviceOwner]+w.surplusRunCounts[deviceOwner] > 0
}

// isUsable reports whether w exists, is up and is not avoided by deviceOwner.
func (w *worker) isUsable(deviceOwner record.Owner, clockMs int64) bool {
	return w != nil && w.offeredSlots != 0 && !w.isAvoided(deviceOwner, clockMs)
}

func (w *worker) observeLateRun(deviceOwner record.Owner, clockMs int64) {
	missCount := min(w.missCounts[deviceOwner]+1, avoidMissCount+maxAvoidDoublings)
	w.missCounts[deviceOwner] = missCount
	if missCount >= avoidMissCount {
		w.avoidUntilMs[deviceOwner] = clockMs + minAvoidMs<<(missCount-avoidMissCount)
	}
}

func (w *worker) observeTimelyRun(deviceOwner record.Owner) {
	w.missCounts[deviceOwner] /= 2
	if !w.isStraggler(deviceOwner) {
		w.avoidUntilMs[deviceOwner] = 0
	}
}

// isIsolatedStraggler reports whether w's lateness is a fault of that machine, and so not scored against
// its owner (journal/stragglers.md). A worker with over maxStragglerRuns of deviceOwner's runs does not
// qualify, or an owner could withhold its whole share through it.
func (s *Scheduler) isIsolatedStraggler(w *worker, deviceOwner record.Owner) bool {
	if !w.isStraggler(deviceOwner) || w.pendingCounts[deviceOwner] > maxStragglerRuns {
		return false
	}
	f := &s.owners[w.endpoint.Worker.Owner].fleet
	return f.countStragglers(deviceOwner) <= min(maxIsolatedStragglers, f.upCount/workersPerStraggler)
}

func (f *fleet) countStragglers(deviceOwner record.Owner) (count int) {
	for _, w := range f.workers {
		count += countTrue(w.offeredSlots > 0 && w.isStraggler(deviceOwner))
	}
	return count
}

// resetStragglerMajority ends the avoidance of a suspect's workers if it covers most of them. The fault is
// then the seat's, and the few others would be the relays for all of that owner's devices.
func (f *fleet) resetStragglerMajority(deviceOwner record.Owner) {
	if 2*f.countStragglers(deviceOwner) <= f.upCount {
		return
	}
	for _, w := range f.workers {
		w.missCounts[deviceOwner], w.avoidUntilMs[deviceOwner] = 0, 0
	}
}

// hedgeProbes gives a new job a further run for each isolated straggler that it probes.
func (s *Scheduler) hedgeProbes(j *job) {
	for index := range j.view.Replicas {
		if id := j.view.Replicas[index].Worker; !j.isSurplus() && s.isIsolatedStraggler(s.getWorker(id), j.deviceOwner) {
			j.runs[id.Owner].outlivesJob = true
			s.stopAwaiting(j, id.Owner, record.ReasonSuspect)
		}
	}
}
