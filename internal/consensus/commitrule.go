package consensus

import (
	"slices"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// firstLeaderRound is the first round whose blocks have parents, and so define a log clock.
	firstLeaderRound = 2
	// waveRounds is the distance from a leader to its first possible anchor.
	waveRounds = 3
	// leaderStride separates the leaders of one round, so that two adjacent seats never lead it alone.
	leaderStride = 3
)

// decision is the result for one leader in one round. Once decided it never changes.
type decision struct {
	decided  bool
	indirect bool
	// committed is nil for a skipped leader.
	committed *vertex
}

// commitRule decides the leaders of a DAG. Votes are tallied as blocks arrive, so the direct rule
// costs a few bit counts.
type commitRule struct {
	dag         *dag
	leaderCount int
	// decidedRound is the highest round up to which every leader is decided and emitted.
	decidedRound uint64
}

// getLeader returns the leader of round with rank, from 0 to leaderCount-1.
func getLeader(round uint64, rank int) record.Owner {
	return record.Owner((round + uint64(rank)*leaderStride) % record.OwnerCount)
}

// IsLeader reports whether author is one of the leaders of round.
func IsLeader(m *manifest.Manifest, round uint64, author record.Owner) bool {
	rule := commitRule{leaderCount: int(m.LeadersPerRound), decidedRound: firstLeaderRound - 1}
	return rule.getLeaders(round).contains(author)
}

// getLeaders returns the leaders of round, or none if it is already emitted.
func (r *commitRule) getLeaders(round uint64) (leaders seatSet) {
	for rank := 0; rank < r.leaderCount && round > r.decidedRound; rank++ {
		leaders.add(getLeader(round, rank))
	}
	return leaders
}

// tallyVotes counts a block that has just entered the DAG.
func (r *commitRule) tallyVotes(voter *vertex) {
	round, author := voter.reference.Round, voter.reference.Author
	for leader := range r.getLeaders(round - 1).all() {
		if supported := findPreviousRoundParent(&voter.Header, leader); supported != nil {
			r.dag.vertices[*supported].supporters.add(author)
		} else {
			r.dag.getRound(round - 1).nonSupporters[leader].add(author)
		}
	}
	for leader := range r.getLeaders(max(round, 2) - 2).all() {
		if confirmed := r.findConfirmed(voter, leader); confirmed != nil {
			confirmed.confirmers.add(author)
		}
	}
}

// findConfirmed returns the block of leader, two rounds below voter, that a quorum of voter's parents
// support, or nil.
func (r *commitRule) findConfirmed(voter *vertex, leader record.Owner) *vertex {
	var candidates [record.OwnerCount]record.Digest
	var supporters [record.OwnerCount]seatSet
	candidateCount := 0
	for _, parent := range r.dag.appendPreviousRoundParents(make([]*vertex, 0, record.OwnerCount), voter) {
		supported := findPreviousRoundParent(&parent.Header, leader)
		if supported == nil {
			continue
		}
		index := slices.Index(candidates[:candidateCount], supported.Digest)
		if index < 0 {
			index, candidates[candidateCount] = candidateCount, supported.Digest
			candidateCount++
		}
		if supporters[index].add(parent.reference.Author); supporters[index].isQuorum() {
			return r.dag.vertices[*supported]
		}
	}
	return nil
}

// decideLeaders decides what it can, from high rounds down, since a round depends only on higher ones.
func (r *commitRule) decideLeaders() {
	for round := r.dag.getHighestRound(); round > r.decidedRound; round-- {
		state := r.dag.getRound(round)
		for leader := range r.getLeaders(round).all() {
			result := &state.decisions[leader]
			if !result.decided {
				*result = decideDirectly(state, leader)
			}
			if !result.decided {
				*result = r.decideIndirectly(round, leader)
			}
		}
	}
}

func decideDirectly(state *dagRound, leader record.Owner) decision {
	for _, candidate := range state.vertices[leader] {
		if candidate.confirmers.isQuorum() {
			return decision{decided: true, committed: candidate}
		}
	}
	return decision{decided: state.nonSupporters[leader].isQuorum()}
}

func (r *commitRule) decideIndirectly(round uint64, leader record.Owner) decision {
	anchor := r.findAnchor(round)
	if anchor == nil {
		return decision{}
	}
	confirmRound := round + waveRounds - 1
	history := r.dag.listHistory([]*vertex{anchor}, func(parent *vertex) bool { return parent.reference.Round >= confirmRound })
	for _, voter := range history {
		if voter.reference.Round != confirmRound {
			continue
		}
		if confirmed := r.findConfirmed(voter, leader); confirmed != nil {
			return decision{decided: true, indirect: true, committed: confirmed}
		}
	}
	return decision{decided: true, indirect: true}
}

// findAnchor returns the first leader block, waveRounds or more above round, that is not skipped. It
// returns nil if that leader is undecided.
func (r *commitRule) findAnchor(round uint64) *vertex {
	for anchorRound := round + waveRounds; anchorRound <= r.dag.getHighestRound(); anchorRound++ {
		for rank := range r.leaderCount {
			result := r.dag.getRound(anchorRound).decisions[getLeader(anchorRound, rank)]
			if !result.decided || result.committed != nil {
				return result.committed
			}
		}
	}
	return nil
}

// emitRound advances decidedRound if all leaders of the next round are decided, and returns their
// decisions in the order of rank. Otherwise it returns nil.
func (r *commitRule) emitRound() []decision {
	round := r.decidedRound + 1
	state := r.dag.getRound(round)
	if state == nil {
		return nil
	}
	for leader := range r.getLeaders(round).all() {
		if !state.decisions[leader].decided {
			return nil
		}
	}
	decisions := make([]decision, r.leaderCount)
	for rank := range decisions {
		decisions[rank] = state.decisions[getLeader(round, rank)]
	}
	r.decidedRound = round
	return decisions
}
