package simulator

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
)

// This file decides when a coalition attacks, helps the log, and is silent.

// startAttacks starts up to three concurrent sequences of attacks, and the outage.
func (c *coalition) startAttacks(injector *faultInjector) {
	for range drawElement(c.simulation, 1, 2, 3) {
		c.schedule(c.drawDuration(100*time.Millisecond, faultPhaseDuration/3), c.startAttack)
	}
	if c.hasOutage {
		c.schedule(c.drawDuration(100*time.Millisecond, faultPhaseDuration/3), injector.startOutage)
	}
}

// startAttack may first change the coalition's settings. The end of the attack leads to the next one.
func (c *coalition) startAttack() {
	if c.hasEnded {
		return
	}
	if c.drawChance(0.3) {
		c.serving = c.drawServingPolicy()
	}
	// During the outage the log needs the coalition, whose blocks the other seats must then link.
	helpsLog := c.hasOutage && c.now < faultPhaseDuration
	if owner := drawElement(c.simulation, c.owners...); c.drawChance(0.5) {
		c.mutedCores[owner] = c.avoidsTwins || c.drawChance(0.7)
		if helpsLog && !c.hasLinker && c.drawChance(0.8) {
			c.mutedCores[c.getColluder(owner)] = false
		}
	}
	c.lastAttack = c.drawAttack()
	for _, author := range c.lastAttack.authors {
		c.mutedCores[author] = c.mutedCores[author] || c.avoidsTwins
	}
	c.counters["Attacks"]++
	c.lastAttack.advance(func() {
		switch {
		case c.now > faultPhaseDuration && c.drawChance(0.1):
			c.endAttacks()
		case !helpsLog && !c.isSilent && c.drawChance(0.4):
			c.sendLastBlocks()
			c.isSilent = true
			c.waitForRound(c.findHighestHonestRound() + 3)
		default:
			c.schedule(c.drawFaultDuration()/4, c.startAttack)
		}
	})
}

// sendLastBlocks gives one honest seat a recent block of each owner, and the others perhaps a twin that
// they can never accept. It prefers a seat that lags, whose next block the others may be waiting for.
func (c *coalition) sendLastBlocks() {
	honest, highestRound := c.listHonestNodes(), c.findHighestHonestRound()
	shuffleElements(c.simulation, honest)
	target := honest[max(slices.IndexFunc(honest, func(member *node) bool { return member.getRound() < highestRound }), 0)]
	for _, owner := range c.owners {
		round := max(highestRound, 1) - c.random.Uint64N(2)
		for c.avoidsTwins && len(c.blocks[signingSlot{owner, round}]) > 0 {
			round--
		}
		if round <= 1 {
			continue
		}
		parents := c.completeQuorum(parentSet{}, round-1)
		twinParents := parents
		c.addParentNearGCRound(&parents, owner, round, drawElement[uint64](c.simulation, 0, 0, 0, 1, 1, 2))
		block := c.signBlock(owner, round, parents, 0)
		var twins []*consensus.Block
		if !c.avoidsTwins && c.drawChance(0.5) {
			twinParents[target.owner] = c.inventReference(target.owner, round-1)
			twins = append(twins, c.signBlock(owner, round, twinParents, 0))
		}
		c.sendBlocks(owner, target.owner, consensus.KindFetchResponse, 0, []*consensus.Block{block})
		for _, recipient := range honest {
			c.sendBlocks(owner, recipient.owner, consensus.KindFetchResponse, 0, twins)
		}
	}
}

// waitForRound ends the silence once an honest seat has signed round. So a coalition never ends a halt that it caused.
func (c *coalition) waitForRound(round uint64) {
	switch {
	case c.hasEnded:
	case c.findHighestHonestRound() < round:
		c.schedule(attackPollInterval, func() { c.waitForRound(round) })
	default:
		c.isSilent = false
		c.startAttack()
	}
}

func (s *simulation) findHighestHonestRound() (round uint64) {
	for _, member := range s.nodes {
		if member.isHonest() {
			round = max(round, member.getRound())
		}
	}
	return round
}

// getRound returns the round of the node's newest block, or 0 while it is down.
func (n *node) getRound() uint64 {
	if n.process == nil {
		return 0
	}
	return n.process.core.GetStatus().Round
}

// endAttacks leaves the log to the five honest seats, so that it needs each of them. The coalition falls
// silent, or else repeats its newest blocks, which attracts range requests, and then only serves requests.
func (c *coalition) endAttacks() {
	c.sendLastBlocks()
	c.hasEnded, c.isSilent, c.serving = true, c.isSilent || c.drawChance(0.3), c.drawServingPolicy()
	c.counters["EndedCoalitions"]++
	for _, owner := range c.owners {
		c.mutedCores[owner] = true
		var newest []*consensus.Block
		for round := c.findHighestHonestRound(); round > 0 && newest == nil; round-- {
			newest = c.blocks[signingSlot{owner, round}]
		}
		for _, recipient := range c.serving.servedNodes {
			c.sendBlocks(owner, recipient.owner, consensus.KindProposal, 0, newest)
		}
	}
}

// restoreCores ends all interference with the faulty owners' cores.
func (c *coalition) restoreCores() {
	c.hasEnded, c.isSilent, c.serving = true, false, servingPolicy{}
	clear(c.mutedCores[:])
}
