// Package scheduler is the deterministic state machine that turns ordered payloads into records.
//
// Invariants:
//   - The state depends only on the manifest and the commits: there is no I/O, wall clock,
//     randomness, floating point or map iteration. No payload makes Apply panic.
//   - A request is logged only if it continues its device's chain, and then gets exactly one outcome,
//     at most DeadlineMs of log time later.
//   - A job has at most one run and one counted vote for each owner. Each counted vote is a record, and is
//     signed by the key that an assignment or extension of the job names.
//   - An author's budget is tested before any of its signatures is.
//   - Restoring a snapshot and continuing gives the same results as never having stopped.
//
// Scheduler validates and charges each entry, and passes it to the part that it concerns: the directories, the fleet,
// admission, or the tracker, which takes a job from its assignment to its outcome. docs/scheduling.md explains the rules.
package scheduler

import (
	"slices"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler/admission"
	"github.com/kaldmark-port/tallyport/internal/scheduler/fleet"
	"github.com/kaldmark-port/tallyport/internal/scheduler/standing"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// DeadlineMs is the log time from a job's assignment to its failure.
const DeadlineMs = 25_000

// Scheduler is the state machine. Apply needs exclusive access; all other methods only read.
type Scheduler struct {
	manifest *manifest.Manifest
	verifier *certificate.Verifier

	clock        logClock
	highestRound uint64
	authors      [record.OwnerCount]author
	directories  [record.OwnerCount]directory
	accusations  [record.OwnerCount]accusations
	standing     standing.Matrix
	fleet        fleet.Fleet
	accounts     admission.Accounts
	jobs         tracker
	releases     releases

	// departingOwners are those that an accepted amendment replaces.
	departingOwners []record.Owner
	// nextManifest is that of PrepareEpoch, or nil.
	nextManifest *manifest.Manifest

	output output
	// blocks and postponedVotes are empty outside Apply.
	blocks         []blockState
	postponedVotes []proposedVote
}

// output collects what the parts emit. No snapshot holds it.
type output struct {
	// Result is nil outside Apply.
	*Result
	height, wallTimeMs uint64
	// committee is that of the last Apply, also for the records of EndEpoch.
	committee record.Committee
	stats     Stats
	// voteDelaysMs holds, by device owner, a moving average of the time beyond its cost until a job's first vote.
	voteDelaysMs [record.OwnerCount]int64
}

func (o *output) emitRecord(item record.Record) { o.Records = append(o.Records, item) }

func (o *output) emitOutcome(outcome *record.Outcome) {
	outcome.Committee = o.committee
	o.emitRecord(outcome)
	o.stats.Outcomes[outcome.Status]++
}

// New returns the state before the first commit.
func New(m *manifest.Manifest) *Scheduler {
	s := new(Scheduler)
	s.fleet.Standing = &s.standing
	s.jobs = tracker{
		clock: &s.clock, fleet: &s.fleet, accounts: &s.accounts, standing: &s.standing, output: &s.output,
		reportContradiction: s.reportContradiction, getLastBlockMs: s.getLastBlockMs, table: newJobTable(),
	}
	for index := range s.directories {
		s.directories[index] = newDirectory()
	}
	s.setManifest(m)
	return s
}

// setManifest is the only place that copies terms out of the manifest. It may be called between two commits.
func (s *Scheduler) setManifest(m *manifest.Manifest) {
	s.manifest, s.verifier = m, certificate.NewVerifier(m)
	s.updateReleases()
	for index := range m.Owners {
		s.fleet.Groups[index].ContractedSlots = int64(m.Owners[index].ContractedSlots)
	}
	s.updateDerivedState()
}

// Apply advances the state by one commit.
func (s *Scheduler) Apply(commit Commit) *Result {
	result := &Result{Height: commit.Height}
	s.output.Result, s.output.height, s.output.committee = result, commit.Height, s.manifest.GetCommittee()
	s.output.wallTimeMs = commit.WallTimeMs
	s.advanceClock(int64(min(commit.ClockMs, codec.MaxSafeInteger)))
	s.readBlocks(commit.Blocks)
	s.reserveResult()
	s.forEachBlock((*Scheduler).applyRevocations)
	s.forEachBlock((*Scheduler).applyEnrollments)
	s.forEachBlock((*Scheduler).applyApprovalChanges)
	s.forEachBlock((*Scheduler).applyWorkerStatuses)
	s.updateSilence()
	s.forEachBlock((*Scheduler).applyVotes)
	s.forEachBlock((*Scheduler).applyDeclinesAndInputReports)
	s.jobs.runTimers()
	s.jobs.sweepRuns()
	if s.updateDerivedState() {
		s.jobs.demotePenalizedJobs()
	}
	s.jobs.reviewChangedJobs()
	s.forEachBlock((*Scheduler).applySubmissions)
	s.applyWaitingRequests()
	s.countPostponedVotes()
	s.forEachBlock((*Scheduler).applyEvidence)
	if s.updateDerivedState() { // The next commit must start from what Restore would derive.
		s.jobs.demotePenalizedJobs()
	}
	s.blocks, s.output.Result = slices.Delete(s.blocks, 0, len(s.blocks)), nil
	return result
}

func (s *Scheduler) forEachBlock(apply func(*Scheduler, *blockState)) {
	for index := range s.blocks {
		apply(s, &s.blocks[index])
	}
}

func (s *Scheduler) advanceClock(nowMs int64) {
	if nowMs <= s.clock.nowMs {
		return
	}
	stepMs, secondCount := s.clock.advanceTo(nowMs)
	s.accounts.AdvanceClock(stepMs)
	s.jobs.drainOutputDebts(stepMs)
	for index := range s.authors {
		s.authors[index].budget.RefillBuckets(stepMs)
	}
	for range secondCount {
		s.standing.AdvanceSecond()
	}
}

// reserveResult sizes the result for a commit in which every job has three runs and no extension.
func (s *Scheduler) reserveResult() {
	var submissionCount, voteCount int
	for index := range s.blocks {
		entries := s.blocks[index].entries
		submissionCount += entries.CountSubmissions()
		voteCount += len(entries.Votes)
	}
	s.output.Records = slices.Grow(s.output.Records, submissionCount+voteCount*3/2)
	s.output.NewTasks = slices.Grow(s.output.NewTasks, submissionCount*(record.VoteQuorum+1))
	s.output.EndedTasks = slices.Grow(s.output.EndedTasks, voteCount*5/4)
}

func countTrue(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
