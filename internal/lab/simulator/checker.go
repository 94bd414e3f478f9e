package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// Concern names one checker.
type Concern string

// The concerns.
const (
	// ConcernAgreement: honest seats deliver the same commits and compute the same checkpoints, and no
	// author and round is delivered twice.
	ConcernAgreement Concern = "agreement"
	// ConcernDoubleSignature: no honest seat sends two blocks for a round or two checkpoints for a
	// height, and the log holds no evidence against one.
	ConcernDoubleSignature Concern = "double signature"
	// ConcernDurability: an entry that was ever final is what every honest seat computes from then on, and
	// three honest seats have stored it before a snapshot can replace it.
	ConcernDurability Concern = "acked data survives"
	// ConcernOneOutcome: an assigned job has at most one outcome, and no other job has any.
	ConcernOneOutcome Concern = "one outcome per job"
	// ConcernDeviceOrder: each device's assignments form its chain, without gap or repetition.
	ConcernDeviceOrder Concern = "device order"
	// ConcernDistinctOwners: a certified output is right, and rests on logged votes of three owners, under current keys.
	ConcernDistinctOwners Concern = "three distinct owners"
	// ConcernLogClock: the log clock never goes back, and never runs ahead of real time.
	ConcernLogClock Concern = "log clock"
	// ConcernProgress: after the faults end, every honest seat catches up and every honest device has its jobs' ends.
	ConcernProgress Concern = "progress"
	// ConcernPayload: each delivered block has the payload that its header names.
	ConcernPayload Concern = "delivered payload"
	// ConcernMemory: an honest core's payloads and pending blocks stay within the bounds of bounds.go.
	ConcernMemory Concern = "bounded memory"
	// ConcernStorage: an honest seat stores a bounded number of blocks for each round that the log has reached.
	ConcernStorage Concern = "bounded storage"
	// ConcernRetiredKey: no block under a retired key is valid. Other concerns cover its votes and checkpoints.
	ConcernRetiredKey Concern = "retired key"
	// ConcernDeviceView: each ack and outcome that a device accepts is the log's, and honest parties send only valid proofs.
	ConcernDeviceView Concern = "device's view"
	// ConcernDeadline: a device has a job's outcome within 30 s of its ack, not counting outages.
	ConcernDeadline Concern = "outcome within 30 s"
	// ConcernSilence: a relay ends no job of a connected device without a final answer.
	ConcernSilence Concern = "refusal, not silence"
	// ConcernJobFailure: no honest owner's job fails while its device or a copy of its input is alive.
	ConcernJobFailure Concern = "no honest job fails"
	// ConcernUnloggedWork: the slot time that an owner gets from a worker outside the log stays within its credit.
	ConcernUnloggedWork Concern = "no unlogged work"
	// ConcernStanding: no honest owner is charged with junk, or penalized unless its inputs were lost, and no carrier rejects an honest relay.
	ConcernStanding Concern = "honest standing"
	// ConcernService: without faults but liars and one dead seat, relays serve every honest owner promptly, and its workers are used.
	ConcernService Concern = "service"
	// ConcernRevocation: a few seconds after a revocation, no honest worker accepts that key, with or without its seat.
	ConcernRevocation Concern = "a revocation holds"
	// ConcernLeak: once the load has ended, no party keeps anything of a job.
	ConcernLeak Concern = "bounded state"
	// ConcernPanic: nothing panics.
	ConcernPanic Concern = "panic"
)

// Violation is the first breach of one concern in a run.
type Violation struct {
	Concern Concern
	Time    time.Duration
	Detail  string
}

// String returns the concern, the simulated time and the detail.
func (v Violation) String() string { return fmt.Sprintf("[%s] at %v: %s", v.Concern, v.Time, v.Detail) }

// signingSlot is a round or a height in which one seat may sign once.
type signingSlot struct {
	seat   record.Owner
	number uint64
}

// checker judges what seats send, deliver and publish. Of a seat's internal state it reads only the core's status.
type checker struct {
	simulation *simulation
	violations []Violation

	commits         map[uint64]*consensus.Commit
	deliveredBlocks map[signingSlot]bool
	sentBlocks      map[signingSlot]record.Digest
	sentCheckpoints map[signingSlot]record.Checkpoint
	// computedCheckpoints and finalCheckpoints are by height.
	computedCheckpoints map[uint64]record.Checkpoint
	finalCheckpoints    map[uint64]record.Checkpoint
	// syncingSeats lists, by height, the honest seats that have synced their ledgers at that height.
	syncingSeats map[uint64][]record.Owner
	jobs         jobChecker
	pathChecker
}

func newChecker(s *simulation) *checker {
	c := &checker{
		simulation: s, commits: map[uint64]*consensus.Commit{}, deliveredBlocks: map[signingSlot]bool{},
		sentBlocks: map[signingSlot]record.Digest{}, sentCheckpoints: map[signingSlot]record.Checkpoint{},
		computedCheckpoints: map[uint64]record.Checkpoint{}, finalCheckpoints: map[uint64]record.Checkpoint{}, syncingSeats: map[uint64][]record.Owner{},
	}
	c.jobs, c.copies = newJobChecker(c), map[record.Digest][]*worker{}
	return c
}

func (c *checker) addViolation(concern Concern, format string, arguments ...any) {
	if !slices.ContainsFunc(c.violations, func(known Violation) bool { return known.Concern == concern }) {
		c.violations = append(c.violations, Violation{concern, c.simulation.now, fmt.Sprintf(format, arguments...)})
	}
}

// conflictsWithFirst stores value under key unless there is one, and reports whether that one differs.
func conflictsWithFirst[K, V comparable](values map[K]V, key K, value V) bool {
	first, isKnown := values[key]
	if !isKnown {
		values[key] = value
	}
	return isKnown && first != value
}

func (c *checker) observeCommit(seat record.Owner, epoch uint32, commit *consensus.Commit) {
	index := qualifyByEpoch(epoch, commit.Index)
	if first := c.commits[index]; first != nil {
		isSameBlock := func(first, second *consensus.Block) bool { return first.Reference == second.Reference }
		if first.Leader != commit.Leader || first.ClockMs != commit.ClockMs || first.WallTimeMs != commit.WallTimeMs ||
			!slices.Equal(first.Position, commit.Position) || !slices.EqualFunc(first.Blocks, commit.Blocks, isSameBlock) {
			c.addViolation(ConcernAgreement, "commit %d of seat %d has leader %v, and differs from an earlier one with leader %v", commit.Index, seat, commit.Leader, first.Leader)
		}
		return
	}
	c.commits[index] = commit
	for _, block := range commit.Blocks {
		slot := signingSlot{block.Reference.Author, qualifyByEpoch(epoch, block.Reference.Round)}
		if c.deliveredBlocks[slot] {
			c.addViolation(ConcernAgreement, "commit %d delivers a second block of seat %d in round %d", commit.Index, slot.seat, slot.number)
		}
		c.deliveredBlocks[slot] = true
	}
	// Each restart can round a seat's clock up by a millisecond.
	const roundingMs = 100
	if previous := c.commits[index-1]; previous != nil && commit.ClockMs < previous.ClockMs || commit.ClockMs > uint64(c.simulation.now.Milliseconds())+roundingMs {
		c.addViolation(ConcernLogClock, "commit %d has log clock %d ms", commit.Index, commit.ClockMs)
	}
}

// checkPayloads takes a commit that is about to be applied, and the result of its LoadPayloads.
func (c *checker) checkPayloads(seat record.Owner, commit *consensus.Commit, loadError error) {
	if loadError != nil {
		c.addViolation(ConcernPayload, "commit %d of seat %d: %v", commit.Index, seat, loadError)
	}
	for _, block := range commit.Blocks {
		if c.simulation.consortium.Manifest.ID().HashBody(record.TagBlockPayload, block.Payload) != block.Header.PayloadDigest {
			c.addViolation(ConcernPayload, "commit %d of seat %d has a wrong payload of %d bytes in block %v", commit.Index, seat, len(block.Payload), block.Reference)
		}
	}
}

func (c *checker) observeSentBlock(block *consensus.Block) {
	reference := block.Reference
	if c.simulation.nodes[reference.Author].isHonest() && conflictsWithFirst(c.sentBlocks, signingSlot{reference.Author, qualifyByEpoch(block.Header.Epoch, reference.Round)}, reference.Digest) {
		c.addViolation(ConcernDoubleSignature, "seat %d sent two blocks for round %d", reference.Author, reference.Round)
	}
}

func (c *checker) observeSentCheckpoint(signed *record.SignedCheckpoint) {
	for _, signature := range signed.Signatures {
		slot := signingSlot{signature.Seat, signed.Checkpoint.Height}
		if c.simulation.nodes[slot.seat].isHonest() && conflictsWithFirst(c.sentCheckpoints, slot, signed.Checkpoint) {
			c.addViolation(ConcernDoubleSignature, "seat %d sent two checkpoints for height %d", slot.seat, slot.number)
		}
	}
}

// observeEntry takes an entry that an honest seat computed, for the first time or after a restart.
func (c *checker) observeEntry(seat record.Owner, entry *record.LedgerEntry) {
	c.observeLostInputs(entry)
	height := entry.Checkpoint.Height
	if conflictsWithFirst(c.computedCheckpoints, height, entry.Checkpoint) {
		c.addViolation(ConcernAgreement, "seat %d computed another checkpoint for height %d", seat, height)
	}
	if final, isFinal := c.finalCheckpoints[height]; isFinal && final != entry.Checkpoint {
		c.addViolation(ConcernDurability, "seat %d replaced the final entry at height %d", seat, height)
	}
}

func (c *checker) observeFinalEntry(entry *record.LedgerEntry) {
	height := entry.Checkpoint.Height
	if _, isKnown := c.finalCheckpoints[height]; !isKnown {
		c.jobs.observeEntry(entry)
		baseHeight := c.simulation.consortium.Manifest.FindEpoch(entry.Checkpoint.Epoch).GetBaseHeight()
		if entry.Checkpoint.StateDigest != (record.Digest{}) && height-1 > baseHeight && len(c.syncingSeats[height-1]) <= record.MaxFaultyOwners {
			c.addViolation(ConcernDurability, "the snapshot at height %d is final, but only the honest seats %v have synced the previous height", height, c.syncingSeats[height-1])
		}
		if entry.EndsEpoch() {
			c.checkEpochEnd(entry)
		}
	}
	if conflictsWithFirst(c.finalCheckpoints, height, entry.Checkpoint) {
		c.addViolation(ConcernDurability, "two different entries became final at height %d", height)
	}
}
