package check

import (
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/record"
)

// WorkerOwnerUsage describes one owner's workers.
type WorkerOwnerUsage struct {
	Owner           int     `json:"owner"`
	SlotUtilization float64 `json:"slot_utilization"`
	SentBytes       uint64  `json:"sent_bytes"`
	ReceivedBytes   uint64  `json:"received_bytes"`
	SuspectRows     int     `json:"suspect_rows"`
	UnloggedSeconds float64 `json:"unlogged_s"`

	slotCount int
}

// initializeWorkerOwners fills in what does not come from the workers' counters.
func (c *checker) initializeWorkerOwners() {
	c.report.ByWorkerOwner = map[int]*WorkerOwnerUsage{}
	for owner := range record.OwnerCount {
		usage := &WorkerOwnerUsage{Owner: owner}
		for _, load := range c.Loads {
			usage.SuspectRows = max(usage.SuspectRows, load.SuspectRows[owner])
		}
		c.report.ByWorkerOwner[owner] = usage
	}
	for _, worker := range c.Layout.ListWorkers() {
		c.report.ByWorkerOwner[int(worker.Owner)].slotCount += c.Layout.Slots
	}
}

func (c *checker) addWorkerUsage(owner record.Owner, measured *history.Node) {
	usage := c.report.ByWorkerOwner[int(owner)]
	usage.SentBytes += measured.Counters[history.CounterSentBytes]
	usage.ReceivedBytes += measured.Counters[history.CounterReceivedBytes]
	// A run's suspensions count as spread over the whole run, which can put a full fleet just above 1.
	busySlots := float64(measured.Counters[history.CounterSlotNs]) / float64(c.Trace.GetDuration())
	usage.SlotUtilization = min(1, usage.SlotUtilization+busySlots/float64(usage.slotCount))
}
