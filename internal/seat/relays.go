package seat

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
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
