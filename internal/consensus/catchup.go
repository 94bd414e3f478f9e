package consensus

import (
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// behindRounds is the distance to the frontier from which a seat fetches ranges and proposes nothing.
	behindRounds = 16

	minRangeRetryInterval = 100 * time.Millisecond
	minRangeTimeout       = 250 * time.Millisecond
	maxRangeDoublings     = 3
	// maxRangeTimeout bounds the timeout on a slow link.
	maxRangeTimeout = 30 * time.Second
	// snapshotInterval is the time between two NeedSnapshot outputs, and how long a blocked seat waits
	// before it believes a single peer that has pruned.
	snapshotInterval = 500 * time.Millisecond
)

// catchUp fetches whole rounds in ascending order, from one peer at a time.
//
// It divides its time evenly among the peers that are ahead. So whatever two of them serve, and however
// slowly, they take a third of it and one timeout each.
type catchUp struct {
	isAwaiting  bool
	peer        record.Owner
	firstRound  uint64
	requestTime time.Duration
	// deadline is the timeout of the awaited response, or else the earliest time of the next request.
	deadline     time.Duration
	timeoutCount int
	// spentTimes is how much more time each peer's requests have taken than those of the last peer.
	spentTimes [record.OwnerCount]time.Duration
	// requests holds the last request to each peer since the seat fell behind.
	requests [record.OwnerCount]rangeRequest

	// blockedTime is since when a peer has been above usable round blockedRound.
	isBlocked    bool
	blockedRound uint64
	blockedTime  time.Duration
	snapshotTime time.Duration
}

type rangeRequest struct {
	// firstRound is 0 once the response has come, also a late one.
	firstRound uint64
	time       time.Duration
	// duration is the time that the peer's last response took.
	duration time.Duration
}

// getResponseDuration returns a time that some honest peer's response has taken, or has exceeded already.
func (u *catchUp) getResponseDuration(now time.Duration) time.Duration {
	var durations [record.OwnerCount]time.Duration
	for seat, request := range u.requests {
		if durations[seat] = request.duration; request.firstRound != 0 {
			durations[seat] = max(request.duration, now-request.time)
		}
	}
	slices.Sort(durations[:])
	return durations[record.OwnerCount-1-record.MaxFaultyOwners]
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
	now, state, usableRound := c.now.Monotonic, &c.catchUp, c.usableRound
	aheadPeers := c.selectPeers(func(other *peer) bool { return other.round > usableRound })
	if !state.isBlocked || state.blockedRound != usableRound {
		state.blockedRound, state.blockedTime, state.timeoutCount = usableRound, now, 0
	}
	if !state.isAwaiting && c.dag.quorumRound >= state.firstRound {
		state.deadline = min(state.deadline, now)
	}
	if state.isBlocked = aheadPeers != 0; !state.isBlocked {
		clear(state.requests[:])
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
		c.stats.RangeTimeouts++
	}
	c.requestRange(aheadPeers)
	c.wakeAt(state.deadline)
}

func (c *Core) getRangeRetryInterval() time.Duration {
	return max(minRangeRetryInterval, 2*c.pacer.responseTimeout)
}

func (c *Core) requestRange(aheadPeers seatSet) {
	now, state := c.now.Monotonic, &c.catchUp
	state.spentTimes[state.peer] += max(state.deadline-state.requestTime, 0)
	state.firstRound = c.dag.quorumRound + 1
	candidates := aheadPeers & c.selectPeers(func(other *peer) bool { return other.firstStoredRound <= state.firstRound })
	c.checkSnapshotNeed(aheadPeers, aheadPeers&^candidates)
	if state.isAwaiting = candidates != 0; !state.isAwaiting {
		state.deadline = now + c.getRangeRetryInterval()
		state.requestTime = state.deadline
		return
	}
	// A restricted peer's response would wait behind its junk.
	if unrestricted := candidates &^ c.getRestrictedAuthors(); unrestricted != 0 && !c.needsRestrictedPeers() {
		candidates = unrestricted
	}
	state.choosePeer(candidates)
	state.requestTime = now
	// On a slow link, each timeout adds a copy of the range, which delays all later ones.
	timeout := (minRangeTimeout + c.pacer.responseTimeout) << min(state.timeoutCount, maxRangeDoublings)
	state.deadline = now + min(max(timeout, 2*state.getResponseDuration(now)), maxRangeTimeout)
	state.requests[state.peer].firstRound, state.requests[state.peer].time = state.firstRound, now
	c.stats.RangeRequests++
	c.sendMessage(newSeatSet(state.peer), &Message{Kind: KindRangeRequest, firstRound: state.firstRound})
}

// choosePeer selects the candidate that has taken the least time. No peer saves up time while it is no candidate.
func (u *catchUp) choosePeer(candidates seatSet) {
	u.peer = candidates.findNext(u.peer)
	for seat := range candidates.all() {
		if u.spentTimes[seat] < u.spentTimes[u.peer] {
			u.peer = seat
		}
	}
	leastTime := u.spentTimes[u.peer]
	for seat, spentTime := range u.spentTimes {
		u.spentTimes[seat] = max(spentTime-leastTime, 0)
	}
}

// checkSnapshotNeed asks for a snapshot if an honest peer has pruned the next range, or if the seat
// has long been blocked and some peer's snapshot covers a round that could hold a missing parent.
func (c *Core) checkSnapshotNeed(aheadPeers, prunedPeers seatSet) {
	now, state := c.now.Monotonic, &c.catchUp
	mayLackParent := aheadPeers&c.selectPeers(func(other *peer) bool { return max(other.baseRound+1, other.firstStoredRound) > c.dag.baseRound+1 }) != 0
	if now >= state.snapshotTime && (prunedPeers.hasHonestSeat() || mayLackParent && now >= state.blockedTime+snapshotInterval) {
		c.output.NeedSnapshot, state.snapshotTime = true, now+snapshotInterval
	}
}

// receiveRange lets the next request follow once the usable round has moved, or after an interval.
func (c *Core) receiveRange(source record.Owner, response *Message) {
	state := &c.catchUp
	c.peers[source].firstStoredRound = response.firstStoredRound
	if request := &state.requests[source]; request.firstRound != 0 && request.firstRound == response.firstRound {
		*request = rangeRequest{duration: c.now.Monotonic - request.time}
	}
	isAwaited := state.isAwaiting && source == state.peer && response.firstRound == state.firstRound
	for _, block := range response.Blocks {
		c.receiveBlock(arrival{block: block, source: source, isInRange: true, isAwaitedRange: isAwaited})
	}
	if isAwaited {
		state.isAwaiting, state.timeoutCount, state.deadline = false, 0, c.now.Monotonic+c.getRangeRetryInterval()
	}
}
