package worker

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/priority"
	"github.com/kaldmark-port/tallyport/internal/relay"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/quota"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

type runState uint8

const (
	runNotStarted runState = iota
	runQueued
	runActive
	runSuspended
	runSucceeded
	runFailed
)

// task is this worker's part in one job. Its fields are guarded by worker.mutex.
type task struct {
	seatlink.Task
	createdAt time.Time
	// hasHadInput stays true after the input is freed.
	hasHadInput bool
	// epoch is worker.seatEpoch at the task's creation.
	epoch uint32
	// assignedAt is when the job was assigned, on the clock of worker.getUptime.
	assignedAt time.Duration
	ended      bool
	// isListed is whether the own seat has sent the task. hasUnlistedRun is whether a relay has asked for a run that the seat has not.
	isListed, hasUnlistedRun bool
	// offeringRelay is the last that has offered the job, or nil. It takes precedence over the one that the log names.
	offeringRelay *record.Endpoint
	// channel is nil unless the device has submitted the job to this worker. Once its relay.Relay has ended the job, keptUntil
	// is how long the task waits for the own seat to list it, or 0.
	channel   *upload.Channel
	keptUntil time.Duration
	// inherited is whether the task is older than this process, which may have lost its input.
	inherited bool
	// declined stops the pulls. The task still runs if its input arrives.
	declined bool

	// input is verified, and charged to the device's owner. The task has one reference.
	input             *upload.Buffer
	isInputFromDevice bool
	// isRelayReplaced is whether the task's end came with a relay that may lack the input.
	isRelayReplaced bool
	// hasServedRelay is whether a pull was exempt from the budget.
	hasServedRelay bool
	receptions     []*reception
	// hasResumed bounds the copying that a relay can cause.
	hasResumed            bool
	deviceResumptionCount int
	forwarding
	pull      pullState
	retention retention

	state     runState
	cancelRun context.CancelFunc // Set while the state is runActive or runSuspended.
	gate      work.Gate
	execution relay.Execution
	// runTime is how long the kernel has run before resumedAt, with a slot or as an overrun. Both are on worker.runClock.
	runTime, resumedAt time.Duration
	// vote is set with runSucceeded.
	vote payload.Vote

	// kernelFault is how a user's kernel failed the run, or 0.
	kernelFault record.Status
	// lacksKernel and causeReported serve reportInputLocked.
	lacksKernel, causeReported bool
}

func (t *task) getDeviceOwner() record.Owner { return t.Request.JobID.Device.Owner }

func (t *task) getAccount() quota.Account { return quota.Account(t.getDeviceOwner()) }

func (t *task) getInputBytes() int { return int(t.Request.InputBytes) }

// needsInput reports whether only a missing input keeps the task from running.
func (t *task) needsInput() bool {
	return t.Runs && !t.ended && t.state == runNotStarted && t.input == nil
}

func (t *task) isRelay(key record.PublicKey) bool { return t.Relay != nil && t.Relay.TLSKey == key }

// findReplica returns the index of the replica with key, or -1.
func (t *task) findReplica(key record.PublicKey) int {
	return slices.IndexFunc(t.Replicas, func(replica record.Endpoint) bool { return replica.TLSKey == key })
}

// getWorkerID returns the ID of w among the replicas of t. Another owner may have enrolled the same key.
func (w *worker) getWorkerID(t *task) (id record.WorkerID) {
	if self := w.relay.Directory.GetSelf(); self != nil && t.offeringRelay != nil {
		return self.Worker
	}
	for _, replica := range t.Replicas {
		if replica.TLSKey == w.publicKey && replica.Worker.Owner == w.config.Owner {
			id = replica.Worker
		}
	}
	return id
}

// findPeer returns the relay or replica with key, or nil.
func (t *task) findPeer(key record.PublicKey) *record.Endpoint {
	if t.isRelay(key) {
		return t.Relay
	}
	if index := t.findReplica(key); index >= 0 {
		return &t.Replicas[index]
	}
	return nil
}

// addTaskLocked returns a task of a job that was assigned age ago. The caller sets its description.
func (w *worker) addTaskLocked(requestDigest record.Digest, age time.Duration) *task {
	t := &task{createdAt: time.Now(), epoch: w.seatEpoch, inherited: !w.hasConnected}
	t.assignedAt = t.createdAt.Sub(w.startedAt) - age
	w.tasks[requestDigest] = t
	w.recorder.Record(requestDigest, jobtrace.TaskReceived)
	w.scheduleHeartbeatLocked()
	return t
}

// listTaskLocked creates or changes the task that the own seat describes.
func (w *worker) listTaskLocked(message *seatlink.Task, inSnapshot bool) {
	t := w.tasks[message.RequestDigest]
	if t == nil {
		w.discardRetainedTaskLocked(message.RequestDigest)
		t = w.addTaskLocked(message.RequestDigest, time.Duration(message.AgeMs)*time.Millisecond)
	}
	if inSnapshot {
		t.causeReported = false
	}
	// The run may have started before its assignment, or before its owner lost its guarantee.
	if t.Class != message.Class && (message.Assigned || message.Class == priority.Penalized) {
		w.slots.SetClass(t, message.Class)
		w.startRunsLocked()
	}
	t.Task, t.isListed, t.hasUnlistedRun = *message, true, t.hasUnlistedRun && !message.Runs
	t.Relay, t.Runs = cmp.Or(t.offeringRelay, t.Relay), t.Runs || t.hasUnlistedRun
	if message.Runs {
		w.replica.HandleTask(w.getRelayTime(), t.Request, t.RequestDigest)
	}
	if t.Assigned {
		t.declined = false
		if t.state == runFailed {
			t.state = runNotStarted
		}
	}
	switch {
	case !t.Runs:
		w.replica.HandleWithdrawal(w.getRelayTime(), t.RequestDigest)
		w.stopRunLocked(t)
		t.pull.stop()
	case t.state == runSucceeded && (inSnapshot || t.Assigned):
		if !w.replica.IsVoteAtRelay(t.RequestDigest) {
			w.reportOutputLocked(t)
		}
	case t.declined && inSnapshot:
		w.reportDeclineLocked(t)
	case t.needsInput() && !t.declined:
		w.startPullsLocked(t)
	}
	w.forwardInputLocked(t)
	w.queueRunLocked(t)
}

// replaceRelayLocked applies message if it only names the relay of a task that ends or has ended, and reports whether it did.
func (w *worker) replaceRelayLocked(message *seatlink.Task, ended []record.Digest) bool {
	if message.Runs || message.Relay == nil {
		return false
	}
	t, isRelay := cmp.Or(w.tasks[message.RequestDigest], w.retainedTasks[message.RequestDigest]), message.Relay.TLSKey == w.publicKey
	// A relay starts its pulls anew unless it has kept the input, or is receiving it.
	needsPulls := isRelay && w.history.inputs != nil && (t == nil || t.ended && len(t.receptions) == 0) && !w.history.hasKeptRequestLocked(message.RequestDigest)
	if needsPulls || !slices.Contains(ended, message.RequestDigest) {
		return false
	}
	switch {
	case t == nil:
	case !t.ended:
		t.isRelayReplaced = !t.isRelay(message.Relay.TLSKey)
		t.Relay, t.Replicas = message.Relay, message.Replicas
	case !isRelay && !t.isRelay(w.publicKey):
		t.Relay = message.Relay
	}
	return true
}

// endTaskLocked frees everything that t holds, except an input that its relay may want.
func (w *worker) endTaskLocked(t *task) {
	w.recorder.Record(t.RequestDigest, jobtrace.TaskEnded)
	t.ended = true
	w.replica.HandleEnd(w.getRelayTime(), t.RequestDigest)
	delete(w.tasks, t.RequestDigest)
	w.stopRunLocked(t)
	t.pull.stop()
	w.finishReceptionsLocked(t, upload.ErrUnknownJob)
	if t.input != nil {
		w.cancelPushesLocked(t, t.input)
	}
	if !w.retainTaskLocked(t) {
		w.freeTaskLocked(t)
	}
}

func (w *worker) reportOutputLocked(t *task) {
	w.sendReportLocked(seatlink.Report{Kind: seatlink.ReportOutput, RequestDigest: t.RequestDigest, Output: t.vote.Output, Signature: t.vote.Signature})
}

func (w *worker) reportDeclineLocked(t *task) {
	w.recorder.Record(t.RequestDigest, jobtrace.Declined)
	w.sendReportLocked(seatlink.Report{Kind: seatlink.ReportDecline, RequestDigest: t.RequestDigest, KernelFault: t.kernelFault})
}

// declineLocked lets the log move the run to another worker.
func (w *worker) declineLocked(t *task) {
	if t.Runs && !t.declined {
		t.declined = true
		t.pull.stop()
		w.Counters.declines.Add(1)
		w.reportDeclineLocked(t)
	}
}
