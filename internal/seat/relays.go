package seat

import (
	"cmp"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// listRelays is deviceapi.Config.ListRelays. A stalled seat has applied all that it signed, so it knows the fleet too.
func (s *seat) listRelays(owner record.Owner) (relays []record.Endpoint, isKnown bool) {
	// Relays place jobs by the default settings, so other settings need the own devices' requests at this seat.
	if settings := s.config.Placement; owner == s.config.Owner && (cmp.Or(settings.Policy, placement.NameLoadAware) != placement.NameLoadAware || settings.ExtraReplicas > 0) {
		return nil, true
	}
	for _, worker := range s.state.ListWorkers(owner) {
		if worker.IsDelegated && worker.State == payload.WorkerUp {
			relays = append(relays, worker.Endpoint)
		}
	}
	phase := s.monitor.getPhase()
	return relays, phase == operator.PhaseReady || phase == operator.PhaseStalled
}
