package dispatch

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/seat/traffic"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

// This file probes the workers' links, and detects a silent worker long before its connection times out.

const (
	// monitorInterval applies while a worker has tasks. Silence is counted in these ticks, so a pause of the seat is none.
	monitorInterval = 20 * time.Millisecond
	// A worker with tasks is silent after twice the longest gap that any worker has lately recovered from, so
	// that a busy machine is not taken for a dead one, and at least after minSilentTicks.
	minSilentTicks = 6
	// gapDecay halves that gap in 7 s.
	gapDecay = 0.998
)

// liveness is the part of a link that the monitor uses.
type liveness struct {
	// probeConn is nil until the worker has opened it.
	probeConn    *transport.Conn
	hasHeartbeat bool
	// gapTicks counts the ticks since the last message, during which the worker had tasks.
	gapTicks int
	isSilent bool
}

func (d *Dispatcher) monitorLinks(ctx context.Context) {
	for delay := monitorInterval; precisetimer.SleepUnlessCanceled(ctx, delay); {
		d.config.Traffic.Advance()
		if delay = monitorInterval; !d.checkLinks() && !d.config.Traffic.HasJobs() {
			delay = precisetimer.ComputeAlignedDelay(idleTickInterval)
		}
	}
}

// checkLinks runs one tick, and reports whether any worker has tasks.
func (d *Dispatcher) checkLinks() (isBusy bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index, isDue := d.config.Traffic.StartProbe(); isDue {
		seatlink.SendProbe(d.links[index].probeConn)
	}
	d.longestGapTicks *= gapDecay
	busyCount, heardCount := 0, 0
	for _, l := range d.links {
		if l.hasHeartbeat && len(l.allowances) > 0 {
			l.gapTicks++
			if busyCount++; l.gapTicks < minSilentTicks {
				heardCount++
			}
		}
	}
	// If several workers have tasks and none is heard, the fault is probably the seat's.
	isSeatCutOff := busyCount > 1 && heardCount == 0
	for _, l := range d.links {
		if !l.isSilent && !isSeatCutOff && float64(l.gapTicks) > max(minSilentTicks, 2*d.longestGapTicks) {
			l.isSilent = true
			d.stats.Silences++
			d.notifyChange()
		}
	}
	return busyCount > 0
}

// serveProbes serves the probe connection of a worker that has a link.
func (d *Dispatcher) serveProbes(_ context.Context, conn *transport.Conn) {
	l := d.attachProbeConn(conn)
	if l == nil {
		return
	}
	conn.GetLease().Authenticate(transport.AccountExempt)
	runWhileAttached := func(run func()) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if l.probeConn == conn {
			run()
		}
	}
	seatlink.ReceiveProbes(conn, func() { runWhileAttached(func() { d.config.Traffic.FinishProbe(l.worker.Index) }) })
	runWhileAttached(func() { d.setProbeConnLocked(l, nil) })
}

func (d *Dispatcher) attachProbeConn(conn *transport.Conn) *link {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	key, _ := conn.GetPeerKey()
	for _, l := range d.links {
		if l.key == key {
			d.setProbeConnLocked(l, conn)
			return l
		}
	}
	return nil
}

func (d *Dispatcher) setProbeConnLocked(l *link, conn *transport.Conn) {
	if l.probeConn != nil {
		_ = l.probeConn.Close()
	}
	l.probeConn = conn
	d.config.Traffic.EnableProbes(l.worker.Index, conn != nil)
}

// markHeardLocked follows each message of l.
func (d *Dispatcher) markHeardLocked(l *link) {
	d.longestGapTicks = max(d.longestGapTicks, float64(l.gapTicks))
	if l.gapTicks = 0; l.isSilent {
		l.isSilent = false
		d.notifyChange()
	}
}

// GetLinkStatus describes the link of the own worker with index.
func (d *Dispatcher) GetLinkStatus(index uint16) traffic.LinkStatus {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status := d.config.Traffic.GetLinkStatus(index)
	if l := d.links[index]; l != nil && l.isSilent {
		status.State = seatlink.LinkDown
	}
	return status
}
