package consensus

import (
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// fetchReadDivisor gives the charge for a fetch from the WAL, as a part of a full response. It is low
// because a faulty seat can make an honest one ask for invented blocks. The caller paces the bytes of reads.
const fetchReadDivisor = 8

func (c *Core) newRead(recipient record.Owner, response Message) Read {
	return Read{Peer: recipient, owner: c.config.Owner, syncedRound: c.recovery.GetOwnRound(), maxBytes: c.config.Limits.ResponseBytes, response: response}
}

func (c *Core) serveRange(source record.Owner, firstRound uint64) {
	c.peers[source].requestedRound = firstRound
	response := Message{Kind: KindRangeResponse, firstStoredRound: c.firstStoredRound, firstRound: firstRound}
	if firstRound < c.firstStoredRound || firstRound > c.dag.getHighestRound() {
		c.sendMessage(newSeatSet(source), &response)
		return
	}
	// The size of the response is not known yet.
	c.peers[source].overheadBucket.charge(c.now.Monotonic, c.config.Limits.ResponseBytes)
	read := c.newRead(source, response)
	read.lastRound = min(firstRound+c.config.Limits.RoundCeiling/2-1, c.dag.getHighestRound())
	c.output.Reads = append(c.output.Reads, read)
}

func (c *Core) serveFetch(source record.Owner, request *Message) {
	var references []record.BlockReference
	var held []*vertex
	for _, reference := range request.references {
		if c.dag.isResolved(reference) && reference.Round >= c.firstStoredRound {
			references = append(references, reference)
		}
		if found := c.dag.findVertex(reference); found != nil {
			held = append(held, found)
		}
	}
	c.dag.listHistory(held, func(parent *vertex) bool {
		isIncluded := request.historyAuthors.contains(parent.reference.Author) && len(references) < c.config.Limits.ResponseBlocks
		if isIncluded {
			references = append(references, parent.reference)
		}
		return isIncluded
	})
	c.peers[source].overheadBucket.charge(c.now.Monotonic, c.sendBlocks(newSeatSet(source), references))
}

// sendBlocks sends a fetch response, from memory if that holds all of references, and returns its cost.
func (c *Core) sendBlocks(recipients seatSet, references []record.BlockReference) (costBytes int) {
	if len(references) == 0 {
		return 0
	}
	response := Message{Kind: KindFetchResponse, references: references}
	if !slices.ContainsFunc(references, func(reference record.BlockReference) bool {
		held := c.dag.findVertex(reference)
		return held == nil || held.block == nil
	}) {
		read := c.newRead(c.config.Owner, response)
		_ = read.readBlocks(c.dag) // Reading from the DAG never fails.
		c.sendMessage(recipients, &read.response)
		return read.byteCount
	}
	for seat := range (recipients & c.connected).all() {
		c.output.Reads = append(c.output.Reads, c.newRead(seat, response))
	}
	return c.config.Limits.ResponseBytes / fetchReadDivisor
}

// relayBlock forwards a block that has just entered the DAG to the peers that asked for its author's blocks.
// They then hold it before our block that links it, and need no fetch on the critical path. Its source does not
// matter, since two colluders can send each other's blocks. A peer that is behind gets none, since its link may be full.
func (c *Core) relayBlock(added *vertex) {
	reference := added.reference
	recipients := c.selectPeers(func(other *peer) bool {
		return other.relayAuthors.contains(reference.Author) && other.round+behindRounds >= reference.Round
	}) &^ added.holders
	if recipients != 0 && reference.Author != c.config.Owner && !c.peers[reference.Author].isThrottled(c.now.Monotonic) && !c.isBehind() {
		c.stats.RelayedBlocks += uint64(recipients.count())
		c.sendBlocks(recipients, []record.BlockReference{reference})
	}
}
