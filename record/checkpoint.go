package record

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/merkle"
)

// Checkpoint commits to the records at one height of the log and, through PreviousDigest, to all
// earlier ones. The first height is 1.
type Checkpoint struct {
	Epoch          uint32
	Height         uint64
	PreviousDigest Digest
	// ClockMs is the log clock, which deadlines use.
	ClockMs uint64
	// WallTimeMs is the median of the seats' Unix times. It is only for people to read.
	WallTimeMs  uint64
	RecordCount uint32
	RecordsRoot Digest
	// StateDigest is the digest of the snapshot taken at this height, or zero if there is none.
	StateDigest Digest
}

// Tag implements Layout.
func (*Checkpoint) Tag() Tag { return TagCheckpoint }

// Code lists the body.
func (p *Checkpoint) Code(c *codec.Codec) {
	c.Uint32(&p.Epoch)
	c.SafeInteger("height", &p.Height)
	p.PreviousDigest.Code(c)
	c.SafeInteger("log clock", &p.ClockMs)
	c.SafeInteger("wall time", &p.WallTimeMs)
	c.Uint32(&p.RecordCount)
	p.RecordsRoot.Code(c)
	p.StateDigest.Code(c)
}

// SeatSignature is one seat's signature.
type SeatSignature struct {
	Seat      Owner
	Signature Signature
}

// Code lists the fields.
func (s *SeatSignature) Code(c *codec.Codec) {
	s.Seat.Code(c)
	s.Signature.Code(c)
}

// SignedCheckpoint is a checkpoint with signatures in ascending order of seat. It is final with
// Quorum of them.
type SignedCheckpoint struct {
	Checkpoint Checkpoint
	Signatures []SeatSignature
}

// Code lists the fields.
func (s *SignedCheckpoint) Code(c *codec.Codec) {
	s.Checkpoint.Code(c)
	codec.List(c, "checkpoint signatures", &s.Signatures, OwnerCount, (*SeatSignature).Code)
}

// Path is a Merkle inclusion path, from the leaf upward.
type Path []Digest

// Code codes the digests as a list.
func (p *Path) Code(c *codec.Codec) {
	codec.List(c, "Merkle path", (*[]Digest)(p), merkle.MaxPathLength, (*Digest).Code)
}

// Inclusion proves that a record is at Index among a checkpoint's records.
type Inclusion struct {
	Checkpoint *SignedCheckpoint
	Index      uint32
	Path       Path
}

// Code lists the fields.
func (i *Inclusion) Code(c *codec.Codec) {
	codec.Pointer(c, "checkpoint", &i.Checkpoint, (*SignedCheckpoint).Code)
	c.Uint32(&i.Index)
	i.Path.Code(c)
}

// Proven is a record with its inclusion proof.
type Proven[R Record] struct {
	Record R
	Inclusion
}

// Ack proves a job's assignment.
type Ack = Proven[*Assignment]
