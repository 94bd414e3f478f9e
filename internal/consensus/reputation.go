package consensus

import (
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// The constants were chosen in the simulator; see journal/flat-tail.md.
const (
	// penaltyRounds is how long an equivocator is not linked, and an erratic leader not supported.
	penaltyRounds = 2048

	// An indirect decision is a strike against its leader, which expires after strikeRounds.
	strikeRounds = 256
	maxStrikes   = 3
	// penaltyDelayRounds lets every honest seat see the last strike before the penalty starts.
	penaltyDelayRounds = 14

	// Other blocks' wait for an author's block adds missCost to its miss score for each half of a leader timeout
	// after the first. Each round with a proposal from that author subtracts 1. From minRelayScore we ask peers to relay it.
	missCost      = 32
	minRelayScore = 3 * missCost
	// The relay lasts relayRoundsPerCost times the cost of the last wait, so a long round trip is rarely paid again.
	relayRoundsPerCost             = 12
	minRelayRounds, maxRelayRounds = 416, 4096
)

// reputation tracks the authors that put delays on the critical path. It only chooses among valid
// parents and adds messages, so safety does not depend on it. Liveness does not either: an avoided
// block is linked when a quorum needs it, and a stalled log ignores all penalties.
type reputation struct {
	authors [record.OwnerCount]authorReputation
}

type authorReputation struct {
	equivocatorUntilRound uint64
	nextReportRound       uint64
	// strikesUntilRound is the round by which all strikes have expired.
	strikesUntilRound uint64
	// The author is an erratic leader from erraticFromRound, for penaltyRounds. 0 means never.
	erraticFromRound uint64
	missScore        int
}

// addEquivocation reports whether this equivocation should be passed to the application and the peers.
func (r *reputation) addEquivocation(author record.Owner, quorumRound uint64) (shouldReport bool) {
	state := &r.authors[author]
	state.equivocatorUntilRound = quorumRound + penaltyRounds
	if quorumRound < state.nextReportRound {
		return false
	}
	state.nextReportRound = quorumRound + penaltyRounds/2
	return true
}

func (r *reputation) isEquivocator(author record.Owner, round uint64) bool {
	return round < r.authors[author].equivocatorUntilRound
}

// addIndirectDecision records that leader's block in round reached some seats in time and not others,
// which held up the log for three rounds or more. If no honest seat supports such a leader, it is
// skipped directly instead. That works only if all start and stop together, so the penalty is a
// function of the decided rounds and not of local time.
func (r *reputation) addIndirectDecision(leader record.Owner, round uint64) {
	state := &r.authors[leader]
	switch {
	case round < state.erraticFromRound:
	case state.isErratic(round):
		// The penalty did not give a direct skip, so the other seats do not apply it.
		state.erraticFromRound, state.strikesUntilRound = 0, 0
	default:
		state.strikesUntilRound = max(state.strikesUntilRound, round) + strikeRounds
		if state.strikesUntilRound > round+(maxStrikes-1)*strikeRounds {
			state.erraticFromRound = round + penaltyDelayRounds
			state.strikesUntilRound += penaltyRounds
		}
	}
}

func (a *authorReputation) isErratic(round uint64) bool {
	return a.erraticFromRound != 0 && a.erraticFromRound <= round && round < a.erraticFromRound+penaltyRounds
}

// getErraticLeaders returns the authors whose leader blocks in round should get no support.
func (r *reputation) getErraticLeaders(round uint64) seatSet {
	return r.selectWorst(func(state *authorReputation) uint64 {
		if !state.isErratic(round) {
			return 0
		}
		return state.erraticFromRound
	})
}

// addWait counts no wait for a relayed author, so that jitter does not prolong a relay. After its end, one more starts it again.
func (r *reputation) addWait(author record.Owner, duration, leaderTimeout time.Duration, quorumRound uint64) {
	cost := int(2*missCost*duration/leaderTimeout) - missCost
	if cost <= 0 || r.getRelayAuthors(quorumRound).contains(author) {
		return
	}
	state := &r.authors[author]
	if state.missScore += cost; state.missScore >= minRelayScore {
		state.missScore = minRelayScore + min(max(relayRoundsPerCost*cost, minRelayRounds), maxRelayRounds)
	}
}

// addProposal takes the author's own copy of a block, also if a relayed one came first.
func (r *reputation) addProposal(author record.Owner) {
	r.authors[author].missScore = max(r.authors[author].missScore-1, 0)
}

// getRelayAuthors returns the authors whose blocks reach other seats but not this one, and that they link.
func (r *reputation) getRelayAuthors(round uint64) seatSet {
	return r.selectWorst(func(state *authorReputation) uint64 {
		if state.missScore < minRelayScore || round < state.equivocatorUntilRound {
			return 0
		}
		return uint64(state.missScore)
	})
}

// selectWorst returns up to record.MaxFaultyOwners authors with the highest positive scores.
func (r *reputation) selectWorst(getScore func(*authorReputation) uint64) (selected seatSet) {
	for range record.MaxFaultyOwners {
		var worst seatSet
		var worstScore uint64
		for author := range (allSeats &^ selected).all() {
			if score := getScore(&r.authors[author]); score > worstScore {
				worst, worstScore = newSeatSet(author), score
			}
		}
		if worst == 0 {
			break
		}
		selected |= worst
	}
	return selected
}
