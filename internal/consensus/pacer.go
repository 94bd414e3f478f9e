package consensus

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// The heartbeats move the log clock while no payload is in flight. The clock trails by up to six idle
	// rounds, which must stay below maxClockLeadMs.
	jobsOpenHeartbeat = 25 * time.Millisecond
	// An idle round starts at the first multiple of idleHeartbeat on the monotonic clock that is at least
	// minIdleInterval after the previous one, so that it shares its wake-up with the seat's other timers.
	idleHeartbeat   = 250 * time.Millisecond
	minIdleInterval = 200 * time.Millisecond

	// A peer's block shortens the minimum round by one part in alignmentDivisor, until all seats propose
	// together. Otherwise two seats can stay nearly a round early, and leave out the others' blocks.
	alignmentDivisor = 8

	minLeaderTimeout = 2 * time.Millisecond
	maxLeaderTimeout = time.Second
	// restrictedTimeoutFactor lengthens the wait for a timely leader if the alternative is a block of a restricted author.
	restrictedTimeoutFactor = 2
	// unlinkedTimeoutFactor lengthens the wait for a timely peer if the alternative is a block of an unlinked
	// author, whose history other seats would have to fetch.
	unlinkedTimeoutFactor = 12

	// waitCostFactor limits the waits for one leader to a 16th of all time. A fixed timeout alone
	// would let a faulty leader add nearly all of it to each of its rounds.
	waitCostFactor = 16
	// waitBurstTimeouts is the capacity of a leader's wait budget.
	waitBurstTimeouts = 2

	// stallRounds is how many rounds may pass without a commit before the stall timeout grows.
	stallRounds     = 12
	maxStallTimeout = 4 * time.Second
)

// pacer measures round times, and says how long to wait for whom.
type pacer struct {
	// proposalTime is when the newest own block was made, and quorumTime when its round had a quorum.
	proposalTime, quorumTime time.Duration
	hasQuorumTime            bool
	// wasLogIdle means that no payload was in flight at proposalTime, so that peers may start the round only on receiving a block of it.
	wasLogIdle bool
	// savedTime is the time beyond MinRoundDuration that past rounds took and later ones may skip.
	savedTime time.Duration
	// leaderTimeout and responseTimeout follow from the peers' round trips.
	leaderTimeout, responseTimeout time.Duration

	// stallTimeout, while positive, applies to every leader, whatever its record.
	stallTimeout time.Duration

	waitBudgets [record.OwnerCount]bucket
	// chargedLeaders have kept this seat waiting since waitTime.
	chargedLeaders seatSet
	waitTime       time.Duration
}

func (p *pacer) addProposal(now time.Duration, config *Config) {
	p.savedTime = min(max(p.savedTime+now-p.proposalTime-config.MinRoundDuration, 0), time.Duration(config.BurstRounds)*config.MinRoundDuration)
	p.chargeWait(now, 0)
	p.proposalTime, p.hasQuorumTime = now, false
}

// addQuorum records that the next own block has enough parents. Only the first call after a proposal counts.
func (p *pacer) addQuorum(now time.Duration) {
	if p.hasQuorumTime {
		return
	}
	p.quorumTime, p.hasQuorumTime = now, true
}

// addStalledRound grows the stall timeout. Without it, two faulty leaders and one honest leader that
// is never waited for can keep each other undecided forever.
func (p *pacer) addStalledRound() {
	p.stallTimeout = min(max(p.stallTimeout+p.stallTimeout/4, p.leaderTimeout), maxStallTimeout)
}

// addCommit decays the stall timeout.
func (p *pacer) addCommit() {
	if p.stallTimeout -= p.stallTimeout / 8; p.stallTimeout < p.leaderTimeout/4 {
		p.stallTimeout = 0
	}
}

func (p *pacer) getWaitCapacity() time.Duration {
	return waitBurstTimeouts * waitCostFactor * p.leaderTimeout
}

func (p *pacer) hasWaitBudget(now time.Duration, leader record.Owner) bool {
	return p.chargedLeaders.contains(leader) || p.waitBudgets[leader].getReadyTime(p.getWaitCapacity()) <= now
}

// chargeWait charges the time since the last call to the leaders that it named, and names the next.
func (p *pacer) chargeWait(now time.Duration, leaders seatSet) {
	for leader := range p.chargedLeaders.all() {
		p.waitBudgets[leader].charge(now, waitCostFactor*min(now-p.waitTime, p.leaderTimeout), p.getWaitCapacity())
	}
	p.chargedLeaders, p.waitTime = leaders, now
}

// isRoundDue reports whether the seat should now make its block of round, the one above the quorum
// round. If not, it sets the deadline.
func (c *Core) isRoundDue(round uint64) bool {
	now, pacer := c.now.Monotonic, &c.pacer
	pacer.addQuorum(now)
	if startTime := pacer.proposalTime + c.getRoundInterval(round); now < startTime {
		c.wakeAt(startTime)
		return false
	}
	leaders, shouldWait := c.findAwaitedLeaders(round - 1)
	timeout := c.computeParentTimeout(round - 1)
	if pacer.wasLogIdle {
		timeout += pacer.responseTimeout / 2
	}
	if deadline := pacer.quorumTime + timeout; shouldWait && now < deadline {
		pacer.chargeWait(now, leaders)
		c.wakeAt(deadline)
		return false
	}
	if deadline := c.computeOverdueDeadline(round - 1); now < deadline {
		pacer.chargeWait(now, 0)
		c.wakeAt(deadline)
		return false
	}
	if shouldWait {
		c.stats.LeaderTimeouts++
	}
	return true
}

// computeParentTimeout returns how long the seat waits for further blocks of round, which has a quorum.
func (c *Core) computeParentTimeout(round uint64) time.Duration {
	switch linked := c.dag.getLinkableAuthors(round) &^ c.getUnlinkedAuthors(round); {
	case c.pacer.stallTimeout > 0:
	case !linked.isQuorum():
		return min(unlinkedTimeoutFactor*c.pacer.leaderTimeout, maxLeaderTimeout)
	case !(linked &^ c.getRestrictedAuthors()).isQuorum():
		return min(restrictedTimeoutFactor*c.pacer.leaderTimeout, maxLeaderTimeout)
	}
	return max(c.pacer.leaderTimeout, c.pacer.stallTimeout)
}

// computeOverdueDeadline returns until when the seat waits for a block of round that would spare it
// a long overdue history. Linking that costs peers a round trip per block, so any other block is worth as
// long a wait. It counts only enough blocks to double the wait so far, and so may extend the deadline later.
func (c *Core) computeOverdueDeadline(round uint64) time.Duration {
	const freeBlockCount = maxOverdueBlocks + maxSharedBlocks
	if !c.expectsMoreParents(round) {
		return 0
	}
	pacer := &c.pacer
	waitedLatencies := int(min(c.now.Monotonic-pacer.quorumTime, maxLeaderTimeout) / (pacer.responseTimeout / 2))
	blockCount := c.countNeededOverdueBlocks(round, freeBlockCount+2*(waitedLatencies+1)) - freeBlockCount
	return pacer.quorumTime + min(time.Duration(blockCount)*pacer.responseTimeout/2, maxLeaderTimeout)
}

// getRoundInterval returns the least time between the previous own block and that of round. One
// seat's block makes all follow, so only that seat needs to know a reason for the round.
func (c *Core) getRoundInterval(round uint64) time.Duration {
	authors := c.dag.getAuthors(round)
	hasPayload := c.hasPayload || len(c.reproposals) > 0 || c.hasUndeliveredPayload()
	switch {
	case authors.hasHonestSeat():
		return 0
	case authors != 0:
		return max(c.config.MinRoundDuration-c.config.MinRoundDuration/alignmentDivisor-c.pacer.savedTime, 0)
	case hasPayload || round <= c.unpacedUntilRound:
		return max(c.config.MinRoundDuration-c.pacer.savedTime, 0)
	case c.hasOpenJobs || round > c.rule.decidedRound+waveRounds:
		// At the idle pace, the rounds that decide a leader indirectly would look like a stalled log.
		return max(jobsOpenHeartbeat, c.config.MinRoundDuration)
	}
	earliestTime := c.pacer.proposalTime + max(minIdleInterval, c.config.MinRoundDuration)
	return (earliestTime + idleHeartbeat - 1).Truncate(idleHeartbeat) - c.pacer.proposalTime
}

func (c *Core) hasUndeliveredPayload() bool { return c.undeliveredBytes != [record.OwnerCount]int{} }

// findAwaitedLeaders reports whether more blocks of round, which has a quorum, are worth a wait, and
// which leaders the wait is charged to.
func (c *Core) findAwaitedLeaders(round uint64) (leaders seatSet, shouldWait bool) {
	avoided, deferred := c.getAvoidedAuthors(round), c.getDeferredAuthors()
	usable := c.dag.getLinkableAuthors(round) &^ avoided
	present, expected := usable&^deferred, c.getTimelyAuthors(round)&^avoided&^deferred&^usable
	if expected == 0 || round == 0 {
		return 0, false
	}
	leaders = c.rule.getLeaders(round) & expected
	for leader := range c.rule.getLeaders(round - 1).all() {
		// The next own block should confirm this leader, if the expected blocks can make that possible.
		if block := c.dag.getFirst(round-1, leader); block != nil {
			if supporters := block.supporters & present; !supporters.isQuorum() && (supporters | expected).isQuorum() {
				leaders.add(leader)
			}
		}
	}
	// A deferred author replaces a demoted peer at once, but not a leader, which would then be demoted for mere jitter.
	lacksQuorum := !usable.isQuorum() || !present.isQuorum() && leaders != 0
	for leader := range leaders.all() {
		if c.pacer.stallTimeout == 0 && !c.pacer.hasWaitBudget(c.now.Monotonic, leader) {
			leaders.remove(leader)
		}
	}
	return leaders, leaders != 0 || lacksQuorum
}

// getTimelyAuthors returns the peers whose missing block of round can be expected soon.
func (c *Core) getTimelyAuthors(round uint64) (timely seatSet) {
	if c.pacer.stallTimeout > 0 {
		return allSeats &^ newSeatSet(c.config.Owner)
	}
	for seat := range c.connected.all() {
		if c.dag.newestRounds[seat]+1 == round {
			timely.add(seat)
		}
	}
	return timely
}
