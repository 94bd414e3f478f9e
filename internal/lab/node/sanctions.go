package node

import (
	"fmt"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/dispatch"
	"github.com/kaldmark-port/tallyport/record"
)

// watchSanctions counts, for each owner, the monitor's readings in which this seat held it penalized or restricted.
// Both last for many seconds. It changes none of the seat's parts.
func (p *process) watchSanctions(options *seat.Options) {
	var backend dispatch.Backend
	// current is set after backend.
	var current atomic.Pointer[engine.Engine]
	options.InspectEngine = current.Store
	options.WrapDispatchBackend = func(inner dispatch.Backend) dispatch.Backend {
		backend = inner
		return inner
	}
	p.pollers = append(p.pollers, func() {
		running := current.Load()
		if running == nil {
			return
		}
		var isPenalized [record.OwnerCount]bool
		backend.ReadScheduler(func(state *scheduler.Scheduler) { isPenalized = state.GetPenalizedOwners() })
		for owner, peer := range running.GetStatus().Peers {
			if isPenalized[owner] {
				p.counters.Get(fmt.Sprint(history.CounterPenalizedPrefix, owner)).Add(1)
			}
			if peer.Restricted {
				p.counters.Get(fmt.Sprint(history.CounterRestrictedPrefix, owner)).Add(1)
			}
		}
	})
}
