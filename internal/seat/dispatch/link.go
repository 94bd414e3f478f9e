package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxQueuedBytes closes the link of a worker that does not read. It gets a snapshot when it returns.
	maxQueuedBytes = 32 << 20
	// handshakeTimeout bounds the wait for a worker's first status, and for a refusal to be written.
	handshakeTimeout = 5 * time.Second
)

var (
	errOtherRelease = errors.New("worker and seat must run the same release")
	errKeyInUse     = errors.New("another running worker has the same key")
)

// allowance is what a worker may still report on one task.
type allowance struct {
	vote, decline, cause bool
	// hasArrived is whether the worker, as the relay, has reported the input's arrival.
	hasArrived bool
	// unsentTask is nil unless the worker got only a confirmation.
	unsentTask *scheduler.Task
}

// link is the connection of one worker. Its fields are guarded by Dispatcher.mutex.
type link struct {
	conn   *transport.Conn
	key    record.PublicKey
	worker record.WorkerID
	status seatlink.Status
	liveness
	recorder *jobtrace.Recorder
	peers    seatlink.Peers // The last that was sent.

	allowances map[record.Digest]allowance // By request digest, for each open task.
	pending    seatlink.Update
	// unconfirmedEnds holds, by request digest, the ended jobs whose input this worker, their relay, has not reported.
	unconfirmedEnds map[record.Digest]*pendingEnd
	// urgent is whether the link is in Dispatcher.urgentLinks.
	urgent bool
	// idle is whether nothing was sent since the last tick.
	idle bool
}

func (l *link) addTask(keys deviceKeys, task *scheduler.Task, assigned bool) {
	l.pending.Tasks = append(l.pending.Tasks, convertTask(keys, task, assigned))
	allowed, isKnown := l.allowances[task.RequestDigest]
	if hasArrived := allowed.hasArrived; assigned || !isKnown {
		allowed = l.newAllowance(task)
		allowed.hasArrived = hasArrived
	}
	allowed.unsentTask = nil
	l.allowances[task.RequestDigest] = allowed
}

func (l *link) newAllowance(task *scheduler.Task) allowance {
	if !task.IsBound {
		l.recorder.RecordValue(task.RequestDigest, jobtrace.TaskSent, int(l.worker.Owner))
	}
	return allowance{vote: task.Runs, decline: task.Runs, cause: true}
}

func (l *link) endTask(requestDigest record.Digest) {
	l.pending.Ended = append(l.pending.Ended, requestDigest)
	delete(l.allowances, requestDigest)
}

// Register makes server accept workers, and tell those of earlier releases why they get no tasks.
func (d *Dispatcher) Register(server *transport.Server) {
	server.Handle(Protocol, d.ServeConn)
	server.Handle(seatlink.LogTimeProtocol, d.serveLogTime)
	for version := 1; version < seatlink.Version; version++ {
		server.Handle(seatlink.FormatProtocol(version), func(ctx context.Context, conn *transport.Conn) {
			_ = conn.SetReadDeadline(time.Now().Add(handshakeTimeout))
			_, _ = seatlink.ReceiveFromWorker(conn) // An unread status would make the close reset the connection.
			d.refuseConn(ctx, conn, fmt.Errorf("%w: the worker has rules version %d, and the seat needs at least %d", errOtherRelease, version, seatlink.Version))
		})
	}
}

// ServeConn serves one worker until its connection closes. It is a transport.Handler.
func (d *Dispatcher) ServeConn(ctx context.Context, conn *transport.Conn) {
	l, err := d.openLink(conn)
	if err != nil {
		d.refuseConn(ctx, conn, err)
		return
	}
	conn.GetLease().Authenticate(transport.AccountExempt)
	d.config.Logger.Debug("worker connected", "worker", l.worker.Index, "address", conn.RemoteAddr())
	conn.EnableKeepalive(seatlink.KeepaliveInterval, seatlink.SilenceTimeout)
	err = d.receiveMessages(l)
	// The workers of a seat that shuts down are not down, and will connect again.
	if draining, removed := d.removeLink(l); removed && ctx.Err() == nil {
		if !draining {
			d.config.Logger.Warn("worker disconnected", "worker", l.worker.Index, "address", conn.RemoteAddr(), "error", err)
		}
		d.notifyChange()
	}
}

func (d *Dispatcher) refuseConn(ctx context.Context, conn *transport.Conn, reason error) {
	d.mutex.Lock()
	d.stats.RefusedConnections++
	d.mutex.Unlock()
	if errors.Is(reason, errOtherRelease) || errors.Is(reason, errKeyInUse) {
		d.refusalLog.Do(func() { d.config.Logger.Warn("worker refused", "address", conn.RemoteAddr(), "error", reason) })
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	seatlink.Send(conn, &seatlink.Refusal{Reason: fmt.Sprintf("%.120s", reason)}, 0)
	_ = conn.Flush(ctx) // The connection closes either way.
}

// openLink authenticates conn, and sends it the worker's tasks.
func (d *Dispatcher) openLink(conn *transport.Conn) (*link, error) {
	_ = conn.SetReadDeadline(time.Now().Add(handshakeTimeout)) // A closed conn fails the next read.
	message, err := seatlink.ReceiveFromWorker(conn)
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadDeadline(time.Time{})
	status, ok := message.(*seatlink.Status)
	if !ok {
		return nil, errors.New("the first message must be a status")
	}
	if err := d.validateStatus(status); err != nil {
		return nil, err
	}
	conn.SetMaxQueuedBytes(maxQueuedBytes)
	l := &link{conn: conn, recorder: d.config.Recorder, status: *status, allowances: make(map[record.Digest]allowance), unconfirmedEnds: make(map[record.Digest]*pendingEnd)}
	l.key, _ = conn.GetPeerKey()
	d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) { err = d.addLink(state, l) })
	return l, err
}

func (d *Dispatcher) validateStatus(status *seatlink.Status) error {
	if status.Slots == 0 {
		return errors.New("slots must be at least 1")
	}
	return d.config.Manifest.GetLatest().Owners[d.config.Owner].ValidateWorkerAddress(status.Address)
}

func (d *Dispatcher) addLink(state *scheduler.Scheduler, l *link) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.synced {
		return errors.New("the seat is catching up with the log")
	}
	worker, found := state.FindWorkerByKey(d.config.Owner, l.key)
	if !found || l.key == (record.PublicKey{}) || d.isKeyRefused[l.key] {
		return errors.New("the worker's key is not enrolled; run `tallyport worker enroll` at the seat")
	}
	if revision := l.status.KernelRevision; revision != kernel.Revision {
		// Its outputs would become votes that are evidence against this owner.
		return fmt.Errorf("%w: worker %d has kernel revision %d, the seat %d", errOtherRelease, worker.Worker.Index, revision, kernel.Revision)
	}
	l.worker, l.pending.LoggedState = worker.Worker, worker.State
	if previous := d.links[l.worker.Index]; previous != nil {
		// The connection of a process that has died times out, and the new one dials again.
		if previous.key == l.key && previous.status.ProcessID != l.status.ProcessID {
			return fmt.Errorf("%w: %s is connected from %s", errKeyInUse, worker.Name, previous.conn.RemoteAddr())
		}
		_ = previous.conn.Close()
		d.deleteLinkLocked(previous)
	}
	d.links[l.worker.Index] = l
	d.stats.Connections++
	d.sendSnapshotLocked(state, l)
	d.reconcileWorkerLocked(&worker)
	return nil
}

// removeLink reports whether l was still its worker's link.
func (d *Dispatcher) removeLink(l *link) (draining, removed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if removed = d.links[l.worker.Index] == l; removed {
		d.deleteLinkLocked(l)
	}
	return l.status.Draining, removed
}

func (d *Dispatcher) receiveMessages(l *link) error {
	for {
		message, err := seatlink.ReceiveFromWorker(l.conn)
		if err != nil {
			return err
		}
		// The log would penalize this seat for a vote with an invalid signature.
		if report, ok := message.(*seatlink.Report); ok && report.Kind == seatlink.ReportOutput && !new(l.newVote(report)).Verify(d.config.Manifest.ID()) {
			return errors.New("the signature of a vote is invalid")
		}
		d.handleMessage(l, message)
		if request, ok := message.(*seatlink.TaskRequest); ok {
			d.sendRequestedTasks(l, request.RequestDigests)
		}
	}
}

func (l *link) newVote(report *seatlink.Report) payload.Vote {
	return payload.Vote{Vote: record.Vote{RequestDigest: report.RequestDigest, Worker: l.worker, Output: report.Output}, Key: l.key, Signature: report.Signature}
}

func (d *Dispatcher) deleteLinkLocked(l *link) {
	delete(d.links, l.worker.Index)
	d.requeueEndsLocked(l)
}

func (d *Dispatcher) handleMessage(l *link, message seatlink.Message) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.links[l.worker.Index] != l {
		return // The worker repeats its reports on its next link.
	}
	d.markHeardLocked(l)
	switch message := message.(type) {
	case *seatlink.Report:
		if message.Kind == seatlink.ReportOutput {
			l.recorder.RecordValue(message.RequestDigest, jobtrace.VoteReceived, int(l.worker.Owner))
		}
		d.queueReportLocked(l, message)
	case *seatlink.Heartbeat:
		l.hasHeartbeat = true
		l.confirmArrivals(message.Arrivals)
	case *seatlink.Status:
		// A link starts to drain once, and a new speed waits for the next tick, so that a worker cannot use up its owner's budget.
		l.status.SlowdownPercent, l.status.Kernels = message.SlowdownPercent, message.Kernels
		if message.Draining && !l.status.Draining {
			l.status.Draining = true
			d.notifyChange()
		}
	}
}

func (d *Dispatcher) queueReportLocked(l *link, report *seatlink.Report) {
	allowed := l.allowances[report.RequestDigest]
	switch {
	case report.Kind == seatlink.ReportOutput && allowed.vote:
		allowed.vote, allowed.decline = false, false
		d.votes[0] = l.newVote(report)
		d.config.Backend.QueueReports(d.votes[:], nil, nil)
		l.recorder.RecordValue(report.RequestDigest, jobtrace.VoteSubmitted, int(l.worker.Owner))
		d.stats.Votes++
	case report.Kind == seatlink.ReportDecline && allowed.decline:
		allowed.decline = false
		d.declines[0] = payload.Decline{RequestDigest: report.RequestDigest, Worker: l.worker, KernelFault: report.KernelFault}
		d.config.Backend.QueueReports(nil, d.declines[:], nil)
		d.stats.Declines++
	case report.Kind == seatlink.ReportInput && allowed.cause:
		allowed.cause = false
		d.inputReports[0] = payload.InputReport{RequestDigest: report.RequestDigest, State: report.InputState}
		d.config.Backend.QueueReports(nil, nil, d.inputReports[:])
		d.stats.InputReports++
	default:
		d.stats.DroppedReports++
		return
	}
	l.allowances[report.RequestDigest] = allowed
}
