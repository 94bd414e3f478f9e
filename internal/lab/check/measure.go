package check

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/latency"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/record"
)

func (c *checker) measureJobs() {
	r := &c.report
	r.Compute, r.DurationSeconds = workload.GetCompute(c.Layout.Manifest), c.Trace.GetDuration().Seconds()
	r.Workers, r.Slots = len(c.Layout.ListWorkers()), c.Layout.Slots
	var byOwner [record.OwnerCount]Totals
	var group sync.WaitGroup
	for owner := range record.Owner(record.OwnerCount) {
		group.Go(func() { byOwner[owner] = c.computeTotals(func(other record.Owner) bool { return other == owner }) })
	}
	group.Go(func() { r.Totals = c.computeTotals(func(record.Owner) bool { return true }) })
	group.Go(func() {
		honest := c.computeTotals(func(owner record.Owner) bool { return c.honest[owner] })
		r.HonestOffered, r.HonestCertified, r.HonestAddedMs = honest.Offered, honest.Certified, honest.AddedMs
	})
	group.Go(func() { r.MaxAckGapMs = history.ConvertToMs(c.computeMaxAckGap()) })
	group.Go(func() { r.Timeline = c.computeTimeline() })
	c.measureMaxima()
	group.Wait()
	r.ByOwner = map[int]OwnerTotals{}
	for owner, totals := range byOwner {
		r.ByOwner[owner] = OwnerTotals{owner, c.honest[owner], totals}
	}
}

func (c *checker) computeTotals(isSelected func(record.Owner) bool) (totals Totals) {
	var acks, totalTimes, added []time.Duration
	duration := c.Trace.GetDuration()
	for index := range c.jobs {
		job, row := &c.jobs[index], &c.Trace.Rows[index]
		if !isSelected(row.Owner) {
			continue
		}
		totals.Offered++
		totals.Refusals += int(job.RefusalCount)
		if job.AckTime != 0 {
			if acks = append(acks, job.AckTime-row.Offset); job.AckTime <= duration {
				totals.OrderedPerSecond++
			}
		}
		switch {
		case job.Status == 0:
			totals.Unresolved++
		case !job.IsCertified():
			totals.Failed++
		default:
			totals.Certified++
			totalTimes, added = append(totalTimes, job.OutcomeTime-row.Offset), append(added, job.OutcomeTime-row.Offset-row.Cost)
			if job.OutcomeTime <= duration {
				totals.CertifiedPerSecond++
			}
		}
	}
	totals.CertifiedPerSecond, totals.OrderedPerSecond = totals.CertifiedPerSecond/duration.Seconds(), totals.OrderedPerSecond/duration.Seconds()
	totals.AckMs = latency.ComputePercentiles(acks, totals.Offered)
	totals.TotalMs = latency.ComputePercentiles(totalTimes, totals.Offered)
	totals.AddedMs = latency.ComputePercentiles(added, totals.Offered)
	return totals
}

// measureMaxima takes an event that never came as coming at the end of its shard.
func (c *checker) measureMaxima() {
	var maxOutcome, maxFirstAnswer time.Duration
	for index := range c.jobs {
		job := &c.jobs[index]
		end := c.getObservationEnd(job)
		if job.AckTime != 0 {
			maxOutcome = max(maxOutcome, cmp.Or(job.OutcomeTime, end)-job.AckTime)
		}
		maxFirstAnswer = max(maxFirstAnswer, cmp.Or(job.RefusalTime, job.AckTime, end)-c.Trace.Rows[index].Offset)
	}
	c.report.MaxOutcomeMs, c.report.MaxFirstAnswerMs = history.ConvertToMs(maxOutcome), history.ConvertToMs(maxFirstAnswer)
}

// computeMaxAckGap goes backward through the acks. The gap before one begins at the previous ack, or
// when the earliest job that was still unacked was offered, if that is later.
func (c *checker) computeMaxAckGap() (longest time.Duration) {
	waits := make([]interval, 0, len(c.jobs))
	for index := range c.jobs {
		job := &c.jobs[index]
		if wait := (interval{c.Trace.Rows[index].Offset, cmp.Or(job.AckTime, c.getObservationEnd(job))}); job.AckTime != 0 || wait.end > wait.start {
			waits = append(waits, wait)
		}
	}
	slices.SortFunc(waits, func(a, b interval) int { return cmp.Compare(a.end, b.end) })
	earliestOffset := c.endTime
	for index, wait := range slices.Backward(waits) {
		earliestOffset = min(earliestOffset, wait.start)
		gapStart := earliestOffset
		if index > 0 {
			gapStart = max(gapStart, waits[index-1].end)
		}
		longest = max(longest, wait.end-gapStart)
	}
	return longest
}

func (c *checker) computeTimeline() []Second {
	// The limit keeps a damaged history from taking unbounded memory.
	timeline := make([]Second, min(max(c.endTime, c.Trace.GetDuration()), c.Trace.GetDuration()+time.Hour)/time.Second+1)
	getIndex := func(offset time.Duration) int { return max(0, min(int(offset/time.Second), len(timeline)-1)) }
	added, honestCounts := make([][]time.Duration, len(timeline)), make([]int, len(timeline))
	for index := range c.jobs {
		job, row := &c.jobs[index], &c.Trace.Rows[index]
		second := getIndex(row.Offset)
		if timeline[second].Offered++; c.honest[row.Owner] {
			if honestCounts[second]++; job.IsCertified() {
				added[second] = append(added[second], job.OutcomeTime-row.Offset-row.Cost)
			}
		}
		if job.RefusalCount > 0 {
			timeline[getIndex(job.RefusalTime)].Refused++
		}
		if job.AckTime != 0 {
			timeline[getIndex(job.AckTime)].Acked++
		}
		if job.IsCertified() {
			timeline[getIndex(job.OutcomeTime)].Certified++
		} else if job.Status != 0 {
			timeline[getIndex(job.OutcomeTime)].Failed++
		}
	}
	for second := range timeline {
		percentiles := latency.ComputePercentiles(added[second], honestCounts[second])
		timeline[second].Second, timeline[second].AddedP50Ms, timeline[second].AddedP99Ms = second, percentiles.P50, percentiles.P99
	}
	return timeline
}
