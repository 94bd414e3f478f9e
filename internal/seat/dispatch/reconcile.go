package dispatch

import (
	"context"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

const (
	tickInterval = 125 * time.Millisecond
	// idleTickInterval applies while no worker gets updates. It shares the wake-up of the keepalives.
	idleTickInterval = seatlink.KeepaliveInterval
	// reconnectGraceTicks is how long after the first Resync a worker keeps its logged state without a
	// link. A worker redials at least every 160 ms.
	reconnectGraceTicks = 6
	// repeatTicks is how long a queued status may be absent from the log before it is queued again.
	repeatTicks = 16
)

// statusReport is the last status that was queued for a worker.
type statusReport struct {
	status   payload.WorkerStatus
	ageTicks int
}

// Run keeps the log's view of the workers equal to the state of their links, until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	monitor.Go(func() { d.monitorLinks(ctx) })
	monitor.Go(func() { d.maintainEndFile(ctx) })
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	for tickCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-d.changed:
		case <-timer.C:
			timer.Reset(precisetimer.ComputeAlignedDelay(d.advanceTick()))
			if tickCount++; tickCount%peerTicks == 0 {
				d.config.Backend.ReadScheduler(d.sendPeers)
			}
		}
		if ctx.Err() == nil {
			d.config.Backend.ReadScheduler(d.reconcileWorkers)
		}
	}
}

// RenewDelegations queues the status of each connected worker that the log has no delegation for. Call it before the
// first block of an epoch, so that no vote precedes its delegation.
func (d *Dispatcher) RenewDelegations() {
	d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) {
		d.mutex.Lock()
		for _, report := range d.reports {
			report.ageTicks = repeatTicks
		}
		d.mutex.Unlock()
		d.reconcileWorkers(state)
	})
}

func (d *Dispatcher) notifyChange() {
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

// advanceTick returns the interval until the next tick.
func (d *Dispatcher) advanceTick() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.graceTicks = max(d.graceTicks-1, 0)
	isIdle := d.synced && d.graceTicks == 0
	for _, report := range d.reports {
		report.ageTicks++
		isIdle = isIdle && report.ageTicks > repeatTicks
	}
	for _, l := range d.links {
		l.expireUnconfirmedEnds()
		isIdle = isIdle && l.idle
		l.idle = true
	}
	if isIdle {
		return idleTickInterval
	}
	return tickInterval
}

func (d *Dispatcher) reconcileWorkers(state *scheduler.Scheduler) {
	workers := state.ListWorkers(d.config.Owner)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.synced {
		return
	}
	for index := range workers {
		d.reconcileWorkerLocked(&workers[index])
	}
	d.sendPendingEndsLocked(state, workers)
}

// reconcileWorkerLocked queues a status if the log's view of worker is wrong, or if an earlier status
// that is still on its way would make it wrong.
func (d *Dispatcher) reconcileWorkerLocked(worker *scheduler.Worker) {
	index := worker.Worker.Index
	l, last := d.links[index], d.reports[index]
	if l != nil && (l.key != worker.TLSKey || d.validateStatus(&l.status) != nil) {
		d.config.Logger.Warn("worker's key was revoked or replaced, or its address is no longer allowed", "worker", worker.Name)
		_ = l.conn.Close()
		d.deleteLinkLocked(l)
		l = nil
	}
	if l == nil && last == nil && d.graceTicks > 0 {
		return
	}
	if l != nil && (l.pending.LoggedState != worker.State || l.pending.Epoch != d.config.Manifest.GetLatest().Epoch) {
		l.pending.LoggedState = worker.State
		d.flushLocked(l)
	}
	actual := payload.WorkerStatus{Worker: worker.Worker}
	if l != nil && !l.isSilent {
		actual.Address, actual.Slots, actual.State = l.status.Address, l.status.Slots, payload.WorkerUp
		actual.SlowdownPercent, actual.Kernels, actual.Key = l.status.SlowdownPercent, l.status.Kernels, l.key
		if l.status.Draining {
			actual.State = payload.WorkerDraining
		}
	}
	logged := actual.State == worker.State &&
		(actual.State == payload.WorkerDown || actual.Address == worker.Address && actual.Slots == worker.Slots &&
			actual.SlowdownPercent == worker.SlowdownPercent && actual.Kernels == worker.Kernels && worker.IsDelegated)
	switch {
	case last == nil && logged:
		d.reports[index] = &statusReport{status: actual, ageTicks: repeatTicks}
	case last == nil || last.status != actual || !logged && last.ageTicks >= repeatTicks:
		d.reports[index] = &statusReport{status: actual}
		d.config.Backend.QueueWorkerStatus(actual)
		d.stats.WorkerStatuses++
	}
}
