package dispatch

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// This file names a relay for a job that ends without a running one, so that a worker of the device's owner can pull and
// keep the input. Each seat derives it from the log, and tells its own workers, which then hold the input. They also serve
// any other worker of that owner, so only the owner's seat decides who pulls in the end.

// findOrphanedJobs returns, by request digest, the jobs of endedTasks whose relay is absent or down, with another relay.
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
			if candidates := fleets[owner]; len(candidates) > 0 {
				jobs[task.RequestDigest] = replaceRelay(task.Job, selectRelay(candidates, task.Job))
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
		return isAnyUp && worker.State != payload.WorkerUp || !isReachable(&worker)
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

// listOwnOutcomes returns the request digests of the own devices' jobs that end in result.
func (d *Dispatcher) listOwnOutcomes(result *scheduler.Result) map[record.Digest]bool {
	requestDigests := map[record.Digest]bool{}
	for _, item := range result.Records {
		if outcome, isOutcome := item.(*record.Outcome); isOutcome && outcome.JobID.Device.Owner == d.config.Owner {
			requestDigests[outcome.RequestDigest] = true
		}
	}
	return requestDigests
}

// announceRelaysLocked precedes the ends of the tasks of result. orphanedJobs is the result of findOrphanedJobs.
func (d *Dispatcher) announceRelaysLocked(result *scheduler.Result, orphanedJobs map[record.Digest]*scheduler.Job) {
	// The ends of a job's tasks can be in several commits. The job is reviewed at its outcome, and again if the first
	// replica's task ends later, since that replica is usually the relay and may have crashed meanwhile.
	ownJobs := d.listOwnOutcomes(result)
	for _, task := range result.EndedTasks {
		if task.Request.JobID.Device.Owner == d.config.Owner && len(task.Replicas) > 0 && task.Worker == task.Replicas[0].Worker {
			ownJobs[task.RequestDigest] = true
		}
	}
	for _, task := range result.EndedTasks {
		original := task.Job
		if orphaned := orphanedJobs[task.RequestDigest]; orphaned != nil {
			task.Job = orphaned
			if l := d.findLinkLocked(task.Worker); l != nil {
				l.addTask(nil, &task, false)
				d.markUrgentLocked(l)
			}
		}
		if task.Relay == nil || !ownJobs[task.RequestDigest] {
			continue
		}
		delete(ownJobs, task.RequestDigest)
		if d.findResponsiveLinkLocked(task.Relay) == nil || !hasTask(original, task.Relay.Worker) {
			d.addPendingEndLocked(&pendingEnd{Job: task.Job, endedAt: time.Now()})
		}
	}
}

// isReachable reports whether worker has ever run, and is not revoked.
func isReachable(worker *scheduler.Worker) bool {
	return worker.TLSKey != (record.PublicKey{}) && worker.Address != ""
}
