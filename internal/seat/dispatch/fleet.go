package dispatch

import (
	"context"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// serveFleet tells an enrolled worker the workers of the owner that it names. A seat that catches up may not know them.
func (d *Dispatcher) serveFleet(ctx context.Context, conn *transport.Conn) {
	if !d.isEnrolledWorker(conn) || !d.hasWorkers() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	// The worker asks again after an error.
	_ = seatlink.ServeFleet(ctx, conn, func(owner record.Owner) (endpoints []record.Endpoint) {
		var workers []scheduler.Worker
		d.config.Backend.ReadScheduler(func(state *scheduler.Scheduler) { workers = state.ListWorkers(owner) })
		for index := range workers {
			if isReachable(&workers[index]) {
				endpoints = append(endpoints, workers[index].Endpoint)
			}
		}
		return endpoints
	})
}

// isReachable reports whether worker has ever run, and is not revoked.
func isReachable(worker *scheduler.Worker) bool {
	return worker.TLSKey != (record.PublicKey{}) && worker.Address != ""
}
