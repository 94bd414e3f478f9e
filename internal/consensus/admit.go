package consensus

import (
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// roundCeiling is how far above the quorum round a block is kept. Catch-up fetches later ones again.
	roundCeiling = 256
	// maxSuspendedBytes limits the suspended blocks from one peer. Blocks that others wait for get twice as much.
	maxSuspendedBytes = 16 << 20
	// maxUndeliveredBytes limits one author's undelivered payloads, except those that other blocks wait for.
	maxUndeliveredBytes = 64 << 20
	// maxEquivocatorBytes of undelivered payloads restrict an equivocator, as maxUndeliveredBytes do any author.
	maxEquivocatorBytes = 2 << 20
)

// receiveBlock applies the limits on memory and rate to a verified block, and reports whether it
// was new and kept. No limit makes a block invalid: a dropped one is fetched when it is needed.
// isInRange marks a block of the awaited range response, which is history and so not charged.
func (c *Core) receiveBlock(source record.Owner, block *Block, isInRange bool) bool {
	c.observeHeader(&block.SignedBlockHeader)
	isKept := c.admitBlock(source, block, isInRange)
	switch {
	case c.isRestricted(source) && c.isRestricted(block.Reference.Author):
		// Otherwise junk would bypass the restricted rate in ranges, as duplicates, or through a colluder.
		c.peers[source].chargeAuthor(c.now.Monotonic, len(block.Encoding))
	case isInRange:
	case isKept:
		c.peers[block.Reference.Author].chargeAuthor(c.now.Monotonic, len(block.Encoding))
		c.reputation.addArrival(block.Reference.Author, source == block.Reference.Author, c.dag.quorumRound)
	default:
		c.peers[source].overheadBucket.charge(c.now.Monotonic, len(block.Encoding)+messageCostBytes)
	}
	c.restrictUndeliveredFlood(block.Reference.Author)
	return isKept
}

// restrictUndeliveredFlood restricts an author that keeps sending payloads which nobody links, since the
// application sees only delivered junk.
func (c *Core) restrictUndeliveredFlood(author record.Owner) {
	maxBytes := maxUndeliveredBytes
	if c.reputation.isEquivocator(author, c.dag.quorumRound) {
		maxBytes = maxEquivocatorBytes
	}
	if c.undeliveredBytes[author] > maxBytes && !c.isRestricted(author) {
		c.RestrictAuthor(author, max(c.peers[author].restriction, MinRestriction))
	}
}

func (c *Core) admitBlock(source record.Owner, block *Block, isInRange bool) bool {
	reference := block.Reference
	if c.dag.isResolved(reference) {
		return false
	}
	entry := c.pending.byReference[reference]
	if entry != nil && entry.block != nil {
		c.pending.addHolders(entry, newSeatSet(source), c.scheduleFetch)
		return false
	}
	isTwin := c.detectEquivocation(block)
	unresolvedParents := c.listUnresolvedParents(block)
	if !c.isWithinLimits(source, block, isInRange, entry, isTwin) || len(unresolvedParents) > 0 && !c.canSuspend(source, reference.Author, entry != nil) {
		c.stats.DroppedBlocks++
		return false
	}
	if isTwin {
		c.stats.Twins++
		c.peers[source].twinBucket.charge(c.now.Monotonic, computeMemoryCost(block))
	}
	if len(unresolvedParents) == 0 {
		c.acceptBlock(block)
		return true
	}
	entry = c.pending.suspend(block, source, unresolvedParents)
	c.pending.addHolders(entry, entry.holders|newSeatSet(source), c.scheduleFetch)
	return true
}

// isWithinLimits reports whether a new block may be kept. missing is its entry, if a block waits for it.
func (c *Core) isWithinLimits(source record.Owner, block *Block, isInRange bool, missing *pendingBlock, isTwin bool) bool {
	canTakeTwin := !c.peers[source].twinBucket.isInDebt(c.now.Monotonic)
	if missing != nil {
		return !isTwin || canTakeTwin || missing.holders.hasHonestSeat()
	}
	if block.Reference.Round > c.dag.quorumRound+roundCeiling ||
		c.undeliveredBytes[block.Reference.Author] > maxUndeliveredBytes {
		return false
	}
	// A range may hold a twin that decided a commit at the peer although no block links it.
	return !isTwin || isInRange && canTakeTwin
}

func (c *Core) canSuspend(source, author record.Owner, isAwaited bool) bool {
	// Suspended junk would make the seat fetch more of it, and then enter the WAL all at once. A
	// restricted seat that stays within its rate is kept up to date, in case a quorum needs it.
	if !isAwaited && c.isRestricted(author) && c.now.Monotonic < c.peers[source].floodingUntil && !c.needsRestrictedPeers() {
		return false
	}
	usedBytes := c.pending.suspendedBytes[source]
	return usedBytes < maxSuspendedBytes || isAwaited && usedBytes < 2*maxSuspendedBytes
}

func (c *Core) listUnresolvedParents(block *Block) (unresolved []record.BlockReference) {
	for _, parent := range block.Header.Parents {
		if !c.dag.isResolved(parent) {
			unresolved = append(unresolved, parent)
		}
	}
	return unresolved
}

// observeHeader learns from a verified header, whether or not its block is kept.
func (c *Core) observeHeader(signed *record.SignedBlockHeader) {
	author := &c.peers[signed.Header.Author]
	if author.newestHeader == nil {
		author.newestHeader = new(record.SignedBlockHeader)
	}
	// The header is copied, since a pointer into the block would keep the payload in memory.
	if signed.Header.Round > author.newestHeader.Header.Round {
		*author.newestHeader = *signed
	}
	if signed.Header.Author == c.config.Owner && c.recovery.AddOwnRound(signed.Header.Round) {
		c.output.SetRecovering = true
	}
}

// detectEquivocation reports whether the new block has a known twin.
func (c *Core) detectEquivocation(block *Block) bool {
	round, author := block.Reference.Round, block.Reference.Author
	var first record.SignedBlockHeader
	firstBlock := c.pending.findSuspended(round, author)
	if known := c.dag.getFirst(round, author); known != nil {
		first, firstBlock = known.SignedBlockHeader, known.block
	} else if firstBlock != nil {
		first = firstBlock.SignedBlockHeader
	} else {
		return false
	}
	if c.reputation.addEquivocation(author, c.dag.quorumRound) {
		pair := [2]record.SignedBlockHeader{first, block.SignedBlockHeader}
		c.output.Equivocations = append(c.output.Equivocations, [2]*record.SignedBlockHeader{&pair[0], &pair[1]})
		// A seat that knew only one twin would go on linking this author, and make all fetch its blocks.
		proof := &Message{Kind: KindFetchResponse, encodings: [][]byte{block.Encoding}}
		if firstBlock != nil {
			proof.encodings = append(proof.encodings, firstBlock.Encoding)
		}
		c.sendMessage(allSeats&^newSeatSet(author), proof)
	}
	return true
}

// acceptBlock adds a block whose parents are resolved to the DAG, and then the blocks that waited for it.
func (c *Core) acceptBlock(first *Block) {
	for ready := append(make([]*Block, 0, 4), first); len(ready) > 0; {
		block := ready[0]
		added := c.dag.add(block)
		c.rule.tallyVotes(added)
		added.undelivered = true
		c.undeliveredBytes[block.Reference.Author] += len(block.Payload)
		if !c.position.isDeliverable(block.Reference) {
			c.retireVertex(added)
		}
		if c.isStarted {
			c.output.Append = append(c.output.Append, block)
		}
		c.stats.AcceptedBlocks++
		ready = c.pending.resolve(block.Reference, ready[1:])
	}
	c.isDAGChanged = true
}
