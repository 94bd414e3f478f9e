package dispatch

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// This file finds a worker for each own job whose end no relay has got with its own task, for as long as the replicas
// may hold the input. That is the job's relay if it responds, and otherwise, once the log shows it as down, any that is up.
// A job also gets such a worker if its relay loses its link before it has reported the input.

var errInputPending = errors.New("a worker may still pull the input from the job's replicas")

// pendingEnd is guarded by Dispatcher.mutex.
type pendingEnd struct {
	// Job has a relay.
	*scheduler.Job
	endedAt time.Time
	// link got the end at sentAt. It is nil while the end needs a worker.
	link   *link
	sentAt time.Time
	// isStored is true once the end has needed a worker. It then stays in the file until it expires.
	isStored bool
}

func (e *pendingEnd) isExpired() bool { return time.Since(e.endedAt) >= seatlink.RetentionTimeout }

// isReceived reports whether a worker has had the time to read the end. Nothing on a link is acknowledged.
func (e *pendingEnd) isReceived() bool {
	return e.link != nil && time.Since(e.sentAt) >= seatlink.SilenceTimeout
}

// findResponsiveLinkLocked returns the link of worker, or nil if it has none or is late with its heartbeat.
func (d *Dispatcher) findResponsiveLinkLocked(worker *record.Endpoint) *link {
	if l := d.findLinkLocked(worker.Worker); l != nil && l.key == worker.TLSKey && l.gapTicks < minSilentTicks {
		return l
	}
	return nil
}

func (d *Dispatcher) addPendingEndLocked(end *pendingEnd) {
	d.pendingEnds = append(d.pendingEnds[max(len(d.pendingEnds)+1-seatlink.MaxRepeatedEnds, 0):], end)
	if !d.sendEndLocked(end) {
		end.isStored = true
		d.endFile.notifyChange()
	}
}

// sendEndLocked reports whether the relay of end takes it. One that still has an open task of that job takes it later.
func (d *Dispatcher) sendEndLocked(end *pendingEnd) bool {
	l := d.findResponsiveLinkLocked(end.Relay)
	if l == nil {
		return false
	}
	if _, isOpen := l.allowances[end.RequestDigest]; isOpen {
		return false
	}
	l.addTask(nil, &scheduler.Task{Job: end.Job, Worker: l.worker}, false)
	l.endTask(end.RequestDigest)
	d.markUrgentLocked(l)
	end.link, end.sentAt = l, time.Now()
	return true
}

// sendPendingEndsLocked takes the own workers of state.
func (d *Dispatcher) sendPendingEndsLocked(state *scheduler.Scheduler, workers []scheduler.Worker) {
	if len(d.pendingEnds) == 0 {
		return
	}
	if d.pendingEnds = slices.DeleteFunc(d.pendingEnds, (*pendingEnd).isExpired); len(d.pendingEnds) == 0 {
		d.endFile.notifyChange()
	}
	candidates := slices.DeleteFunc(workers, func(worker scheduler.Worker) bool {
		return worker.State != payload.WorkerUp || d.findResponsiveLinkLocked(&worker.Endpoint) == nil
	})
	for _, end := range d.pendingEnds {
		if end.link != nil {
			continue
		}
		if len(candidates) > 0 && d.findResponsiveLinkLocked(end.Relay) == nil && !isRunning(state, end.Relay) {
			end.Job = replaceRelay(end.Job, selectRelay(candidates, end.Job))
		}
		d.sendEndLocked(end)
	}
	d.flushUrgentLocked()
}

// requeueEndsLocked follows the loss of l, whose worker may not have finished its pulls, even in a drain.
func (d *Dispatcher) requeueEndsLocked(l *link) {
	for _, end := range d.pendingEnds {
		if end.link == l {
			end.link, end.isStored = nil, true
			d.endFile.notifyChange()
		}
		delete(l.unconfirmedEnds, end.RequestDigest)
	}
	for _, end := range l.unconfirmedEnds {
		d.addPendingEndLocked(end)
	}
}

// addUnconfirmedEnd precedes the end of task on l. A relay reports only the arrivals of streamed inputs.
func (l *link) addUnconfirmedEnd(task *scheduler.Task) {
	allowed, isOpen := l.allowances[task.RequestDigest]
	isRelay := task.Relay != nil && task.Relay.TLSKey == l.key
	if isOpen && isRelay && isStreamed(task) && !allowed.hasArrived && len(l.unconfirmedEnds) < seatlink.MaxRepeatedEnds {
		l.unconfirmedEnds[task.RequestDigest] = &pendingEnd{Job: task.Job, endedAt: time.Now()}
	}
}

func (l *link) confirmArrivals(requestDigests []record.Digest) {
	for _, requestDigest := range requestDigests {
		delete(l.unconfirmedEnds, requestDigest)
		if allowed, isOpen := l.allowances[requestDigest]; isOpen {
			allowed.hasArrived = true
			l.allowances[requestDigest] = allowed
		}
	}
}

func (l *link) expireUnconfirmedEnds() {
	maps.DeleteFunc(l.unconfirmedEnds, func(_ record.Digest, end *pendingEnd) bool { return end.isExpired() })
}

// GuardInputQuery returns the result of queryWorkers. It replaces keptinput.ErrNotKept by a temporary error if the
// workers could not know yet that one of them is to pull the input with inputDigest.
func (d *Dispatcher) GuardInputQuery(inputDigest record.Digest, queryWorkers func() ([]byte, error)) ([]byte, error) {
	wasPending := d.isInputPending(inputDigest)
	input, err := queryWorkers()
	if errors.Is(err, keptinput.ErrNotKept) && (wasPending || d.isInputPending(inputDigest)) {
		return nil, errInputPending
	}
	return input, err
}

func (d *Dispatcher) isInputPending(inputDigest record.Digest) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(d.pendingEnds, func(end *pendingEnd) bool {
		return end.Request.InputDigest == inputDigest && !end.isReceived() && !end.isExpired()
	})
}
