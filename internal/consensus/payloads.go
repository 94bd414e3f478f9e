package consensus

import (
	"fmt"

	"github.com/kaldmark-port/tallyport/manifest"
)

// This file decides which payloads of the DAG stay in memory. The WAL holds them all.

// payloadRetentionRounds is how long a delivered payload stays in memory for peers' fetches.
const payloadRetentionRounds = 32

// retainedPayload is a vertex whose block is released once the quorum round is above untilRound.
type retainedPayload struct {
	vertex     *vertex
	untilRound uint64
}

// storePayload accounts for the payload of a vertex that has just entered the DAG.
func (c *Core) storePayload(added *vertex) {
	reference, author := added.reference, added.reference.Author
	if c.isStarted {
		c.output.Append = append(c.output.Append, added.block)
	}
	// The first block of a delivered author and round is history that a snapshot covers.
	if isTwin := c.dag.getFirst(reference.Round, author) != added; isTwin || !c.position.isDelivered(reference) {
		c.accounts.charge(added)
	}
	added.undelivered = true
	c.undeliveredBytes[author] += added.payloadBytes
	c.residentBytes[author] += added.payloadBytes
	// An own payload stays, since it may have to be proposed again. BacklogBytes bounds those.
	if added.payloadBytes > 0 && c.residentBytes[author] > c.config.Limits.ResidentBytes && author != c.config.Owner {
		c.stats.EvictedPayloads++
		c.evictPayload(added)
	}
	if !c.position.isDeliverable(reference) {
		c.retireVertex(added)
	} else if added.block != nil && added.payloadBytes > 0 {
		c.output.Prefetch = append(c.output.Prefetch, added.block)
	}
}

// retireVertex records that no later commit delivers retired.
func (c *Core) retireVertex(retired *vertex) {
	if retired.undelivered {
		retired.undelivered = false
		c.undeliveredBytes[retired.reference.Author] -= retired.payloadBytes
		c.retainedPayloads = append(c.retainedPayloads, retainedPayload{retired, c.dag.quorumRound + payloadRetentionRounds})
	}
}

func (c *Core) releasePayloads() {
	for len(c.retainedPayloads) > 0 && c.retainedPayloads[0].untilRound < c.dag.quorumRound {
		c.evictPayload(c.retainedPayloads[0].vertex)
		c.retainedPayloads[0].vertex = nil
		c.retainedPayloads = c.retainedPayloads[1:]
	}
}

func (c *Core) evictPayload(stored *vertex) {
	if stored.block != nil {
		stored.block = nil
		c.residentBytes[stored.reference.Author] -= stored.payloadBytes
	}
}

// getCommitBlock returns the block for a commit. It has no Encoding if its payload was evicted.
func (v *vertex) getCommitBlock() *Block {
	if v.block != nil {
		return v.block
	}
	return &Block{SignedBlockHeader: v.SignedBlockHeader, Reference: v.reference}
}

// LoadPayloads completes the blocks whose payloads only the WAL holds. Call it before the commit is
// applied. It does not use the core, so it may run on any goroutine.
func (c *Commit) LoadPayloads(m *manifest.Manifest, store BlockStore) error {
	for index, block := range c.Blocks {
		if block.Encoding != nil {
			continue
		}
		encoding, err := store.ReadBlock(block.Reference)
		if err == nil {
			c.Blocks[index], err = DecodeStoredBlock(m, encoding)
		}
		if err != nil {
			return fmt.Errorf("loading the block of seat %d in round %d: %w", block.Reference.Author, block.Reference.Round, err)
		}
	}
	return nil
}
