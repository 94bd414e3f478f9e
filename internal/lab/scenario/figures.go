package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/record"
)

const unitMs = " ms"

// getMs takes a percentile that falls on a job without a certificate as infinite.
func getMs(percentile *float64) float64 { return *cmp.Or(percentile, new(math.Inf(1))) }

func measureHonestP99(report *check.Report, targetMs float64) Figure {
	return Figure{Label: "honest p99", Unit: unitMs, Value: getMs(report.HonestAddedMs.P99), Target: targetMs}
}

// compareWithReference makes figure's target factor times the reference's honest p99, plus marginMs.
func compareWithReference(figure Figure, reference *check.Report, description string, factor, marginMs float64) Figure {
	referenceMs := getMs(reference.HonestAddedMs.P99)
	figure.Label, figure.Target = fmt.Sprintf("%s (%s %.0f ms)", figure.Label, description, referenceMs), factor*referenceMs+marginMs
	return figure
}

func measureWorstOwner(report *check.Report, targetMs float64) Figure {
	figure := Figure{Label: "worst honest owner's p99", Unit: unitMs, Target: targetMs}
	for _, owner := range report.ByOwner {
		if owner.Honest {
			figure.Value = max(figure.Value, getMs(owner.AddedMs.P99))
		}
	}
	return figure
}

// checkReference keeps a reference that was overloaded from raising the targets that follow from it.
func checkReference(reference *check.Report) Figure {
	const maxReferenceMs = 400
	return Figure{Label: "p99 without faults", Unit: unitMs, Value: getMs(reference.HonestAddedMs.P99), Target: maxReferenceMs}
}

func measureWorstSecond(report *check.Report, targetMs float64) Figure {
	return Figure{Label: "worst second's p99", Unit: unitMs, Value: findWorstSecond(report, 0), Target: targetMs}
}

// findWorstSecond returns the highest p99 of the jobs of one second, from startOffset on.
func findWorstSecond(report *check.Report, startOffset time.Duration) float64 {
	return findMaxP99(slices.DeleteFunc(slices.Clone(report.Timeline), func(second check.Second) bool {
		return second.Offered == 0 || time.Duration(second.Second)*time.Second < startOffset
	}))
}

// measureInterruptedJobs returns the p99 of the added latency of victimOwner's jobs that were open at killOffset, or came
// in the second after it. A relay is usually a replica too, so beyondLostRun leaves out the part of a run that died with it.
func measureInterruptedJobs(r *Results, killOffset time.Duration) (whole, beyondLostRun Figure) {
	var addedMs, beyondMs []float64
	for _, job := range r.Jobs {
		row := &r.Trace.Rows[job.Row]
		if row.Owner != victimOwner || row.Offset > killOffset+time.Second || job.IsCertified() && job.OutcomeTime < killOffset {
			continue
		}
		added := math.Inf(1)
		if job.IsCertified() {
			added = convertToMs(job.OutcomeTime - row.Offset - row.Cost)
		}
		addedMs, beyondMs = append(addedMs, added), append(beyondMs, added-convertToMs(min(max(killOffset-row.Offset, 0), row.Cost)))
	}
	selectP99 := func(values []float64) float64 {
		slices.Sort(values)
		return append(values, math.Inf(1))[max(len(values)*99+99, 100)/100-1]
	}
	return Figure{Label: "interrupted jobs' p99", Unit: unitMs, Value: selectP99(addedMs)}, Figure{Label: "the same beyond the lost run", Unit: unitMs, Value: selectP99(beyondMs)}
}

// countRelayFailovers shows that a killed worker was a relay in use.
func countRelayFailovers(report *check.Report, minCount float64) Figure {
	figure := Figure{Label: "devices that lost their relay", Target: minCount, IsMinimum: true}
	for _, load := range report.Loads {
		figure.Value += float64(load.SDK["relay_failovers"])
	}
	return figure
}

func countUncertifiedJobs(report *check.Report) Figure {
	return Figure{Label: "uncertified jobs", Value: float64(report.Failed + report.Unresolved)}
}

func countHonestRefusals(report *check.Report) Figure {
	figure := Figure{Label: "honest refusals"}
	for _, owner := range report.ByOwner {
		if owner.Honest {
			figure.Value += float64(owner.Refusals)
		}
	}
	return figure
}

// measureWorkerUse compares the least busy workers of owners with those of the busiest owner.
func measureWorkerUse(report *check.Report, targetPercent float64, owners ...record.Owner) Figure {
	least, greatest := math.Inf(1), 0.0
	for owner, usage := range report.ByWorkerOwner {
		if greatest = max(greatest, usage.SlotUtilization); slices.Contains(owners, record.Owner(owner)) {
			least = min(least, usage.SlotUtilization)
		}
	}
	return Figure{Label: "use of the affected owner's workers, of the busiest", Unit: "%", Value: 100 * least / greatest, Target: targetPercent, IsMinimum: true}
}

// measureWorstShare compares each owner's cost that was certified from start to end with its share of the fleet's time.
func measureWorstShare(r *Results, start, end time.Duration, targetPercent float64) Figure {
	var costs [record.OwnerCount]time.Duration
	for _, job := range r.Jobs {
		if row := &r.Trace.Rows[job.Row]; job.IsCertified() && job.OutcomeTime > start && job.OutcomeTime < end {
			costs[row.Owner] += row.Cost
		}
	}
	figure, shareSum := Figure{Label: "worst owner's work, of its share", Unit: "%", Value: math.Inf(1), Target: targetPercent, IsMinimum: true}, 0.0
	for _, share := range portShares {
		shareSum += share
	}
	capacity := float64(end-start) * float64(r.Trial.Workers*r.Trial.Slots) / record.VoteQuorum
	for owner, cost := range costs {
		figure.Value = min(figure.Value, 100*float64(cost)/(capacity*portShares[owner]/shareSum))
	}
	return figure
}

func measureSeatCPU(report *check.Report, targetMicroseconds float64) Figure {
	figure := Figure{Label: "busiest seat's CPU time for a job", Unit: " µs", Target: targetMicroseconds}
	for _, seat := range report.Seats {
		figure.Value = max(figure.Value, 1e6*seat.CPUSeconds/float64(report.Offered))
	}
	return figure
}
