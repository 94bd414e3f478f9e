package consensus

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// This file keeps a seat from linking a block that some honest peer would never accept.
//
// Our block makes us a holder of its history. So a peer sees three holders of every block in it, except
// along one author's own chain below a parent. There it takes a twin only if we send it as our first block of
// that author and round (admitTwin). A block is therefore linkable if that chain holds only such first
// blocks, down to the base round or to a block with a quorum of holders, which any peer can prove.

// findTwinRound returns the twinRound of a block that is about to enter the DAG.
func (d *dag) findTwinRound(header *record.BlockHeader) uint64 {
	if d.getAuthors(header.Round).contains(header.Author) {
		return header.Round
	}
	for _, reference := range header.Parents {
		if reference.Author != header.Author {
			continue
		}
		if parent := d.findVertex(reference); parent != nil && parent.twinRound > d.baseRound {
			return parent.twinRound
		}
	}
	return 0
}

// addHolders ignores a block that is not in the DAG.
func (d *dag) addHolders(reference record.BlockReference, holders seatSet) {
	held := d.findVertex(reference)
	if held == nil {
		return
	}
	if held.holders |= holders; held.twinRound == 0 || (held.holders | newSeatSet(d.owner)).isQuorum() {
		held.twinRound = 0
		d.getRound(reference.Round).linkableAuthors.add(reference.Author)
	}
}

func (d *dag) getLinkableAuthors(round uint64) seatSet {
	if state := d.getRound(round); state != nil {
		return state.linkableAuthors
	}
	return 0
}

// getLinkable returns a linkable block of author in round, or nil.
func (d *dag) getLinkable(round uint64, author record.Owner) *vertex {
	if d.getLinkableAuthors(round).contains(author) {
		for _, candidate := range d.getRound(round).vertices[author] {
			if candidate.twinRound == 0 {
				return candidate
			}
		}
	}
	return nil
}

// findNewestLinkable returns the highest linkable block of author at or below maxRound, or nil.
func (d *dag) findNewestLinkable(author record.Owner, maxRound uint64) *vertex {
	for round := min(maxRound, d.newestRounds[author]); round > d.baseRound; round-- {
		if found := d.getLinkable(round, author); found != nil {
			return found
		}
	}
	return nil
}

// getUsableRound returns the quorum round, or the one before if the seat cannot link a quorum of it yet.
func (d *dag) getUsableRound() uint64 {
	if d.quorumRound > d.baseRound && !d.getLinkableAuthors(d.quorumRound).isQuorum() {
		return d.quorumRound - 1
	}
	return d.quorumRound
}

// holderQuery is the search for holders of the blocks that the next own block needs as parents.
type holderQuery struct {
	isAwaiting bool
	round      uint64
	retryTime  time.Duration
}

// hasLinkableQuorum reports whether round, which has a quorum, has enough parents for an own block. If not,
// it requests the other blocks of round from all peers, since a response shows a holder.
func (c *Core) hasLinkableQuorum(round uint64) bool {
	linkableAuthors := c.dag.getLinkableAuthors(round)
	if round == 0 || linkableAuthors.isQuorum() {
		return true
	}
	query := &c.holderQuery
	if query.isAwaiting = true; query.round != round || c.now.Monotonic >= query.retryTime {
		query.round, query.retryTime = round, c.now.Monotonic+c.getRangeRetryInterval()
		c.stats.HolderQueries++
		for seat := range c.connected.all() {
			var references []record.BlockReference
			c.dag.visitRounds(round, round, func(held *vertex) {
				if !linkableAuthors.contains(held.reference.Author) && !held.holders.contains(seat) {
					references = append(references, held.reference)
				}
			})
			c.requestBlocks(seat, references, 0)
		}
	}
	c.wakeAt(query.retryTime)
	return false
}
