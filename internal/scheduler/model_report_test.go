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
	// addedMs and offerMs are parallel; certifiedCostMs is indexed by second.
	addedMs, offerMs []int
	certifiedCostMs  []int
	applyTime        time.Duration
	stats            scheduler.Stats
	status           scheduler.Status
	abusiveOwners    [record.OwnerCount]bool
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
		}
	case honest:
		r.failureCount++
	}
}

func (m *model) finishReport() *report {
	m.report.stats, m.report.status = m.scheduler.GetStats(), m.scheduler.GetStatus()
	m.report.abusiveOwners = m.scheduler.GetAbusiveOwners()
	return &m.report
}

// getPercentileMs returns a percentile of the added latency of the jobs offered from fromMs on.
func (r *report) getPercentileMs(percent float64, fromMs int) int {
	var addedMs []int
	for index, offerMs := range r.offerMs {
		if offerMs >= fromMs {
			addedMs = append(addedMs, r.addedMs[index])
		}
	}
	slices.Sort(addedMs)
	return addedMs[int(percent/100*float64(len(addedMs)-1))]
}

func (r *report) getRunsPerJob() float64 { return float64(r.runCount) / float64(r.certifiedCount) }

func (r *report) getTransfersPerJob() float64 {
	return r.getRunsPerJob() + float64(r.relayOnlyCount)/float64(r.assignedCount)
}
