package record

import (
	"crypto/ed25519"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/merkle"
)

const (
	// MaxOutputBytes limits a kernel's output.
	MaxOutputBytes = 1024
	// MaxDeclaredOutputBytes is the highest limit that a user's kernel may declare instead.
	MaxDeclaredOutputBytes = 64 << 10
	// MaxBatchVotes limits the votes under one signature.
	MaxBatchVotes = 16384
)

// Vote states that a worker computed Output for a request. Up to rules version 27, seats signed its layout in batches.
type Vote struct {
	RequestDigest Digest
	Worker        WorkerID
	Output        []byte
}

// Tag implements Layout.
func (*Vote) Tag() Tag { return TagVote }

// Code lists the body.
func (v *Vote) Code(c *codec.Codec) {
	v.RequestDigest.Code(c)
	v.Worker.Code(c)
	c.Bytes("output", &v.Output, MaxOutputBytes)
}

// VoteBatchHeader is what a seat signs for a Merkle tree of its workers' votes.
type VoteBatchHeader struct {
	Epoch     uint32
	Owner     Owner
	VoteCount uint32
	VotesRoot Digest
}

// Tag implements Layout.
func (*VoteBatchHeader) Tag() Tag { return TagVoteBatch }

// Code lists the body.
func (h *VoteBatchHeader) Code(c *codec.Codec) {
	c.Uint32(&h.Epoch)
	h.Owner.Code(c)
	c.Uint32(&h.VoteCount)
	h.VotesRoot.Code(c)
}

// SignedVoteBatchHeader is a header with its owner's signature.
type SignedVoteBatchHeader struct {
	Header    VoteBatchHeader
	Signature Signature
}

// Code lists the fields.
func (s *SignedVoteBatchHeader) Code(c *codec.Codec) {
	s.Header.Code(c)
	s.Signature.Code(c)
}

// VoteBatch is a signed header with all its votes. As a Record, its leaf is the header alone.
type VoteBatch struct {
	SignedVoteBatchHeader
	Votes []Vote

	treeOnce sync.Once
	tree     merkle.Tree[Digest]
}

// NewVoteBatch is NewEpochVoteBatch for epoch 0.
func NewVoteBatch(id ConsortiumID, key ed25519.PrivateKey, owner Owner, votes []Vote) *VoteBatch {
	return NewEpochVoteBatch(id, 0, key, owner, votes)
}

// NewEpochVoteBatch signs at most MaxBatchVotes votes of owner's workers. It retains votes.
func NewEpochVoteBatch(id ConsortiumID, epoch uint32, key ed25519.PrivateKey, owner Owner, votes []Vote) *VoteBatch {
	batch := &VoteBatch{Votes: votes}
	batch.Header = VoteBatchHeader{Epoch: epoch, Owner: owner, VoteCount: uint32(len(votes)), VotesRoot: batch.ComputeRoot(id)}
	batch.Signature = id.Sign(key, &batch.Header)
	return batch
}

// Tag implements Record.
func (*VoteBatch) Tag() Tag { return TagVoteBatch }

// Code lists the stored fields.
func (b *VoteBatch) Code(c *codec.Codec) {
	b.SignedVoteBatchHeader.Code(c)
	codec.List(c, "votes", &b.Votes, MaxBatchVotes, (*Vote).Code)
}

func (b *VoteBatch) getTree(id ConsortiumID) merkle.Tree[Digest] {
	b.treeOnce.Do(func() {
		leafHashes := make([]Digest, len(b.Votes))
		for index := range b.Votes {
			leafHashes[index] = id.HashLeaf(&b.Votes[index])
		}
		b.tree = merkle.NewTree(leafHashes)
	})
	return b.tree
}

// ComputeRoot returns the Merkle root of the votes.
func (b *VoteBatch) ComputeRoot(id ConsortiumID) Digest { return b.getTree(id).Root() }

// ProveVote returns the vote at index with its path to the signed header.
func (b *VoteBatch) ProveVote(id ConsortiumID, index int) SignedVote {
	return SignedVote{Vote: b.Votes[index], Batch: &b.SignedVoteBatchHeader, Index: uint32(index), Path: b.getTree(id).Path(index)}
}

// SignedVote is one vote with the proof that its owner signed it.
type SignedVote struct {
	Vote Vote
	// Delegated is the proof for an outcome of version 2. The fields below are then zero.
	Delegated *DelegatedVote
	Batch     *SignedVoteBatchHeader
	Index     uint32
	Path      Path
}

// Code lists the fields of version 1.
func (s *SignedVote) Code(c *codec.Codec) {
	s.Vote.Code(c)
	codec.Pointer(c, "vote batch", &s.Batch, (*SignedVoteBatchHeader).Code)
	c.Uint32(&s.Index)
	s.Path.Code(c)
}
