package scheduler

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// A device owner's hedge budget holds hedgeBurstMs for each slot of a typical owner. It refills by
	// one run for every jobsPerHedge jobs, and by one slot in slotsPerHedgeSlot.
	hedgeBurstMs      = 2000
	jobsPerHedge      = 8
	slotsPerHedgeSlot = 32
	// minHedgePriceMs prices the transfer and the vote of a run without cost.
	minHedgePriceMs = 10
	// A hedge may queue for the job's cost, or minHedgeWaitMs, plus the time that the job is overdue.
	minHedgeWaitMs = 50

	// Each second, a device owner may extend one overdue job without any vote for every slotsPerRescue
	// slots, rounded up. Such jobs probably lack their input, and a flood of them must not multiply.
	slotsPerRescue = 16

	// mismatchReplicaCount replicas include three honest ones.
	mismatchReplicaCount = record.VoteQuorum + record.MaxFaultyOwners
	// maxWorkersPerOwner bounds a job's replica list. Later attempts reuse the last worker.
	maxWorkersPerOwner = 4
	minRetryMs         = 50

	// Each suspect shadows one job in shadowInterval, or in busyShadowInterval while the fleet needs it.
	shadowInterval     = 100
	busyShadowInterval = 10
)

func getHedgePriceMs(j *job) int64 { return j.costMs + minHedgePriceMs }

func (s *Scheduler) getRescuesPerSecond() int64 { return s.ownerSlots/slotsPerRescue + 1 }

func (s *Scheduler) refillExtensionBudgets(owner *ownerState, stepMs int64) {
	owner.hedgeDebtMs = max(owner.hedgeDebtMs-(stepMs*s.ownerSlots+slotsPerHedgeSlot-1)/slotsPerHedgeSlot, 0)
	owner.rescueDebtMilli = max(owner.rescueDebtMilli-stepMs*s.getRescuesPerSecond(), 0)
}

// stopAwaiting makes the job look for a replacement of a run that stays assigned.
func (s *Scheduler) stopAwaiting(j *job, owner record.Owner, reason record.ExtensionReason) {
	if r := &j.runs[owner]; r.awaited {
		r.awaited = false
		// A reason that needs no hedge budget stays in force.
		if j.shortage == 0 || isSpeculative(j.shortage) {
			j.shortage = reason
		}
		s.markChanged(j)
	}
}

// isSpeculative reports whether the replaced run may still vote, so that its replacement is a hedge.
func isSpeculative(reason record.ExtensionReason) bool {
	return reason == record.ReasonOverdue || reason == record.ReasonSuspect
}

// sweepJobs finds the runs on stopped workers, silent seats and suspects, and the jobs whose input is
// now in doubt.
func (s *Scheduler) sweepJobs() {
	if !s.sweepNeeded {
		return
	}
	s.sweepNeeded = false
	for j := s.jobs.oldest; j != nil; j = j.next {
		if s.getUnloadMs(j) != neverMs {
			s.markChanged(j)
		}
		for owner := range record.Owner(record.OwnerCount) {
			switch {
			case j.runs[owner].state != runPending:
			case s.getRunWorker(j, owner).stopped:
				s.abandonRun(j, owner, record.ReasonWorkerDown)
			case s.owners[owner].silent:
				s.stopAwaiting(j, owner, record.ReasonSeatSilent)
			case s.owners[j.deviceOwner].standing.IsSuspect(owner):
				s.stopAwaiting(j, owner, record.ReasonSuspect)
			}
		}
	}
	for index := range s.owners {
		for _, w := range s.owners[index].fleet.workers {
			w.stopped = false
		}
	}
}

// reviewChangedJobs removes finished jobs, and extends and reschedules the others.
func (s *Scheduler) reviewChangedJobs() {
	for _, j := range s.changedJobs {
		j.changed = false
		switch {
		case j.ended && !slices.ContainsFunc(j.runs[:], func(r run) bool { return r.state == runPending }):
			s.jobs.remove(j)
			continue
		case j.ended:
		case j.allOwnersMs <= s.getTimerClockMs() && s.askAllOwners(j):
			j.shortage, j.retryMs = 0, neverMs
		case j.shortage != 0:
			s.replaceRuns(j)
		}
		s.jobs.setTimer(j, s.computeWakeMs(j))
	}
	clear(s.changedJobs)
	s.changedJobs = s.changedJobs[:0]
}

// countMissingRuns returns how many more runs the job needs if all awaited runs vote correctly. An
// output that only shadows support is ignored.
func (j *job) countMissingRuns() int {
	var supported [record.OwnerCount]bool
	var awaitedCount, voteCount, outputCount, leadingCount int
	for index := range j.runs {
		r := &j.runs[index]
		awaitedCount += countTrue(r.awaited)
		if r.state == runVoted && !r.shadow {
			voteCount++
			outputCount += countTrue(!supported[r.outputIndex])
			supported[r.outputIndex] = true
			leadingCount = max(leadingCount, j.countVotesFor(r.outputIndex))
		}
	}
	missingCount := record.VoteQuorum - leadingCount - awaitedCount
	if outputCount > 1 {
		return max(missingCount, mismatchReplicaCount-voteCount-awaitedCount)
	}
	return missingCount
}

// takeRescue reports whether the job may be extended, which is limited only if it seems to lack its input.
func (s *Scheduler) takeRescue(j *job) bool {
	if j.hasVote() || j.input != inputMissing {
		return true
	}
	owner := &s.owners[j.deviceOwner]
	if owner.rescueDebtMilli >= 1000*s.getRescuesPerSecond() {
		return false
	}
	owner.rescueDebtMilli += 1000
	return true
}

// replaceRuns adds the runs that the job lacks, and sets a retry for those that it cannot add now.
func (s *Scheduler) replaceRuns(j *job) {
	missingCount := j.countMissingRuns()
	retry := j.retryMs <= s.getTimerClockMs()
	if missingCount > 0 && s.takeRescue(j) {
		var added []record.Endpoint
		for ; missingCount > 0; missingCount-- {
			w := s.findReplacement(j, retry)
			if w == nil {
				break
			}
			s.startRun(j, w)
			added = append(added, *w.endpoint)
		}
		s.extendJob(j, j.shortage, added)
	}
	if missingCount <= 0 {
		j.shortage, j.retryMs = 0, neverMs
	} else if retry || j.retryMs == neverMs {
		j.retryMs = s.clockMs + max(minRetryMs, (s.clockMs-j.assignedMs)/4)
	}
}

// findReplacement returns the worker for one more run, or nil. A hedge takes budget, and is pointless
// on a worker that is expected to be later than the run that it replaces.
func (s *Scheduler) findReplacement(j *job, retry bool) *worker {
	found := s.findCandidate(j, retry)
	if found.worker == nil {
		return nil
	}
	if isSpeculative(j.shortage) {
		owner := &s.owners[j.deviceOwner]
		overdueMs := max(s.clockMs-max(j.firstVoteMs, j.assignedMs+j.costMs), 0)
		if owner.hedgeDebtMs >= hedgeBurstMs*s.ownerSlots || found.delayMs > max(j.costMs, minHedgeWaitMs)+overdueMs {
			return nil
		}
		owner.hedgeDebtMs += getHedgePriceMs(j)
	}
	return s.limitWorkers(j, found.worker)
}

// limitWorkers returns w, unless the job has tried enough workers of its owner. Then it returns the
// last of them, or nil if that is not up.
func (s *Scheduler) limitWorkers(j *job, w *worker) *worker {
	if owner := w.endpoint.Worker.Owner; j.runs[owner].attemptCount >= maxWorkersPerOwner {
		w = s.getRunWorker(j, owner)
	}
	if w.offeredSlots == 0 {
		return nil
	}
	return w
}

// askAllOwners gives a job that is long overdue a run on every owner that has not voted, whatever
// the hedge budget and standing, or on a slow fleet the runs that selectSufficientWorkers returns. From then
// on the job counts against its device owner alone. It reports whether it extended the job.
func (s *Scheduler) askAllOwners(j *job) bool {
	j.allOwnersMs = s.clockMs + allOwnersRetryMs
	if j.inputReadyMs < s.clockMs {
		s.setInput(j, inputMissing)
	}
	slow := s.isSlowFor(j.deviceOwner)
	if slow && !j.hasVote() {
		// Even its honest replica is still running. New runs would finish later, and slow that one down.
		j.allOwnersMs = s.clockMs + firstVotePollMs
		return false
	}
	lastMs := j.getLastAllOwnersMs(j.costMs)
	if slow {
		lastMs = j.getLastAllOwnersMs(s.getTiming(j).RunMs)
	}
	row := &s.owners[j.deviceOwner].standing
	typical := s.clockMs-j.assignedMs-j.costMs < 2*row.GetRecentDelayMs() || row.GetSlowdownPercent() > 100*toleratedSlowdown
	if s.clockMs < lastMs && (typical || s.accounts.IsStalledWithOthers(j.deviceOwner)) {
		j.allOwnersMs = min(j.allOwnersMs, lastMs)
		return false
	}
	var workers []*worker
	for owner := range record.Owner(record.OwnerCount) {
		if state := j.runs[owner].state; state == runPending || state == runVoted {
			continue
		}
		if w := s.findNearbyWorker(j, owner); w != nil {
			if w = s.limitWorkers(j, w); w != nil {
				workers = append(workers, w)
			}
		}
	}
	if slow {
		workers = s.selectSufficientWorkers(j, workers)
	}
	if len(workers) == 0 || !s.takeRescue(j) {
		return false
	}
	var added []record.Endpoint
	for _, w := range workers {
		s.startRun(j, w)
		added = append(added, *w.endpoint)
	}
	s.extendJob(j, record.ReasonAllOwners, added)
	return true
}

// selectSufficientWorkers returns the candidates with the lowest scores that fill the job to
// mismatchReplicaCount replicas. Where runs share cores, any further replica delays the honest ones.
// Runs of silent owners do not count, and neither do more than record.MaxFaultyOwners that are no longer awaited.
func (s *Scheduler) selectSufficientWorkers(j *job, candidates []*worker) []*worker {
	var replicaCount, unawaitedCount int
	for owner := range j.runs {
		r := &j.runs[owner]
		replicaCount += countTrue(r.state == runVoted || r.awaited)
		unawaitedCount += countTrue(r.state == runPending && !r.awaited && !s.owners[owner].silent)
	}
	missingCount := max(mismatchReplicaCount-replicaCount-min(unawaitedCount, record.MaxFaultyOwners), j.countMissingRuns(), 0)
	candidates = slices.DeleteFunc(candidates, func(w *worker) bool { return s.owners[w.endpoint.Worker.Owner].silent })
	row := &s.owners[j.deviceOwner].standing
	getRank := func(w *worker) int64 {
		// The order of equal scores rotates with the job's serial.
		owner := w.endpoint.Worker.Owner
		return row.GetScore(owner)*record.OwnerCount + int64((j.serial+uint64(owner))%record.OwnerCount)
	}
	slices.SortFunc(candidates, func(a, b *worker) int { return cmp.Compare(getRank(a), getRank(b)) })
	return candidates[:min(len(candidates), missingCount)]
}

// needsSuspects reports whether the job's runs queue, or fewer than five owners are in use.
func (s *Scheduler) needsSuspects(j *job) bool {
	row := &s.owners[j.deviceOwner].standing
	return row.HasSuspect() && (row.CountExcessFaults(new(s.getAbsentOwners())) > 0 ||
		slices.ContainsFunc(j.runs[:], func(r run) bool { return r.startMs > s.clockMs+longWaitMs }))
}

// addShadows lets the suspects run some jobs that do not wait for them, to keep their scores current.
func (s *Scheduler) addShadows(j *job) {
	owner := &s.owners[j.deviceOwner]
	owner.jobsSinceShadow++
	if owner.jobsSinceShadow < busyShadowInterval || owner.jobsSinceShadow < shadowInterval && !s.needsSuspects(j) {
		return
	}
	owner.jobsSinceShadow = 0
	var added []record.Endpoint
	for index := range record.Owner(record.OwnerCount) {
		if owner.standing.IsSuspect(index) && j.runs[index].state == runUnassigned && s.owners[index].getUsableSlots() > 0 {
			w := s.findNearbyWorker(j, index)
			r := s.startRun(j, w)
			r.awaited, r.shadow, r.outlivesJob = false, true, true
			added = append(added, *w.endpoint)
		}
	}
	s.recordExtension(j, record.ReasonShadow, added)
}

// extendJob records the runs that were started on added, and tells the job's workers.
func (s *Scheduler) extendJob(j *job, reason record.ExtensionReason, added []record.Endpoint) {
	if len(added) == 0 {
		return
	}
	s.recordExtension(j, reason, added)
	j.view.forEachWorker(func(id record.WorkerID) {
		if containsWorker(added, id) {
			s.result.NewTasks = append(s.result.NewTasks, s.newTask(j, id))
		} else {
			s.result.UpdatedTasks = append(s.result.UpdatedTasks, s.newTask(j, id))
		}
	})
}

func (s *Scheduler) recordExtension(j *job, reason record.ExtensionReason, added []record.Endpoint) {
	if len(added) == 0 {
		return
	}
	s.emitRecord(&record.Extension{JobID: j.view.Request.JobID, RequestDigest: j.view.RequestDigest, Reason: reason, Replicas: added})
	s.stats.Extensions[reason]++
	view := *j.view
	view.Replicas = slices.DeleteFunc(slices.Clone(view.Replicas), func(old record.Endpoint) bool { return containsWorker(added, old.Worker) })
	view.Replicas = append(view.Replicas, added...)
	j.view = &view
}
