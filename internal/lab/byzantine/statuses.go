package byzantine

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// pollInterval is how soon a behavior without an event of its own follows its schedule.
	pollInterval = 10 * time.Millisecond
	// statusDrawInterval is how long one random draw decides a worker's status.
	statusDrawInterval = 250 * time.Millisecond
)

// statusPair holds a worker's true status, and the last one that was queued for the log.
type statusPair struct{ actual, reported payload.WorkerStatus }

// statusRewriter implements report_idle and report_busy.
type statusRewriter struct {
	seat       *faultySeat
	idle, busy *behavior

	mutex    sync.Mutex
	statuses map[record.WorkerID]*statusPair // guarded by mutex
}

func newStatusRewriter(s *faultySeat) *statusRewriter {
	return &statusRewriter{
		seat: s, idle: s.newBehavior(faults.ReportIdle), busy: s.newBehavior(faults.ReportBusy), statuses: map[record.WorkerID]*statusPair{},
	}
}

// QueueWorkerStatus implements dispatch.Backend.
func (r *statusRewriter) QueueWorkerStatus(status payload.WorkerStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pair := &statusPair{actual: status}
	r.statuses[status.Worker] = pair
	r.reportStatusLocked(pair, true)
}

// run reports each change that the schedule causes.
func (r *statusRewriter) run(ctx context.Context) {
	if !r.idle.isConfigured() && !r.busy.isConfigured() {
		return
	}
	for precisetimer.SleepUnlessCanceled(ctx, pollInterval) {
		var logged []scheduler.Worker
		r.seat.backend.ReadScheduler(func(state *scheduler.Scheduler) { logged = state.ListWorkers(r.seat.Owner) })
		r.mutex.Lock()
		for _, worker := range logged {
			// After a restart, the dispatcher reports only the workers that differ from the log.
			if r.statuses[worker.Worker] == nil {
				status := payload.WorkerStatus{Worker: worker.Worker, Address: worker.Address, Slots: worker.Slots, State: worker.State}
				r.statuses[worker.Worker] = &statusPair{status, status}
			}
			r.reportStatusLocked(r.statuses[worker.Worker], false)
		}
		r.mutex.Unlock()
	}
}

func (r *statusRewriter) reportStatusLocked(pair *statusPair, repeat bool) {
	status, cause := r.falsifyStatus(pair.actual)
	if status == pair.reported && !repeat {
		return
	}
	if status != pair.actual {
		cause.countEffect()
	}
	pair.reported = status
	r.seat.backend.QueueWorkerStatus(status)
}

// falsifyStatus returns what to report, and the behavior that changed it.
func (r *statusRewriter) falsifyStatus(status payload.WorkerStatus) (payload.WorkerStatus, *behavior) {
	if status.State != payload.WorkerUp {
		return status, nil
	}
	selected, fault := selectLoadLie(r.idle, r.busy, &status.Worker)
	switch {
	case selected == nil:
	case selected == r.busy:
		status.Slots = 1
	case status.Worker.Index%2 == 1 && fault.Target.Kind != faults.TargetWorker:
		// The contract caps an owner's share, so the owner lacks capacity only if fewer workers serve it.
		status.State = payload.WorkerDraining
	default:
		status.Slots = math.MaxUint16
	}
	return status, selected
}

// selectLoadLie returns idle or busy with its fault, if one applies to worker now.
func selectLoadLie(idle, busy *behavior, worker *record.WorkerID) (*behavior, *faults.Fault) {
	period := uint64(time.Now().UnixNano() / int64(statusDrawInterval))
	draw := event{key: period<<16 | uint64(worker.Index), worker: worker}
	switch idleFault, busyFault := idle.findFault(draw), busy.findFault(draw); {
	case busyFault != nil && (idleFault == nil || worker.Index%2 == 1):
		return busy, busyFault
	case idleFault != nil:
		return idle, idleFault
	}
	return nil, nil
}
