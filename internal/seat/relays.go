package seat

import (
	"cmp"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// listRelays is deviceapi.Config.ListRelays.
func (s *seat) listRelays(owner record.Owner) (relays []record.Endpoint, isKnown bool) {
	for _, worker := range s.state.ListWorkers(owner) {
		if worker.IsDelegated && worker.State == payload.WorkerUp {
			relays = append(relays, worker.Endpoint)
		}
	}
	return relays, s.isStateCurrent()
}

// isStateCurrent is false while the log may have gone on without this seat. A stalled seat has applied all that it signed, and
// every quorum includes one of any record.VoteQuorum peers. So if it is connected to that many, the log has stalled too.
func (s *seat) isStateCurrent() bool {
	if phase := s.monitor.getPhase(); phase != operator.PhaseStalled {
		return phase == operator.PhaseReady
	}
	return s.countConnectedPeers(s.epoch.Load()) >= record.VoteQuorum
}

// convertPlacement returns what the own relays need to follow settings.
func convertPlacement(settings config.Placement) relayprotocol.PlacementSettings {
	converted := relayprotocol.PlacementSettings{ExtraReplicas: uint8(settings.ExtraReplicas)}
	if cmp.Or(settings.Policy, placement.NameLoadAware) != placement.NameLoadAware {
		converted.TimeBudgetUs = uint32(max(settings.TimeBudget.Microseconds(), 1))
	}
	return converted
}
