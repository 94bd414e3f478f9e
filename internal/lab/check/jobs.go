package check

import (
	"maps"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// outcomeTimeout is P6's.
	outcomeTimeout = 30 * time.Second
	// maxWorkerOutage is how long three honest owners may lack a worker without excusing a failure: a
	// job that waited so long still has 5 s of its deadline left.
	maxWorkerOutage = 20 * time.Second
)

// checkProbes requires the original assignment and outcome in each answer to a resubmission (P2) or
// a read (P4), and after the run an answer from each running honest seat (P1).
func (c *checker) checkProbes() {
	c.report.Probes = map[string]int{}
	for _, load := range c.Loads {
		for _, probe := range load.Probes {
			job, promise := &c.jobs[probe.Row], P2
			if probe.Kind == history.ProbeRead {
				promise = P4
			}
			switch {
			case probe.Error == "" && !c.isEqual(probe.Assignment, job.Assignment):
				c.addViolation(promise, job, "a %s at seat %d proved another assignment", probe.Kind, probe.Seat)
			case probe.HasOutcome && job.Status != 0 && !c.isEqual(probe.Outcome, job.Outcome):
				c.addViolation(promise, job, "a %s at seat %d proved another outcome", probe.Kind, probe.Seat)
			case probe.AfterRun && !probe.HasOutcome:
				c.addViolation(P1, job, "after the run, a %s at seat %d gave no outcome: %s", probe.Kind, probe.Seat, probe.Error)
			case probe.AfterRun:
				c.report.Probes[string(probe.Kind)+"_after_run"]++
			case probe.Error == "":
				c.report.Probes[string(probe.Kind)+"_during_run"]++
			}
		}
	}
}

func (c *checker) checkCertificates() {
	for index := range c.jobs {
		job := &c.jobs[index]
		if voterCount := bits.OnesCount8(job.Voters); job.IsCertified() && voterCount < record.VoteQuorum {
			c.addViolation(P3, job, "the certificate has matching votes of %d owners", voterCount)
		} else if job.IsCertified() && !job.OutputCorrect {
			c.addViolation(P3, job, "the certified output is not the expected one")
		}
	}
}

// checkDeviceOrder requires consecutive sequences in the order of the trace. The audit checks that
// the log holds each device's sequences in order.
func (c *checker) checkDeviceOrder() {
	nextSequences := make([]uint64, len(c.Trace.Devices))
	for index := range c.jobs {
		job, next := &c.jobs[index], &nextSequences[c.Trace.Rows[index].Device]
		if job.AckTime != 0 {
			if *next != 0 && job.Sequence != *next {
				c.addViolation(P5, job, "the job has sequence %d, expected %d", job.Sequence, *next)
			}
			*next = job.Sequence
		}
		if *next != 0 {
			*next++
		}
	}
}

func (c *checker) checkDeadlines() {
	for index := range c.jobs {
		job := &c.jobs[index]
		end, verb := job.OutcomeTime, "came"
		if job.Status == 0 {
			end, verb = c.getObservationEnd(job), "had not come"
		}
		if job.AckTime == 0 || end-job.AckTime <= outcomeTimeout {
			continue
		}
		if outage := measureOverlap(c.outages.quorum, job.AckTime, end); end-job.AckTime-outage > outcomeTimeout {
			c.addViolation(P6, job, "the outcome %s %v after the ack, of which %v were without a quorum", verb, end-job.AckTime, outage)
		}
	}
}

// checkAnswers requires an ack or a refusal for each row of a shard that ran to its end, and no job that the SDK gave up.
func (c *checker) checkAnswers() {
	messages := map[uint32]string{}
	for _, load := range c.Loads {
		maps.Copy(messages, load.Errors)
	}
	for index := range c.jobs {
		job := &c.jobs[index]
		shard := c.getShard(job)
		if message, found := messages[job.Row]; found {
			c.addViolation(P7, job, "the SDK ended the job with an error: %s", message)
		} else if job.AckTime == 0 && job.RefusalCount == 0 && shard != nil && !shard.CutOff {
			c.addViolation(P7, job, "the job got neither an ack nor a refusal")
		}
	}
}

func (c *checker) checkFailures() {
	var cumulativeCosts []time.Duration
	excusedCount := 0
	for index := range c.jobs {
		job := &c.jobs[index]
		if job.Status == 0 || job.IsCertified() || !c.honest[c.Trace.Rows[index].Owner] {
			continue
		}
		if cumulativeCosts == nil {
			cumulativeCosts = c.accumulateCosts()
		}
		if c.isAboveCapacity(cumulativeCosts, job) || measureOverlap(c.outages.workers, job.AckTime, job.OutcomeTime) > maxWorkerOutage {
			excusedCount++
		} else {
			c.addViolation(NoHonestFailure, job, "the job was acked at %v and failed at %v with %s", job.AckTime, job.OutcomeTime, job.Status)
		}
	}
	if excusedCount > 0 {
		c.addNote("%d honest jobs failed above the capacity of five owners, or while fewer than three honest owners had a worker.", excusedCount)
	}
}

// accumulateCosts returns, for each row and the end, the sum of the costs before it.
func (c *checker) accumulateCosts() []time.Duration {
	sums := make([]time.Duration, 1, len(c.jobs)+1)
	for index, row := range c.Trace.Rows {
		sums = append(sums, sums[index]+row.Cost)
	}
	return sums
}

// isAboveCapacity reports whether the trace offers more than the five smallest owners can compute,
// in the outcomeTimeout before the job's offset, or in that after it.
func (c *checker) isAboveCapacity(cumulativeCosts []time.Duration, job *history.Job) bool {
	var slots [record.OwnerCount]int
	for _, worker := range c.Layout.ListWorkers() {
		slots[worker.Owner] += c.Layout.Slots
	}
	slices.Sort(slots[:])
	capacity := time.Duration(0)
	for _, count := range slots[:record.Quorum] {
		capacity += time.Duration(count) * outcomeTimeout / record.VoteQuorum
	}
	sumCostsBefore := func(offset time.Duration) time.Duration {
		return cumulativeCosts[sort.Search(len(c.jobs), func(index int) bool { return c.Trace.Rows[index].Offset >= offset })]
	}
	offset := c.Trace.Rows[job.Row].Offset
	return max(sumCostsBefore(offset)-sumCostsBefore(offset-outcomeTimeout), sumCostsBefore(offset+outcomeTimeout)-sumCostsBefore(offset)) > capacity
}

func (c *checker) checkCrashes() {
	for _, host := range c.Hosts {
		for _, crash := range host.Crashes {
			c.addViolation(NoCrash, nil, "%s", crash)
		}
	}
}
