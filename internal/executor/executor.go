// Package executor turns consensus commits into ledger entries and snapshots. It is a pure function
// of the commits, so every honest seat computes the same checkpoints.
//
// A commit takes a height only if it has records or is a snapshot point, so an idle log barely
// grows. A snapshot's body is
//
//	+-----------------+--------------------+---------+-------+------------+-----------------+
//	| position length | consensus position | version | rules | amendments | scheduler state |
//	|        4        |        ...         |    1    |  18   |    ...     |       ...       |
//	+-----------------+--------------------+---------+-------+------------+-----------------+
//
// and the checkpoint of the same commit holds its digest. From version 4, what follows the version is divided into
// parts, each after a length of 4 bytes, and the digest covers the parts' digests. A body of version 1 has only the
// position and the scheduler state, which starts with the byte 1.
//
// An epoch ends with the commit whose last record is an amendment. That commit's snapshot holds the first
// state and position of the next epoch.
package executor

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Executor holds the replicated state. Apply needs exclusive access; the other methods only read.
type Executor struct {
	manifest  *manifest.Manifest
	scheduler *scheduler.Scheduler
	rules     Rules
	height    uint64
	// checkpointDigest is that of the last complete checkpoint.
	checkpointDigest record.Digest

	amendments amendmentState
	// next is the manifest of the accepted amendment, or nil.
	next     *manifest.Manifest
	hasEnded bool
}

// Step is what one commit produced.
type Step struct {
	Result *scheduler.Result
	// Entry has no signatures yet. It is nil if the commit takes no height.
	Entry *record.LedgerEntry
	// SnapshotParts, concatenated, are the body of the snapshot after this commit. It is nil without one.
	SnapshotParts [][]byte
	// RulesProposals asks each seat that has staged their rules to propose them too.
	RulesProposals []RulesProposal
}

// New returns the state before the first commit.
func New(m *manifest.Manifest) *Executor {
	return &Executor{manifest: m, scheduler: scheduler.New(m), rules: Rules{Version: manifest.RulesVersion}}
}

// CheckSnapshot requires snapshot to be the body whose digest checkpoint holds.
func CheckSnapshot(id record.ConsortiumID, checkpoint *record.Checkpoint, snapshot []byte) error {
	if ComputeStateDigest(id, snapshot) != checkpoint.StateDigest {
		return fmt.Errorf("snapshot does not match the state digest at height %d", checkpoint.Height)
	}
	return nil
}

// SplitSnapshot returns the consensus position and the rest of a snapshot body.
func SplitSnapshot(snapshot []byte) (position, state []byte, err error) {
	input := cryptobyte.String(snapshot)
	var positionBytes uint32
	if !input.ReadUint32(&positionBytes) || !input.ReadBytes(&position, int(positionBytes)) {
		return nil, nil, errors.New("snapshot ends inside its consensus position")
	}
	return position, input, nil
}

// Restore returns the state at checkpoint, and the position from which consensus continues. The
// caller must have checked snapshot with CheckSnapshot. m is the manifest of the next height. A snapshot of earlier rules is
// converted and becomes the base, which is safe only at an epoch's end, or once a quorum has settled on it (package upgrade).
func Restore(m *manifest.Manifest, checkpoint *record.Checkpoint, snapshot []byte) (*Executor, []byte, error) {
	position, header, encodedState, err := parseBody(snapshot)
	if err == nil {
		header.rules, err = header.rules.convert(checkpoint.Height, position)
	}
	if err != nil {
		return nil, nil, err
	}
	state, err := scheduler.Restore(m, encodedState)
	if err != nil {
		return nil, nil, fmt.Errorf("restoring the scheduler at height %d: %w", checkpoint.Height, err)
	}
	e := &Executor{manifest: m, scheduler: state, rules: header.rules, amendments: header.amendments, height: checkpoint.Height, checkpointDigest: m.ID().Hash(checkpoint)}
	if accepted := e.amendments.accepted; accepted != nil {
		next, err := m.Amend(accepted)
		if err != nil {
			return nil, nil, fmt.Errorf("restoring the accepted amendment at height %d: %w", checkpoint.Height, err)
		}
		e.setNextManifest(next)
	}
	return e, position, nil
}

// GetRules returns the rules in force.
func (e *Executor) GetRules() Rules { return e.rules }

// GetScheduler returns the scheduler, for queries only.
func (e *Executor) GetScheduler() *scheduler.Scheduler { return e.scheduler }

// GetHeight returns the height of the last entry.
func (e *Executor) GetHeight() uint64 { return e.height }

// Apply advances the state by commit. It uses a block's Attachment if that is its *payload.Parsed.
func (e *Executor) Apply(commit *consensus.Commit) Step {
	step := e.UpdateState(commit)
	e.AddSnapshot(commit, &step)
	if step.Entry != nil {
		e.CompleteCheckpoint(step.Entry)
	}
	return step
}

// UpdateState is the first part of Apply, and the only one that needs exclusive access.
func (e *Executor) UpdateState(commit *consensus.Commit) Step {
	if e.hasEnded {
		return Step{Result: new(scheduler.Result)}
	}
	var step Step
	blocks := make([]scheduler.Block, len(commit.Blocks))
	for index, block := range commit.Blocks {
		parsed, _ := block.Attachment.(*payload.Parsed)
		if e.applyAmendment(commit, block, &step) {
			parsed = nil
		} else if parsed == nil && len(block.Payload) > 0 {
			parsed = payload.Parse(e.manifest, block.Header.Author, block.Payload)
		}
		blocks[index] = scheduler.Block{Author: block.Header.Author, Round: block.Header.Round, Payload: parsed}
	}
	step.Result = e.scheduler.Apply(scheduler.Commit{Height: e.height + 1, ClockMs: commit.ClockMs, WallTimeMs: commit.WallTimeMs, Blocks: blocks})
	e.endEpochIfReady(step.Result)
	if len(step.Result.Records) > 0 || commit.Position != nil {
		e.height++
		step.Entry = &record.LedgerEntry{Records: step.Result.Records}
		step.Entry.Checkpoint = record.Checkpoint{
			Epoch: e.manifest.Epoch, Height: e.height, ClockMs: commit.ClockMs, WallTimeMs: commit.WallTimeMs, RecordCount: uint32(len(step.Result.Records)),
		}
	}
	return step
}

// AddSnapshot is the second part of Apply. Queries may run meanwhile.
func (e *Executor) AddSnapshot(commit *consensus.Commit, step *Step) {
	position := commit.Position
	if e.hasEnded {
		position = consensus.EncodeEpochStart(commit)
	}
	if position != nil && step.Entry != nil {
		step.SnapshotParts, step.Entry.Checkpoint.StateDigest = e.encodeSnapshot(position)
	}
	e.prepareSnapshot(commit.ClockMs)
}

// CompleteCheckpoint is the last part of Apply. It must get the entries in order, but may run
// concurrently with the other parts for later commits.
func (e *Executor) CompleteCheckpoint(entry *record.LedgerEntry) {
	id := e.manifest.ID()
	entry.Checkpoint.PreviousDigest, entry.Checkpoint.RecordsRoot = e.checkpointDigest, entry.ComputeRoot(id)
	e.checkpointDigest = id.Hash(&entry.Checkpoint)
}
