package dispatch

import (
	"context"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

// SetLogTime takes the wall time of each commit. Workers compare it with their own clocks before they delete kept inputs.
func (d *Dispatcher) SetLogTime(wallTimeMs uint64) { d.logTimeMs.Store(wallTimeMs) }

// serveLogTime answers only an enrolled worker, and only after the first commit.
func (d *Dispatcher) serveLogTime(ctx context.Context, conn *transport.Conn) {
	if wallTimeMs := d.logTimeMs.Load(); d.isEnrolledWorker(conn) && wallTimeMs != 0 {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		_ = seatlink.SendLogTime(ctx, conn, wallTimeMs) // The worker asks again.
	}
}

func (d *Dispatcher) isEnrolledWorker(conn *transport.Conn) (isEnrolled bool) {
	if key, hasKey := conn.GetPeerKey(); hasKey {
		d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) { _, isEnrolled = state.FindWorkerByKey(d.config.Owner, key) })
	}
	return isEnrolled
}
