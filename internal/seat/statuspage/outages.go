package statuspage

import (
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// outageDetectionMs covers the time from a worker's stop until a sample shows it as down. A device leaves its relay sooner.
const outageDetectionMs = 3000

// workerOutage spans the consecutive samples in which the log had a worker as down.
type workerOutage struct {
	Worker  string `json:"worker"`
	StartMs int64  `json:"start_ms"`
	EndMs   int64  `json:"end_ms"`
}

// workerOutages holds the outages that ended within recentTime, or have not ended.
type workerOutages struct {
	mutex       sync.Mutex
	outages     []workerOutage // guarded by mutex, like the rest
	sampledAtMs int64
}

// listDownWorkers returns the names of all owners' workers that have run, are not revoked and are down.
func (p *Page) listDownWorkers() (names []string) {
	for owner := range record.Owner(record.OwnerCount) {
		for _, worker := range p.config.ListWorkers(owner) {
			if worker.State == payload.WorkerDown && worker.Address != "" && worker.TLSKey != (record.PublicKey{}) {
				names = append(names, p.getOwnerName(p.config.Manifest.GetLatest().Epoch, owner)+"/"+worker.Name)
			}
		}
	}
	return names
}

func (o *workerOutages) addSample(nowMs int64, downWorkers []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, name := range downWorkers {
		if index := slices.IndexFunc(o.outages, func(outage workerOutage) bool { return outage.Worker == name && outage.EndMs == o.sampledAtMs }); index >= 0 {
			o.outages[index].EndMs = nowMs
		} else {
			o.outages = append(o.outages, workerOutage{name, nowMs, nowMs})
		}
	}
	o.sampledAtMs = nowMs
	o.outages = slices.DeleteFunc(o.outages, func(outage workerOutage) bool { return time.Duration(nowMs-outage.EndMs)*time.Millisecond > recentTime })
}

// listDuring returns the outages that may overlap the time from startMs to endMs.
func (o *workerOutages) listDuring(startMs, endMs int64) []workerOutage {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.DeleteFunc(append([]workerOutage{}, o.outages...), func(outage workerOutage) bool {
		return outage.StartMs > endMs+outageDetectionMs || outage.EndMs+sampleInterval.Milliseconds() < startMs
	})
}

// dropMissedDeliveries removes each worker's deliveries that the device did not get, since it had left that relay: late ones after an outage
// that lasted beyond assignedAtMs, and those just before an outage during which another worker delivered.
func (o *workerOutages) dropMissedDeliveries(events []event, assignedAtMs int64) []event {
	outcomeIndex := slices.IndexFunc(events, func(candidate event) bool { return candidate.Kind == "outcome" })
	if outcomeIndex < 0 {
		return events
	}
	outcomeAtMs := events[outcomeIndex].unixMs
	isDelivery := func(candidate event) bool { return candidate.Kind == jobtrace.Delivered.String() }
	return slices.DeleteFunc(slices.Clone(events), func(delivery event) bool {
		return isDelivery(delivery) && slices.ContainsFunc(o.listDuring(assignedAtMs, delivery.unixMs), func(outage workerOutage) bool {
			if outage.Worker != delivery.Workers[0] {
				return false
			} else if outage.StartMs <= delivery.unixMs {
				// A relay that has lost only its seat is down in the log, and still delivers without delay.
				return outage.EndMs >= assignedAtMs && delivery.unixMs-outcomeAtMs > sampleInterval.Milliseconds()
			}
			return slices.ContainsFunc(events, func(other event) bool {
				return isDelivery(other) && other.unixMs > delivery.unixMs && other.unixMs <= outage.EndMs
			})
		})
	})
}
