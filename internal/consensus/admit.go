package consensus

import "github.com/kaldmark-port/tallyport/record"

// equivocatorDivisor lowers the undelivered payload from which an author that signed twins is restricted.
const equivocatorDivisor = 16

// arrival is a verified block from a peer.
type arrival struct {
	block  *Block
	source record.Owner
	// isInRange marks a block of a range response. It does not make source a holder, since a range also
	// has blocks that source never links.
	isInRange bool
	// isAwaitedRange marks a block of the awaited range response, which is history and so has no rate.
	isAwaitedRange bool
	// isSourcesFirst is the claim that no twin entered source's DAG before this block.
	isSourcesFirst bool
}

// receiveBlock applies the limits on memory and rate. No limit makes a block invalid: a dropped one is
// fetched when it is needed.
func (c *Core) receiveBlock(arrived arrival) {
	block, source, author := arrived.block, arrived.source, arrived.block.Reference.Author
	c.observeHeader(&block.SignedBlockHeader)
	waitDuration := c.getWaitDuration(block.Reference)
	isKept := c.admitBlock(arrived)
	switch {
	case c.isRestricted(source) && c.isRestricted(author):
		// Otherwise junk would bypass the restricted rate in ranges, as duplicates, or through a colluder.
		c.chargeAuthor(source, len(block.Encoding))
	case arrived.isAwaitedRange:
	case isKept:
		c.chargeAuthor(author, len(block.Encoding))
		c.reputation.addWait(author, waitDuration, c.pacer.leaderTimeout, c.dag.quorumRound)
	default:
		c.peers[source].overheadBucket.charge(c.now.Monotonic, len(block.Encoding)+messageCostBytes)
	}
	c.restrictUndeliveredFlood(author)
}

// restrictUndeliveredFlood restricts an author that keeps sending payloads which nobody links, since the
// application sees only delivered junk.
func (c *Core) restrictUndeliveredFlood(author record.Owner) {
	maxBytes := c.config.Limits.getAuthorBytes()
	if c.reputation.isEquivocator(author, c.dag.quorumRound) {
		maxBytes /= equivocatorDivisor
	}
	if c.accounts.sumBytes(author) <= maxBytes || c.isRestricted(author) {
		return
	}
	// One block can release many suspended rounds, and what those deliver is no flood.
	if c.commitLeaders(); c.accounts.sumBytes(author) > maxBytes {
		c.stats.FloodRestrictions++
		c.RestrictAuthor(author, max(c.peers[author].restriction, MinRestriction))
	}
}

// admitBlock reports whether the block was new and is kept with its payload.
func (c *Core) admitBlock(arrived arrival) bool {
	block, reference := arrived.block, arrived.block.Reference
	holders := newSigner(reference.Author)
	if !arrived.isInRange {
		holders.all.add(arrived.source)
	}
	if c.dag.isResolved(reference) {
		c.dag.addHolders(reference, holders.all)
		return false
	}
	entry := c.pending.byReference[reference]
	if entry != nil {
		c.pending.addHolders(entry, holders, c.scheduleFetch)
		if holders = entry.holders; entry.block != nil {
			return false
		}
	}
	unresolvedParents := c.listUnresolvedParents(block)
	if (entry == nil || entry.header == nil) && !c.admitHeader(arrived, holders, entry != nil, len(unresolvedParents) > 0) {
		c.stats.DroppedBlocks++
		return false
	}
	hasRoom := c.admitPayload(block, holders.all, len(unresolvedParents) > 0)
	if hasRoom && len(unresolvedParents) == 0 {
		c.acceptBlock(block, holders.all)
		return true
	}
	entry = c.pending.suspend(block, unresolvedParents)
	if hasRoom {
		c.pending.keepPayload(entry, block, findSponsor(reference.Author, holders.all))
	}
	c.pending.spreadHolders(entry, holders, c.scheduleFetch)
	return hasRoom
}

// admitHeader reports whether the seat keeps at least the header of a new block. isAwaited means that
// a pending block links it. A header that is kept stays until the base round passes it.
func (c *Core) admitHeader(arrived arrival, holders holderSet, isAwaited, lacksParents bool) bool {
	reference := arrived.block.Reference
	isTwin := c.detectEquivocation(arrived.block)
	if reference.Round > c.dag.quorumRound+c.config.Limits.RoundCeiling {
		c.stats.BlocksAboveCeiling++
		return false
	}
	// Suspended junk would make the seat fetch more of it, and then enter the WAL all at once. A
	// restricted seat that stays within its rate is kept up to date, in case a quorum needs it.
	isFlood := c.isRestricted(reference.Author) && c.now.Monotonic < c.peers[arrived.source].floodingUntil
	if lacksParents && !isAwaited && isFlood && !c.needsRestrictedPeers() {
		return false
	}
	return !isTwin || c.admitTwin(arrived, holders, isAwaited)
}

// admitPayload reports whether the seat keeps the payload of a block whose header it keeps.
func (c *Core) admitPayload(block *Block, holders seatSet, lacksParents bool) bool {
	author := block.Reference.Author
	switch {
	case len(block.Payload) == 0:
	case !c.canStorePayload(block.Reference, holders):
		c.stats.PayloadsOverAccount++
		return false
	case lacksParents && c.pending.suspendedBytes[findSponsor(author, holders)] >= c.config.Limits.SuspendedBytes:
		c.stats.PayloadsOverSuspension++
		return false
	case c.isAccountFull(author, holders):
		c.stats.AccountOverrides++
	}
	return true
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

// acceptBlock adds a block whose parents are resolved to the DAG, and then the blocks that waited for it.
func (c *Core) acceptBlock(block *Block, holders seatSet) {
	c.addVertex(block, holders)
	c.acceptResolved(c.pending.resolve(block.Reference, nil))
}

// acceptResolved takes the suspended blocks that no longer lack a parent, and fetches their dropped payloads.
func (c *Core) acceptResolved(ready []*pendingBlock) {
	for len(ready) > 0 {
		entry := ready[0]
		if ready = ready[1:]; entry.block == nil {
			c.restartFetch(entry)
			continue
		}
		c.addVertex(entry.block, entry.holders.all)
		ready = c.pending.resolve(entry.reference, ready)
	}
}

func (c *Core) addVertex(block *Block, holders seatSet) {
	added := c.dag.add(block, holders)
	c.rule.tallyVotes(added)
	c.storePayload(added)
	c.prepareLink(added)
	c.relayBlock(added)
	c.stats.AcceptedBlocks++
	c.isDAGChanged = true
}
