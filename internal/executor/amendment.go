package executor

import (
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// AmendmentIntervalMs is the log time that each proposed amendment costs its author. Beyond
	// amendmentBurstMs of debt, an amendment is junk, and none of its signatures is checked.
	AmendmentIntervalMs = 500
	amendmentBurstMs    = 16 * AmendmentIntervalMs
)

// ErrAccepted reports an amendment that the log has already accepted.
var ErrAccepted = errors.New("the log has already accepted this amendment")

// amendmentState is the replicated state on the end of the epoch.
type amendmentState struct {
	// accepted is the epoch's first valid amendment, or nil.
	accepted *record.SignedAmendment
	// paidUntilMs is the log time up to which each author has spent its allowance.
	paidUntilMs [record.OwnerCount]uint64
	// stagedVersions holds the later rules version that each author last proposed, and so claims to have staged.
	stagedVersions [record.OwnerCount]uint16
}

// RulesProposal is a valid amendment of the rules that fewer than record.Quorum seats have proposed.
type RulesProposal struct {
	Amendment   *record.SignedAmendment
	HasProposed [record.OwnerCount]bool
}

func (a *amendmentState) Code(c *codec.Codec) {
	codec.Optional(c, "accepted amendment", &a.accepted, (*record.SignedAmendment).Code)
	for index := range a.paidUntilMs {
		c.Uint64(&a.paidUntilMs[index])
	}
}

// HasEnded reports whether a commit has ended the epoch. Apply ignores all later ones. The next epoch
// starts with Restore, from that commit's snapshot.
func (e *Executor) HasEnded() bool { return e.hasEnded }

// CheckAmendment returns the manifest of signed, or why a commit with wallTimeMs would ignore it.
func (e *Executor) CheckAmendment(signed *record.SignedAmendment, wallTimeMs uint64) (*manifest.Manifest, error) {
	switch id, amendment := e.manifest.ID(), &signed.Amendment; {
	case e.next != nil && e.next.GetDigest() == id.Hash(amendment):
		return nil, ErrAccepted
	case e.next != nil:
		return nil, fmt.Errorf("the log has accepted another amendment for epoch %d", e.next.Epoch)
	case wallTimeMs > amendment.ExpiryTimeMs:
		return nil, fmt.Errorf("amendment expired at %s", time.UnixMilli(int64(amendment.ExpiryTimeMs)).UTC().Format(time.RFC3339))
	}
	next, err := e.manifest.Amend(signed)
	if err != nil {
		return nil, err
	}
	if next.RulesVersion < e.rules.Version {
		return nil, fmt.Errorf("rules version is %d, below the version %d that is in force", next.RulesVersion, e.rules.Version)
	}
	if next.Epoch > record.MaxEpoch {
		return nil, fmt.Errorf("epoch is %d, above the limit of %d for a certificate file", next.Epoch, record.MaxEpoch)
	}
	if err := e.scheduler.CheckPinnedKernels(next); err != nil {
		return nil, err
	}
	return next, nil
}

// applyAmendment reports whether block proposes an amendment within its author's allowance.
func (e *Executor) applyAmendment(commit *consensus.Commit, block *consensus.Block, step *Step) bool {
	signed, paidUntilMs := payload.DecodeAmendment(block.Payload), &e.amendments.paidUntilMs[block.Header.Author]
	if signed == nil || *paidUntilMs >= commit.ClockMs+amendmentBurstMs {
		return false
	}
	*paidUntilMs = max(*paidUntilMs, commit.ClockMs) + AmendmentIntervalMs
	if next, err := e.CheckAmendment(signed, commit.WallTimeMs); err == nil && e.countProposal(block.Header.Author, signed, next, step) {
		e.amendments.accepted = signed
		e.setNextManifest(next)
	}
	return true
}

// countProposal reports whether signed, whose manifest is next, has enough proposers. New rules need a quorum of
// them, since a seat that has not staged those rules stops.
func (e *Executor) countProposal(author record.Owner, signed *record.SignedAmendment, next *manifest.Manifest, step *Step) bool {
	if next.RulesVersion == e.rules.Version {
		return true
	}
	e.amendments.stagedVersions[author] = next.RulesVersion
	proposal, proposerCount := RulesProposal{Amendment: signed}, 0
	for owner, version := range e.amendments.stagedVersions {
		if version == next.RulesVersion {
			proposal.HasProposed[owner] = true
			proposerCount++
		}
	}
	if proposerCount < record.Quorum {
		step.RulesProposals = append(step.RulesProposals, proposal)
	}
	return proposerCount >= record.Quorum
}

func (e *Executor) setNextManifest(next *manifest.Manifest) {
	e.next = next
	e.scheduler.PrepareEpoch(next)
}

// endEpochIfReady adds the end of the epoch to the result of the commit that the scheduler has just applied.
func (e *Executor) endEpochIfReady(result *scheduler.Result) {
	if e.next != nil && e.scheduler.EndEpoch(e.next, result) {
		result.Records = append(result.Records, e.amendments.accepted)
		e.amendments.accepted, e.hasEnded = nil, true
	}
}
