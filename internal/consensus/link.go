package consensus

import (
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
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

func (c *Core) getRestrictedAuthors() seatSet {
	return c.selectPeers(func(other *peer) bool { return c.now.Monotonic < other.restrictedUntil })
}

// getDeferredAuthors returns the peers whose blocks become parents a round late, unless a quorum needs them sooner. Nobody waits for them.
func (c *Core) getDeferredAuthors() seatSet {
	if c.pacer.stallTimeout > 0 {
		return 0
	}
	return c.getRestrictedAuthors()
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
	authors := c.dag.getLinkableAuthors(round)
	if (authors &^ c.getOverdueAuthors(round)).isQuorum() || !authors.isQuorum() {
		return 0
	}
	var counts []int
	for author := range authors.all() {
		counts = append(counts, len(c.listOverdueHistory(maxCount, c.dag.getLinkable(round, author))))
	}
	slices.Sort(counts)
	return counts[record.Quorum-1]
}

// getOverdueAuthors returns the authors whose block of round has too much overdue history.
func (c *Core) getOverdueAuthors(round uint64) (authors seatSet) {
	for author := range c.dag.getLinkableAuthors(round).all() {
		if c.hasOverdueHistory(c.dag.getLinkable(round, author)) {
			authors.add(author)
		}
	}
	return authors
}

// chooseParents links the previous round, and the newest undelivered block of each other author.
func (c *Core) chooseParents(round uint64) []record.BlockReference {
	previousRound := round - 1
	authors := c.dag.getLinkableAuthors(previousRound)
	linked := authors &^ c.getAvoidedAuthors(previousRound) &^ c.getDeferredAuthors()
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
			parents = append(parents, c.dag.getLinkable(previousRound, author).reference)
			continue
		}
		late := c.dag.findNewestLinkable(author, max(previousRound, 1)-1)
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
		cost := 2 * len(c.listOverdueHistory(maxComparedBlocks, c.dag.getLinkable(round, author)))
		if c.rule.getLeaders(round).contains(author) {
			cost++
		}
		if cost < bestCost {
			best, bestCost = author, cost
		}
	}
	return best
}
