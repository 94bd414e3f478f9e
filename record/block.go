package record

import "github.com/kaldmark-port/tallyport/internal/codec"

// BlockReference names one block of the DAG.
type BlockReference struct {
	Round  uint64
	Author Owner
	// Digest is the digest of the block's header.
	Digest Digest
}

// Code lists the fields.
func (r *BlockReference) Code(c *codec.Codec) {
	c.SafeInteger("round", &r.Round)
	r.Author.Code(c)
	r.Digest.Code(c)
}

// BlockHeader is what a seat signs, once a round.
type BlockHeader struct {
	Epoch  uint32
	Round  uint64
	Author Owner
	// ClockMs is the author's monotonic clock, from which the log clock is agreed.
	ClockMs uint64
	// WallTimeMs is the author's Unix time.
	WallTimeMs uint64
	Parents    []BlockReference
	// PayloadDigest is HashBody(TagBlockPayload, payload), or under a manifest with rules version 1 its bitwise complement.
	PayloadDigest Digest
}

// Tag implements Layout.
func (*BlockHeader) Tag() Tag { return TagBlockHeader }

// Code lists the body.
func (h *BlockHeader) Code(c *codec.Codec) {
	c.Uint32(&h.Epoch)
	c.SafeInteger("round", &h.Round)
	h.Author.Code(c)
	c.SafeInteger("block clock", &h.ClockMs)
	c.SafeInteger("wall time", &h.WallTimeMs)
	codec.List(c, "parents", &h.Parents, OwnerCount, (*BlockReference).Code)
	h.PayloadDigest.Code(c)
}

// SignedBlockHeader is a header with its author's signature.
type SignedBlockHeader struct {
	Header    BlockHeader
	Signature Signature
}

// Code lists the fields.
func (s *SignedBlockHeader) Code(c *codec.Codec) {
	s.Header.Code(c)
	s.Signature.Code(c)
}
