package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// pendingBlock is a block that is not in the DAG yet: missing, if block is nil, or else suspended
// until its parents are resolved.
type pendingBlock struct {
	reference record.BlockReference
	block     *Block
	// source is the peer whose budget the suspended block counts against.
	source          record.Owner
	unresolvedCount int
	children        []*pendingBlock
	// holders sent this block or a descendant. An honest one has it in its DAG.
	holders seatSet

	// The fetch of a missing block.
	askedPeers   seatSet
	lastPeer     record.Owner
	retryCount   int
	fetchTime    time.Duration
	isFetchEnded bool
}

// pendingSet holds the pending blocks above gcRound.
type pendingSet struct {
	gcRound     uint64
	byReference map[record.BlockReference]*pendingBlock
	byRound     map[uint64][]*pendingBlock
	// suspendedBytes is indexed by source.
	suspendedBytes [record.OwnerCount]int
}

func newPendingSet(gcRound uint64) *pendingSet {
	return &pendingSet{gcRound: gcRound, byReference: map[record.BlockReference]*pendingBlock{}, byRound: map[uint64][]*pendingBlock{}}
}

// computeMemoryCost bounds the number of small blocks too, and of the missing parents that they name.
func computeMemoryCost(block *Block) int { return len(block.Encoding) + 16<<10 }

func (s *pendingSet) getOrCreate(reference record.BlockReference) *pendingBlock {
	entry := s.byReference[reference]
	if entry == nil {
		entry = &pendingBlock{reference: reference}
		s.byReference[reference] = entry
		s.byRound[reference.Round] = append(s.byRound[reference.Round], entry)
	}
	return entry
}

// findSuspended returns a suspended block of author in round, or nil.
func (s *pendingSet) findSuspended(round uint64, author record.Owner) *Block {
	for _, entry := range s.byRound[round] {
		if entry.block != nil && entry.reference.Author == author {
			return entry.block
		}
	}
	return nil
}

// suspend stores block until all of unresolvedParents are resolved or collected.
func (s *pendingSet) suspend(block *Block, source record.Owner, unresolvedParents []record.BlockReference) *pendingBlock {
	entry := s.getOrCreate(block.Reference)
	entry.block, entry.source, entry.unresolvedCount, entry.isFetchEnded = block, source, len(unresolvedParents), true
	s.suspendedBytes[source] += computeMemoryCost(block)
	for _, reference := range unresolvedParents {
		parent := s.getOrCreate(reference)
		parent.children = append(parent.children, entry)
	}
	return entry
}

// addHolders adds holders to entry and its pending ancestors, and passes each missing block that
// gained a holder to onMissing.
func (s *pendingSet) addHolders(entry *pendingBlock, holders seatSet, onMissing func(*pendingBlock)) {
	for stack := []*pendingBlock{entry}; len(stack) > 0; {
		entry, stack = stack[len(stack)-1], stack[:len(stack)-1]
		entry.holders |= holders
		if entry.block == nil {
			onMissing(entry)
			continue
		}
		for _, reference := range entry.block.Header.Parents {
			if parent := s.byReference[reference]; parent != nil && holders&^parent.holders != 0 {
				parent.holders |= holders
				stack = append(stack, parent)
			}
		}
	}
}

// resolve removes reference, and appends the blocks that waited for nothing else to ready. The
// caller must add each of them to the DAG and resolve it in turn.
func (s *pendingSet) resolve(reference record.BlockReference, ready []*Block) []*Block {
	entry := s.byReference[reference]
	if entry == nil {
		return ready
	}
	delete(s.byReference, reference)
	if others := slices.DeleteFunc(s.byRound[reference.Round], func(other *pendingBlock) bool { return other == entry }); len(others) > 0 {
		s.byRound[reference.Round] = others
	} else {
		delete(s.byRound, reference.Round)
	}
	if entry.block != nil {
		s.suspendedBytes[entry.source] -= computeMemoryCost(entry.block)
	}
	for _, child := range entry.children {
		if child.unresolvedCount--; child.unresolvedCount == 0 && child.reference.Round > s.gcRound {
			ready = append(ready, child.block)
		}
	}
	entry.block, entry.children, entry.isFetchEnded = nil, nil, true
	return ready
}

// collect raises the GC round and returns the blocks that this resolves, as resolve does.
func (s *pendingSet) collect(gcRound uint64) (ready []*Block) {
	var rounds []uint64
	if gcRound-s.gcRound > uint64(len(s.byRound)) {
		rounds = slices.DeleteFunc(slices.Sorted(maps.Keys(s.byRound)), func(round uint64) bool { return round > gcRound })
	} else {
		for round := s.gcRound + 1; round <= gcRound; round++ {
			rounds = append(rounds, round)
		}
	}
	s.gcRound = gcRound
	for _, round := range rounds {
		entries := s.byRound[round]
		delete(s.byRound, round)
		for _, entry := range entries {
			ready = s.resolve(entry.reference, ready)
		}
	}
	return ready
}
