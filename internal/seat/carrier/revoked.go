package carrier

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// sendRevokedWorkersLocked tells each rival's relay among links of changes to its owner's revoked workers, since its own seat may be down.
func (c *Carrier) sendRevokedWorkersLocked(state *scheduler.Scheduler, links map[record.WorkerID]*Link) {
	lists := map[record.Owner]relayprotocol.RevokedWorkers{}
	for id, l := range links {
		if id.Owner == c.config.Owner {
			continue
		}
		revoked, isListed := lists[id.Owner]
		if !isListed {
			for _, worker := range state.ListWorkers(id.Owner) {
				if worker.TLSKey == (record.PublicKey{}) {
					revoked = append(revoked, worker.Worker.Index)
				}
			}
			lists[id.Owner] = revoked
		}
		if !slices.Equal(revoked, l.revoked) {
			l.revoked = revoked
			l.sendFrame(relayprotocol.KindRevokedWorkers, codec.Append(nil, &revoked))
		}
	}
}
