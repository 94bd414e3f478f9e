package carrier

import (
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// followKernelsLocked publishes the catalog to the seat's other parts, and sends the own workers what has changed. A seat that is
// not ready may lack its owner's approvals, and its workers would delete their kernels.
func (c *Carrier) followKernelsLocked(state *scheduler.Scheduler) {
	if !c.config.IsReady() {
		return
	}
	kernels := relayprotocol.Kernels{Catalog: state.BuildCatalog()}
	kernels.Approvals, _ = state.GetApprovals(c.config.Owner)
	for owner := range record.Owner(record.OwnerCount) {
		kernels.Offers[owner] = state.ListWorkerOffers(owner)
	}
	c.config.Manifest.SetCatalog(kernels.Catalog)
	c.sendChangeLocked(relayprotocol.KindKernels, &c.kernels, &kernels)
}
