package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// PredictDepartureMs returns how long a new run on the worker with id would queue.
func (s *Scheduler) PredictDepartureMs(id record.WorkerID) int64 {
	return s.predictDepartureMs(s.getWorker(id))
}

// ListRunStartsMs returns the sorted start times of the runs that load the worker with id, relative to the clock.
func (s *Scheduler) ListRunStartsMs(id record.WorkerID) (startsMs []int64) {
	for _, j := range s.getWorker(id).loadingJobs.values {
		if j == nil {
			continue
		}
		startsMs = append(startsMs, j.runs[id.Owner].startMs-s.clockMs)
	}
	slices.Sort(startsMs)
	return startsMs
}
