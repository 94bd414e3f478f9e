package simulator

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// delivery describes how the blocks of an attack reach honest seats. Its fields are drawn independently.
type delivery struct {
	recipients []*node
	kind       uint8
	// usesColluder has the other faulty owner send each block, unless kind is a proposal.
	usesColluder bool
	// holdsBlocks keeps the blocks private until the attack ends.
	holdsBlocks bool
	// splitsBlocks gives each recipient other versions or, if there is only one version, other rounds.
	splitsBlocks bool
	// sendsOnlyTips leaves it to the recipients to fetch the earlier rounds.
	sendsOnlyTips bool
	// sendsChildFirst precedes each block with a child, so that the recipient is waiting for the block.
	sendsChildFirst bool
	// The order is ascending, unless it is reversed, or shuffled for each recipient.
	reverses, shuffles bool
}

type composedBlock struct {
	*consensus.Block
	version int
}

func (c *coalition) drawDelivery() delivery {
	s := c.simulation
	return delivery{
		recipients: c.drawHonestNodes(),
		kind: drawElement(s, consensus.KindProposal, consensus.KindProposal, consensus.KindProposal, consensus.KindProposal,
			consensus.KindFetchResponse, consensus.KindFetchResponse, consensus.KindRangeResponse),
		usesColluder: s.drawChance(0.5), holdsBlocks: s.drawChance(0.3), splitsBlocks: s.drawChance(0.6), sendsOnlyTips: s.drawChance(0.2),
		sendsChildFirst: s.drawChance(0.3), reverses: s.drawChance(0.2), shuffles: s.drawChance(0.3),
	}
}

func (a *attack) sendUnsentBlocks() {
	// Each group is a block, perhaps after its child.
	groups := make([][][]*consensus.Block, len(a.recipients))
	for _, block := range a.unsentBlocks {
		if a.sendsOnlyTips && block.Reference.Round+1 < a.round {
			continue
		}
		group, splitIndex := append(a.composeChild(block), block.Block), block.version
		splitCount := min(a.versionCount, len(a.recipients))
		if a.versionCount == 1 {
			splitIndex, splitCount = int(block.Reference.Round), len(a.recipients)
		}
		for index := range groups {
			if !a.splitsBlocks || index%splitCount == splitIndex%splitCount {
				groups[index] = append(groups[index], group)
			}
		}
	}
	a.unsentBlocks = nil
	for index, recipient := range a.recipients {
		if a.reverses {
			slices.Reverse(groups[index])
		} else if a.shuffles {
			shuffleElements(a.simulation, groups[index])
		}
		a.sendInOrder(recipient.owner, slices.Concat(groups[index]...))
	}
}

// composeChild returns at most one block. The children of twins have different rounds, so they are no twins.
func (a *attack) composeChild(parent composedBlock) []*consensus.Block {
	author, round := a.getColluder(parent.Reference.Author), parent.Reference.Round+1+uint64(parent.version)
	if a.isLinker(author) {
		author = parent.Reference.Author
	}
	if !a.sendsChildFirst || !a.canSign(author, round) {
		return nil
	}
	var parents parentSet
	parents[parent.Reference.Author] = parent.Reference
	return []*consensus.Block{a.signBlock(author, round, a.completeQuorum(parents, round-1), 0)}
}

func (a *attack) sendInOrder(recipient record.Owner, blocks []*consensus.Block) {
	const maxMessageBlocks = 64
	if a.kind == consensus.KindProposal {
		for chunk := range slices.Chunk(blocks, 1) {
			a.sendBlocks(chunk[0].Reference.Author, recipient, a.kind, 0, chunk)
		}
		return
	}
	sender := a.authors[0]
	if a.usesColluder {
		sender = a.getColluder(sender)
	}
	for chunk := range slices.Chunk(blocks, maxMessageBlocks) {
		a.sendBlocks(sender, recipient, a.kind, chunk[0].Reference.Round, chunk)
	}
}
