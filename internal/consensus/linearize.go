package consensus

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// payloadRetentionRounds is how long a delivered payload stays in memory for peers' fetches.
const payloadRetentionRounds = 32

// retainedPayload is a vertex whose block is released once the quorum round is above untilRound.
type retainedPayload struct {
	vertex     *vertex
	untilRound uint64
}

// commitLeaders emits every decided round. Raising the GC round can resolve suspended blocks, which
// can decide more, so it repeats until the DAG stands still.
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
	if demoted := c.rule.demoteLeaders(skipped, firstCommitted); demoted != 0 {
		c.stats.Demotions += uint64(demoted.count())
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
	slices.SortFunc(history, compareForDelivery)

	commit := &Commit{Index: position.Index, Leader: position.Leader, Blocks: make([]*Block, 0, len(history))}
	for _, delivered := range history {
		if reference := delivered.reference; position.isDeliverable(reference) {
			position.markDelivered(reference)
			commit.Blocks = append(commit.Blocks, delivered.block)
			for _, twin := range c.dag.getRound(reference.Round).vertices[reference.Author] {
				c.retireVertex(twin)
			}
		}
	}

	parents := c.dag.appendPreviousRoundParents(make([]*vertex, 0, record.OwnerCount), leaders[0])
	previousClockMs := position.ClockMs
	position.ClockMs = max(previousClockMs, computeMedian(parents, func(parent *vertex) uint64 { return parent.Header.ClockMs }))
	commit.ClockMs = position.ClockMs
	commit.WallTimeMs = computeMedian(parents, func(parent *vertex) uint64 { return parent.Header.WallTimeMs })

	position.advanceGCRound(uint64(c.config.Manifest.GCDepthRounds))
	if intervalMs := uint64(c.config.Manifest.SnapshotIntervalMs); position.ClockMs/intervalMs != previousClockMs/intervalMs {
		commit.Position = position.encode()
	}
	c.output.Commits = append(c.output.Commits, commit)
	c.output.Sync = true
	c.pacer.addCommit()
	c.collectGarbage()
}

// compareForDelivery sorts by round, then by author starting at the round's first leader, then by digest.
func compareForDelivery(first, second *vertex) int {
	getRank := func(reference *record.BlockReference) record.Owner {
		return (reference.Author + record.OwnerCount - GetFirstLeader(reference.Round)) % record.OwnerCount
	}
	return cmp.Or(
		cmp.Compare(first.reference.Round, second.reference.Round),
		cmp.Compare(getRank(&first.reference), getRank(&second.reference)),
		bytes.Compare(first.reference.Digest[:], second.reference.Digest[:]))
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

// retireVertex records that no later commit delivers retired.
func (c *Core) retireVertex(retired *vertex) {
	if retired.undelivered {
		retired.undelivered = false
		c.undeliveredBytes[retired.reference.Author] -= len(retired.block.Payload)
		c.retainedPayloads = append(c.retainedPayloads, retainedPayload{retired, c.dag.quorumRound + payloadRetentionRounds})
	}
}

// collectGarbage brings the DAG and the pending blocks to the position's GC round.
func (c *Core) collectGarbage() {
	c.dag.collect(c.position.GCRound, func(removed *vertex) {
		if !removed.undelivered {
			return
		}
		c.stats.CollectedBlocks++
		// A block collected during the replay was already collected, and proposed again, before the restart.
		if payload := removed.block.Payload; removed.reference.Author == c.config.Owner && len(payload) > 0 && c.isStarted {
			c.reproposals = append(c.reproposals, payload)
		}
		c.retireVertex(removed)
	})
	c.releasePayloads()
	for _, block := range c.pending.collect(c.position.GCRound) {
		c.acceptBlock(block)
	}
}

func (c *Core) releasePayloads() {
	for len(c.retainedPayloads) > 0 && c.retainedPayloads[0].untilRound < c.dag.quorumRound {
		c.retainedPayloads[0].vertex.block = nil
		c.retainedPayloads[0].vertex = nil
		c.retainedPayloads = c.retainedPayloads[1:]
	}
}
