package consensus

import (
	"errors"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// equivocation is two different headers with one author and round.
type equivocation [2]record.SignedBlockHeader

func (e *equivocation) verify(m *manifest.Manifest) error {
	first, second := computeReference(m, &e[0].Header), computeReference(m, &e[1].Header)
	if first.Author != second.Author || first.Round != second.Round || first.Digest == second.Digest {
		return errors.New("the two headers are not twins")
	}
	return errors.Join(verifyHeader(m, &e[0]), verifyHeader(m, &e[1]))
}

// findFirstHeader returns a header with the author and round of reference that the seat keeps, or nil.
func (c *Core) findFirstHeader(reference record.BlockReference) *record.SignedBlockHeader {
	if known := c.dag.getFirst(reference.Round, reference.Author); known != nil {
		return &known.SignedBlockHeader
	}
	return c.pending.findHeader(reference)
}

// detectEquivocation reports whether a block with a new header has a known twin.
func (c *Core) detectEquivocation(block *Block) bool {
	first := c.findFirstHeader(block.Reference)
	if first != nil {
		c.reportEquivocation(&equivocation{*first, block.SignedBlockHeader})
	}
	return first != nil
}

// reportEquivocation also tells the peers. One that knew only one twin would go on linking this author,
// and make all fetch its blocks.
func (c *Core) reportEquivocation(twins *equivocation) {
	header := &twins[0].Header
	if header.Round > c.dag.baseRound && c.reputation.addEquivocation(header.Author, c.dag.quorumRound) {
		c.output.Equivocations = append(c.output.Equivocations, [2]*record.SignedBlockHeader{&twins[0], &twins[1]})
		c.sendMessage(allSeats&^newSeatSet(header.Author), &Message{Kind: KindEquivocation, twins: twins})
	}
}
