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
}

type naiveDecision struct {
	// kind is empty for an undecided leader.
	kind      string
	committed *Block
}

func newNaiveLog(b *dagBuilder, shapeCounts map[string]int) *naiveLog {
	n := &naiveLog{builder: b, blocks: map[record.BlockReference]*Block{}, rounds: map[uint64][]*Block{}, shapeCounts: shapeCounts}
	for _, block := range b.blocks {
		n.blocks[block.Reference] = block
		n.rounds[block.Reference.Round] = append(n.rounds[block.Reference.Round], block)
	}
	return n
}

func hasFiveAuthors(blocks []*Block, isCounted func(*Block) bool) bool {
	authors := map[record.Owner]bool{}
	for _, block := range blocks {
		if isCounted(block) {
			authors[block.Reference.Author] = true
		}
	}
	return len(authors) >= 5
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
	}
	if hasFiveAuthors(n.rounds[round+1], func(voter *Block) bool {
		return !slices.ContainsFunc(candidates, func(leader *Block) bool { return slices.Contains(voter.Header.Parents, leader.Reference) })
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
	return naiveDecision{kind: "indirect skip"}
}

func (n *naiveLog) countShape(shape string, occurs bool) {
	if occurs {
		n.shapeCounts[shape]++
	}
}

// listCommits returns the commits in the form of formatCommits.
func (n *naiveLog) listCommits() []string {
	leaderCount, highestRound := uint64(n.builder.consortium.Manifest.LeadersPerRound), uint64(len(n.rounds))
	decisions := make([]naiveDecision, (highestRound+4)*leaderCount)
	for round := highestRound; round >= 2; round-- {
		for rank := range leaderCount {
			decisions[round*leaderCount+rank] = n.decideLeader(round, record.Owner((round+3*rank)%7), decisions[(round+3)*leaderCount:])
		}
	}
	var commits []*Commit
	var delivered []*Block
	var gcRound uint64
	for round := uint64(2); ; round++ {
		results := decisions[round*leaderCount:][:leaderCount]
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
