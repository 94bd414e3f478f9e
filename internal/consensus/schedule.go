package consensus

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// This file chooses the leaders. A leader's block commits a round sooner than any other, but one that
// is late leaves its round undecided for three more. So a late seat is demoted: for a while it leads
// no round (journal/leaders-per-round.md). Progress needs three consecutive rounds whose first leaders are honest, so
// the seat of rank 0 still leads where the log is not advancing, or where all other leaders may be faulty.
//
// The schedule follows from the emitted rounds alone, and each change voids the decisions that rest on it. So all
// seats decide the next round to emit under one schedule, for which the commit rule is safe as for a fixed one.

const (
	// leaderStride separates the leaders of one round, so that two adjacent seats never lead it alone.
	leaderStride = 3

	// A demotion lasts twice as long as the previous one, halved for every halvingRounds between them.
	minDemotionRounds = 64
	maxDemotionRounds = 2048
	halvingRounds     = 64

	// More than rotationRounds above the last emitted round, no demotion affects rank 0.
	rotationRounds = 12
)

// getLeader returns the seat that has rank in round.
func getLeader(round uint64, rank int) record.Owner {
	return record.Owner((round + uint64(rank)*leaderStride) % record.OwnerCount)
}

// GetFirstLeader returns the seat of rank 0 in round.
func GetFirstLeader(round uint64) record.Owner { return getLeader(round, 0) }

// demotion is a seat's latest demotion. The zero value is none.
type demotion struct {
	lastRound, durationRounds uint64
}

// demotions is indexed by seat.
type demotions [record.OwnerCount]demotion

func (d *demotions) code(c *codec.Codec) {
	for seat := range d {
		c.SafeInteger("last demoted round", &d[seat].lastRound)
		c.SafeInteger("demotion duration", &d[seat].durationRounds)
	}
}

// getDemoted returns the seats whose demotion lasts until round or longer.
func (d *demotions) getDemoted(round uint64) (demoted seatSet) {
	for seat := range allSeats.all() {
		if round <= d[seat].lastRound {
			demoted.add(seat)
		}
	}
	return demoted
}

// getCandidates returns the seats that lead round unless they are demoted.
func (r *commitRule) getCandidates(round uint64) (candidates seatSet) {
	for rank := 0; rank < r.leaderCount && round >= firstLeaderRound; rank++ {
		candidates.add(getLeader(round, rank))
	}
	return candidates
}

// getLeaders returns the leaders of round, or none if it is already emitted.
func (r *commitRule) getLeaders(round uint64) seatSet {
	if round <= r.decidedRound {
		return 0
	}
	leaders := r.getCandidates(round) &^ r.demotions.getDemoted(round)
	if round > r.decidedRound+rotationRounds || !leaders.hasHonestSeat() {
		leaders.add(GetFirstLeader(round))
	}
	return leaders
}

// advanceRotation follows the emission of a round, and reports whether a round has lost its leader of rank 0 as an anchor.
func (r *commitRule) advanceRotation() bool {
	round := r.decidedRound + rotationRounds
	if round > r.dag.getHighestRound() || r.getLeaders(round).contains(GetFirstLeader(round)) {
		return false
	}
	r.clearDecisions(round)
	return true
}

// demoteLeaders follows the emission of a round. It demotes the skipped leaders of that round, and those of
// an earlier one that firstCommitted, unless it is nil, shows to have been late.
func (r *commitRule) demoteLeaders(skipped seatSet, firstCommitted *vertex) (demoted seatSet) {
	if r.leaderCount == 1 {
		return 0
	}
	round := r.decidedRound
	demoted = skipped &^ r.demotions.getDemoted(round)
	if firstCommitted != nil {
		demoted |= r.findLateLeaders(firstCommitted)
	}
	for seat := range demoted.all() {
		previous := r.demotions[seat]
		durationRounds := min(max(2*previous.durationRounds>>((round-previous.lastRound)/halvingRounds), minDemotionRounds), maxDemotionRounds)
		r.demotions[seat] = demotion{round + durationRounds, durationRounds}
	}
	if demoted != 0 {
		r.clearDecisions(r.dag.getHighestRound())
	}
	return demoted
}

// findLateLeaders returns the leaders, waveRounds below committed, that so many of its parents fail to
// confirm that one of those is honest.
func (r *commitRule) findLateLeaders(committed *vertex) (late seatSet) {
	round := max(committed.reference.Round, waveRounds) - waveRounds
	leaders := r.getCandidates(round) &^ r.demotions.getDemoted(round)
	var nonConfirmers [record.OwnerCount]seatSet
	for _, voter := range r.dag.appendPreviousRoundParents(make([]*vertex, 0, record.OwnerCount), committed) {
		for leader := range (leaders &^ voter.confirmedAuthors).all() {
			if nonConfirmers[leader].add(voter.reference.Author); nonConfirmers[leader].hasHonestSeat() {
				late.add(leader)
			}
		}
	}
	return late
}
