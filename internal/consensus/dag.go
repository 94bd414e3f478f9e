package consensus

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// vertex is a block in the DAG. It has no pointer to its parents, so that removed rounds are freed.
type vertex struct {
	record.SignedBlockHeader
	reference record.BlockReference
	// block is nil once only the WAL holds the payload.
	block        *Block
	payloadBytes int
	// costBytes is what the vertex adds to the account of sponsor.
	costBytes int
	sponsor   sponsor
	// undelivered is set while a commit can still deliver this block.
	undelivered bool
	// holders are the seats that are known to have the block in their DAGs, if they are honest.
	holders seatSet
	// twinRound is 0 if the block is linkable. Otherwise it is the round of the twin that prevents it.
	twinRound uint64
	// isShared is set once this seat or a committed leader has linked the block, or it was sent to all peers.
	isShared bool
	// settleTime is when all peers should have a base round that covers the block's parents.
	settleTime time.Duration
	// supporters and confirmers are tallied for the blocks of candidate leaders only.
	supporters, confirmers seatSet
	// confirmedAuthors are the candidates, two rounds below, of which this block confirms a block.
	confirmedAuthors seatSet
	// traversalID is that of the last traversal that visited the vertex.
	traversalID uint64
}

// dagRound holds one round. Its arrays are indexed by author.
type dagRound struct {
	// vertices lists each author's blocks in the order of arrival. Only a faulty author has several.
	vertices [record.OwnerCount][]*vertex
	authors  seatSet
	// linkableAuthors have a linkable block.
	linkableAuthors seatSet
	// nonSupporters have a block in the next round that supports no block of that leader.
	nonSupporters [record.OwnerCount]seatSet
	// rejecters have a block, two rounds later, with three parents that are such blocks.
	rejecters [record.OwnerCount]seatSet
	decisions [record.OwnerCount]decision
}

// dag holds the blocks above baseRound. Each one's parents above baseRound are present too.
type dag struct {
	owner record.Owner
	// baseRound is the GC round of the newest stored snapshot. The seat's own GC round would not do: a
	// peer may lack the commit that raised it, but any peer can get the snapshot.
	baseRound uint64
	// rounds[i] is round baseRound+1+i. None is empty.
	rounds []*dagRound
	// quorumRound is the highest round with a quorum of authors, and at least baseRound.
	quorumRound uint64
	// newestRounds holds each author's highest round.
	newestRounds [record.OwnerCount]uint64
	traversalID  uint64
}

func newDAG(owner record.Owner, baseRound uint64) *dag {
	return &dag{owner: owner, baseRound: baseRound, quorumRound: baseRound}
}

func (d *dag) getHighestRound() uint64 { return d.baseRound + uint64(len(d.rounds)) }

// getRound returns nil if round is removed or has no block.
func (d *dag) getRound(round uint64) *dagRound {
	if round <= d.baseRound || round > d.getHighestRound() {
		return nil
	}
	return d.rounds[round-d.baseRound-1]
}

func (d *dag) getAuthors(round uint64) seatSet {
	if state := d.getRound(round); state != nil {
		return state.authors
	}
	return 0
}

// getFirst returns the first block of author in round to arrive, or nil.
func (d *dag) getFirst(round uint64, author record.Owner) *vertex {
	if !d.getAuthors(round).contains(author) {
		return nil
	}
	return d.getRound(round).vertices[author][0]
}

// findVertex returns nil if the DAG lacks the block.
func (d *dag) findVertex(reference record.BlockReference) *vertex {
	if state := d.getRound(reference.Round); state != nil {
		for _, candidate := range state.vertices[reference.Author] {
			if candidate.reference.Digest == reference.Digest {
				return candidate
			}
		}
	}
	return nil
}

// isResolved reports whether a child of reference need not wait for it.
func (d *dag) isResolved(reference record.BlockReference) bool {
	return reference.Round <= d.baseRound || d.findVertex(reference) != nil
}

// add inserts a new block above baseRound whose parents are resolved.
func (d *dag) add(block *Block, holders seatSet) *vertex {
	round, author := block.Reference.Round, block.Reference.Author
	if round > d.getHighestRound() {
		d.rounds = append(d.rounds, new(dagRound))
	}
	added := &vertex{SignedBlockHeader: block.SignedBlockHeader, reference: block.Reference, block: block, payloadBytes: len(block.Payload)}
	added.twinRound = d.findTwinRound(&block.Header)
	d.newestRounds[author] = max(d.newestRounds[author], round)
	state := d.getRound(round)
	state.vertices[author] = append(state.vertices[author], added)
	state.authors.add(author)
	if state.authors.isQuorum() {
		d.quorumRound = max(d.quorumRound, round)
	}
	d.addHolders(block.Reference, holders)
	for _, parent := range block.Header.Parents {
		d.addHolders(parent, newSeatSet(author))
	}
	return added
}

// visitRounds passes each vertex from firstRound to lastRound to visit, in ascending rounds.
func (d *dag) visitRounds(firstRound, lastRound uint64, visit func(*vertex)) {
	for round := max(firstRound, d.baseRound+1); round <= min(lastRound, d.getHighestRound()); round++ {
		for _, twins := range d.getRound(round).vertices {
			for _, visited := range twins {
				visit(visited)
			}
		}
	}
}

// raiseBaseRound removes the rounds up to baseRound.
func (d *dag) raiseBaseRound(baseRound uint64) {
	removedCount := min(baseRound, d.getHighestRound()) - d.baseRound
	clear(d.rounds[:removedCount])
	d.rounds, d.baseRound, d.quorumRound = d.rounds[removedCount:], baseRound, max(d.quorumRound, baseRound)
}

// ListBlocks implements BlockStore.
func (d *dag) ListBlocks(round uint64) (references []record.BlockReference) {
	d.visitRounds(round, round, func(listed *vertex) { references = append(references, listed.reference) })
	return references
}

// ReadBlock implements BlockStore for the payloads in memory.
func (d *dag) ReadBlock(reference record.BlockReference) ([]byte, error) {
	if found := d.findVertex(reference); found != nil && found.block != nil {
		return found.block.Encoding, nil
	}
	return nil, nil
}

// listHistory returns roots and, once each, the ancestors above baseRound reached through those that
// shouldFollow accepts.
func (d *dag) listHistory(roots []*vertex, shouldFollow func(*vertex) bool) []*vertex {
	d.traversalID++
	history := append(make([]*vertex, 0, 2*record.OwnerCount), roots...)
	for _, root := range roots {
		root.traversalID = d.traversalID
	}
	for index := 0; index < len(history); index++ {
		for _, reference := range history[index].Header.Parents {
			if parent := d.findVertex(reference); parent != nil && parent.traversalID != d.traversalID && shouldFollow(parent) {
				parent.traversalID = d.traversalID
				history = append(history, parent)
			}
		}
	}
	return history
}

// findPreviousRoundParent returns the parent of author in the round before header's, or nil.
func findPreviousRoundParent(header *record.BlockHeader, author record.Owner) *record.BlockReference {
	for index := range header.Parents {
		if parent := &header.Parents[index]; parent.Author == author && parent.Round == header.Round-1 {
			return parent
		}
	}
	return nil
}

// appendPreviousRoundParents appends the parents of child in the round before its own, which must be
// above baseRound.
func (d *dag) appendPreviousRoundParents(parents []*vertex, child *vertex) []*vertex {
	for _, reference := range child.Header.Parents {
		if reference.Round == child.reference.Round-1 {
			parents = append(parents, d.findVertex(reference))
		}
	}
	return parents
}
