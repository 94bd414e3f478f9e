package consensus

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// A peer that lacks a part of our block's history must fetch it, one round trip per generation,
// before it can use that block. So a faulty author could stall the log by showing one honest seat a
// long private chain. An undelivered block is overdue once the log is overdueRounds past it. A block
// with more than maxOverdueBlocks of those in its history is linked only after they were sent to all.
const (
	overdueRounds    = 2
	maxOverdueBlocks = 3
	// maxSharedBlocks limits the overdue blocks sent with one proposal, as does MaxPayloadBytes.
	maxSharedBlocks = 8
	// maxComparedBlocks is the length from which overdue histories count as equally long. A history can
	// hold thousands of blocks, and a full traversal takes longer than a round.
	maxComparedBlocks = 128
	// A peer that lags further than maxExpectedLagRounds is not awaited. Its blocks that arrive during a wait
	// are overdue themselves, so each wait would cause a longer one.
	maxExpectedLagRounds = maxOverdueBlocks + maxSharedBlocks
)

// getUnlinkedAuthors returns the peers whose new blocks are linked only if a quorum needs them.
func (c *Core) getUnlinkedAuthors(round uint64) (unlinked seatSet) {
	for author := range (allSeats &^ newSeatSet(c.config.Owner)).all() {
		if c.reputation.isEquivocator(author, round) || c.peers[author].isThrottled(c.now.Monotonic) {
			unlinked.add(author)
		}
	}
	return unlinked
}

// getAvoidedAuthors returns the peers whose blocks of round should not be parents in the next round.
// The liveness argument needs every honest leader supported, so while the log is stalled only overdue
// history counts. That runs out, since no further round becomes overdue.
func (c *Core) getAvoidedAuthors(round uint64) seatSet {
	avoided := c.getOverdueAuthors(round)
	if c.pacer.stallTimeout == 0 {
		avoided |= c.getUnlinkedAuthors(round) | c.reputation.getErraticLeaders(round)&c.rule.getLeaders(round)
	}
	return avoided &^ newSeatSet(c.config.Owner)
}

// expectsMoreParents reports whether a connected peer that is normally linked has not reached round yet,
// and lags it by at most maxExpectedLagRounds.
func (c *Core) expectsMoreParents(round uint64) bool {
	for seat := range (c.connected &^ c.getUnlinkedAuthors(round)).all() {
		if newestRound := c.dag.newestRounds[seat]; newestRound < round && newestRound+maxExpectedLagRounds >= round {
			return true
		}
	}
	return false
}

// countNeededOverdueBlocks returns the length of the overdue history that the next block must link to
// have a quorum of parents in round, or maxCount if that is less.
func (c *Core) countNeededOverdueBlocks(round uint64, maxCount int) int {
	authors := c.dag.getAuthors(round)
	if (authors &^ c.getOverdueAuthors(round)).isQuorum() || !authors.isQuorum() {
		return 0
	}
	var counts []int
	for author := range authors.all() {
		counts = append(counts, len(c.listOverdueHistory(maxCount, c.dag.getFirst(round, author))))
	}
	slices.Sort(counts)
	return counts[record.Quorum-1]
}

// getOverdueAuthors returns the authors whose block of round has too much overdue history.
func (c *Core) getOverdueAuthors(round uint64) (authors seatSet) {
	for author := range c.dag.getAuthors(round).all() {
		if c.hasOverdueHistory(c.dag.getFirst(round, author)) {
			authors.add(author)
		}
	}
	return authors
}

// chooseParents links the previous round, and the newest undelivered block of each other author.
func (c *Core) chooseParents(round uint64) []record.BlockReference {
	previousRound := round - 1
	authors := c.dag.getAuthors(previousRound)
	linked := authors &^ c.getAvoidedAuthors(previousRound)
	unlinked := c.getUnlinkedAuthors(previousRound)
	for !linked.isQuorum() && linked != authors {
		candidates := authors &^ linked
		// With no block to come, an avoided seat may be honest: one that restarts forgets its restrictions,
		// and links the restricted authors' history. Taking those instead would let them pace every round.
		if candidates&^unlinked != 0 && !c.expectsMoreParents(previousRound) {
			candidates &^= unlinked
		}
		linked.add(c.findLeastHarmful(previousRound, candidates))
	}
	parents := make([]record.BlockReference, 0, record.OwnerCount)
	for author := range allSeats.all() {
		if linked.contains(author) {
			parents = append(parents, c.dag.getFirst(previousRound, author).reference)
			continue
		}
		late := c.dag.findNewest(author, max(previousRound, 1)-1)
		if late != nil && late.undelivered && !unlinked.contains(author) && (author == c.config.Owner || !c.hasOverdueHistory(late)) {
			parents = append(parents, late.reference)
		}
	}
	return parents
}

// findLeastHarmful returns the avoided author whose block of round has the least overdue history, and
// is no leader if possible.
func (c *Core) findLeastHarmful(round uint64, avoided seatSet) (best record.Owner) {
	bestCost := math.MaxInt
	for author := range avoided.all() {
		cost := 2 * len(c.listOverdueHistory(maxComparedBlocks, c.dag.getFirst(round, author)))
		if c.rule.getLeaders(round).contains(author) {
			cost++
		}
		if cost < bestCost {
			best, bestCost = author, cost
		}
	}
	return best
}

func (c *Core) isOverdue(block *vertex) bool {
	return block.undelivered && !block.isShared && block.reference.Round+overdueRounds <= c.position.Leader.Round
}

// listUnsharedHistory returns tips and their undelivered ancestors that are not shared. It stops after
// maxOverdueCount overdue ancestors.
func (c *Core) listUnsharedHistory(maxOverdueCount int, tips ...*vertex) []*vertex {
	return c.dag.listHistory(tips, func(parent *vertex) bool {
		if maxOverdueCount == 0 || !parent.undelivered || parent.isShared {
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
	return len(c.listOverdueHistory(maxOverdueBlocks+1, tip)) > maxOverdueBlocks
}

// shareOverdueBlocks sends all peers the oldest blocks that keep us from linking one up to maxRound. The
// shortest history goes first, so that a briefly late author does not wait behind a long chain.
func (c *Core) shareOverdueBlocks(maxRound uint64) {
	var authors []*peer
	unlinked := c.getUnlinkedAuthors(maxRound)
	for author := range allSeats.all() {
		state := &c.peers[author]
		tip := c.dag.findNewest(author, maxRound)
		if tip == nil || unlinked.contains(author) || !c.hasOverdueHistory(tip) {
			state.shareQueue = nil
			continue
		}
		if len(state.shareQueue) == 0 {
			state.shareQueue = c.listOverdueHistory(math.MaxInt, tip)
			slices.SortFunc(state.shareQueue, compareForDelivery)
		}
		authors = append(authors, state)
	}
	slices.SortStableFunc(authors, func(first, second *peer) int { return len(first.shareQueue) - len(second.shareQueue) })
	var encodings [][]byte
	byteCount := 0
	for _, state := range authors {
		for ; len(state.shareQueue) > 0 && len(encodings) < maxSharedBlocks && byteCount < MaxPayloadBytes; state.shareQueue = state.shareQueue[1:] {
			if shared := state.shareQueue[0]; c.isOverdue(shared) {
				shared.isShared = true
				encodings = append(encodings, shared.block.Encoding)
				byteCount += len(shared.block.Encoding)
			}
		}
	}
	if len(encodings) > 0 {
		c.stats.SharedBlocks += uint64(len(encodings))
		c.sendMessage(allSeats, &Message{Kind: KindFetchResponse, encodings: encodings})
	}
}
