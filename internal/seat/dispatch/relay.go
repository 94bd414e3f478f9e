package dispatch

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file names a relay for a job that ends without a running one, so that a worker of the device's owner can pull and
// keep the input. Each seat derives it from the log, and tells its own workers. If two seats read the log on both sides
// of a worker's change of state, a replica may refuse the pull.

// queuedEnd is an ended task whose input the replicas may still hold.
type queuedEnd struct {
	scheduler.Task
	endedAt time.Time
}

func (e *queuedEnd) isExpired() bool { return time.Since(e.endedAt) >= seatlink.RetentionTimeout }

// endQueue keeps the ends that were added last.
type endQueue []queuedEnd

func (q *endQueue) add(end queuedEnd) {
	*q = append((*q)[max(len(*q)+1-seatlink.MaxRepeatedEnds, 0):], end)
}

// orphanedJob has, in place of a relay that is absent or down, the one that should pull its input.
type orphanedJob struct {
	*scheduler.Job
	// isProvisional is whether no worker of the device's owner is up. The first that starts then replaces the relay.
	isProvisional bool
}

// findOrphanedJobs returns the orphaned jobs of endedTasks, by request digest.
func (d *Dispatcher) findOrphanedJobs(endedTasks []scheduler.Task) (jobs map[record.Digest]orphanedJob) {
	if len(endedTasks) == 0 {
		return nil
	}
	d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) {
		var fleets [record.OwnerCount][]scheduler.Worker
		for _, task := range endedTasks {
			owner := task.Request.JobID.Device.Owner
			if owner != d.config.Owner && task.Worker.Owner != d.config.Owner || jobs[task.RequestDigest].Job != nil || isRunning(state, task.Relay) {
				continue
			}
			if fleets[owner] == nil {
				fleets[owner] = listRelayCandidates(state, owner)
			}
			if jobs == nil {
				jobs = make(map[record.Digest]orphanedJob)
			}
			if candidates := fleets[owner]; len(candidates) > 0 {
				jobs[task.RequestDigest] = orphanedJob{replaceRelay(task.Job, selectRelay(candidates, task.Job)), candidates[0].State != payload.WorkerUp}
			}
		}
	})
	return jobs
}

func replaceRelay(job *scheduler.Job, relay *record.Endpoint) *scheduler.Job {
	changed := *job
	changed.Relay = relay
	return &changed
}

func isRunning(state *scheduler.Scheduler, relay *record.Endpoint) bool {
	if relay == nil {
		return false
	}
	worker, isFound := state.FindWorkerByKey(relay.Worker.Owner, relay.TLSKey)
	return isFound && worker.State != payload.WorkerDown
}

// listRelayCandidates returns the workers of owner that are up, or else those that may return.
func listRelayCandidates(state *scheduler.Scheduler, owner record.Owner) []scheduler.Worker {
	workers := state.ListWorkers(owner)
	isAnyUp := slices.ContainsFunc(workers, func(worker scheduler.Worker) bool { return worker.State == payload.WorkerUp })
	return slices.DeleteFunc(workers, func(worker scheduler.Worker) bool {
		return isAnyUp && worker.State != payload.WorkerUp || worker.TLSKey == (record.PublicKey{}) || worker.Address == ""
	})
}

// selectRelay prefers a worker that may already have the input of job.
func selectRelay(candidates []scheduler.Worker, job *scheduler.Job) *record.Endpoint {
	index := slices.IndexFunc(candidates, func(worker scheduler.Worker) bool { return hasTask(job, worker.Worker) })
	if index < 0 {
		index = int(binary.BigEndian.Uint16(job.RequestDigest[:])) % len(candidates)
	}
	return new(candidates[index].Endpoint)
}

func hasTask(job *scheduler.Job, worker record.WorkerID) bool {
	return job.Relay != nil && job.Relay.Worker == worker ||
		slices.ContainsFunc(job.Replicas, func(replica record.Endpoint) bool { return replica.Worker == worker })
}

// standsForOwnJob reports whether task is the first replica's of an own device's job. The ends of a job's tasks can be
// in several commits, and that one stands for the job.
func (d *Dispatcher) standsForOwnJob(task *scheduler.Task) bool {
	return task.Request.JobID.Device.Owner == d.config.Owner && len(task.Replicas) > 0 && task.Worker == task.Replicas[0].Worker
}

// announceRelaysLocked precedes the ends of endedTasks. orphanedJobs is the result of findOrphanedJobs.
func (d *Dispatcher) announceRelaysLocked(endedTasks []scheduler.Task, orphanedJobs map[record.Digest]orphanedJob) {
	for _, task := range endedTasks {
		original, orphaned := task.Job, orphanedJobs[task.RequestDigest]
		if orphaned.Job != nil {
			task.Job = orphaned.Job
			if l := d.findLinkLocked(task.Worker); l != nil {
				l.addTask(nil, &task, false)
				d.markUrgentLocked(l)
			}
		}
		if orphaned.isProvisional && (task.Worker.Owner == d.config.Owner || d.standsForOwnJob(&task)) {
			d.provisionalEnds[task.Relay.Worker.Owner].add(queuedEnd{task, time.Now()})
		}
		if task.Relay == nil || !d.standsForOwnJob(&task) {
			continue
		}
		task.Worker = task.Relay.Worker
		l := d.findLinkLocked(task.Worker)
		if (l == nil || l.isSilent) && !orphaned.isProvisional {
			d.missedEnds.add(queuedEnd{task, time.Now()})
		}
		if l != nil && !hasTask(original, task.Worker) {
			l.addEndedTask(&task)
			d.markUrgentLocked(l)
		}
	}
}

// replaceProvisionalRelaysLocked names the first of an owner's startedWorkers as the relay of that owner's provisional ends.
func (d *Dispatcher) replaceProvisionalRelaysLocked(startedWorkers []*record.Endpoint) {
	for _, relay := range startedWorkers {
		for _, end := range d.provisionalEnds[relay.Worker.Owner] {
			if end.isExpired() {
				continue
			}
			if end.Job = replaceRelay(end.Job, relay); end.Worker != relay.Worker {
				d.repeatEndLocked(&end.Task)
			}
			if d.standsForOwnJob(&end.Task) {
				if end.Worker = relay.Worker; !d.repeatEndLocked(&end.Task) {
					d.missedEnds.add(end)
				}
			}
		}
		d.provisionalEnds[relay.Worker.Owner] = nil
	}
}

// repeatEndLocked reports whether the worker of task has a link.
func (d *Dispatcher) repeatEndLocked(task *scheduler.Task) bool {
	l := d.findLinkLocked(task.Worker)
	if l != nil {
		l.addEndedTask(task)
		d.markUrgentLocked(l)
	}
	return l != nil
}

// addEndedTask does nothing while the worker has an open task of that job, whose own end follows.
func (l *link) addEndedTask(task *scheduler.Task) {
	if _, isOpen := l.allowances[task.RequestDigest]; !isOpen {
		l.addTask(nil, task, false)
		l.endTask(task.RequestDigest)
	}
}

// addMissedEndsLocked gives the worker of l the jobs whose replicas may still hold the input for it.
func (d *Dispatcher) addMissedEndsLocked(l *link) {
	d.missedEnds = slices.DeleteFunc(d.missedEnds, func(end queuedEnd) bool {
		if !end.isExpired() && end.Worker == l.worker {
			l.addEndedTask(&end.Task)
		}
		return end.isExpired() || end.Worker == l.worker
	})
}
