package worker

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/record"
)

// fleetSources yields the relay's fleet: the own seat's, less the own workers that other seats show as revoked. It is
// guarded by worker.mutex.
type fleetSources struct {
	fleet relayprotocol.Fleet
	// revoked is indexed by seat.
	revoked [record.OwnerCount]relayprotocol.RevokedWorkers
}

func (w *worker) setFleetLocked(fleet *relayprotocol.Fleet) {
	w.fleetSources.fleet = *fleet
	w.relay.Directory.SetFleet(fleet.WithoutRevoked(w.config.Owner, &w.fleetSources.revoked))
}

func (w *worker) setRevokedWorkersLocked(seat record.Owner, revoked relayprotocol.RevokedWorkers) {
	if !slices.Equal(revoked, w.fleetSources.revoked[seat]) {
		w.fleetSources.revoked[seat] = revoked
		w.setFleetLocked(&w.fleetSources.fleet)
	}
}
