package carrier

import (
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
)

// followKernelsLocked publishes the catalog to the seat's other parts, and sends the own workers a change of the approvals. A seat that is
// not ready may lack its owner's approvals, and its workers would delete their kernels.
func (c *Carrier) followKernelsLocked(state *scheduler.Scheduler) {
	if !c.config.IsReady() {
		return
	}
	approvals, _ := state.GetApprovals(c.config.Owner)
	c.config.Manifest.SetCatalog(state.BuildCatalog())
	c.sendChangeLocked(relayprotocol.KindApprovals, &c.approvals, new(relayprotocol.Approvals(approvals)))
}
