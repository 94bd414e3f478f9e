package record

import "github.com/kaldmark-port/tallyport/internal/codec"

// EvidenceKind says what an owner signed that no honest owner signs.
type EvidenceKind uint8

// The kinds of evidence.
const (
	// EvidenceForgedVote holds the accused's vote, then VoteQuorum votes of other owners that agree
	// on another output for the same request. One of those owners is honest.
	EvidenceForgedVote EvidenceKind = iota + 1
	// EvidenceConflictingVotes holds two votes of the accused with different outputs for one request.
	EvidenceConflictingVotes
	// EvidenceConflictingBlocks holds two different headers of the accused for one round.
	EvidenceConflictingBlocks
	// EvidenceConflictingCheckpoints holds two different checkpoints for one height, each with the
	// accused's signature alone.
	EvidenceConflictingCheckpoints
)

var evidenceKindNames = []string{"forged_vote", "conflicting_votes", "conflicting_blocks", "conflicting_checkpoints"}

// String returns the kind's name.
func (k EvidenceKind) String() string { return formatEnum(k, evidenceKindNames) }

// MarshalText implements encoding.TextMarshaler.
func (k EvidenceKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *EvidenceKind) UnmarshalText(text []byte) error { return parseEnum(k, text, evidenceKindNames) }

// Evidence proves, with nothing but the manifest, that an owner cheated. Only the list that Kind
// uses is present. The signatures are its subject, so its leaf hash includes them.
type Evidence struct {
	Kind        EvidenceKind
	Accused     Owner
	Votes       []SignedVote
	Blocks      []SignedBlockHeader
	Checkpoints []SignedCheckpoint
	// Request is what the votes are for, or nil. It is no part of the layout: a file carries it, a ledger record does not.
	Request *Request
}

// Tag implements Layout.
func (*Evidence) Tag() Tag { return TagEvidence }

// Code lists the body.
func (e *Evidence) Code(c *codec.Codec) {
	codec.Enum(c, "evidence kind", &e.Kind, EvidenceForgedVote, EvidenceConflictingCheckpoints)
	e.Accused.Code(c)
	codec.List(c, "evidence votes", &e.Votes, VoteQuorum+1, (*SignedVote).Code)
	codec.List(c, "evidence blocks", &e.Blocks, 2, (*SignedBlockHeader).Code)
	codec.List(c, "evidence checkpoints", &e.Checkpoints, 2, (*SignedCheckpoint).Code)
}

// GetEpoch returns the epoch of the first statement. In valid evidence, all statements have that epoch.
func (e *Evidence) GetEpoch() uint32 {
	switch {
	case len(e.Votes) > 0:
		return e.Votes[0].Batch.Header.Epoch
	case len(e.Blocks) > 0:
		return e.Blocks[0].Header.Epoch
	case len(e.Checkpoints) > 0:
		return e.Checkpoints[0].Checkpoint.Epoch
	}
	return 0
}
