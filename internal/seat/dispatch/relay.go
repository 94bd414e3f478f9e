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

// maxMissedEnds bounds Dispatcher.missedEnds.
const maxMissedEnds = 4096

// missedEnd is the ended task of a relay that had no link.
type missedEnd struct {
	scheduler.Task
	endedAt time.Time
}

// findOrphanedJobs returns the jobs of endedTasks whose relay is absent or down, each with the relay that should pull
// its input, by request digest.
func (d *Dispatcher) findOrphanedJobs(endedTasks []scheduler.Task) (jobs map[record.Digest]*scheduler.Job) {
	if len(endedTasks) == 0 {
		return nil
	}
	d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) {
		var fleets [record.OwnerCount][]scheduler.Worker
		for _, task := range endedTasks {
			owner := task.Request.JobID.Device.Owner
			if owner != d.config.Owner && task.Worker.Owner != d.config.Owner || jobs[task.RequestDigest] != nil || isRunning(state, task.Relay) {
				continue
			}
			if fleets[owner] == nil {
				fleets[owner] = listRelayCandidates(state, owner)
			}
			if jobs == nil {
				jobs = make(map[record.Digest]*scheduler.Job)
			}
			if job := *task.Job; len(fleets[owner]) > 0 {
				job.Relay = selectRelay(fleets[owner], task.Job)
				jobs[task.RequestDigest] = &job
			}
		}
	})
	return jobs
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

// announceRelaysLocked precedes the ends of endedTasks. orphanedJobs is the result of findOrphanedJobs.
func (d *Dispatcher) announceRelaysLocked(endedTasks []scheduler.Task, orphanedJobs map[record.Digest]*scheduler.Job) {
	if len(orphanedJobs) == 0 || !d.synced {
		return
	}
	for _, task := range endedTasks {
		original := task.Job
		if task.Job = orphanedJobs[task.RequestDigest]; task.Job == nil {
			continue
		}
		if l := d.findLinkLocked(task.Worker); l != nil {
			l.addTask(nil, &task, false)
			d.markUrgentLocked(l)
		}
		// The ends of a job's tasks can be in several commits. That of the first replica stands for the job.
		relay := task.Relay.Worker
		if relay.Owner != d.config.Owner || len(task.Replicas) == 0 || task.Worker != task.Replicas[0].Worker {
			continue
		}
		task.Worker = relay
		l := d.findLinkLocked(relay)
		if l == nil || l.isSilent {
			d.missedEnds = append(d.missedEnds[max(len(d.missedEnds)+1-maxMissedEnds, 0):], missedEnd{task, time.Now()})
		}
		if l != nil && !hasTask(original, relay) {
			l.addEndedTask(&task)
			d.markUrgentLocked(l)
		}
	}
}

func (l *link) addEndedTask(task *scheduler.Task) {
	l.addTask(nil, task, false)
	l.endTask(task.RequestDigest)
}

// addMissedEndsLocked gives the worker of l the jobs whose replicas may still hold the input for it.
func (d *Dispatcher) addMissedEndsLocked(l *link) {
	d.missedEnds = slices.DeleteFunc(d.missedEnds, func(end missedEnd) bool {
		isExpired := time.Since(end.endedAt) >= seatlink.RetentionTimeout
		if _, isOpen := l.allowances[end.RequestDigest]; !isOpen && !isExpired && end.Worker == l.worker {
			l.addEndedTask(&end.Task)
		}
		return isExpired || end.Worker == l.worker
	})
}
