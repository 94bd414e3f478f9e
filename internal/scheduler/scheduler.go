// Package scheduler is the deterministic state machine that turns ordered payloads into records.
//
// Invariants:
//   - The state depends only on the manifest and the commits: there is no I/O, wall clock,
//     randomness, floating point or map iteration. No payload makes Apply panic.
//   - A request is logged only if it continues its device's chain, and then gets exactly one outcome,
//     at most DeadlineMs of log time later.
//   - A job has at most one run and one counted vote for each owner. The counted vote is the owner's
//     first for that request among the records at its height.
//   - An author's budget is tested before any of its signatures is.
//   - Restoring a snapshot and continuing gives the same results as never having stopped.
//
// Apply takes a commit in phases: enrollments and worker statuses; votes, declines and holds;
// timers and standing; at most one extension for each open job; submissions, with their hedges; evidence.
// docs/scheduling.md explains the rules.
package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// DeadlineMs is the log time from a job's assignment to its failure.
const DeadlineMs = 25_000

const (
	// A seat is silent once the log has had none of its blocks for both of these.
	silenceMs     = 100
	silenceRounds = 10
	// absenceMs of silence is no longer a brief stall.
	absenceMs = 1000

	// maxStepMs bounds the time that one commit refills or decays.
	maxStepMs = 10_000
	// maxGapMs bounds how far hedge timers trail the log clock after commit gaps.
	maxGapMs = 2000
)

// Scheduler is the state machine. Apply needs exclusive access; all other methods only read.
type Scheduler struct {
	manifest *manifest.Manifest
	verifier *certificate.Verifier

	clockMs int64
	// stepMs is how far the last commit that moved the clock moved it.
	stepMs int64
	// gapMs is how far hedge timers trail the clock, so that a commit gap counts against nobody.
	gapMs        int64
	highestRound uint64
	// jobSerial counts assignments. It orders jobs, and seeds deterministic choices.
	jobSerial uint64

	owners   [record.OwnerCount]ownerState
	accounts admission.Accounts
	jobs     jobTable
	// ownerSlots is the admission capacity, derived from the fleets.
	ownerSlots int64
	stats      Stats

	commitState
}

// commitState has meaning only during Apply, which resets it, since no snapshot holds it.
type commitState struct {
	height uint64
	result *Result
	blocks []blockState
	// changedJobs need their replicas and timer reviewed.
	changedJobs []*job
	// sweepNeeded is set when a worker, seat or standing change may affect any open job.
	sweepNeeded bool
}

// ownerState is everything about one owner, in each of its roles.
type ownerState struct {
	// As the author of blocks.
	budget      budget
	lastRound   uint64
	lastBlockMs int64
	silent      bool

	// As the owner of devices.
	directory     directory
	standing      standing.Row
	certifiedRate standing.Rate
	// lacksInputs limits the time for which its jobs without a vote load the workers.
	lacksInputs bool
	// hedgeDebtMs and rescueDebtMilli are the spent parts of the budgets for extensions.
	hedgeDebtMs     int64
	rescueDebtMilli int64
	jobsSinceShadow int64

	// As the owner of workers.
	fleet fleet

	// As an accused.
	evidenceCount       uint64
	nextEvidenceMs      [record.EvidenceConflictingCheckpoints + 1]int64
	nextContradictionMs int64
}

// blockState is a block with entries, during Apply.
type blockState struct {
	Block
	entries  *payload.Payload
	deferred *payload.Payload
}

// New returns the state before the first commit.
func New(m *manifest.Manifest) *Scheduler {
	s := &Scheduler{manifest: m, verifier: certificate.NewVerifier(m), jobs: newJobTable()}
	for index := range s.owners {
		s.owners[index].directory = newDirectory()
		s.owners[index].fleet = newFleet(int64(m.Owners[index].ContractedSlots))
	}
	return s
}

// Apply advances the state by one commit.
func (s *Scheduler) Apply(commit Commit) *Result {
	result := new(Result)
	s.height, s.result = commit.Height, result
	s.advanceClock(int64(min(commit.ClockMs, codec.MaxSafeInteger)))
	s.readBlocks(commit.Blocks)
	s.reserveResult()
	s.forEachBlock((*Scheduler).applyEnrollments)
	s.forEachBlock((*Scheduler).applyWorkerStatuses)
	s.updateSilence()
	s.updateCapacity()
	s.forEachBlock((*Scheduler).applyVotes)
	s.forEachBlock((*Scheduler).applyDeclinesAndHolds)
	s.runTimers()
	s.updateDeviceOwners()
	s.sweepJobs()
	s.reviewChangedJobs()
	s.forEachBlock((*Scheduler).applySubmissions)
	s.reviewChangedJobs()
	s.forEachBlock((*Scheduler).applyEvidence)
	clear(s.blocks)
	s.commitState = commitState{blocks: s.blocks[:0], changedJobs: s.changedJobs[:0]}
	return result
}

func (s *Scheduler) forEachBlock(apply func(*Scheduler, *blockState)) {
	for index := range s.blocks {
		apply(s, &s.blocks[index])
	}
}

func (s *Scheduler) advanceClock(clockMs int64) {
	if clockMs <= s.clockMs {
		return
	}
	stepMs := min(clockMs-s.clockMs, maxStepMs)
	for range min(clockMs/1000-s.clockMs/1000, maxStepMs/1000) {
		s.accounts.AdvanceSecond(s.getFleet())
		for index := range s.owners {
			s.owners[index].standing.AdvanceSecond()
			s.owners[index].certifiedRate.AdvanceSecond()
		}
	}
	// A step far longer than the previous one is a gap. The timers then catch up at 1.5 times speed.
	ordinaryMs := min(stepMs, 2*s.stepMs+10)
	s.gapMs = min(max(s.gapMs-(ordinaryMs+1)/2, 0)+stepMs-ordinaryMs, maxGapMs)
	s.clockMs, s.stepMs = clockMs, stepMs
	s.accounts.AdvanceThrottles(s.getFleet(), stepMs, max(s.gapMs, stepMs))
	for index := range s.owners {
		owner := &s.owners[index]
		owner.budget.refillBuckets(stepMs)
		owner.fleet.decayAssignedCost(stepMs)
		s.refillExtensionBudgets(owner, stepMs)
	}
}

// getTimerClockMs returns the clock against which runs are judged.
func (s *Scheduler) getTimerClockMs() int64 { return s.clockMs - s.gapMs }

// readBlocks notes which seats are live, and decodes the payloads.
func (s *Scheduler) readBlocks(blocks []Block) {
	for _, block := range blocks {
		if block.Author >= record.OwnerCount {
			continue
		}
		author := &s.owners[block.Author]
		author.lastRound, author.lastBlockMs = max(author.lastRound, block.Round), s.clockMs
		s.highestRound = max(s.highestRound, block.Round)
		if block.Payload == nil {
			continue
		}
		entries, err := block.Payload.GetPayload()
		if err != nil {
			s.chargeJunk(block.Author, &author.budget.requests, 1)
		} else if !entries.IsEmpty() {
			s.blocks = append(s.blocks, blockState{Block: block, entries: entries})
		}
	}
}

// reserveResult sizes the result for a commit in which every job has three runs and no extension.
func (s *Scheduler) reserveResult() {
	var submissionCount, voteCount int
	for index := range s.blocks {
		entries := s.blocks[index].entries
		submissionCount += len(entries.Submissions)
		if entries.Votes != nil {
			voteCount += len(entries.Votes.Votes) + record.VoteQuorum
		}
	}
	s.result.Records = slices.Grow(s.result.Records, submissionCount+voteCount/2)
	s.result.NewTasks = slices.Grow(s.result.NewTasks, submissionCount*(record.VoteQuorum+1))
	s.result.EndedTasks = slices.Grow(s.result.EndedTasks, voteCount*5/4)
}

func (s *Scheduler) updateSilence() {
	for index := range s.owners {
		owner := &s.owners[index]
		silent := s.clockMs-owner.lastBlockMs >= silenceMs &&
			(owner.silent || s.getTimerClockMs()-owner.lastBlockMs >= silenceMs && s.highestRound-owner.lastRound >= silenceRounds)
		s.sweepNeeded = s.sweepNeeded || silent && !owner.silent
		owner.silent = silent
	}
}

// getAbsentOwners returns which seats have been silent for absenceMs.
func (s *Scheduler) getAbsentOwners() (absent [record.OwnerCount]bool) {
	for index := range s.owners {
		absent[index] = s.owners[index].silent && s.getTimerClockMs()-s.owners[index].lastBlockMs >= absenceMs
	}
	return absent
}

func (s *Scheduler) updateDeviceOwners() {
	absent := s.getAbsentOwners()
	for index := range s.owners {
		owner := &s.owners[index]
		lacksInputs := s.accounts[index].LacksInputs(owner.certifiedRate.GetPerSecond()) || s.hasLateInputs(record.Owner(index))
		s.sweepNeeded = owner.standing.Update() || lacksInputs && !owner.lacksInputs || s.sweepNeeded
		s.sweepNeeded = owner.standing.ExcuseSuspects(&absent) || s.sweepNeeded
		owner.lacksInputs = lacksInputs
	}
}

func (s *Scheduler) emitRecord(item record.Record) { s.result.Records = append(s.result.Records, item) }
