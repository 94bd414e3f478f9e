package simulator

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

// coalition coordinates the two faulty owners. It knows each block that was ever sent and the state of each
// honest seat, and it signs blocks without a core.
type coalition struct {
	*simulation
	owners []record.Owner
	// blocks holds what was sent or composed, oldest first.
	blocks map[signingSlot][]*consensus.Block
	// composedCount makes each composed block unique.
	composedCount uint64
	// newestTips holds the versions of each author's last composed round, of any attack.
	newestTips tipSet
	// avoidsTwins keeps it from composing a block for an author and round that has one.
	avoidsTwins bool
	// hasOutage disconnects one honest seat for most of the fault phase.
	hasOutage bool
	// hasLinker makes the second owner a linker.
	hasLinker bool
	// linkerGCOffset, if positive, gives the linker's blocks an invented parent that many rounds beyond the GC depth.
	linkerGCOffset uint64

	// mutedCores, by owner, send no blocks, which leaves their rounds to composed blocks.
	mutedCores [record.OwnerCount]bool
	// isSilent drops all messages of the faulty owners.
	isSilent bool
	// hasEnded stops the attacks. The other fields stay in effect.
	hasEnded bool
	serving  servingPolicy
	// lastAttack is nil before the first attack.
	lastAttack *attack
}

func newCoalition(s *simulation) *coalition {
	c := &coalition{
		simulation: s, blocks: map[signingSlot][]*consensus.Block{},
		avoidsTwins: s.drawChance(0.4), hasOutage: s.drawChance(0.4), hasLinker: s.drawChance(0.55),
		linkerGCOffset: drawElement[uint64](s, 0, 0, 0, 0, 1, 2),
	}
	if c.hasOutage {
		// Without a linker whose blocks are accepted at once, the log seldom outlasts the first attack.
		c.hasLinker, c.linkerGCOffset = c.hasLinker || s.drawChance(0.6), 0
	}
	return c
}

func (c *coalition) findBlock(reference record.BlockReference) *consensus.Block {
	for _, block := range c.blocks[signingSlot{reference.Author, reference.Round}] {
		if block.Reference == reference {
			return block
		}
	}
	return nil
}

func (c *coalition) addBlock(block *consensus.Block) {
	if slot := (signingSlot{block.Reference.Author, block.Reference.Round}); c.findBlock(block.Reference) == nil {
		c.blocks[slot] = append(c.blocks[slot], block)
		if c.hasLinker && c.nodes[slot.seat].isHonest() {
			c.schedule(0, func() { c.followBlock(block) })
		}
	}
}

func (c *coalition) getColluder(owner record.Owner) record.Owner {
	return c.owners[1-slices.Index(c.owners, owner)]
}

// drawHonestNodes returns one or more honest nodes, in random order.
func (c *coalition) drawHonestNodes() []*node {
	honest := c.listHonestNodes()
	shuffleElements(c.simulation, honest)
	if c.drawChance(0.55) {
		return honest
	}
	return honest[:drawElement(c.simulation, 1, 1, 1, 2, 3, 4)]
}

// dropsMessage reports whether a message of kind from sender's core is not sent.
func (c *coalition) dropsMessage(sender record.Owner, kind uint8) bool {
	isResponse := kind == consensus.KindFetchResponse || kind == consensus.KindRangeResponse
	isMuted := c.mutedCores[sender] || c.isLinker(sender) && !c.hasEnded
	return isMuted && (isResponse || kind == consensus.KindProposal) || isResponse && c.serving.replacesCores
}

// sendBlocks sends one message of kind. A proposal takes one block, and only a range response has firstRound.
func (c *coalition) sendBlocks(sender, recipient record.Owner, kind uint8, firstRound uint64, blocks []*consensus.Block) {
	// A full receive buffer blocks a TCP sender.
	const maxUnreadMessages = 64
	if target := c.nodes[recipient].process; c.isSilent || len(blocks) == 0 || target == nil || len(target.unreadMessages[sender]) >= maxUnreadMessages {
		return
	}
	envelope := consensus.Envelope{To: recipient, Kind: kind}
	switch kind {
	case consensus.KindProposal:
		envelope.Body = consensus.EncodeProposal(blocks[0])
	case consensus.KindFetchResponse:
		envelope.Body = consensus.EncodeFetchResponse(blocks...)
	default:
		envelope.Body = consensus.EncodeRangeResponse(firstRound, blocks...)
	}
	c.network.sendEnvelope(c.nodes[sender], envelope, 0)
}
