package record

import "github.com/kaldmark-port/tallyport/internal/codec"

// EvidenceKind says what an owner signed that no honest owner signs.
type EvidenceKind uint8

// The kinds of evidence.
const (
	// EvidenceForgedVote holds a Forgery. In version 1 it holds the accused's vote, then VoteQuorum votes of other
	// owners that agree on another output for the same request. One of those owners is honest.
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

// Forgery is a counted vote, and the certified outcome that it contradicts. The log's proofs are needed, since the
// signatures of workers say nothing once their keys are revoked.
type Forgery struct {
	Vote    Proven[*CountedVote]
	Outcome Proven[*Outcome]
}

// Code lists the fields.
func (f *Forgery) Code(c *codec.Codec) {
	codec.Pointer(c, "vote", &f.Vote.Record, (*CountedVote).Code)
	(*Inclusion).Code(&f.Vote.Inclusion, c)
	codec.Pointer(c, "outcome", &f.Outcome.Record, (*Outcome).Code)
	(*Inclusion).Code(&f.Outcome.Inclusion, c)
}

// Evidence proves, with nothing but the manifest, that an owner cheated. Only the list that Kind
// uses is present. The signatures are its subject, so its leaf hash includes them.
type Evidence struct {
	Kind        EvidenceKind
	Accused     Owner
	Votes       []SignedVote
	Blocks      []SignedBlockHeader
	Checkpoints []SignedCheckpoint
	// Forgery is nil exactly in version 1. Version 2 has no lists.
	Forgery *Forgery
	// Request is what the votes are for, or nil. It is no part of the layout: a file carries it, a ledger record does not.
	Request *Request
}

// Tag implements Layout.
func (*Evidence) Tag() Tag { return TagEvidence }

// Code lists the body.
func (e *Evidence) Code(c *codec.Codec) {
	isVersion2 := e.Forgery != nil
	if c.Marker(version2Marker, &isVersion2); isVersion2 {
		codec.Enum(c, "evidence kind", &e.Kind, EvidenceForgedVote, EvidenceForgedVote)
		e.Accused.Code(c)
		codec.Pointer(c, "forgery", &e.Forgery, (*Forgery).Code)
		return
	}
	codec.Enum(c, "evidence kind", &e.Kind, EvidenceForgedVote, EvidenceConflictingCheckpoints)
	e.Accused.Code(c)
	codec.List(c, "evidence votes", &e.Votes, VoteQuorum+1, (*SignedVote).Code)
	codec.List(c, "evidence blocks", &e.Blocks, 2, (*SignedBlockHeader).Code)
	codec.List(c, "evidence checkpoints", &e.Checkpoints, 2, (*SignedCheckpoint).Code)
}

// GetEpoch returns the epoch of the first statement. In valid evidence, all statements have that epoch.
func (e *Evidence) GetEpoch() uint32 {
	switch {
	case e.Forgery != nil:
		return e.Forgery.Vote.Checkpoint.Checkpoint.Epoch
	case len(e.Votes) > 0:
		return e.Votes[0].Batch.Header.Epoch
	case len(e.Blocks) > 0:
		return e.Blocks[0].Header.Epoch
	case len(e.Checkpoints) > 0:
		return e.Checkpoints[0].Checkpoint.Epoch
	}
	return 0
}

// GetRequestDigest returns the digest of the request that the accused voted for, or nil unless the evidence is about votes.
func (e *Evidence) GetRequestDigest() *Digest {
	switch {
	case e.Forgery != nil:
		return &e.Forgery.Vote.Record.RequestDigest
	case len(e.Votes) > 0:
		return &e.Votes[0].Vote.RequestDigest
	}
	return nil
}
