package consensus

import (
	"slices"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Tail summarizes the blocks that one seat of the first release holds beyond a position.
//
// Under that release's rule, every commit lies in the history of a leader that record.Quorum authors confirmed, two rounds later. Any
// quorum of seats includes an honest one of those authors, which holds that history. So if the tails of a
// quorum are idle, no seat at all has decided a later commit that has content or is a snapshot point.
type Tail struct {
	owner    record.Owner
	position Position
	// snapshotClockMs is the log clock of the next snapshot point.
	snapshotClockMs uint64
	// clocksMs holds the clock of each block up to activeRound.
	clocksMs map[record.BlockReference]uint64
	// highestRound is that of any block, ownRound that of the owner's, and quorumRound that of a quorum's.
	highestRound, ownRound, quorumRound uint64
	// authors have a block in highestRound.
	authors seatSet
	// activeRound is the lowest round of a block whose commit would not be idle or could not be replayed, or 0.
	activeRound uint64
}

// NewTail returns the empty tail of owner's seat beyond position.
func NewTail(m *manifest.Manifest, owner record.Owner, position Position) *Tail {
	intervalMs := uint64(m.SnapshotIntervalMs)
	return &Tail{owner: owner, position: position, snapshotClockMs: (position.ClockMs/intervalMs + 1) * intervalMs, clocksMs: map[record.BlockReference]uint64{}}
}

// AddBlock takes the blocks above the position's GC round, by ascending round. hasContent is whether
// the block's payload can result in a record.
func (t *Tail) AddBlock(block *Block, hasContent bool) {
	if block.Header.Round != t.highestRound {
		t.highestRound, t.authors = block.Header.Round, 0
	}
	if t.authors.add(block.Reference.Author); t.authors.isQuorum() {
		t.quorumRound = t.highestRound
	}
	if block.Reference.Author == t.owner {
		t.ownRound = block.Header.Round
	}
	if t.activeRound != 0 {
		return
	}
	t.clocksMs[block.Reference] = block.Header.ClockMs
	if hasContent && t.position.isDeliverable(block.Reference) || t.reachesSnapshotClock(&block.Header) || slices.ContainsFunc(block.Header.Parents, t.isMissing) {
		t.activeRound = block.Header.Round
	}
}

func (t *Tail) isMissing(parent record.BlockReference) bool {
	_, held := t.clocksMs[parent]
	return !held && parent.Round > t.position.GCRound
}

// reachesSnapshotClock reports whether a later commit with leader would have a median clock of at least snapshotClockMs.
// That median alone is the log clock of the first release, which wrote the tail.
func (t *Tail) reachesSnapshotClock(leader *record.BlockHeader) bool {
	var earlierCount, laterCount int
	for _, parent := range leader.Parents {
		switch {
		case parent.Round != leader.Round-1:
		case t.clocksMs[parent] >= t.snapshotClockMs:
			laterCount++
		default:
			earlierCount++
		}
	}
	return leader.Round > t.position.Leader.Round && laterCount > 0 && laterCount >= earlierCount
}

// CountActiveCommits bounds the commits with a leader above aboveRound that this seat can have decided, and
// that have content or are a snapshot point. A round has at most one commit.
func (t *Tail) CountActiveCommits(aboveRound uint64) uint64 {
	firstRound := max(t.activeRound, aboveRound+1)
	if t.activeRound == 0 || firstRound+confirmationRounds > t.quorumRound {
		return 0
	}
	return t.quorumRound - confirmationRounds - firstRound + 1
}

// IsIdle reports whether the seat can have confirmed only commits that have no content and are no snapshot point.
// Blocks that it only received in later rounds do not change that.
func (t *Tail) IsIdle() bool {
	return t.activeRound == 0 || t.activeRound+confirmationRounds > t.ownRound
}
