package checkpoint

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// MaxMessageCheckpoints limits Message.Signed.
	MaxMessageCheckpoints = 255
	// maxAncestors limits the signing that one message can cause.
	maxAncestors = 32
)

// Message is what seats tell each other about checkpoints. Each part is optional.
type Message struct {
	// Signed carries signatures: the sender's own, or the final set from its ledger.
	Signed []record.SignedCheckpoint
	// RequestHeight, unless zero, asks for signatures from that height upward.
	RequestHeight uint64
	// Anchor is a final checkpoint, and Ancestors are those before it, in descending order. They let
	// a seat sign heights that it skipped with a snapshot.
	Anchor    *record.SignedCheckpoint
	Ancestors []record.Checkpoint
	// PrunedHeight, unless zero, answers a request: the sender has archived and pruned every height
	// from the requested one to this one, which is below its stored snapshot.
	PrunedHeight uint64
}

// Code lists the fields.
func (m *Message) Code(c *codec.Codec) {
	codec.List(c, "signed checkpoints", &m.Signed, MaxMessageCheckpoints, (*record.SignedCheckpoint).Code)
	c.SafeInteger("request height", &m.RequestHeight)
	codec.Optional(c, "anchor", &m.Anchor, (*record.SignedCheckpoint).Code)
	codec.List(c, "ancestors", &m.Ancestors, maxAncestors, (*record.Checkpoint).Code)
	c.SafeInteger("pruned height", &m.PrunedHeight)
}
