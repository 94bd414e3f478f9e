package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/slots"
	"github.com/kaldmark-port/tallyport/record"
)

// This file holds a worker's tasks and runs. The fields and methods are those of package worker.

type task struct {
	seatlink.Task
	assignedAt, keptUntil    time.Duration
	isListed, hasUnlistedRun bool
	isInherited, isDeclined  bool
	hasEnded                 bool
	offeringRelay            *record.Endpoint
	channel                  *channel
	inputState

	// run is nil unless the task waits for a slot or has one. vote is nil until a run has succeeded.
	run  *kernelRun
	vote *payload.Vote
}

// kernelRun is one execution, which the slots may suspend.
type kernelRun struct {
	remaining time.Duration
	// resumedAt is 0 unless the run has a slot.
	resumedAt time.Duration
	usage     *usage
	// execution is nil until the run has had a slot.
	execution  *relay.Execution
	isCanceled bool
}

// computeOutput is the kernel of honest workers.
func computeOutput(requestDigest record.Digest) []byte { return requestDigest[:8] }

func (t *task) isRelay(key record.PublicKey) bool { return t.Relay != nil && t.Relay.TLSKey == key }

func (w *worker) findTask(requestDigest record.Digest) *task {
	if index := slices.IndexFunc(w.tasks, func(t *task) bool { return t.RequestDigest == requestDigest }); index >= 0 {
		return w.tasks[index]
	}
	return nil
}

func (w *worker) addTask(description seatlink.Task) *task {
	t := &task{Task: description, assignedAt: w.getUptime() - time.Duration(description.AgeMs)*time.Millisecond, isInherited: !w.hasConnected}
	w.tasks = append(w.tasks, t)
	w.scheduleHeartbeat()
	return t
}

func (w *worker) scheduleHeartbeat() {
	if w.isHeartbeatScheduled || len(w.tasks) == 0 {
		return
	}
	w.isHeartbeatScheduled = true
	dueAt := w.getUptime() + seatlink.HeartbeatInterval
	w.schedule(seatlink.HeartbeatInterval, func() {
		w.replica.RecordTimerDelay(w.getUptime() - dueAt)
		for _, t := range slices.Clone(w.tasks) {
			if w.pullInput(t); t.keptUntil != 0 {
				w.reviewUnlistedTask(t)
			}
		}
		w.replica.HandleTick(w.getUptime())
		w.seat.send(new(seatlink.Heartbeat))
		w.isHeartbeatScheduled = false
		w.scheduleHeartbeat()
	})
}

func (w *worker) applyUpdate(update *seatlink.Update) {
	for _, t := range slices.Clone(w.tasks) {
		isOpen := func(listed seatlink.Task) bool { return listed.RequestDigest == t.RequestDigest }
		if update.Snapshot && t.isListed && !slices.ContainsFunc(update.Tasks, isOpen) {
			w.endTask(t)
		}
	}
	for _, message := range update.Tasks {
		w.listTask(message, update.Snapshot)
	}
	for _, requestDigest := range update.Ended {
		if t := w.findTask(requestDigest); t != nil {
			w.endTask(t)
		}
	}
	w.hasConnected = true
}

func (w *worker) listTask(message seatlink.Task, inSnapshot bool) {
	t := w.findTask(message.RequestDigest)
	if t == nil {
		t = w.addTask(message)
	}
	if t.Class != message.Class && (message.Assigned || message.Class == priority.Penalized) {
		w.slots.SetClass(t, message.Class)
	}
	t.Task, t.isListed, t.hasUnlistedRun, t.isDeclined = message, true, t.hasUnlistedRun && !message.Runs, t.isDeclined && !message.Assigned
	if t.Relay, t.Runs = cmp.Or(t.offeringRelay, t.Relay), t.Runs || t.hasUnlistedRun; message.Runs {
		w.replica.HandleTask(w.getUptime(), t.Request, t.RequestDigest)
	}
	switch {
	case !t.Runs:
		w.replica.HandleWithdrawal(w.getUptime(), t.RequestDigest)
		w.stopRun(t)
	case t.vote != nil && (inSnapshot || t.Assigned) && !w.replica.IsVoteAtRelay(t.RequestDigest):
		w.reportOutput(t)
	case t.isDeclined && inSnapshot:
		w.seat.send(&seatlink.Report{Kind: seatlink.ReportDecline, RequestDigest: t.RequestDigest})
	}
	w.forwardInput(t)
	w.queueRun(t)
}

func (w *worker) openOfferedTask(request *record.Request, requestDigest record.Digest, offeringRelay *record.Endpoint) *task {
	t := w.findTask(requestDigest)
	if t == nil {
		granted := w.relay.Directory.GetPriority(offeringRelay.Worker.Owner)
		t = w.addTask(seatlink.Task{Request: request, RequestDigest: requestDigest, Class: granted.Class, Share: granted.Share})
	}
	t.Relay, t.offeringRelay = offeringRelay, offeringRelay
	return t
}

func (w *worker) acceptRun(accepted *relay.AcceptRun) {
	if !w.replica.HasRun(accepted.RequestDigest) {
		return
	}
	t := w.openOfferedTask(accepted.Request, accepted.RequestDigest, accepted.Relay)
	if !t.isListed && len(accepted.Replicas) >= min(len(t.Replicas), record.VoteQuorum) {
		t.Replicas = w.findWorkers(accepted.Replicas)
	}
	if accepted.MayStart && !t.Runs {
		t.Runs, t.hasUnlistedRun = true, true
	} else if !accepted.MayStart && t.hasUnlistedRun {
		t.Runs, t.hasUnlistedRun = false, false
		w.stopRun(t)
	}
	if t.input != nil {
		w.replica.HandleInput(w.getUptime(), t.RequestDigest)
	}
	if w.queueRun(t); t.vote != nil {
		w.replica.HandleVote(w.getUptime(), t.vote)
	}
}

func (w *worker) findWorkers(ids []record.WorkerID) (endpoints []record.Endpoint) {
	for _, id := range ids {
		if endpoint := w.relay.Directory.FindWorker(id); endpoint != nil {
			endpoints = append(endpoints, *endpoint)
		}
	}
	return endpoints
}

func (w *worker) dropRun(t *task) {
	if t != nil && !w.replica.HasRun(t.RequestDigest) {
		t.Runs, t.hasUnlistedRun = false, false
		w.stopRun(t)
		w.reviewUnlistedTask(t)
	}
}

func (w *worker) endRelayedTask(t *task, mayBeLogged bool) {
	if t == nil || w.relay.HasJob(t.RequestDigest) {
		return
	}
	if w.simulation.checker.checkAnswered(w, t.channel); mayBeLogged {
		t.keptUntil = w.getUptime() + relay.IdleOfferTimeout
	}
	w.reviewUnlistedTask(t)
}

func (w *worker) reviewUnlistedTask(t *task) {
	if !t.isListed && w.getUptime() >= t.keptUntil && !w.relay.HasJob(t.RequestDigest) && !w.replica.HasRun(t.RequestDigest) {
		w.endTask(t)
	}
}

func (w *worker) endTask(t *task) {
	t.hasEnded, w.tasks = true, slices.DeleteFunc(w.tasks, func(other *task) bool { return other == t })
	w.replica.HandleEnd(w.getUptime(), t.RequestDigest)
	w.stopRun(t)
	w.releaseMemory(t)
	t.deletePushes(func(*push) bool { return true })
	w.simulation.checker.observeTaskEnd(w, t)
}

// reportOutput takes nil too.
func (w *worker) reportOutput(t *task) {
	if t != nil && t.vote != nil {
		w.seat.send(&seatlink.Report{Kind: seatlink.ReportOutput, RequestDigest: t.RequestDigest, Output: t.vote.Output, Signature: t.vote.Signature})
	}
}

func (w *worker) queueRun(t *task) {
	if !t.Runs || t.hasEnded || t.run != nil || t.vote != nil || t.input == nil {
		return
	}
	s, cost := w.simulation, w.simulation.computeCost(t.Request)
	runTime := s.computeRunTime(t.Request)
	t.run = &kernelRun{remaining: w.applySlowdown(s.now, s.drawDuration(runTime, runTime+runTime/16)), usage: s.checker.addUsage(w, t)}
	w.slots.Push(slots.Entry[*task]{
		Run: t, Owner: t.Request.JobID.Device.Owner, Class: t.Class, Share: t.Share, Cost: cost, AssignedAt: t.assignedAt, ReadyAt: w.getUptime(),
		Kernel: t.Request.Kernel, KernelVersion: t.Request.KernelVersion, IsCostEstimated: t.Request.Kernel == userKernelName,
	})
}

// startRun starts or resumes the run of t.
func (w *worker) startRun(t *task) {
	run, resumedAt := t.run, w.getUptime()
	if run.resumedAt = resumedAt; run.execution == nil {
		run.execution = new(w.replica.StartExecution(t.RequestDigest))
	}
	w.schedule(run.remaining, func() {
		if t.run == run && run.resumedAt == resumedAt {
			w.finishRun(t)
		}
	})
}

func (w *worker) suspendRun(t *task) {
	if run := t.run; run.resumedAt != 0 {
		elapsed := min(w.getUptime()-run.resumedAt, run.remaining)
		run.remaining, run.resumedAt = run.remaining-elapsed, 0
		run.usage.duration += elapsed
	}
}

// stopRun lets an active run of the user's kernel keep its slot for a while.
func (w *worker) stopRun(t *task) {
	switch run := t.run; {
	case run == nil || run.isCanceled:
	case run.resumedAt == 0 || t.Request.Kernel != userKernelName:
		w.slots.Remove(t)
		w.endExecution(t)
	default:
		w.simulation.counters["CanceledKernelRuns"]++
		run.isCanceled = true
		w.schedule(w.simulation.userKernel.cancelTimeout, func() {
			if t.run == run {
				w.slots.Remove(t)
				w.endExecution(t)
				w.queueRun(t)
			}
		})
	}
}

func (w *worker) endExecution(t *task) {
	if w.suspendRun(t); t.run.execution != nil {
		w.replica.FinishExecution(*t.run.execution, t.run.usage.duration)
	}
	t.run = nil
}

func (w *worker) finishRun(t *task) {
	s := w.simulation
	w.slots.Complete(t, w.getUptime())
	if w.endExecution(t); s.drawLie(w.owner, lieWithheldRuns) {
		t.Runs = false
		return
	}
	vote := record.Vote{RequestDigest: t.RequestDigest, Output: computeOutput(t.RequestDigest)}
	if self := w.relay.Directory.GetSelf(); self != nil && t.offeringRelay != nil {
		vote.Worker = self.Worker
	} else if index := t.findReplica(w.publicKey); index >= 0 {
		vote.Worker = t.Replicas[index].Worker
	}
	if s.drawLie(w.owner, lieForgedOutputs) {
		vote.Output = []byte("forged")
	}
	if t.vote = new(payload.SignVote(s.consortium.Manifest.ID(), w.key, vote)); !t.hasEnded && t.Runs {
		w.replica.HandleVote(w.getUptime(), t.vote)
	}
}
