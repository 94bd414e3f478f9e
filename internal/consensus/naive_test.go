package consensus

import (
	"bytes"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// naiveLog is the commit rule as docs/consensus.md states it, on a complete DAG, with no tallies and
// no code of the core. It counts the shapes that it meets.
type naiveLog struct {
	builder     *dagBuilder
	blocks      map[record.BlockReference]*Block
	rounds      map[uint64][]*Block
	shapeCounts map[string]int
	demotions   [7]naiveDemotion
	// emittedRound is the last round whose decisions are final.
	emittedRound int
}

type naiveDecision struct {
	// kind is empty for an undecided leader.
	kind      string
	committed *Block
}

func newNaiveLog(b *dagBuilder, shapeCounts map[string]int) *naiveLog {
	n := &naiveLog{builder: b, blocks: map[record.BlockReference]*Block{}, rounds: map[uint64][]*Block{}, shapeCounts: shapeCounts, emittedRound: 1}
	for _, block := range b.blocks {
		n.blocks[block.Reference] = block
		n.rounds[block.Reference.Round] = append(n.rounds[block.Reference.Round], block)
	}
	return n
}

func hasFiveAuthors(blocks []*Block, isCounted func(*Block) bool) bool {
	return countAuthors(blocks, isCounted) >= 5
}

func countAuthors(blocks []*Block, isCounted func(*Block) bool) int {
	authors := map[record.Owner]bool{}
	for _, block := range blocks {
		if isCounted(block) {
			authors[block.Reference.Author] = true
		}
	}
	return len(authors)
}

func isParent(parent, child *Block) bool {
	return slices.Contains(child.Header.Parents, parent.Reference)
}

func (n *naiveLog) isConfirmation(voter, leader *Block) bool {
	return voter.Reference.Round == leader.Reference.Round+2 && hasFiveAuthors(n.rounds[leader.Reference.Round+1], func(supporter *Block) bool {
		return slices.Contains(voter.Header.Parents, supporter.Reference) && slices.Contains(supporter.Header.Parents, leader.Reference)
	})
}

// addHistory adds block and its ancestors to history, without passing through an excluded one.
func (n *naiveLog) addHistory(history map[*Block]bool, block *Block, isExcluded func(*Block) bool) {
	if !history[block] && !isExcluded(block) {
		history[block] = true
		for _, parent := range block.Header.Parents {
			n.addHistory(history, n.blocks[parent], isExcluded)
		}
	}
}

func (n *naiveLog) listTwins(round uint64, author record.Owner) []*Block {
	return slices.DeleteFunc(slices.Clone(n.rounds[round]), func(block *Block) bool { return block.Reference.Author != author })
}

// decideLeader takes the decisions of the leaders from three rounds later, in order.
func (n *naiveLog) decideLeader(round uint64, author record.Owner, later []naiveDecision) naiveDecision {
	candidates := n.listTwins(round, author)
	for _, leader := range candidates {
		if hasFiveAuthors(n.rounds[round+2], func(voter *Block) bool { return n.isConfirmation(voter, leader) }) {
			return naiveDecision{"direct commit", leader}
		}
		if countAuthors(n.rounds[round+1], func(voter *Block) bool { return isParent(leader, voter) }) == 7 {
			return naiveDecision{"unanimous commit", leader}
		}
	}
	supportsNone := func(voter *Block) bool {
		return !slices.ContainsFunc(candidates, func(leader *Block) bool { return isParent(leader, voter) })
	}
	if hasFiveAuthors(n.rounds[round+1], supportsNone) && hasFiveAuthors(n.rounds[round+2], func(rejecter *Block) bool {
		return countAuthors(n.rounds[round+1], func(voter *Block) bool { return isParent(voter, rejecter) && supportsNone(voter) }) >= 3
	}) {
		return naiveDecision{kind: "direct skip"}
	}
	index := slices.IndexFunc(later, func(anchor naiveDecision) bool { return anchor.kind == "" || anchor.committed != nil })
	if index < 0 {
		return naiveDecision{}
	}
	anchor := later[index]
	if anchor.kind == "" {
		n.shapeCounts["undecided anchor"]++
		return naiveDecision{}
	}
	n.countShape("skipped anchor", index > 0)
	n.countShape("indirect anchor", anchor.kind == "indirect commit")
	history := map[*Block]bool{}
	n.addHistory(history, anchor.committed, func(*Block) bool { return false })
	for _, leader := range candidates {
		if slices.ContainsFunc(n.rounds[round+2], func(voter *Block) bool { return history[voter] && n.isConfirmation(voter, leader) }) {
			return naiveDecision{"indirect commit", leader}
		}
	}
	for _, leader := range candidates {
		if countAuthors(n.rounds[round+1], func(voter *Block) bool { return history[voter] && !isParent(leader, voter) }) < 3 {
			return naiveDecision{"unopposed commit", leader}
		}
	}
	return naiveDecision{kind: "indirect skip"}
}

func (n *naiveLog) countShape(shape string, occurs bool) {
	if occurs {
		n.shapeCounts[shape]++
	}
}

// naiveDemotion is the last round and the length of a seat's latest demotion.
type naiveDemotion struct{ lastRound, roundCount int }

// listLeaders returns the leaders of round in the order of rank.
func (n *naiveLog) listLeaders(round int) (leaders []record.Owner) {
	for rank := range int(n.builder.consortium.Manifest.LeadersPerRound) {
		if seat := (round + 3*rank) % 7; round > n.demotions[seat].lastRound {
			leaders = append(leaders, record.Owner(seat))
		}
	}
	if first := record.Owner(round % 7); !slices.Contains(leaders, first) && (len(leaders) < 3 || round > n.emittedRound+12) {
		leaders = slices.Insert(leaders, 0, first)
	}
	return leaders
}

// decideRounds decides every round from the highest down to firstRound. The result is indexed by round.
func (n *naiveLog) decideRounds(firstRound int) [][]naiveDecision {
	decisions := make([][]naiveDecision, max(len(n.rounds), firstRound)+4)
	for round := max(len(n.rounds), firstRound); round >= firstRound; round-- {
		for _, leader := range n.listLeaders(round) {
			decisions[round] = append(decisions[round], n.decideLeader(uint64(round), leader, slices.Concat(decisions[round+3:]...)))
		}
	}
	return decisions
}

// demoteSeats reports whether the results of round, whose committed blocks are committed, demote a seat.
func (n *naiveLog) demoteSeats(round int, results []naiveDecision, committed []*Block) bool {
	demoted := map[record.Owner]bool{}
	for rank, seat := range n.listLeaders(round) {
		if results[rank].committed == nil && round > n.demotions[seat].lastRound {
			demoted[seat] = true
		}
	}
	if len(committed) > 0 && round >= 5 {
		for _, seat := range n.listLeaders(round - 3) {
			failures := slices.DeleteFunc(slices.Clone(committed[0].Header.Parents), func(parent record.BlockReference) bool {
				return int(parent.Round) != round-1 ||
					slices.ContainsFunc(n.listTwins(uint64(round-3), seat), func(leader *Block) bool { return n.isConfirmation(n.blocks[parent], leader) })
			})
			if len(failures) >= 3 && round-3 > n.demotions[seat].lastRound {
				demoted[seat] = true
				n.shapeCounts["late leader"]++
			}
		}
	}
	for seat := range demoted {
		previous := n.demotions[seat]
		n.countShape("repeated demotion", previous.roundCount > 0)
		roundCount := min(max(2*previous.roundCount>>((round-previous.lastRound)/64), 64), 2048)
		n.demotions[seat] = naiveDemotion{round + roundCount, roundCount}
	}
	return len(demoted) > 0
}

// listCommits returns the commits in the form of formatCommits.
func (n *naiveLog) listCommits() []string {
	decisions := n.decideRounds(2)
	var commits []*Commit
	var delivered []*Block
	var gcRound uint64
	for round := uint64(2); ; round++ {
		results := decisions[round]
		if slices.ContainsFunc(results, func(result naiveDecision) bool { return result.kind == "" }) {
			return formatCommits(n.builder, commits)
		}
		var leaders []*Block
		for _, result := range results {
			n.shapeCounts[result.kind]++
			if result.committed != nil {
				leaders = append(leaders, result.committed)
				n.countShape("committed leader with a twin", len(n.listTwins(round, result.committed.Reference.Author)) > 1)
			}
		}
		isDemoting := n.builder.consortium.Manifest.LeadersPerRound > 1 && n.demoteSeats(int(round), results, leaders)
		anchors := n.listLeaders(int(round) + 12)
		n.emittedRound++
		hasLostAnchor := !slices.Equal(anchors, n.listLeaders(int(round)+12))
		if n.countShape("lost anchor", hasLostAnchor); isDemoting || hasLostAnchor {
			decisions = n.decideRounds(int(round) + 1)
		}
		if len(leaders) > 0 {
			commit := &Commit{Leader: leaders[0].Reference, Blocks: n.linearize(leaders, delivered, gcRound)}
			commits, delivered, gcRound = append(commits, commit), append(delivered, commit.Blocks...), max(round, testGCDepthRounds)-testGCDepthRounds
		}
	}
}

func (n *naiveLog) linearize(leaders, delivered []*Block, gcRound uint64) []*Block {
	history := map[*Block]bool{}
	for _, leader := range leaders {
		n.addHistory(history, leader, func(block *Block) bool {
			isDelivered := slices.ContainsFunc(n.listTwins(block.Reference.Round, block.Reference.Author), func(twin *Block) bool { return slices.Contains(delivered, twin) })
			n.countShape("twin of a delivered block", isDelivered && !slices.Contains(delivered, block))
			n.countShape("collected block", !isDelivered && block.Reference.Round <= gcRound)
			return isDelivered || block.Reference.Round <= gcRound
		})
	}
	var blocks []*Block
	for round := gcRound + 1; round <= leaders[0].Reference.Round; round++ {
		for offset := range uint64(7) {
			twins := slices.DeleteFunc(n.listTwins(round, record.Owner((round+offset)%7)), func(block *Block) bool { return !history[block] })
			if len(twins) > 0 {
				n.countShape("twin in one commit", len(twins) > 1)
				n.countShape("late block", len(delivered) > 0 && round+2 < delivered[len(delivered)-1].Reference.Round)
				blocks = append(blocks, slices.MinFunc(twins, func(first, second *Block) int {
					return bytes.Compare(first.Reference.Digest[:], second.Reference.Digest[:])
				}))
			}
		}
	}
	return blocks
}
