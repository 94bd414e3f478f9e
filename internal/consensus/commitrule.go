package consensus

import (
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// This file decides each leader of round r from the blocks of rounds r+1 and r+2. testdata/commitrule.pml is its model.
//
// A block of round r+1 supports the leader block that it lists. One of round r+2 confirms a leader block that five of
// its parents support, and rejects a leader that three of its parents do not support. The decisions agree because:
//
//   - Five confirmers put a confirmation into every anchor's history, and no twin can have one.
//   - With seven supporters, at most the two faulty authors have another block of round r+1, so nothing confirms a twin
//     or rejects the leader, and every anchor commits the block.
//   - Five non-supporters rule out a confirmation, and five rejecters put three non-supporters into every anchor's history.

const (
	// firstLeaderRound is the first round whose blocks have parents, and so define a log clock.
	firstLeaderRound = 2
	// confirmationRounds separate a leader block from the blocks that confirm it.
	confirmationRounds = 2
	// waveRounds is the distance from a leader to its first possible anchor.
	waveRounds = confirmationRounds + 1
)

// decision is the result for one leader in one round. Once decided, only a change of the schedule clears it.
type decision struct {
	leader   record.Owner
	decided  bool
	indirect bool
	// isUnanimous marks a direct commit that did not wait for confirmations.
	isUnanimous bool
	// committed is nil for a skipped leader.
	committed *vertex
}

// commitRule decides the leaders of a DAG. Votes are tallied as blocks arrive, so the direct rule
// costs a few bit counts.
type commitRule struct {
	dag         *dag
	leaderCount int
	// demotions points into the core's Position.
	demotions *demotions
	// decidedRound is the highest round up to which every leader is decided and emitted.
	decidedRound uint64
}

// tallyVotes counts a block that has just entered the DAG, for every candidate above the base round.
func (r *commitRule) tallyVotes(voter *vertex) {
	round, author := voter.reference.Round, voter.reference.Author
	if round <= r.dag.baseRound+2 {
		return
	}
	for leader := range r.getCandidates(round - 1).all() {
		if supported := findPreviousRoundParent(&voter.Header, leader); supported != nil {
			r.dag.findVertex(*supported).supporters.add(author)
		} else {
			r.dag.getRound(round - 1).nonSupporters[leader].add(author)
		}
	}
	parents := r.dag.appendPreviousRoundParents(make([]*vertex, 0, record.OwnerCount), voter)
	for leader := range r.getCandidates(round - 2).all() {
		if confirmed := r.findConfirmed(parents, leader); confirmed != nil {
			confirmed.confirmers.add(author)
			voter.confirmedAuthors.add(leader)
		} else if findOpponents(parents, leader, nil).hasHonestSeat() {
			r.dag.getRound(round - 2).rejecters[leader].add(author)
		}
	}
}

// findOpponents returns the authors of the voters that support no block of leader, or, unless candidate is nil, another than that.
func findOpponents(voters []*vertex, leader record.Owner, candidate *vertex) (opponents seatSet) {
	for _, voter := range voters {
		if supported := findPreviousRoundParent(&voter.Header, leader); supported == nil || candidate != nil && *supported != candidate.reference {
			opponents.add(voter.reference.Author)
		}
	}
	return opponents
}

// findConfirmed returns the block of leader that a quorum of a voter's previous-round parents support, or nil.
func (r *commitRule) findConfirmed(parents []*vertex, leader record.Owner) *vertex {
	var candidates [record.OwnerCount]record.Digest
	var supporters [record.OwnerCount]seatSet
	candidateCount := 0
	for _, parent := range parents {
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
			return r.dag.findVertex(*supported)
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
			result.leader = leader
		}
	}
}

func decideDirectly(state *dagRound, leader record.Owner) decision {
	for _, candidate := range state.vertices[leader] {
		if isConfirmed := candidate.confirmers.isQuorum(); isConfirmed || candidate.supporters == allSeats {
			return decision{decided: true, isUnanimous: !isConfirmed, committed: candidate}
		}
	}
	return decision{decided: state.nonSupporters[leader].isQuorum() && state.rejecters[leader].isQuorum()}
}

func (r *commitRule) decideIndirectly(round uint64, leader record.Owner) decision {
	anchor := r.findAnchor(round)
	if anchor == nil {
		return decision{}
	}
	return r.decideByAnchor(round, leader, anchor)
}

func (r *commitRule) decideByAnchor(round uint64, leader record.Owner, anchor *vertex) decision {
	history := r.dag.listHistory([]*vertex{anchor}, func(parent *vertex) bool { return parent.reference.Round > round })
	for _, voter := range history {
		if voter.reference.Round == round+confirmationRounds && voter.confirmedAuthors.contains(leader) {
			return decision{decided: true, indirect: true, committed: r.findConfirmed(r.dag.appendPreviousRoundParents(nil, voter), leader)}
		}
	}
	// Some seat may have seen all seven support a block. At most one twin passes, since the history has five authors of round+1.
	voters := slices.DeleteFunc(history, func(voter *vertex) bool { return voter.reference.Round != round+1 })
	for _, candidate := range r.dag.getRound(round).vertices[leader] {
		if !findOpponents(voters, leader, candidate).hasHonestSeat() {
			return decision{decided: true, indirect: true, committed: candidate}
		}
	}
	return decision{decided: true, indirect: true}
}

// findAnchor returns the first leader block, waveRounds or more above round, that is not skipped. It
// returns nil if that leader is undecided.
func (r *commitRule) findAnchor(round uint64) *vertex {
	for anchorRound := round + waveRounds; anchorRound <= r.dag.getHighestRound(); anchorRound++ {
		leaders := r.getLeaders(anchorRound)
		for rank := range r.leaderCount {
			leader := getLeader(anchorRound, rank)
			if result := r.dag.getRound(anchorRound).decisions[leader]; leaders.contains(leader) && (!result.decided || result.committed != nil) {
				return result.committed
			}
		}
	}
	return nil
}

// clearDecisions forgets the decisions up to lastRound that are not emitted, since their anchors may no longer be leaders.
func (r *commitRule) clearDecisions(lastRound uint64) {
	for round := r.decidedRound + 1; round <= lastRound; round++ {
		clear(r.dag.getRound(round).decisions[:])
	}
}

// emitRound advances decidedRound if all leaders of the next round are decided, and returns their
// decisions in the order of rank. Otherwise it returns nil.
func (r *commitRule) emitRound() []decision {
	round := r.decidedRound + 1
	state, leaders := r.dag.getRound(round), r.getLeaders(round)
	if state == nil {
		return nil
	}
	for leader := range leaders.all() {
		if !state.decisions[leader].decided {
			return nil
		}
	}
	decisions := make([]decision, 0, r.leaderCount)
	for rank := range r.leaderCount {
		if leader := getLeader(round, rank); leaders.contains(leader) {
			decisions = append(decisions, state.decisions[leader])
		}
	}
	r.decidedRound = round
	return decisions
}
