package simulator

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// A linker is a faulty owner that takes no part in attacks and signs one timely block in each round. So honest
// seats link it, and with it whatever blocks of its colluder it chooses. During an outage they have no choice.

func (c *coalition) isLinker(owner record.Owner) bool { return c.hasLinker && owner == c.owners[1] }

// followBlock signs the linker's block for the round of an honest block. It has the same parents, but for
// the colluder's block that the honest author stored last, or an invented one.
func (c *coalition) followBlock(honest *consensus.Block) {
	colluder, linker, round := c.owners[0], c.owners[1], honest.Reference.Round
	if c.hasEnded || c.isSilent || len(c.blocks[signingSlot{linker, round}]) > 0 {
		return
	}
	var parents parentSet
	for _, parent := range honest.Header.Parents {
		parents[parent.Author] = parent
	}
	for _, write := range slices.Backward(c.nodes[honest.Reference.Author].disk.writes) {
		if stored := write.block; stored != nil && stored.Reference.Author == colluder && stored.Reference.Round < round {
			parents.replaceParent(stored.Reference, round-1)
			break
		}
	}
	c.addParentNearGCRound(&parents, linker, round, c.linkerGCOffset)
	block := c.signBlock(linker, round, parents, 0)
	recipients := c.listHonestNodes()
	if c.drawChance(0.03) {
		recipients = c.drawHonestNodes()
	}
	for _, recipient := range recipients {
		c.sendBlocks(linker, recipient.owner, consensus.KindProposal, 0, []*consensus.Block{block})
	}
}
