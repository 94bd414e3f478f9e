// Package check judges a run's records against the promises P1 to P7, and computes its report.
//
// Judge does no I/O and trusts no seat: it compares what the clients verified with the trace, with the
// fault schedule and with each honest seat's ledger.
package check

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// Promise names what a Violation breaks.
type Promise string

// The promises.
const (
	P1 Promise = "P1"
	P2 Promise = "P2"
	P3 Promise = "P3"
	P4 Promise = "P4"
	P5 Promise = "P5"
	P6 Promise = "P6"
	P7 Promise = "P7"
	// NoHonestFailure is that no honest owner's job fails below the capacity of five owners.
	NoHonestFailure Promise = "no_honest_failure"
	// NoHonestEvidence is that the log holds no evidence against an honest owner.
	NoHonestEvidence Promise = "no_honest_evidence"
	// NoHonestPenalty is that no honest owner is penalized, and no honest seat restricted.
	NoHonestPenalty Promise = "no_honest_penalty"
	// NoUnloggedWork is that honest workers run no more for a rival outside the log than its credit.
	NoUnloggedWork Promise = "no_unlogged_work"
	// NoCrash is that no node exits unless a fault kills it.
	NoCrash Promise = "no_crash"
	// AmendmentsEnacted is that the log enacts one amendment for each rotate_keys fault.
	AmendmentsEnacted Promise = "amendments_enacted"
)

// maxListedViolations bounds the violations of each promise that a report lists. It counts all.
const maxListedViolations = 200

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	// JobID is empty if the violation concerns a seat or a ledger as a whole.
	JobID   string `json:"job_id"`
	Message string `json:"message"`
}

// Input is a run.
type Input struct {
	Layout *localcluster.Layout
	Trace  *workload.Trace
	Faults []faults.Fault
	history.Records
}

type checker struct {
	Input
	report Report
	// jobs holds all shards' jobs by row.
	jobs    []history.Job
	honest  [record.OwnerCount]bool
	mask    history.Fingerprint
	outages outages
	// shards is indexed by shard, and is nil for one without a history.
	shards []*history.Load
	// endTime is when the last shard stopped, and maxHeight the greatest height that one saw.
	endTime   time.Duration
	maxHeight uint64
}

// Judge returns the report. Its error means that the records do not belong together.
func Judge(input Input) (*Report, error) {
	c := &checker{Input: input, mask: history.FullMask}
	c.report = Report{Violations: []Violation{}, ViolationCounts: map[Promise]int{}, Notes: []string{}, Sanctions: map[string][]int{}, RefusalReasons: map[string]int{}}
	for owner := range record.Owner(record.OwnerCount) {
		c.honest[owner] = faults.IsHonest(c.Faults, owner)
	}
	c.Ledgers = slices.DeleteFunc(slices.Clone(c.Ledgers), func(digest *history.Ledger) bool { return !c.honest[digest.Seat] })
	if err := c.mergeLoads(); err != nil {
		return nil, err
	}
	c.outages = computeOutages(c.Layout, c.Faults, c.Trace.GetDuration())
	for _, check := range []func(){
		c.checkCompleteness, c.checkLedgerCoverage, c.checkLedgerJobs, c.checkProbes, c.checkCertificates, c.checkLedgerAgreement, c.checkAudits,
		c.checkDeviceOrder, c.checkDeadlines, c.checkAnswers, c.checkFailures, c.checkEvidence, c.checkPenalties, c.checkCrashes,
	} {
		check()
	}
	c.measureJobs()
	c.measureNodes()
	c.checkAmendments()
	c.checkUnloggedWork()
	return &c.report, nil
}

func (c *checker) mergeLoads() error {
	if len(c.Loads) == 0 {
		return errors.New(strings.Join(append([]string{"found no shard's history"}, c.Losses...), "; "))
	}
	id, first := c.Layout.Manifest.ID().String(), c.Loads[0]
	c.Loads = slices.SortedFunc(slices.Values(c.Loads), func(a, b *history.Load) int { return a.Shard - b.Shard })
	c.jobs = make([]history.Job, len(c.Trace.Rows))
	for index := range c.jobs {
		c.jobs[index].Row = uint32(index)
	}
	c.shards = make([]*history.Load, min(max(first.ShardCount, 0), workload.MaxShardCount))
	for _, load := range c.Loads {
		switch {
		case load.ConsortiumID != id || load.DevicePrefix != first.DevicePrefix:
			return fmt.Errorf("the history of shard %d belongs to another cluster or device prefix", load.Shard)
		case load.ShardCount != len(c.shards) || load.Shard < 0 || load.Shard >= len(c.shards) || c.shards[load.Shard] != nil:
			return fmt.Errorf("one history is shard %d of %d; expected each of %d shards at most once", load.Shard, load.ShardCount, len(c.shards))
		case slices.ContainsFunc(load.Probes, func(probe history.Probe) bool {
			return int(probe.Row) >= len(c.jobs) || probe.Seat >= record.OwnerCount
		}),
			slices.ContainsFunc(load.Jobs, func(job history.Job) bool { return int(job.Row) >= len(c.jobs) }):
			return fmt.Errorf("the history of shard %d names a row or a seat that does not exist", load.Shard)
		}
		c.shards[load.Shard] = load
		for _, job := range load.Jobs {
			c.jobs[job.Row] = job
		}
		c.mask, c.endTime, c.maxHeight = c.mask&load.Mask, max(c.endTime, load.EndTime), max(c.maxHeight, load.MaxHeight)
	}
	for _, digest := range c.Ledgers {
		if c.mask &= digest.Mask; digest.ConsortiumID != id {
			return fmt.Errorf("the ledger digest of seat %d belongs to another cluster", digest.Seat)
		}
	}
	return nil
}

func (c *checker) isEqual(first, second history.Fingerprint) bool { return (first^second)&c.mask == 0 }

// addViolation takes a nil job for a violation that concerns none.
func (c *checker) addViolation(promise Promise, job *history.Job, format string, arguments ...any) {
	if c.report.ViolationCounts[promise]++; c.report.ViolationCounts[promise] > maxListedViolations {
		return
	}
	violation := Violation{Promise: promise, Message: fmt.Sprintf(format, arguments...)}
	if job != nil {
		violation.JobID = c.Layout.Manifest.FormatJobID(c.Loads[0].GetJobID(c.Trace, job))
		violation.Message = fmt.Sprintf("row %d at offset %v: %s", job.Row, c.Trace.Rows[job.Row].Offset, violation.Message)
	}
	c.report.Violations = append(c.report.Violations, violation)
}

func (c *checker) addNote(format string, arguments ...any) {
	c.report.Notes = append(c.report.Notes, fmt.Sprintf(format, arguments...))
}
