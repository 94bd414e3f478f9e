package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxAttackBlocks and maxAttackDuration end an attack that has rounds left.
	maxAttackBlocks   = 100
	maxAttackDuration = time.Second
	// attackPollInterval is how often an attack checks whether the parents of its next round exist.
	attackPollInterval = 2 * time.Millisecond
)

// graphShape describes the blocks of an attack. Its fields are drawn independently.
type graphShape struct {
	// authors sign in each round, or in turn if alternates is set.
	authors    []record.Owner
	alternates bool
	roundCount int
	// versionCount is the number of blocks of each author and round.
	versionCount int
	payloadBytes int
	// A block may link the last composed block of its author, and that of the colluder. The parent has the
	// block's own version, which gives parallel chains, or with mixesVersions any, which gives a tree.
	linksOwn, linksColluder, mixesVersions bool
	// inventionProbability is that of an invented old parent, for each block.
	inventionProbability float64
	// inventsQuorum invents the parents of the previous round that do not exist yet, instead of waiting.
	inventsQuorum bool
}

// tipSet holds the versions of each author's last composed round.
type tipSet [record.OwnerCount][]*consensus.Block

// attack composes a graph of blocks round by round, and sends them.
type attack struct {
	*coalition
	graphShape
	delivery

	round    uint64
	deadline time.Duration
	// tips belongs to this attack, or is the coalition's newestTips.
	tips                           *tipSet
	composedRoundCount, blockCount int
	unsentBlocks                   []composedBlock
}

func (c *coalition) drawGraphShape() graphShape {
	s := c.simulation
	authors := slices.Clone(c.owners)
	shuffleElements(s, authors)
	shape := graphShape{
		authors: authors[:drawElement(s, 1, 2)], alternates: s.drawChance(0.3),
		roundCount: drawElement(s, 1, 1, 2, 4, 16, 40, 100), versionCount: drawElement(s, 1, 1, 2, 2, 3, 5, 16, 16, 120),
		payloadBytes: drawElement(s, 0, min(s.limits.PayloadBytes, maxPayloadBytes), min(s.limits.PayloadBytes, maxPayloadBytes), maxPayloadBytes, maxPayloadBytes),
		linksOwn:     s.drawChance(0.8), linksColluder: s.drawChance(0.6), mixesVersions: s.drawChance(0.5),
		inventionProbability: drawElement(s, 0, 0, 0, 0.1, 1), inventsQuorum: s.drawChance(0.3),
	}
	if c.hasLinker {
		shape.authors = c.owners[:1]
	}
	if c.avoidsTwins {
		// The blocks that would be twins take further rounds.
		shape.roundCount, shape.versionCount = min(shape.roundCount*shape.versionCount, maxAttackBlocks), 1
	}
	return shape
}

// drawAttack may continue other attacks' blocks, and reuse the last one's shape or delivery.
func (c *coalition) drawAttack() *attack {
	next := &attack{coalition: c, graphShape: c.drawGraphShape(), delivery: c.drawDelivery(), deadline: c.now + maxAttackDuration}
	next.tips = drawElement(c.simulation, new(tipSet), new(c.newestTips), &c.newestTips, new(tipSet))
	if last := c.lastAttack; last != nil {
		if c.drawChance(0.2) {
			next.graphShape = last.graphShape
		} else if c.drawChance(0.2) {
			next.delivery = last.delivery
		}
	}
	nextRound := next.getTargetStatus().QuorumRound + 1
	pastRound := nextRound - min(nextRound-1, uint64(next.roundCount))
	next.round = drawElement(c.simulation, nextRound, nextRound, nextRound+1, pastRound, pastRound, next.drawOldRound(nextRound))
	if next.inventsQuorum && c.drawChance(0.6) {
		next.round = nextRound + c.random.Uint64N(c.limits.RoundCeiling/drawElement[uint64](c.simulation, 1, 4)+2)
	}
	return next
}

// getTargetStatus returns the status of the first running recipient, or the zero value.
func (a *attack) getTargetStatus() consensus.Status {
	for _, recipient := range a.recipients {
		if recipient.process != nil {
			return recipient.process.core.GetStatus()
		}
	}
	return consensus.Status{}
}

// drawOldRound returns a round from 1 to maxRound, most often next to a recipient's base round or GC round.
func (a *attack) drawOldRound(maxRound uint64) uint64 {
	round := drawElement(a.simulation, a.getTargetStatus().BaseRound, a.recipients[0].gcRound, a.random.Uint64N(maxRound))
	return min(max(round+drawElement[uint64](a.simulation, 0, 0, 1, 2), 1), maxRound)
}

// advance composes the rounds whose parents exist, and repeats until the attack is over. Then it calls onEnd.
func (a *attack) advance(onEnd func()) {
	for !a.hasEnded {
		if a.composedRoundCount == a.roundCount || a.blockCount >= maxAttackBlocks || a.now >= a.deadline {
			a.sendUnsentBlocks()
			onEnd()
			return
		}
		if !a.inventsQuorum && a.round > 1 && a.countAuthors(a.round-1) < record.Quorum {
			a.schedule(attackPollInterval, func() { a.advance(onEnd) })
			return
		}
		if a.composeRound(); !a.holdsBlocks {
			a.sendUnsentBlocks()
		}
	}
}

func (c *coalition) countAuthors(round uint64) (count int) {
	for author := range record.Owner(record.OwnerCount) {
		count += min(len(c.blocks[signingSlot{author, round}]), 1)
	}
	return count
}

func (a *attack) composeRound() {
	var tips tipSet
	for index, author := range a.authors {
		if a.alternates && index != a.composedRoundCount%len(a.authors) || !a.canSign(author, a.round) {
			continue
		}
		for version := range a.versionCount {
			block := a.signBlock(author, a.round, a.chooseParents(author, version), a.payloadBytes)
			tips[author] = append(tips[author], block)
			a.unsentBlocks = append(a.unsentBlocks, composedBlock{block, version})
			a.blockCount++
		}
	}
	for author, versions := range tips {
		if versions != nil {
			a.tips[author], a.newestTips[author] = versions, versions
		}
	}
	a.round++
	a.composedRoundCount++
}

func (c *coalition) canSign(author record.Owner, round uint64) bool {
	return !c.isLinker(author) && (!c.avoidsTwins || len(c.blocks[signingSlot{author, round}]) == 0)
}

func (c *coalition) signBlock(author record.Owner, round uint64, parents parentSet, payloadBytes int) *consensus.Block {
	c.composedCount++
	c.counters["ComposedBlocks"]++
	header := record.BlockHeader{Round: round, Author: author, WallTimeMs: c.composedCount, Parents: parents.listReferences()}
	block := consensus.NewBlock(c.consortium.Manifest, c.consortium.SigningKeys[author], header, padding[:payloadBytes])
	c.addBlock(block)
	return block
}
