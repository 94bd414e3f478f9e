package dispatch

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file keeps the runs that relays have bound cheap. No such run waits for its seat, so its worker gets only a
// confirmation and the end, in the next batch (journal/fallback.md).

func (l *link) addConfirmation(task *scheduler.Task) {
	confirmation := seatlink.Confirmation{RequestDigest: task.RequestDigest, Relay: task.Relay.Worker, Class: task.Class}
	for index := range confirmation.Replicas {
		confirmation.Replicas[index] = task.Replicas[index].Worker
	}
	l.pending.Confirmations = append(l.pending.Confirmations, confirmation)
	allowed := l.newAllowance(task)
	// A relay logs a job only once it has the input.
	allowed.unsentTask, allowed.hasArrived = task, true
	l.allowances[task.RequestDigest] = allowed
}

func (l *link) hasPendingChanges() bool { return len(l.pending.Confirmations)+len(l.pending.Ended) > 0 }

// scheduleBatchLocked follows a change of a pending update that is not urgent. All links share one timer.
func (d *Dispatcher) scheduleBatchLocked() {
	if !d.isBatchScheduled {
		d.isBatchScheduled = true
		time.AfterFunc(seatlink.BatchDelay, d.flushBatch)
	}
}

func (d *Dispatcher) flushBatch() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isBatchScheduled = false
	for _, l := range d.links {
		if l.hasPendingChanges() {
			d.flushLocked(l)
		}
	}
}

// sendRequestedTasks answers a seatlink.TaskRequest.
func (d *Dispatcher) sendRequestedTasks(l *link, requestDigests []record.Digest) {
	d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		for _, requestDigest := range requestDigests {
			if allowed := l.allowances[requestDigest]; allowed.unsentTask != nil {
				task := allowed.unsentTask
				l.pending.Tasks = append(l.pending.Tasks, convertTask(findDeviceKeys(state, []scheduler.Task{*task}), task, true))
				allowed.unsentTask = nil
				l.allowances[requestDigest] = allowed
				d.markUrgentLocked(l)
			}
		}
		d.flushUrgentLocked()
	})
}
