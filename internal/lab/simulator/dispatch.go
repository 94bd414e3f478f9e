package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file models package dispatch, and an operator who enrolls the owner's workers and devices. A confirmation is a whole task here.

const (
	// repeatInterval is how long an enrollment or a status may be absent from the log before it is queued again.
	repeatInterval = 400 * time.Millisecond
	// reconnectGrace and silentTickCount are about those of package dispatch.
	reconnectGrace  = 750 * time.Millisecond
	silentTickCount = 3
)

type dispatcher struct {
	// syncedAt is 0 until the seat was first ready.
	syncedAt, enrollmentDueAt time.Duration
	links                     []*workerLink
	statuses                  map[record.WorkerID]queuedStatus
}

type queuedStatus struct {
	payload.WorkerStatus
	dueAt time.Duration
}

type workerLink struct {
	socket  *socket
	worker  *workerHost
	id      record.WorkerID
	pending seatlink.Update
	// mayVote has an element for each open task.
	mayVote map[record.Digest]bool
	// gapTicks counts the seat's ticks since the last message, during which the worker had tasks.
	gapTicks int
}

func (t *seat) acceptWorker(accepted *socket, worker *workerHost) {
	enrolled, isEnrolled := t.executor.GetScheduler().FindWorkerByKey(t.owner, worker.publicKey)
	if t.syncedAt == 0 || !isEnrolled {
		accepted.close()
		return
	}
	if previous := t.findLink(enrolled.Worker); previous != nil {
		previous.socket.close()
	}
	l := &workerLink{socket: accepted, worker: worker, id: enrolled.Worker}
	t.links = append(t.links, l)
	accepted.receive = func(message any) {
		l.gapTicks = 0
		if report, isReport := message.(*seatlink.Report); isReport {
			t.queueReport(l, report)
		}
	}
	accepted.handleClose = func() { t.links = slices.DeleteFunc(t.links, func(other *workerLink) bool { return other == l }) }
	accepted.enableKeepalive(seatlink.KeepaliveInterval, seatlink.SilenceTimeout)
	t.sendSnapshot(l)
	t.reconcileWorkers()
}

func (t *seat) findLink(id record.WorkerID) *workerLink {
	if index := slices.IndexFunc(t.links, func(l *workerLink) bool { return l.id == id }); index >= 0 {
		return t.links[index]
	}
	return nil
}

func (t *seat) sendSnapshot(l *workerLink) {
	l.pending, l.mayVote = seatlink.Update{Snapshot: true}, map[record.Digest]bool{}
	for _, listed := range t.executor.GetScheduler().ListTasks(l.id) {
		l.addTask(&listed, false)
	}
	l.flushUpdate()
}

func (t *seat) resendTasks() {
	for _, l := range t.links {
		t.sendSnapshot(l)
	}
}

func (l *workerLink) addTask(added *scheduler.Task, isAssigned bool) {
	l.pending.Tasks = append(l.pending.Tasks, seatlink.Task{
		Request: added.Request, RequestDigest: added.RequestDigest, Relay: added.Relay, Replicas: added.Replicas,
		Runs: added.Runs, Assigned: isAssigned, Class: added.Class, Share: added.Share, AgeMs: added.AgeMs,
	})
	if _, isKnown := l.mayVote[added.RequestDigest]; isAssigned || !isKnown {
		l.mayVote[added.RequestDigest] = added.Runs
	}
}

func (l *workerLink) flushUpdate() {
	if l.pending.Snapshot || len(l.pending.Tasks)+len(l.pending.Ended) > 0 {
		l.socket.send(&l.pending)
		l.pending = seatlink.Update{}
	}
}

// publishTasks leaves the tasks that a relay has bound, and the ends, to the next tick.
func (t *seat) publishTasks(result *scheduler.Result) {
	for _, l := range t.links {
		isUrgent := false
		for index, changed := range slices.Concat(result.NewTasks, result.UpdatedTasks) {
			if changed.Worker == l.id {
				isUrgent = isUrgent || !changed.IsBound
				l.addTask(&changed, index < len(result.NewTasks))
			}
		}
		for _, ended := range result.EndedTasks {
			if ended.Worker == l.id {
				l.pending.Ended = append(l.pending.Ended, ended.RequestDigest)
				delete(l.mayVote, ended.RequestDigest)
			}
		}
		if isUrgent {
			l.flushUpdate()
		}
	}
}

func (t *seat) queueReport(l *workerLink, report *seatlink.Report) {
	switch mayVote := l.mayVote[report.RequestDigest]; {
	case report.Kind == seatlink.ReportOutput && mayVote:
		l.mayVote[report.RequestDigest] = false
		t.simulation.counters["VotesAtOwnSeat"]++
		vote := payload.Vote{Vote: record.Vote{RequestDigest: report.RequestDigest, Worker: l.id, Output: report.Output}, Key: l.worker.publicKey, Signature: report.Signature}
		if !vote.Verify(t.consortium.Manifest.ID()) {
			l.socket.close()
			return
		}
		t.mempool.QueueReports(t.repeatVotes([]payload.Vote{vote}), nil, nil)
	case report.Kind == seatlink.ReportDecline && mayVote:
		t.mempool.QueueReports(nil, []payload.Decline{{RequestDigest: report.RequestDigest, Worker: l.id}}, nil)
	}
}

// tickDispatcher follows each of the seat's ticks.
func (t *seat) tickDispatcher() {
	now := t.simulation.now
	if t.syncedAt == 0 && t.isReady {
		t.syncedAt = now
	}
	if t.syncedAt == 0 {
		return
	}
	for _, l := range t.links {
		l.flushUpdate()
		l.gapTicks += min(len(l.mayVote), 1)
	}
	if t.reconcileWorkers(); now >= t.enrollmentDueAt {
		t.enrollmentDueAt = now + repeatInterval
		t.queueMissingEnrollments()
	}
}

func (t *seat) queueMissingEnrollments() {
	state := t.executor.GetScheduler()
	for _, enrollment := range t.simulation.workload.enrollments[t.owner] {
		if key, _ := state.FindPrincipalKey(enrollment.Principal); key != enrollment.Key {
			t.mempool.QueueEnrollments([]payload.Enrollment{{Enrollment: enrollment, Revision: state.GetRevision(enrollment.Principal)}})
		}
	}
}

func (t *seat) reconcileWorkers() {
	now := t.simulation.now
	for _, logged := range t.executor.GetScheduler().ListWorkers(t.owner) {
		actual, l := payload.WorkerStatus{Worker: logged.Worker}, t.findLink(logged.Worker)
		if l != nil && l.worker.publicKey != logged.TLSKey {
			l.socket.close()
		} else if l != nil && l.gapTicks <= silentTickCount {
			actual.Address, actual.Slots, actual.State, actual.Key = l.worker.address, uint16(l.worker.slotCount), payload.WorkerUp, l.worker.publicKey
			actual.Kernels = t.simulation.userKernel.listOffers()
		}
		last, wasQueued := t.statuses[logged.Worker]
		switch isLogged := actual.State == logged.State && (actual.State == payload.WorkerDown || logged.IsDelegated); {
		case !wasQueued && (isLogged || l == nil && now < t.syncedAt+reconnectGrace):
		case !wasQueued || last.WorkerStatus != actual || !isLogged && now >= last.dueAt:
			t.statuses[logged.Worker] = queuedStatus{actual, now + repeatInterval}
			t.mempool.QueueWorkerStatus(actual)
		}
	}
}
