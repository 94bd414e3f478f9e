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

// listRelays is deviceapi.Config.ListRelays. A stalled seat has applied all that it signed, so it knows the fleet too.
func (s *seat) listRelays(owner record.Owner) (relays []record.Endpoint, isKnown bool) {
	for _, worker := range s.state.ListWorkers(owner) {
		if worker.IsDelegated && worker.State == payload.WorkerUp {
			relays = append(relays, worker.Endpoint)
		}
	}
	phase := s.monitor.getPhase()
	return relays, phase == operator.PhaseReady || phase == operator.PhaseStalled
}

// convertPlacement returns what the own relays need to follow settings.
func convertPlacement(settings config.Placement) relayprotocol.PlacementSettings {
	converted := relayprotocol.PlacementSettings{ExtraReplicas: uint8(settings.ExtraReplicas)}
	if cmp.Or(settings.Policy, placement.NameLoadAware) != placement.NameLoadAware {
		converted.TimeBudgetUs = uint32(max(settings.TimeBudget.Microseconds(), 1))
	}
	return converted
}
