package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// pendingBlock is a block that is not in the DAG yet: missing, if header is nil, or else suspended
// until its parents are resolved and its payload is at hand.
type pendingBlock struct {
	reference record.BlockReference
	header    *record.SignedBlockHeader
	// block is nil unless the payload is kept, which then counts against sponsor.
	block           *Block
	sponsor         sponsor
	unresolvedCount int
	children        []*pendingBlock
	// holders signed or sent this block or a descendant. An honest one has it in its DAG.
	holders    holderSet
	isResolved bool

	// The fetch of a block that is needed. missingTime is when it began, and askedPeers were asked as holders.
	missingTime time.Duration
	askedPeers  seatSet
	lastPeer    record.Owner
	requestTime time.Duration
	retryCount  int
	fetchTime   time.Duration
}

// needsFetch reports whether the block is missing, or lacks nothing but its payload.
func (p *pendingBlock) needsFetch() bool {
	return !p.isResolved && p.block == nil && p.unresolvedCount == 0
}

// authorRound names the blocks of one author in one round.
type authorRound struct {
	round  uint64
	author record.Owner
}

func getAuthorRound(reference record.BlockReference) authorRound {
	return authorRound{reference.Round, reference.Author}
}

// pendingSet holds the pending blocks above baseRound.
type pendingSet struct {
	baseRound   uint64
	byReference map[record.BlockReference]*pendingBlock
	// firstHeaders holds one suspended header of an author and round, at least until the DAG has one.
	firstHeaders map[authorRound]*record.SignedBlockHeader
	// twinCounts also covers the twins that are now in the DAG.
	twinCounts     map[authorRound]twinCounts
	suspendedBytes [sponsorCount]int
}

func newPendingSet(baseRound uint64) *pendingSet {
	return &pendingSet{
		baseRound: baseRound, byReference: map[record.BlockReference]*pendingBlock{},
		firstHeaders: map[authorRound]*record.SignedBlockHeader{}, twinCounts: map[authorRound]twinCounts{},
	}
}

func (s *pendingSet) getOrCreate(reference record.BlockReference) *pendingBlock {
	entry := s.byReference[reference]
	if entry == nil {
		entry = &pendingBlock{reference: reference}
		s.byReference[reference] = entry
	}
	return entry
}

// findHeader returns a suspended header with the author and round of reference, or nil.
func (s *pendingSet) findHeader(reference record.BlockReference) *record.SignedBlockHeader {
	return s.firstHeaders[getAuthorRound(reference)]
}

// suspend keeps the header of block until all of unresolvedParents are resolved.
func (s *pendingSet) suspend(block *Block, unresolvedParents []record.BlockReference) *pendingBlock {
	entry := s.getOrCreate(block.Reference)
	if entry.header != nil {
		return entry
	}
	// The header is copied, since a pointer into the block would keep the payload in memory.
	entry.header, entry.unresolvedCount = new(block.SignedBlockHeader), len(unresolvedParents)
	if s.findHeader(block.Reference) == nil {
		s.firstHeaders[getAuthorRound(block.Reference)] = entry.header
	}
	for _, reference := range unresolvedParents {
		parent := s.getOrCreate(reference)
		parent.children = append(parent.children, entry)
	}
	return entry
}

func (s *pendingSet) keepPayload(entry *pendingBlock, block *Block, account sponsor) {
	entry.block, entry.sponsor = block, account
	s.suspendedBytes[account] += len(block.Payload)
}

// addHolders is spreadHolders for an entry whose ancestors have all of its holders already.
func (s *pendingSet) addHolders(entry *pendingBlock, holders holderSet, onNeeded func(*pendingBlock)) {
	if merged := entry.holders; merged.add(holders) {
		s.spreadHolders(entry, holders, onNeeded)
	}
}

// spreadHolders adds holders to entry and its pending ancestors. It passes each block that gained a
// holder and needs a fetch to onNeeded.
func (s *pendingSet) spreadHolders(entry *pendingBlock, holders holderSet, onNeeded func(*pendingBlock)) {
	update := func(updated *pendingBlock) (hasGained bool) {
		if hasGained = updated.holders.add(holders); hasGained && updated.needsFetch() {
			onNeeded(updated)
		}
		return hasGained
	}
	update(entry)
	for stack := []*pendingBlock{entry}; len(stack) > 0; {
		if entry, stack = stack[len(stack)-1], stack[:len(stack)-1]; entry.header == nil {
			continue
		}
		for _, reference := range entry.header.Header.Parents {
			if parent := s.byReference[reference]; parent != nil && update(parent) {
				stack = append(stack, parent)
			}
		}
	}
}

// resolve removes reference, and appends the blocks that waited for no other parent to ready. The
// caller must fetch each of them, or add it to the DAG and resolve it in turn.
func (s *pendingSet) resolve(reference record.BlockReference, ready []*pendingBlock) []*pendingBlock {
	entry := s.byReference[reference]
	if entry == nil {
		return ready
	}
	delete(s.byReference, reference)
	delete(s.firstHeaders, getAuthorRound(reference))
	if entry.block != nil {
		s.suspendedBytes[entry.sponsor] -= len(entry.block.Payload)
	}
	for _, child := range entry.children {
		if child.unresolvedCount--; child.unresolvedCount == 0 && child.reference.Round > s.baseRound {
			ready = append(ready, child)
		}
	}
	entry.block, entry.children, entry.isResolved = nil, nil, true
	return ready
}

// raiseBaseRound returns the blocks that the new base round makes ready, as resolve does.
func (s *pendingSet) raiseBaseRound(baseRound uint64) (ready []*pendingBlock) {
	s.baseRound = baseRound
	maps.DeleteFunc(s.twinCounts, func(key authorRound, _ twinCounts) bool { return key.round <= baseRound })
	references := slices.DeleteFunc(slices.Collect(maps.Keys(s.byReference)), func(reference record.BlockReference) bool { return reference.Round > baseRound })
	slices.SortFunc(references, compareForDelivery)
	for _, reference := range references {
		ready = s.resolve(reference, ready)
	}
	return ready
}
