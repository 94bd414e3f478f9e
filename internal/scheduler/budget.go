package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// Each author has two buckets, which refill at these rates and hold one second's worth.
const (
	requestUnitsPerMs = 200
	voteUnitsPerMs    = 400
	requestBurstUnits = 1000 * requestUnitsPerMs
	voteBurstUnits    = 1000 * voteUnitsPerMs
)

// The prices of entries. One that has its effect costs 1 unless it is listed here.
const (
	skippedSubmissionUnits = 8
	ignoredEntryUnits      = 8
	// ignoredVoteBytesPerUnit prices the ledger space of a vote that does not count.
	ignoredVoteBytesPerUnit = 16
	// signatureUnits is the price of a section's first signature check.
	signatureUnits    = 4
	keyChangeUnits    = 50
	workerStatusUnits = 20
	// sweptJobsPerUnit prices the scan of all open jobs after a busy worker is reported down.
	sweptJobsPerUnit = 4
	evidenceUnits    = 2000
	junkUnits        = 20_000
	junkEntryUnits   = 200
	// maxSpentUnits bounds an author's debt to a few seconds.
	maxSpentUnits = 800_000
)

// An entry seat that is short of budget refuses the devices of an owner whose submissions the log
// keeps skipping, so that they cannot spend the budget that other devices need.
const (
	skipDecayPerMs = 2
	maxSkipCount   = 2000
)

// bucket counts spent units. A section is taken whole while any budget is left, so a bucket can go
// into debt.
type bucket struct {
	spentUnits int64
}

func (b *bucket) chargeUnits(units int) { b.spentUnits = min(b.spentUnits+int64(units), maxSpentUnits) }

// budget limits the work that one author's blocks cause.
type budget struct {
	// requests pays for submissions, enrollments and evidence; votes for all other entries.
	requests, votes bucket
	// skipCounts holds the recently skipped submissions of each device owner.
	skipCounts [record.OwnerCount]int64
}

func (b *budget) code(c *codec.Codec) {
	c.Int64(&b.requests.spentUnits)
	c.Int64(&b.votes.spentUnits)
	for index := range b.skipCounts {
		c.Int64(&b.skipCounts[index])
	}
}

func (b *budget) refillBuckets(stepMs int64) {
	b.requests.spentUnits = max(b.requests.spentUnits-stepMs*requestUnitsPerMs, 0)
	b.votes.spentUnits = max(b.votes.spentUnits-stepMs*voteUnitsPerMs, 0)
	for index := range b.skipCounts {
		b.skipCounts[index] = max(b.skipCounts[index]-stepMs*skipDecayPerMs, 0)
	}
}

func (b *budget) chargeSkip(deviceOwner record.Owner) {
	b.requests.chargeUnits(skippedSubmissionUnits)
	b.skipCounts[deviceOwner] = min(b.skipCounts[deviceOwner]+1, maxSkipCount)
}

func (b *budget) isDrainedBy(deviceOwner record.Owner) bool {
	return b.requests.spentUnits > requestBurstUnits/2 && b.skipCounts[deviceOwner] > maxSkipCount*3/4
}

// Budget says which parts of an author's next payload the scheduler would look at. A seat checks
// signatures ahead of the commit, and proposes entries, only for those parts.
type Budget struct {
	// Requests covers submissions, enrollments and evidence.
	Requests bool
	// Votes covers votes, declines, holds and worker statuses.
	Votes bool
}

// GetBudget returns what author has budget left for.
func (s *Scheduler) GetBudget(author record.Owner) Budget {
	b := &s.owners[author].budget
	return Budget{Requests: b.requests.spentUnits < requestBurstUnits, Votes: b.votes.spentUnits < voteBurstUnits}
}

// chargeJunk charges for entries that no honest seat proposes, whatever the order of commits.
func (s *Scheduler) chargeJunk(author record.Owner, from *bucket, entryCount int) {
	from.chargeUnits(junkUnits + junkEntryUnits*entryCount)
	s.accounts[author].CountProvenFault()
	s.stats.JunkEntries[author] += uint64(entryCount)
}

// openDeferral returns the payload that collects the block's entries that are over budget.
func (s *Scheduler) openDeferral(block *blockState) *payload.Payload {
	if block.deferred == nil {
		block.deferred = new(payload.Payload)
		s.result.Deferrals = append(s.result.Deferrals, Deferral{Author: block.Author, Round: block.Round, Entries: block.deferred})
		s.stats.Deferrals[block.Author]++
	}
	return block.deferred
}
