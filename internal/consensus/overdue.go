package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// A peer that lacks a part of our block's history must fetch it, one round trip per generation,
// before it can use that block. So a faulty author could stall the log by showing one honest seat a
// long private chain. An unshared block is overdue once the log is overdueRounds past it. A block
// with more than maxOverdueBlocks of those in its history is linked only after they were sent to all.
const (
	overdueRounds    = 2
	maxOverdueBlocks = 3
	// maxSharedBlocks limits the overdue blocks sent with one proposal, as does Limits.PayloadBytes.
	maxSharedBlocks = 8
	// maxComparedBlocks is the length from which overdue histories count as equally long. A history can
	// hold thousands of blocks, and a full traversal takes longer than a round.
	maxComparedBlocks = 128
	// A peer that lags further than maxExpectedLagRounds is not awaited. Its blocks that arrive during a wait
	// are overdue themselves, so each wait would cause a longer one.
	maxExpectedLagRounds = maxOverdueBlocks + maxSharedBlocks
	// settleDuration is how much later than this seat a peer may store the same snapshot. Until then it waits
	// for a parent below this seat's base round, which may be invented.
	settleDuration = 2 * time.Second
)

// prepareLink notes what peers can be expected to have of a vertex that has just entered the DAG.
func (c *Core) prepareLink(added *vertex) {
	if slices.ContainsFunc(added.Header.Parents, func(parent record.BlockReference) bool { return parent.Round <= c.dag.baseRound }) {
		added.settleTime = c.baseSettleTime
	}
	if added.reference == c.position.Leader {
		c.markShared(added)
	}
}

// markShared records that peers need the history of tips in any case.
func (c *Core) markShared(tips ...*vertex) {
	for _, linked := range c.listUnsharedHistory(math.MaxInt, tips...) {
		linked.isShared = true
	}
}

func (c *Core) isOverdue(block *vertex) bool {
	return !block.isShared && block.reference.Round+overdueRounds <= c.position.Leader.Round
}

func (c *Core) isUnsettled(block *vertex) bool { return c.now.Monotonic < block.settleTime }

// listUnsharedHistory returns tips and their ancestors that are not shared. It stops after
// maxOverdueCount overdue ancestors.
func (c *Core) listUnsharedHistory(maxOverdueCount int, tips ...*vertex) []*vertex {
	return c.dag.listHistory(tips, func(parent *vertex) bool {
		if maxOverdueCount == 0 || parent.isShared {
			return false
		}
		if c.isOverdue(parent) {
			maxOverdueCount--
		}
		return true
	})
}

func (c *Core) listOverdueHistory(maxOverdueCount int, tips ...*vertex) []*vertex {
	return slices.DeleteFunc(c.listUnsharedHistory(maxOverdueCount, tips...), func(block *vertex) bool { return !c.isOverdue(block) })
}

func (c *Core) hasOverdueHistory(tip *vertex) bool {
	overdueCount := 0
	for _, block := range c.listUnsharedHistory(maxOverdueBlocks+1, tip) {
		if c.isUnsettled(block) {
			return true
		}
		if c.isOverdue(block) {
			overdueCount++
		}
	}
	return overdueCount > maxOverdueBlocks
}

// shareOverdueBlocks sends all peers the oldest blocks that keep us from linking one up to maxRound. The
// shortest history goes first, so that a briefly late author does not wait behind a long chain.
func (c *Core) shareOverdueBlocks(maxRound uint64) {
	var authors []*peer
	unlinked := c.getUnlinkedAuthors(maxRound)
	for author := range allSeats.all() {
		state := &c.peers[author]
		tip := c.dag.findNewestLinkable(author, maxRound)
		if tip == nil || unlinked.contains(author) || !c.hasOverdueHistory(tip) {
			state.shareQueue = nil
			continue
		}
		if len(state.shareQueue) == 0 {
			state.shareQueue = c.listOverdueHistory(math.MaxInt, tip)
			sortForDelivery(state.shareQueue)
		}
		authors = append(authors, state)
	}
	slices.SortStableFunc(authors, func(first, second *peer) int { return len(first.shareQueue) - len(second.shareQueue) })
	var references []record.BlockReference
	byteCount := 0
	for _, state := range authors {
		for len(state.shareQueue) > 0 && len(references) < maxSharedBlocks && byteCount < c.config.Limits.PayloadBytes && !c.isUnsettled(state.shareQueue[0]) {
			if shared := state.shareQueue[0]; c.isOverdue(shared) && shared.reference.Round > c.dag.baseRound {
				shared.isShared = true
				references = append(references, shared.reference)
				byteCount += shared.payloadBytes
			}
			state.shareQueue = state.shareQueue[1:]
		}
	}
	c.stats.SharedBlocks += uint64(len(references))
	c.sendBlocks(allSeats, references)
}
