package check

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/audit"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/history"
	"github.com/kaldmark-port/tallyport/record"
)

// listRecoveredSeats returns the honest seats that were running when the first shard stopped, and
// from then on. Each must hold everything. The ledgers of the others only must not contradict them.
// If every shard was cut off, no seat had time to catch up.
func (c *checker) listRecoveredSeats() []record.Owner {
	if !slices.ContainsFunc(c.Loads, func(load *history.Load) bool { return !load.CutOff }) {
		return nil
	}
	endTime := c.endTime
	for _, load := range c.Loads {
		endTime = min(endTime, load.EndTime)
	}
	return faults.ListRecoveredSeats(c.Faults, endTime, c.Trace.GetDuration())
}

// checkLedgerCoverage requires every height that a client saw in every running honest seat's ledger.
func (c *checker) checkLedgerCoverage() {
	for _, seat := range c.listRecoveredSeats() {
		index := slices.IndexFunc(c.Ledgers, func(digest *history.Ledger) bool { return digest.Seat == seat })
		if index < 0 {
			c.addNote("The ledger of honest seat %d was not given, so it was not checked.", seat)
			continue
		}
		checkpoints := c.Ledgers[index].Checkpoints
		missingIndex := slices.Index(append(slices.Clip(checkpoints), 0), 0)
		if uint64(missingIndex) < c.maxHeight {
			c.addViolation(P1, nil, "the ledger of seat %d lacks height %d; clients verified proofs up to height %d", seat, missingIndex+1, c.maxHeight)
		}
	}
}

// checkLedgerJobs requires each ack (P1) and outcome (P4) that a client verified, unchanged.
func (c *checker) checkLedgerJobs() {
	recovered, checkedCount := c.listRecoveredSeats(), 0
	for _, digest := range c.Ledgers {
		if digest.Jobs == nil {
			continue
		}
		checkedCount++
		byDevice := make([][]history.LedgerJob, len(c.Trace.Devices))
		for index, device := range c.Trace.Devices {
			byDevice[index] = digest.Jobs[device.GetID(c.Loads[0].DevicePrefix)]
		}
		mayLack := !slices.Contains(recovered, digest.Seat)
		for index := range c.jobs {
			job, stored := &c.jobs[index], history.LedgerJob{}
			if jobs := byDevice[c.Trace.Rows[index].Device]; job.Sequence-1 < uint64(len(jobs)) {
				stored = jobs[job.Sequence-1]
			}
			if job.AckTime != 0 && !c.isEqual(job.Assignment, stored.Assignment) && (stored.Assignment != 0 || !mayLack) {
				c.addViolation(P1, job, "the ledger of seat %d lacks the acked assignment, or holds another", digest.Seat)
			} else if job.Status != 0 && !c.isEqual(job.Outcome, stored.Outcome) && (stored.Outcome != 0 || !mayLack) {
				c.addViolation(P4, job, "the ledger of seat %d lacks the client's outcome, or holds another", digest.Seat)
			}
		}
	}
	if checkedCount == 0 {
		c.addNote("No ledger digest lists its jobs, so acks and outcomes were not compared with a ledger.")
	}
}

// checkLedgerAgreement requires the same checkpoint in any two honest ledgers that have its height.
func (c *checker) checkLedgerAgreement() {
	for index, first := range c.Ledgers {
		for _, second := range c.Ledgers[:index] {
			for height := range min(len(first.Checkpoints), len(second.Checkpoints)) {
				if a, b := first.Checkpoints[height], second.Checkpoints[height]; a != b && a != 0 && b != 0 {
					c.addViolation(P4, nil, "the ledgers of seats %d and %d differ at height %d", second.Seat, first.Seat, height+1)
					break
				}
			}
		}
	}
}

// auditPromises maps the audit's kinds. Any other kind, such as corrupt data, breaks P1.
var auditPromises = map[audit.ViolationKind]Promise{
	audit.JobNotOpen: P2, audit.InvalidAssignment: P3, audit.InvalidOutcome: P3, audit.BrokenChain: P4, audit.DeviceOrder: P5, audit.MissingOutcome: P6,
}

func (c *checker) checkAudits() {
	for _, digest := range c.Ledgers {
		for _, violation := range digest.Violations {
			promise, known := auditPromises[violation.Kind]
			if !known {
				promise = P1
			}
			c.addViolation(promise, nil, "the ledger of seat %d fails its audit: %s", digest.Seat, violation)
		}
	}
}

func (c *checker) checkEvidence() {
	for owner := range record.Owner(record.OwnerCount) {
		evidence := map[string]int{}
		for _, digest := range c.Ledgers {
			for kind, count := range digest.Evidence[owner] {
				evidence[kind] = max(evidence[kind], count)
			}
		}
		if c.report.Evidence = append(c.report.Evidence, evidence); c.honest[owner] && len(evidence) > 0 {
			c.addViolation(NoHonestEvidence, nil, "the log holds evidence against honest owner %d: %v", owner, evidence)
		}
	}
}

// checkAmendments also sets the fault count of rotate_keys.
func (c *checker) checkAmendments() {
	var expectedCount, enactedCount uint64
	for _, fault := range c.Faults {
		if fault.Action == faults.RotateKeys {
			expectedCount++
		}
	}
	if expectedCount == 0 {
		return
	}
	for _, digest := range c.Ledgers {
		enactedCount = max(enactedCount, digest.AmendmentCount)
	}
	c.report.FaultCounts[string(faults.RotateKeys)] = enactedCount
	if enactedCount != expectedCount {
		c.addViolation(AmendmentsEnacted, nil, "the ledgers hold %d amendments, expected %d", enactedCount, expectedCount)
	}
}
