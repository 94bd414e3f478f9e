package scheduler

import (
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/budget"
	"github.com/kaldmark-port/tallyport/record"
)

// A seat is silent once the log has had none of its blocks for both of these.
const (
	silenceMs     = 100
	silenceRounds = 10
)

// author is an owner as the author of blocks.
type author struct {
	budget      budget.Budget
	lastRound   uint64
	lastBlockMs int64
}

// blockState is a block with entries, during Apply.
type blockState struct {
	Block
	entries  *payload.Payload
	deferred *payload.Payload
}

// readBlocks notes which seats are live, and decodes the payloads.
func (s *Scheduler) readBlocks(blocks []Block) {
	for _, block := range blocks {
		if block.Author >= record.OwnerCount {
			continue
		}
		author := &s.authors[block.Author]
		author.lastRound, author.lastBlockMs = max(author.lastRound, block.Round), s.clock.nowMs
		s.highestRound = max(s.highestRound, block.Round)
		if block.Payload == nil {
			continue
		}
		entries, err := block.Payload.GetPayload()
		if err != nil {
			s.chargeJunk(block.Author, &author.budget.Requests, 1)
		} else if !entries.IsEmpty() {
			s.blocks = append(s.blocks, blockState{Block: block, entries: entries})
		}
	}
}

func (s *Scheduler) getLastBlockMs(author record.Owner) int64 { return s.authors[author].lastBlockMs }

func (s *Scheduler) updateSilence() {
	for index := range s.authors {
		author, group := &s.authors[index], &s.fleet.Groups[index]
		isSilent := s.clock.nowMs-author.lastBlockMs >= silenceMs &&
			(group.IsSilent || s.clock.getTimerMs()-author.lastBlockMs >= silenceMs && s.highestRound-author.lastRound >= silenceRounds)
		s.jobs.needsSweep = s.jobs.needsSweep || isSilent && !group.IsSilent
		group.IsSilent = isSilent
	}
}

// Budget says which parts of an author's next payload the scheduler would look at. A seat checks
// signatures ahead of the commit, and proposes entries, only for those parts.
type Budget struct {
	// Requests covers submissions, enrollments and evidence.
	Requests bool
	// Votes covers votes, declines, input reports and worker statuses.
	Votes bool
	// SpentRequestUnits and SpentVoteUnits are the levels of the two buckets.
	SpentRequestUnits, SpentVoteUnits int64
}

// GetBudget returns what author has budget left for.
func (s *Scheduler) GetBudget(author record.Owner) Budget {
	b := &s.authors[author].budget
	return Budget{Requests: b.AllowsRequests(), Votes: b.AllowsVotes(), SpentRequestUnits: b.Requests.GetSpentUnits(), SpentVoteUnits: b.Votes.GetSpentUnits()}
}

// chargeJunk charges for entries that no honest seat proposes, whatever the order of commits.
func (s *Scheduler) chargeJunk(author record.Owner, from *budget.Bucket, entryCount int) {
	from.ChargeUnits(budget.JunkUnits + budget.JunkEntryUnits*entryCount)
	s.accounts.Owners[author].Penalize()
	s.output.stats.JunkEntries[author] += uint64(entryCount)
}

// openDeferral returns the payload that collects the block's entries that are over budget.
func (s *Scheduler) openDeferral(block *blockState) *payload.Payload {
	if block.deferred == nil {
		block.deferred = new(payload.Payload)
		s.output.Deferrals = append(s.output.Deferrals, Deferral{Author: block.Author, Round: block.Round, Entries: block.deferred})
		s.output.stats.Deferrals[block.Author]++
	}
	return block.deferred
}
