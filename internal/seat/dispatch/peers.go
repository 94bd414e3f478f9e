package dispatch

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// peerTicks is how often the workers' peers are brought up to date.
const peerTicks = 8

// sendPeers tells each worker whose peers have changed. An owner's workers dial those of the next
// seatlink.PeerOwnerCount owners, so each pair of owners has one dialing side.
func (d *Dispatcher) sendPeers(state *scheduler.Scheduler) {
	ownCount := len(state.ListWorkers(d.config.Owner))
	var fleets [seatlink.PeerOwnerCount][]scheduler.Worker
	for offset := range record.Owner(len(fleets)) {
		fleets[offset] = state.ListWorkers((d.config.Owner + 1 + offset) % record.OwnerCount)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var endpoints []record.Endpoint
	for index, l := range d.links {
		endpoints = endpoints[:0]
		for _, fleet := range fleets {
			endpoints = appendNearbyWorkers(endpoints, fleet, int(index)*len(fleet)/max(ownCount, 1))
		}
		if !slices.Equal(endpoints, l.peers.Endpoints) {
			l.peers.Endpoints = slices.Clone(endpoints)
			seatlink.Send(l.conn, &l.peers, 0)
		}
	}
}

// appendNearbyWorkers appends the workers around the index center that are up. Placement searches
// there first.
func appendNearbyWorkers(endpoints []record.Endpoint, fleet []scheduler.Worker, center int) []record.Endpoint {
	count := min(len(fleet), seatlink.MaxPeersPerOwner)
	for offset := range count {
		if worker := &fleet[(len(fleet)+center-count/2+offset)%len(fleet)]; worker.State == payload.WorkerUp {
			endpoints = append(endpoints, worker.Endpoint)
		}
	}
	return endpoints
}
