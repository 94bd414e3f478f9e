package dispatch

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

// This file detects a silent worker long before its connection times out.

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
	hasHeartbeat bool
	// gapTicks counts the ticks since the last message, during which the worker had tasks.
	gapTicks int
	isSilent bool
}

func (d *Dispatcher) monitorLinks(ctx context.Context) {
	for delay := monitorInterval; precisetimer.SleepUnlessCanceled(ctx, delay); {
		if delay = monitorInterval; !d.checkLinks() {
			delay = precisetimer.ComputeAlignedDelay(idleTickInterval)
		}
	}
}

// checkLinks runs one tick, and reports whether any worker has tasks.
func (d *Dispatcher) checkLinks() (isBusy bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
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

// markHeardLocked follows each message of l.
func (d *Dispatcher) markHeardLocked(l *link) {
	d.longestGapTicks = max(d.longestGapTicks, float64(l.gapTicks))
	if l.gapTicks = 0; l.isSilent {
		l.isSilent = false
		d.notifyChange()
	}
}

// IsWorkerResponsive reports whether the own worker with index has a link, and is not silent.
func (d *Dispatcher) IsWorkerResponsive(index uint16) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.links[index] != nil && !d.links[index].isSilent
}
