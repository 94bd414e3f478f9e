package scheduler_test

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

// report holds the model's measurements. Latencies, refusals and failures are of honest owners' jobs.
type report struct {
	durationMs, workerCount                  int
	startClockMs                             uint64
	offeredCount, refusalCount, failureCount int
	phantomCount, certifiedCount, runCount   int
	assignedCount, relayOnlyCount            int
	byzantineRefusalCount                    int
	partners                                 map[[2]record.WorkerID]bool
	// addedMs, offerMs, costsMs and owners are parallel; certifiedCostMs is indexed by second.
	addedMs, offerMs, costsMs []int
	owners                    []record.Owner
	// suspectRows holds the most rows that held each owner suspect at one time.
	ownerRefusalCounts, suspectRows [record.OwnerCount]int
	certifiedCostMs                 []int
	applyTime                       time.Duration
	stats                           scheduler.Stats
	status                          scheduler.Status
	penalizedOwners                 [record.OwnerCount]bool
}

func (r *report) countTransfers(assignment *record.Assignment, phantom bool) {
	if phantom || assignment.Relay == nil {
		return
	}
	r.assignedCount++
	if !slices.Contains(assignment.Replicas, *assignment.Relay) {
		r.relayOnlyCount++
	}
	for _, replica := range assignment.Replicas {
		if replica.Worker != assignment.Relay.Worker {
			r.partners[[2]record.WorkerID{assignment.Relay.Worker, replica.Worker}] = true
		}
	}
}

func (r *report) countOutcome(j *modelJob, nowMs int, honest bool) {
	switch {
	case j.phantom:
		r.phantomCount--
	case j.status == record.StatusCertified:
		r.certifiedCount++
		for len(r.certifiedCostMs) <= nowMs/1000 {
			r.certifiedCostMs = append(r.certifiedCostMs, 0)
		}
		r.certifiedCostMs[nowMs/1000] += int(j.request.CostMs)
		if honest {
			r.addedMs, r.offerMs = append(r.addedMs, nowMs-j.offerMs-int(j.request.CostMs)), append(r.offerMs, j.offerMs)
			r.costsMs, r.owners = append(r.costsMs, int(j.request.CostMs)), append(r.owners, j.request.JobID.Device.Owner)
		}
	case honest:
		r.failureCount++
	}
}

func (m *model) finishReport() *report {
	m.report.stats, m.report.status = m.scheduler.GetStats(), m.scheduler.GetStatus()
	m.report.penalizedOwners = m.scheduler.GetPenalizedOwners()
	return &m.report
}

func (r *report) countSuspectRows(status scheduler.Status) {
	for owner := range r.suspectRows {
		rowCount := 0
		for _, row := range status.Owners {
			if row.Suspects[owner] {
				rowCount++
			}
		}
		r.suspectRows[owner] = max(r.suspectRows[owner], rowCount)
	}
}

// getPercentileMs returns a percentile of the added latency of the jobs offered from fromMs on.
func (r *report) getPercentileMs(percent float64, fromMs int) int {
	return r.selectPercentileMs(percent, func(_ record.Owner, offerMs int) bool { return offerMs >= fromMs })
}

func (r *report) selectPercentileMs(percent float64, includes func(owner record.Owner, offerMs int) bool) int {
	var addedMs []int
	for index, offerMs := range r.offerMs {
		if includes(r.owners[index], offerMs) {
			addedMs = append(addedMs, r.addedMs[index])
		}
	}
	if len(addedMs) == 0 {
		return 0
	}
	slices.Sort(addedMs)
	return addedMs[int(percent/100*float64(len(addedMs)-1))]
}

func (r *report) getRunsPerJob() float64 { return float64(r.runCount) / float64(r.certifiedCount) }

func (r *report) getTransfersPerJob() float64 {
	return r.getRunsPerJob() + float64(r.relayOnlyCount)/float64(r.assignedCount)
}
