package consensus

import (
	"time"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// Own blocks carry no new requests from one part in backlogDivisor of Limits.BacklogBytes, or after
	// backlogRounds without a commit.
	backlogDivisor = 2
	backlogRounds  = 64

	minRetransmitInterval = 100 * time.Millisecond
	maxRetransmitInterval = 500 * time.Millisecond
)

// proposeBlocks makes the own blocks that are due.
func (c *Core) proposeBlocks() {
	c.holderQuery.isAwaiting = false
	c.pause.updateState(c.now.Monotonic)
	c.clock.observeQuorum(c.now.Monotonic, c.connected.count()+1 >= record.Quorum)
	if !c.recovery.IsResumed() || c.isBehind() {
		return
	}
	for {
		// A passed round r may be left out only if round r-2 is decided: otherwise its leader may need
		// this seat's confirmation, and seats that jump can stop commits forever. The quorum round is
		// never left out, since peers may still be waiting for this seat's block of it.
		quorumRound := c.dag.quorumRound
		round := max(c.recovery.GetOwnRound()+1, min(c.rule.decidedRound+waveRounds, quorumRound))
		if round > quorumRound+1 || !c.hasLinkableQuorum(round-1) {
			return
		}
		if round > quorumRound {
			if !c.pause.allowsRound(c.now.Monotonic) || !c.isRoundDue(round) {
				return
			}
			c.pause.roundCount++
			if round > c.position.Leader.Round+stallRounds {
				c.stats.StalledRounds++
				c.pacer.addStalledRound()
			}
		}
		c.proposeBlock(round)
		c.commitLeaders()
	}
}

func (c *Core) proposeBlock(round uint64) {
	now := c.now.Monotonic
	c.pacer.wasLogIdle = !c.hasUndeliveredPayload()
	c.shareOverdueBlocks(round - 1)
	header := record.BlockHeader{
		Epoch:      c.config.Manifest.Epoch,
		Round:      round,
		Author:     c.config.Owner,
		ClockMs:    c.clock.readClockMs(now, round, c.position.ClockMs),
		WallTimeMs: min(c.now.WallTimeMs, codec.MaxSafeInteger),
		Parents:    c.chooseParents(round),
	}
	block := c.config.newSigner()(header, c.takePayload(round))
	c.output.ClearRecovering = c.recovery.AddSignedRound(round) || c.output.ClearRecovering
	c.output.Sync = true
	c.acceptBlock(block, newSeatSet(c.config.Owner))
	c.markShared(c.dag.findVertex(block.Reference))
	c.ownBucket.charge(now, len(block.Encoding))
	c.pacer.addProposal(now, &c.config)
	c.stats.ProposedBlocks++
	c.silentPeers = allSeats

	c.newestBlock = block
	c.retransmitInterval = max(minRetransmitInterval, 2*c.pacer.responseTimeout)
	c.retransmitTime = now + c.retransmitInterval
	c.sendProposal(c.selectRecipients(round))
}

// selectRecipients leaves out the peers that would drop a block of round, even after their next range. They
// get one in behindRounds, and each retransmission, from which they learn how far they are behind.
func (c *Core) selectRecipients(round uint64) seatSet {
	return c.selectPeers(func(other *peer) bool {
		return round%behindRounds == 0 || round <= max(other.round, other.requestedRound)+c.config.Limits.RoundCeiling*3/2
	})
}

func (c *Core) takePayload(round uint64) []byte {
	limits := &c.config.Limits
	if c.accounts.sumBytes(c.config.Owner) >= limits.BacklogBytes {
		c.stats.FullBacklogs++
		return nil
	}
	if c.ownBucket.isInDebt(c.now.Monotonic) {
		return nil
	}
	if len(c.reproposals) > 0 {
		payload := c.reproposals[0]
		c.reproposals[0] = nil
		c.reproposals = c.reproposals[1:]
		c.stats.ReproposedPayloads++
		return payload
	}
	c.hasPayload = false
	isBacklogged := c.undeliveredBytes[c.config.Owner] >= limits.BacklogBytes/backlogDivisor || round > c.position.Leader.Round+backlogRounds
	return c.config.TakePayload(limits.PayloadBytes, isBacklogged || c.pause.isActive)
}

func (c *Core) sendProposal(recipients seatSet) {
	if c.newestBlock != nil {
		c.sendMessage(recipients, &Message{
			Kind:             KindProposal,
			relayAuthors:     c.reputation.getRelayAuthors(c.dag.quorumRound),
			firstStoredRound: c.firstStoredRound,
			baseRound:        c.dag.baseRound,
			timestamps:       c.buildTimestamps(),
			encodings:        [][]byte{c.newestBlock.Encoding},
		})
	}
}

// retransmitProposal repeats the newest own block while no further one can follow it. That repairs
// any loss, since a peer fetches the history of a block.
func (c *Core) retransmitProposal() {
	if c.newestBlock == nil || c.recovery.IsResumed() && c.dag.quorumRound >= c.newestBlock.Reference.Round && !c.holderQuery.isAwaiting && !c.pause.isActive {
		return
	}
	if now := c.now.Monotonic; now >= c.retransmitTime {
		c.sendProposal(allSeats)
		c.retransmitInterval = min(max(2*c.retransmitInterval, minRetransmitInterval), maxRetransmitInterval)
		c.retransmitTime = now + c.retransmitInterval
	}
	c.wakeAt(c.retransmitTime)
}
