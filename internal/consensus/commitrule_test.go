package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// drawDAG builds the DAG of a drawing. Each line is a round, from round 2; round 1 is complete. A
// cell "ab<cdefg+a2" gives each of a and b a block whose parents are c to g of the previous round,
// and a2. A second cell for an author makes a twin, named with an apostrophe.
func drawDAG(b *dagBuilder, drawing string) {
	b.addRounds(1, 1, "abcdefg")
	for line := range strings.Lines(strings.TrimSpace(drawing)) {
		cells := strings.Fields(line)
		round, _ := strconv.ParseUint(strings.TrimSuffix(cells[0], ":"), 10, 64)
		for _, cell := range cells[1:] {
			authors, parents, _ := strings.Cut(cell, "<")
			names := strings.Split(parents, "+")
			for _, author := range parseAuthors(authors) {
				b.addBlock(round, author, b.listReferences(round-1, names[0], names[1:]...), nil)
			}
		}
	}
}

func formatCommits(b *dagBuilder, commits []*Commit) (lines []string) {
	for _, commit := range commits {
		line := b.getName(commit.Leader) + ":"
		for _, block := range commit.Blocks {
			line += " " + b.getName(block.Reference)
		}
		lines = append(lines, line)
	}
	return lines
}

// The leaders are c2, d3, e4, f5, g6, a7 and b8.
func TestDrawnDAGs(t *testing.T) {
	const firstCommit = "c2: b1 c1 d1 e1 f1 g1 a1 c2"
	for _, test := range []struct {
		name        string
		leaderCount uint8
		drawing     string
		expected    []string
	}{
		{"five confirmers commit", 1, `
			2: abcdefg<abcdefg
			3: abcde<abcde
			4: abcde<abcde`, []string{firstCommit}},
		{"seven supporters commit a round sooner", 1, `
			2: abcdefg<abcdefg
			3: abcdefg<abcde`, []string{firstCommit}},
		{"six supporters do not", 1, `
			2: abcdefg<abcdefg
			3: abcdef<abcde  f<abcdf`, nil},
		{"five non-supporters skip no leader that the next round does not reject", 1, `
			2: abcdefg<abcdefg
			3: abfg<abcde  cdefg<abefg
			4: abcdefg<abdfg
			5: abcdef<abcdef
			6: abcdef<abcdef
			7: abcdef<abcdef`, []string{firstCommit, "d3: e2 f2 g2 a2 b2 d3", "e4: d2 f3 g3 a3 b3 e4", "f5: f4 a4 b4 c4 d4 f5"}},
		{"four confirmers do not", 1, `
			2: abcdefg<abcdefg
			3: abcde<abcde  fg<abdfg
			4: abcd<abcde  efg<cdefg`, nil},
		{"twins confirm once", 1, `
			2: abcdefg<abcdefg
			3: abcde<abcde
			4: abcd<abcde  ab<abcde`, nil},
		{"a skipped leader is delivered as a late block", 1, `
			2: abcdefg<abcdefg
			3: abdef<abdef+c1  c<abcde
			4: abdef<abcdef
			5: abdef<abdef
			6: abdef<abdef`, []string{"d3: b1 c1 d1 e1 f1 g1 a1 d2 e2 f2 a2 b2 d3", "e4: c2 e3 f3 a3 b3 c3 e4"}},
		{"an undecided leader holds back later ones", 1, `
			2: abcdefg<abcdefg
			3: abcd<abcde  efg<abefg
			4: abcdef<abcdef  g<abcdg
			5: abcdef<abcdef
			6: abcdef<abcdef`, nil},
		{"one confirmer in the anchor's history commits", 1, `
			2: abcdefg<abcdefg
			3: abcde<abcde  fg<abefg
			4: a<abcde  bcdefg<bcefg
			5: abcdef<abcdf
			6: abcdef<abcdef
			7: abcdef<abcdef`, []string{firstCommit, "f5: d2 e2 f2 g2 a2 b2 d3 e3 f3 g3 a3 b3 c3 f4 a4 b4 c4 d4 f5"}},
		{"an anchor commits a block that only two authors oppose", 1, `
			2: abcdefg<abcdefg
			3: abcde<abcde  fg<abefg
			4: bcdefg<bcefg
			5: bcdefg<bcdfg
			6: bcdef<bcdef
			7: bcdef<bcdef`, []string{firstCommit, "f5: d2 e2 f2 g2 a2 b2 e3 f3 g3 b3 c3 f4 g4 b4 c4 d4 f5"}},
		{"a confirmer outside the anchor's history does not commit one that three oppose", 1, `
			2: abcdefg<abcdefg
			3: abcde<abcde  efg<abefg
			4: a<abcde  bcdefg<bcfg+e3'
			5: bcdefg<bcdfg
			6: bcdef<bcdef
			7: bcdef<bcdef`, []string{"f5: b1 c1 d1 e1 f1 g1 a1 c2 d2 e2 f2 g2 a2 b2 e3' f3 g3 b3 c3 f4 g4 b4 c4 d4 f5"}},
		{"the anchor is the first leader that is not skipped", 1, `
			2: abcdefg<abcdefg
			3: abcde<abcde  fg<abefg
			4: a<abcde  bcdg<bcefg
			5: abcdg<abcdg
			6: abcdg<abcdg
			7: abcdg<abcdg
			8: abcdg<abcdg`, []string{firstCommit, "g6: d2 e2 f2 g2 a2 b2 d3 e3 f3 g3 a3 b3 c3 g4 a4 b4 c4 d4 g5 a5 b5 c5 d5 g6"}},
		{"the supported twin is committed, and the other is never delivered", 1, `
			2: abcdefg<abcdefg  c<abcdefg
			3: abcef<abef+c2'  d<abcde
			4: abcde<abcdef
			5: abcde<abcde`, []string{"c2': b1 c1 d1 e1 f1 g1 a1 c2'", "d3: d2 e2 a2 b2 d3"}},
		{"two leaders of a round make one commit", 2, `
			2: abcdefg<abcdefg
			3: abcde<abcdf
			4: abcde<abcde`, []string{firstCommit + " f2"}},
		{"the second leader commits a round whose first is skipped", 2, `
			2: abdefg<abdefg
			3: abdef<abdef
			4: abdef<abdef`, []string{"f2: b1 d1 e1 f1 g1 a1 f2"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			b := newBuilder(newConsortium(test.leaderCount))
			drawDAG(b, test.drawing)
			d := newDriver(t, b.consortium, 0)
			for _, block := range b.blocks {
				require.NoError(t, validateHeader(0, &block.Header), b.getName(block.Reference))
				d.Replay(block)
				d.advance(0)
			}
			require.Equal(t, test.expected, formatCommits(b, d.commits))
		})
	}
}

// addRandomRound gives five to seven authors a block. Seats f and g are faulty, and often sign twins.
// Parents are sparse, and a random share of the blocks avoids the leaders, since dense random DAGs
// commit every leader directly.
func addRandomRound(b *dagBuilder, random *rand.Rand, round uint64) {
	avoidProbability := []float64{0, 0, 0, 0.3, 0.5, 1}[random.IntN(6)]
	earlier := slices.Clone(b.blocks)
	leaders := (&commitRule{leaderCount: min(int(b.consortium.Manifest.LeadersPerRound), 3)}).getCandidates(round - 1)
	for _, author := range random.Perm(record.OwnerCount)[:min(record.Quorum+random.IntN(6), record.OwnerCount)] {
		for isFirst := true; isFirst || author >= record.Quorum && random.IntN(3) == 0; isFirst = false {
			random.Shuffle(len(earlier), func(first, second int) { earlier[first], earlier[second] = earlier[second], earlier[first] })
			avoidsLeaders, targetCount := random.Float64() < avoidProbability, record.Quorum+random.IntN(3)
			var parents []record.BlockReference
			var linked seatSet
			link := func(maxCount int, isEligible func(record.BlockReference) bool) {
				for _, block := range earlier {
					if reference := block.Reference; len(parents) < maxCount && !linked.contains(reference.Author) && isEligible(reference) {
						linked.add(reference.Author)
						parents = append(parents, reference)
					}
				}
			}
			link(targetCount, func(parent record.BlockReference) bool {
				return parent.Round == round-1 && (!avoidsLeaders || !leaders.contains(parent.Author))
			})
			link(record.Quorum, func(parent record.BlockReference) bool { return parent.Round == round-1 })
			link(len(parents)+random.IntN(2), func(parent record.BlockReference) bool { return parent.Round < round-1 })
			b.addBlock(round, record.Owner(author), parents, nil)
		}
	}
}

// The core receives each DAG in a random order, deciding as it goes, and a second core starts from a
// position. The naive rule sees the whole DAG at once.
func TestCommitsMatchTheNaiveRuleOnRandomDAGs(t *testing.T) {
	shapeCounts := map[string]int{}
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := newBuilder(newConsortium([]uint8{1, 2, 3, 7, 7}[seed%5]))
		roundCount := uint64(50)
		if seed%7 == 0 {
			roundCount += 2 * minDemotionRounds
		}
		for round := range roundCount {
			addRandomRound(b, random, round+1)
		}
		expected := newNaiveLog(b, shapeCounts).listCommits()

		d := newDriver(t, b.consortium, 0)
		arrivalKeys := map[*Block]int{}
		for _, block := range b.blocks {
			arrivalKeys[block] = int(block.Reference.Round) + random.IntN(1+int(seed%8))
		}
		for _, block := range slices.SortedStableFunc(slices.Values(b.blocks), func(first, second *Block) int { return arrivalKeys[first] - arrivalKeys[second] }) {
			d.Replay(block)
			d.advance(0)
		}
		require.Equal(t, expected, formatCommits(b, d.commits), "seed %d", seed)
		for round := range roundCount {
			require.NoError(t, d.CheckDecisions(round+1), "seed %d", seed)
		}

		for index, commit := range d.commits {
			if commit.Position == nil {
				continue
			}
			shapeCounts["position"]++
			restarted := newDriver(t, b.consortium, 0, func(config *Config) { config.Position = commit.Position })
			for _, block := range slices.Backward(b.blocks) {
				restarted.Replay(block)
			}
			restarted.advance(0)
			require.True(t, slices.EqualFunc(d.commits[index+1:], restarted.commits, func(first, second *Commit) bool {
				return fmt.Sprint(*first) == fmt.Sprint(*second)
			}), "seed %d, restart after commit %d", seed, commit.Index)
		}
	}
	t.Log(shapeCounts)
	for _, shape := range []string{
		"direct commit", "direct skip", "indirect commit", "indirect skip", "skipped anchor", "indirect anchor", "undecided anchor",
		"committed leader with a twin", "twin in one commit", "twin of a delivered block", "late block", "collected block", "position",
		"late leader", "repeated demotion", "unanimous commit", "unopposed commit", "lost anchor",
	} {
		require.GreaterOrEqual(t, shapeCounts[shape], 10, shape)
	}
}
