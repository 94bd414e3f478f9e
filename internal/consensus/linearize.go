package consensus

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// commitLeaders emits every decided round.
func (c *Core) commitLeaders() {
	for c.isDAGChanged {
		c.isDAGChanged = false
		c.rule.decideLeaders()
		for decisions := c.rule.emitRound(); decisions != nil; decisions = c.rule.emitRound() {
			c.applyDecisions(decisions)
		}
	}
}

// applyDecisions updates the schedule for an emitted round, and delivers its commit if it has one.
func (c *Core) applyDecisions(decisions []decision) {
	leaders := make([]*vertex, 0, record.OwnerCount)
	var skipped seatSet
	var firstCommitted *vertex
	for _, result := range decisions {
		c.countDecision(result)
		if result.indirect {
			c.reputation.addIndirectDecision(result.leader, c.rule.decidedRound)
		}
		if result.committed == nil {
			skipped.add(result.leader)
		} else {
			leaders, firstCommitted = append(leaders, result.committed), cmp.Or(firstCommitted, result.committed)
		}
	}
	demoted := c.rule.demoteLeaders(skipped, firstCommitted)
	c.stats.Demotions += uint64(demoted.count())
	if demoted != 0 || c.rule.advanceRotation() {
		c.isDAGChanged = true // The later rounds must be decided again.
	}
	if len(leaders) > 0 {
		c.deliverCommit(leaders)
	}
}

func (c *Core) countDecision(result decision) {
	switch {
	case result.indirect && result.committed != nil:
		c.stats.IndirectCommits++
	case result.indirect:
		c.stats.IndirectSkips++
	case result.committed != nil:
		c.stats.DirectCommits++
		if result.isUnanimous {
			c.stats.UnanimousCommits++
		}
	default:
		c.stats.DirectSkips++
	}
}

// deliverCommit delivers the history of one round's committed leaders. The traversal stops at an
// author and round that was delivered, whichever twin that was, so it depends on the position and
// the leaders alone.
func (c *Core) deliverCommit(leaders []*vertex) {
	position := &c.position
	position.setLeader(leaders[0].reference)
	history := c.dag.listHistory(leaders, func(parent *vertex) bool { return position.isDeliverable(parent.reference) })
	sortForDelivery(history)
	commit := &Commit{Index: position.Index, Leader: position.Leader, Blocks: c.deliverBlocks(history)}
	c.markShared(leaders...)
	if slices.ContainsFunc(history, func(delivered *vertex) bool { return delivered.payloadBytes > 0 }) {
		// A peer that lacks one of seven supporters needs this seat's confirmation.
		c.unpacedUntilRound = max(c.unpacedUntilRound, position.Leader.Round+confirmationRounds)
	}

	parents := c.dag.appendPreviousRoundParents(make([]*vertex, 0, record.OwnerCount), leaders[0])
	previousClockMs := position.ClockMs
	medianClockMs := computeMedian(parents, func(parent *vertex) uint64 { return parent.Header.ClockMs })
	position.ClockMs = min(max(medianClockMs, findHonestClockMs(leaders), previousClockMs), previousClockMs+maxClockStepMs)
	commit.ClockMs = position.ClockMs
	commit.WallTimeMs = computeMedian(parents, func(parent *vertex) uint64 { return parent.Header.WallTimeMs })

	previousGCRound := position.GCRound
	position.advanceGCRound(uint64(c.config.Manifest.GCDepthRounds))
	if intervalMs := uint64(c.config.Manifest.SnapshotIntervalMs); position.ClockMs/intervalMs != previousClockMs/intervalMs {
		commit.Position = position.encode()
		if position.GCRound > c.dag.baseRound {
			c.pause.unsavedPositions = append(c.pause.unsavedPositions, unsavedPosition{position.GCRound, position.ClockMs})
		}
	}
	c.output.Commits = append(c.output.Commits, commit)
	c.output.Sync = true
	c.pacer.addCommit()
	c.dag.visitRounds(previousGCRound+1, position.GCRound, c.collectVertex)
}

// deliverBlocks returns the first block of each deliverable author and round in history. It leaves out
// an author's payloads far beyond what an honest one has undelivered, which bounds the commit's memory.
func (c *Core) deliverBlocks(history []*vertex) []*Block {
	blocks := make([]*Block, 0, len(history))
	var payloadBytes [record.OwnerCount]int
	for _, delivered := range history {
		reference := delivered.reference
		if !c.position.isDeliverable(reference) {
			continue
		}
		c.position.markDelivered(reference)
		if payloadBytes[reference.Author] += delivered.payloadBytes; payloadBytes[reference.Author] <= c.config.Limits.getCommitBytes() {
			blocks = append(blocks, delivered.getCommitBlock())
			c.accounts.release(delivered)
		} else {
			c.stats.BlocksOverCommitLimit++
			c.collectVertex(delivered)
		}
		for _, twin := range c.dag.getRound(reference.Round).vertices[reference.Author] {
			c.retireVertex(twin)
		}
	}
	return blocks
}

func sortForDelivery(vertices []*vertex) {
	slices.SortFunc(vertices, func(first, second *vertex) int { return compareForDelivery(first.reference, second.reference) })
}

// compareForDelivery sorts by round, then by author starting at the round's first leader, then by digest.
func compareForDelivery(first, second record.BlockReference) int {
	getRank := func(reference record.BlockReference) record.Owner {
		return (reference.Author + record.OwnerCount - GetFirstLeader(reference.Round)) % record.OwnerCount
	}
	return cmp.Or(cmp.Compare(first.Round, second.Round), cmp.Compare(getRank(first), getRank(second)), bytes.Compare(first.Digest[:], second.Digest[:]))
}

// computeMedian returns a value between two honest ones, given five or more parents.
func computeMedian(parents []*vertex, getValue func(*vertex) uint64) uint64 {
	values := make([]uint64, 0, record.OwnerCount)
	for _, parent := range parents {
		values = append(values, getValue(parent))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// findHonestClockMs returns the highest clock that at least one honest author of leaders has reached, or 0.
// It is a round newer than the median of their parents, which matters for deadlines when rounds are slow.
func findHonestClockMs(leaders []*vertex) uint64 {
	var clocksMs [record.OwnerCount]uint64
	for _, leader := range leaders {
		clocksMs[leader.reference.Author] = leader.Header.ClockMs
	}
	slices.Sort(clocksMs[:])
	return clocksMs[record.OwnerCount-1-record.MaxFaultyOwners]
}

// collectVertex gives up the delivery of a block, unless it was delivered.
func (c *Core) collectVertex(collected *vertex) {
	if !collected.undelivered {
		return
	}
	c.stats.CollectedBlocks++
	// A block collected during the replay was already collected, and proposed again, before the restart.
	if collected.reference.Author == c.config.Owner && collected.payloadBytes > 0 && c.isStarted {
		c.reproposals = append(c.reproposals, collected.block.Payload)
	}
	c.retireVertex(collected)
}
