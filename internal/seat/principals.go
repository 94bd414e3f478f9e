package seat

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

var workerStateNames = map[payload.WorkerState]string{payload.WorkerUp: "up", payload.WorkerDraining: "draining", payload.WorkerDown: "down"}

// listPrincipals returns those of the seat's owner.
func (s *seat) listPrincipals(role record.Role) (principals []operator.Principal) {
	if role == record.RoleWorker {
		for _, worker := range s.state.ListWorkers(s.config.Owner) {
			principals = append(principals, operator.Principal{
				Entry: operator.Entry{Name: worker.Name, Key: worker.TLSKey},
				State: workerStateNames[worker.State], Address: worker.Address, Slots: worker.Slots, OpenRuns: worker.RunCount,
			})
		}
		return principals
	}
	s.state.ReadScheduler(func(state *scheduler.Scheduler) {
		for name, device := range state.ListDevices(s.config.Owner, role) {
			principals = append(principals, operator.Principal{
				Entry: operator.Entry{Name: name, Key: device.Key}, State: "enrolled", LastSequence: device.Sequence,
				Revision: state.GetRevision(record.Principal{Owner: s.config.Owner, Role: role, Name: name}),
			})
		}
	})
	return principals
}
