package seat

import (
	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// listWorkerLinks describes the links of the own workers that are not revoked.
func (s *seat) listWorkerLinks() (links []*devicev1.WorkerLink) {
	var workers []scheduler.Worker
	s.state.ReadScheduler(func(state *scheduler.Scheduler) { workers = state.ListWorkers(s.config.Owner) })
	for _, worker := range workers {
		if worker.TLSKey == (record.PublicKey{}) {
			continue
		}
		link := &devicev1.WorkerLink{Worker: worker.Name, State: "down"}
		if s.dispatcher.IsWorkerResponsive(worker.Worker.Index) {
			link.State = "healthy"
		}
		links = append(links, link)
	}
	return links
}
