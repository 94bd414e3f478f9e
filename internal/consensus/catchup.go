package consensus

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// behindRounds is the distance to the frontier from which a seat fetches ranges and proposes nothing.
	behindRounds = 16

	minRangeRetryInterval = 100 * time.Millisecond
	minRangeTimeout       = 250 * time.Millisecond
	maxRangeDoublings     = 5
	// snapshotInterval is the time between two NeedSnapshot outputs, and how long a blocked seat waits
	// before it believes a single peer that has pruned.
	snapshotInterval = 500 * time.Millisecond
)

// catchUp fetches whole rounds in ascending order, from one peer at a time.
//
// It is also the fallback of last resort for a blocked seat. A peer's WAL holds every block on which
// that peer's decisions rest, so fetching it brings this seat at least as far as the peer, even if
// the peer accepted a block only because an invented parent was below its own GC round.
type catchUp struct {
	isAwaiting bool
	peer       record.Owner
	firstRound uint64
	// deadline is the timeout of the awaited response, or else the earliest time of the next request.
	deadline     time.Duration
	timeoutCount int
	// The quorum round and its distance to the frontier at the last request.
	requestQuorumRound, requestGapRounds uint64
	// nextRounds is where each peer's last response ended, or 0 if it ended at the peer's newest round.
	nextRounds [record.OwnerCount]uint64

	// blockedTime is since when a peer has been above quorum round blockedRound.
	isBlocked    bool
	blockedRound uint64
	blockedTime  time.Duration
	snapshotTime time.Duration
}

func (c *Core) isBehind() bool {
	return c.dag.quorumRound < c.position.Leader.Round || c.getFrontierRound() > c.dag.quorumRound+behindRounds
}

// needsRestrictedPeers reports whether the other peers have long failed to move the quorum round.
func (c *Core) needsRestrictedPeers() bool {
	return c.catchUp.isBlocked && c.now.Monotonic >= c.catchUp.blockedTime+maxLeaderTimeout
}

// fetchRanges sends the next range request, if one is due.
func (c *Core) fetchRanges() {
	now, state, quorumRound := c.now.Monotonic, &c.catchUp, c.dag.quorumRound
	aheadPeers := c.selectPeers(func(other *peer) bool { return other.round > quorumRound })
	if !state.isBlocked || state.blockedRound != quorumRound {
		state.blockedRound, state.blockedTime = quorumRound, now
	}
	if state.isBlocked = aheadPeers != 0; !state.isBlocked {
		return
	}
	if state.isAwaiting && !c.connected.contains(state.peer) {
		state.isAwaiting, state.deadline = false, now
	}
	dueTime := state.deadline
	if !c.isBehind() {
		dueTime = max(dueTime, state.blockedTime+c.getRangeRetryInterval())
	}
	if now < dueTime {
		c.wakeAt(dueTime)
		return
	}
	if state.isAwaiting {
		state.timeoutCount++
	}
	c.requestRange(aheadPeers)
	c.wakeAt(state.deadline)
}

func (c *Core) getRangeRetryInterval() time.Duration {
	return max(minRangeRetryInterval, 2*c.pacer.getLeaderTimeout())
}

// requestRange stays with the last peer while the gap shrinks, so a slow or faulty one is soon replaced.
func (c *Core) requestRange(aheadPeers seatSet) {
	now, state, quorumRound := c.now.Monotonic, &c.catchUp, c.dag.quorumRound
	firstRound := max(min(quorumRound, c.rule.decidedRound+1), c.dag.gcRound+1)
	candidates := aheadPeers & c.selectPeers(func(other *peer) bool { return other.firstStoredRound <= firstRound })
	frontierRound := c.getFrontierRound()
	gapRounds := max(frontierRound, quorumRound) - quorumRound
	isGaining := !state.isAwaiting && gapRounds < state.requestGapRounds
	if !isGaining {
		c.checkSnapshotNeed(aheadPeers, aheadPeers&^candidates)
	}
	if candidates == 0 {
		state.isAwaiting, state.deadline = false, now+c.getRangeRetryInterval()
		return
	}
	// A restricted peer's response would wait behind its junk.
	if unrestricted := candidates & c.selectPeers(func(other *peer) bool { return now >= other.restrictedUntil }); unrestricted != 0 && !c.needsRestrictedPeers() {
		candidates = unrestricted
	}
	if !isGaining || !candidates.contains(state.peer) {
		state.peer = candidates.findNext(state.peer)
	}
	state.isAwaiting, state.firstRound = true, max(firstRound, state.nextRounds[state.peer])
	state.requestQuorumRound, state.requestGapRounds = quorumRound, gapRounds
	state.deadline = now + (minRangeTimeout+c.pacer.getLeaderTimeout())<<min(state.timeoutCount, maxRangeDoublings)
	c.stats.RangeRequests++
	c.sendMessage(newSeatSet(state.peer), &Message{Kind: KindRangeRequest, firstRound: state.firstRound})
}

// checkSnapshotNeed asks for a snapshot if an honest peer has pruned the next range, or if the seat
// has long been blocked and some peer has pruned a round that could hold a missing parent.
func (c *Core) checkSnapshotNeed(aheadPeers, prunedPeers seatSet) {
	now, state := c.now.Monotonic, &c.catchUp
	mayLackParent := aheadPeers&c.selectPeers(func(other *peer) bool { return other.firstStoredRound > c.dag.gcRound+1 }) != 0
	if now >= state.snapshotTime && (prunedPeers.hasHonestSeat() || mayLackParent && now >= state.blockedTime+snapshotInterval) {
		c.output.NeedSnapshot, state.snapshotTime = true, now+snapshotInterval
	}
}

func (c *Core) receiveRange(source record.Owner, response *Message) {
	state := &c.catchUp
	c.peers[source].firstStoredRound = response.firstStoredRound
	isAwaited := state.isAwaiting && source == state.peer && response.firstRound == state.firstRound
	for _, block := range response.Blocks {
		c.receiveBlock(source, block, isAwaited)
	}
	if !isAwaited {
		return
	}
	state.isAwaiting, state.timeoutCount, state.deadline = false, 0, c.now.Monotonic
	if c.dag.quorumRound == state.requestQuorumRound {
		state.deadline += c.getRangeRetryInterval()
	}
	state.nextRounds[source] = 0
	if next := response.nextRound; next > response.firstRound && next <= min(c.peers[source].round, c.dag.quorumRound+roundCeiling/2) {
		state.nextRounds[source] = next
	}
}
