package consensus

import "github.com/kaldmark-port/tallyport/record"

// vertex is a block in the DAG. It has no pointer to its parents, so that collected rounds are freed.
type vertex struct {
	record.SignedBlockHeader
	reference record.BlockReference
	// block is nil some rounds after the delivery; from then on only the WAL holds the payload.
	block *Block
	// undelivered is set while a commit can still deliver this block.
	undelivered bool
	// isShared is set once this seat has linked the block, or sent it to all peers.
	isShared bool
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
	// nonSupporters have a block in the next round that supports no block of that leader.
	nonSupporters [record.OwnerCount]seatSet
	decisions     [record.OwnerCount]decision
}

// dag holds the blocks above gcRound. Each one's parents above gcRound are present too.
type dag struct {
	gcRound uint64
	// rounds[i] is round gcRound+1+i. None is empty.
	rounds   []*dagRound
	vertices map[record.BlockReference]*vertex
	// quorumRound is the highest round with a quorum of authors, and at least gcRound.
	quorumRound uint64
	// newestRounds holds each author's highest round.
	newestRounds [record.OwnerCount]uint64
	traversalID  uint64
}

func newDAG(gcRound uint64) *dag {
	return &dag{gcRound: gcRound, quorumRound: gcRound, vertices: map[record.BlockReference]*vertex{}}
}

func (d *dag) getHighestRound() uint64 { return d.gcRound + uint64(len(d.rounds)) }

// getRound returns nil if round is collected or has no block.
func (d *dag) getRound(round uint64) *dagRound {
	if round <= d.gcRound || round > d.getHighestRound() {
		return nil
	}
	return d.rounds[round-d.gcRound-1]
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

// findNewest returns the highest block of author at or below maxRound, or nil.
func (d *dag) findNewest(author record.Owner, maxRound uint64) *vertex {
	for round := min(maxRound, d.newestRounds[author]); round > d.gcRound; round-- {
		if found := d.getFirst(round, author); found != nil {
			return found
		}
	}
	return nil
}

// isResolved reports whether a child of reference need not wait for it.
func (d *dag) isResolved(reference record.BlockReference) bool {
	return reference.Round <= d.gcRound || d.vertices[reference] != nil
}

// add inserts a new block above gcRound whose parents are resolved.
func (d *dag) add(block *Block) *vertex {
	round, author := block.Reference.Round, block.Reference.Author
	if round > d.getHighestRound() {
		d.rounds = append(d.rounds, new(dagRound))
	}
	added := &vertex{SignedBlockHeader: block.SignedBlockHeader, reference: block.Reference, block: block}
	d.vertices[block.Reference] = added
	d.newestRounds[author] = max(d.newestRounds[author], round)
	state := d.getRound(round)
	state.vertices[author] = append(state.vertices[author], added)
	state.authors.add(author)
	if state.authors.isQuorum() {
		d.quorumRound = max(d.quorumRound, round)
	}
	return added
}

// collect raises the GC round, and passes each removed vertex to onRemove, in ascending rounds.
func (d *dag) collect(gcRound uint64, onRemove func(*vertex)) {
	for ; d.gcRound < gcRound && len(d.rounds) > 0; d.gcRound++ {
		for _, twins := range d.rounds[0].vertices {
			for _, removed := range twins {
				delete(d.vertices, removed.reference)
				onRemove(removed)
			}
		}
		d.rounds[0] = nil
		d.rounds = d.rounds[1:]
	}
	d.gcRound, d.quorumRound = gcRound, max(d.quorumRound, gcRound)
}

// listHistory returns roots and, once each, the ancestors above gcRound reached through those that
// shouldFollow accepts.
func (d *dag) listHistory(roots []*vertex, shouldFollow func(*vertex) bool) []*vertex {
	d.traversalID++
	history := append(make([]*vertex, 0, 2*record.OwnerCount), roots...)
	for _, root := range roots {
		root.traversalID = d.traversalID
	}
	for index := 0; index < len(history); index++ {
		for _, reference := range history[index].Header.Parents {
			if parent := d.vertices[reference]; parent != nil && parent.traversalID != d.traversalID && shouldFollow(parent) {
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
// above gcRound.
func (d *dag) appendPreviousRoundParents(parents []*vertex, child *vertex) []*vertex {
	for _, reference := range child.Header.Parents {
		if reference.Round == child.reference.Round-1 {
			parents = append(parents, d.vertices[reference])
		}
	}
	return parents
}
