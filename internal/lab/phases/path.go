package phases

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/record"
)

// phase is a part of a job's wait. The phases follow each other, so their sum is the job's added latency.
type phase int

const (
	phaseSDK phase = iota
	phaseRetry
	phaseAdmission
	phaseExtension
	phaseTask
	phaseUpload
	phaseForwarding
	phaseSlot
	phaseRun
	phaseOutput
	phaseHandover
	phaseOrdering
	phaseProof
	phaseReturn
	phaseUntraced
	phaseCount
)

var phaseTexts = [phaseCount]struct{ name, description string }{
	phaseSDK:        {"sdk", "hashing, and waits in the SDK"},
	phaseRetry:      {"retry", "refusals and relay changes"},
	phaseAdmission:  {"admission", "device to relay or seat"},
	phaseExtension:  {"extension", "until the last hedge"},
	phaseTask:       {"task", "offers, or the seat's task"},
	phaseUpload:     {"upload", "input to the first worker"},
	phaseForwarding: {"forwarding", "input to the last voter"},
	phaseSlot:       {"slot", "wait for a slot"},
	phaseRun:        {"run", "run beyond its cost"},
	phaseOutput:     {"output", "vote to the relay or seat"},
	phaseHandover:   {"handover", "vote held before ordering"},
	phaseOrdering:   {"ordering", "vote ordered"},
	phaseProof:      {"proof", "checkpoint and proof"},
	phaseReturn:     {"return", "delivery and verification"},
	phaseUntraced:   {"untraced", "spans are missing"},
}

// maxOrderDelay is the time from a worker's input to its RunQueued beyond which it was waiting for the order to run.
const maxOrderDelay = time.Millisecond

// criticalPath divides one certified job's added latency along the worker whose vote came last.
type criticalPath struct {
	*tracedJob
	added, total time.Duration
	durations    [phaseCount]time.Duration
	// processes holds the one that each phase waited for, or nil.
	processes [phaseCount]*process
	// reachedNs is the end of the phases so far, and endNs that of the job.
	reachedNs, endNs int64
}

// findFirst returns the earliest step of kind that matches, or nil. A nil matches accepts all.
func (j *tracedJob) findFirst(kind jobtrace.Kind, matches func(*step) bool) *step {
	for index := range j.steps {
		if candidate := &j.steps[index]; candidate.kind == kind && (matches == nil || matches(candidate)) {
			return candidate
		}
	}
	return nil
}

// findLatest returns the last step of kind up to limitNs, or else the first one after it, or nil.
func (j *tracedJob) findLatest(kind jobtrace.Kind, limitNs int64) *step {
	for index := range slices.Backward(j.steps) {
		if candidate := &j.steps[index]; candidate.kind == kind && candidate.timeNs <= limitNs {
			return candidate
		}
	}
	return j.findFirst(kind, nil)
}

func matchProcess(expected *process) func(*step) bool {
	return func(s *step) bool { return s.process == expected }
}

// findVoteStep returns a step of owner's vote. It prefers a relay's before the outcome, since a liar's seat may hold the copy that it has got.
func (j *tracedJob) findVoteStep(kind jobtrace.Kind, owner record.Owner) *step {
	decided := j.findFirst(jobtrace.Decided, nil)
	return cmp.Or(
		j.findFirst(kind, func(s *step) bool {
			return s.value == int(owner) && isAtWorker(s) && decided != nil && s.timeNs <= decided.timeNs
		}),
		j.findFirst(kind, func(s *step) bool { return s.value == int(owner) }))
}

// findLastRun returns the RunEnded of the voter whose vote was handed over last. It is nil if a voter's span is missing.
func (j *tracedJob) findLastRun(voters int) (last *step) {
	var lastNs int64
	for owner := range record.Owner(record.OwnerCount) {
		if voters&(1<<owner) == 0 {
			continue
		}
		run := j.findFirst(jobtrace.RunEnded, func(s *step) bool { return s.process.target.Owner == owner })
		if run == nil {
			return nil
		}
		// A collector that hands over all votes at once leaves the order of their arrival to decide.
		timeNs := run.timeNs
		if received := j.findVoteStep(jobtrace.VoteReceived, owner); received != nil {
			timeNs = received.timeNs
		}
		if submitted := j.findVoteStep(jobtrace.VoteSubmitted, owner); submitted != nil && !j.hasOtherVote(submitted) {
			timeNs = submitted.timeNs
		}
		if last == nil || timeNs > lastNs {
			last, lastNs = run, timeNs
		}
	}
	return last
}

// hasOtherVote reports whether the process of submitted has also collected another owner's vote.
func (j *tracedJob) hasOtherVote(submitted *step) bool {
	return j.findFirst(jobtrace.VoteReceived, func(s *step) bool { return s.process == submitted.process && s.value != submitted.value }) != nil
}

// findExtension returns the newest extension up to limitNs that the job waited for, at the first seat that applied it.
func (j *tracedJob) findExtension(limitNs int64) (newest *step) {
	counts, maxCount := map[*process]int{}, 0
	for index := range j.steps {
		if candidate := &j.steps[index]; candidate.kind == jobtrace.Extended && candidate.timeNs <= limitNs && candidate.value != int(record.ReasonShadow) {
			if counts[candidate.process]++; counts[candidate.process] > maxCount {
				newest, maxCount = candidate, maxCount+1
			}
		}
	}
	return newest
}

// findRelayHedge returns a relay's first offer to owner, if the job was bound by then.
func (j *tracedJob) findRelayHedge(owner record.Owner) *step {
	offer := j.findFirst(jobtrace.TaskSent, func(s *step) bool { return isAtWorker(s) && s.value == int(owner) })
	if offer == nil {
		return nil
	}
	if bound := j.findLatest(jobtrace.Bound, offer.timeNs); bound == nil || bound.process != offer.process || bound.timeNs > offer.timeNs || bound.value == 0 {
		return nil
	}
	return offer
}

// findReplaced returns a worker that had the task before extension and whose owner is no voter, or nil.
func (j *tracedJob) findReplaced(extension *step, voters int) *process {
	received := j.findFirst(jobtrace.TaskReceived, func(s *step) bool {
		isOnlyRelay := s.process.target.Owner == j.owner && j.findFirst(jobtrace.RunQueued, matchProcess(s.process)) == nil
		return s.timeNs < extension.timeNs && voters&(1<<s.process.target.Owner) == 0 && !isOnlyRelay
	})
	if received == nil {
		return nil
	}
	return received.process
}

// endPhase gives current the time up to end. If end is nil, the next phase gets that time. A step that overlaps the earlier phases adds nothing.
func (p *criticalPath) endPhase(current phase, end *step) {
	if end != nil {
		timeNs := min(max(end.timeNs, p.reachedNs), p.endNs)
		p.durations[current] += time.Duration(timeNs - p.reachedNs)
		p.processes[current], p.reachedNs = end.process, timeNs
	}
}

// computePath returns nil for a job without a certificate.
func computePath(job *tracedJob) *criticalPath {
	start, end := job.findFirst(jobtrace.Submitted, nil), job.findFirst(jobtrace.Certified, nil)
	if start == nil || end == nil {
		return nil
	}
	if acked := job.findFirst(jobtrace.Acked, nil); acked != nil { // Only the lab's probes submit to a seat after that.
		job.steps = slices.DeleteFunc(slices.Clone(job.steps), func(s step) bool { return s.kind == jobtrace.Admitted && isAtSeat(&s) && s.timeNs > acked.timeNs })
	}
	p := &criticalPath{tracedJob: job, reachedNs: start.timeNs, endNs: end.timeNs, total: time.Duration(end.timeNs - start.timeNs)}
	p.added = p.total - job.cost
	p.endPhase(phaseSDK, job.findFirst(jobtrace.RequestSent, nil))
	run, decided := job.findLastRun(end.value), job.findFirst(jobtrace.Decided, nil)
	if run == nil || decided == nil {
		p.endPhase(phaseUntraced, end)
		p.durations[phaseUntraced] -= job.cost
		return p
	}
	p.addWorkerPhases(run, end.value)
	submitted := job.findVoteStep(jobtrace.VoteSubmitted, run.process.target.Owner)
	p.endPhase(phaseOutput, job.findVoteStep(jobtrace.VoteReceived, run.process.target.Owner))
	p.endPhase(phaseHandover, submitted)
	if p.endPhase(phaseOrdering, decided); submitted != nil {
		p.processes[phaseOrdering] = submitted.process // The seat that decided first is the least to blame.
	}
	p.endPhase(phaseProof, job.findFirst(jobtrace.Delivered, nil))
	p.endPhase(phaseReturn, end)
	return p
}

// addWorkerPhases adds the phases from the admission to the end of run.
func (p *criticalPath) addWorkerPhases(run *step, voters int) {
	isVoter := matchProcess(run.process)
	task, input := p.findFirst(jobtrace.TaskReceived, isVoter), p.findFirst(jobtrace.InputReceived, isVoter)
	if queued := p.findFirst(jobtrace.RunQueued, isVoter); task == nil || queued != nil && input != nil && queued.timeNs-input.timeNs > int64(maxOrderDelay) {
		task = queued // A relay can become a replica.
	}
	taskNs := run.timeNs
	if task != nil {
		taskNs = task.timeNs
	}
	hedge := cmp.Or(p.findRelayHedge(run.process.target.Owner), p.findExtension(taskNs))
	admitted := p.findLatest(jobtrace.Admitted, cmp.Or(hedge, task, run).timeNs)
	if admitted != nil {
		p.endPhase(phaseRetry, p.findLatest(jobtrace.RequestSent, admitted.timeNs))
	}
	p.endPhase(phaseAdmission, admitted)
	if hedge != nil {
		p.endPhase(phaseExtension, hedge)
		p.processes[phaseExtension] = p.findReplaced(hedge, voters)
	} else if p.findFirst(jobtrace.Bound, func(s *step) bool { return s.value == 0 }) != nil {
		// The relay has released the replicas during a slow upload, and binds others after it.
		p.endPhase(phaseUpload, p.findFirst(jobtrace.InputReceived, nil))
	}
	p.endPhase(phaseTask, task)
	p.endPhase(phaseTask, p.findFirst(jobtrace.Bound, func(s *step) bool {
		return hedge == nil && s.value > 0 && s.timeNs >= taskNs && (input == nil || s.timeNs <= input.timeNs)
	}))
	p.endPhase(phaseUpload, p.findFirst(jobtrace.InputReceived, nil))
	p.endPhase(phaseForwarding, input)
	p.endPhase(phaseSlot, p.findFirst(jobtrace.RunStarted, isVoter))
	p.endPhase(phaseRun, run)
	p.durations[phaseRun] -= p.cost
}
