package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

func TestEveryTimelyBlockCommitsWithItsOwnRound(t *testing.T) {
	b := newBuilder(newConsortium(record.OwnerCount))
	d := newDriver(t, b.consortium, 0)
	for _, block := range b.addRounds(1, 10, "abcdefg") {
		d.Replay(block)
	}
	d.advance(0)
	require.Equal(t, []string{"c9: c9 d9 e9 f9 g9 a9 b9"}, formatCommits(b, d.commits[len(d.commits)-1:]))
	require.Zero(t, d.GetStats().Demotions)
}

func TestLeaderThatLeavesRoundsUndecidedIsDemotedForEverLonger(t *testing.T) {
	b := newBuilder(newConsortium(record.OwnerCount))
	d := newDriver(t, b.consortium, 0)
	b.addRounds(1, 1, "abcdefg")
	// extendLog returns how many of the added rounds did not commit the round two below.
	extendLog := func(roundCount int, isLate bool) (delayedCount int) {
		for range roundCount {
			round := b.blocks[len(b.blocks)-1].Reference.Round + 1
			for author := range record.Owner(record.OwnerCount) {
				parents := "abcdefg"
				if isLate && author < 3 && GetFirstLeader(round-1) != 6 {
					parents = "abcdef" // Four supporters are too few for a commit of g, and too many for a skip.
				}
				b.addBlock(round, author, b.listReferences(round-1, parents), nil)
			}
			for _, block := range b.blocks[len(b.blocks)-2*record.OwnerCount:] {
				d.Replay(block)
			}
			if d.advance(0); d.position.Leader.Round+2 < round {
				delayedCount++
			}
		}
		return delayedCount
	}
	require.Less(t, extendLog(400, true), 20)
	require.Equal(t, demotions{6: {d.position.demotions[6].lastRound, 4 * minDemotionRounds}}, d.position.demotions)

	require.Zero(t, extendLog(100+3*halvingRounds, false))
	require.Equal(t, allSeats, d.rule.getLeaders(d.rule.decidedRound+1))
	require.Positive(t, extendLog(10, true))
	require.EqualValues(t, minDemotionRounds, d.position.demotions[6].durationRounds)
}

func TestDemotedSeatLeadsOnlyWhileTheLogDoesNotAdvance(t *testing.T) {
	rule := commitRule{leaderCount: record.OwnerCount, decidedRound: 7, demotions: &demotions{5: {64, 64}, 6: {64, 64}}}
	timely := allSeats &^ (newSeatSet(5) | newSeatSet(6))
	require.Equal(t, timely, rule.getLeaders(12))
	require.Equal(t, timely, rule.getLeaders(19))
	require.Equal(t, timely|newSeatSet(6), rule.getLeaders(20))

	rule.demotions[2], rule.demotions[3] = demotion{64, 64}, demotion{64, 64}
	require.Equal(t, newSeatSet(0)|newSeatSet(1)|newSeatSet(4), rule.getLeaders(12))
	rule.demotions[4] = demotion{64, 64}
	require.Equal(t, newSeatSet(0)|newSeatSet(1)|newSeatSet(5), rule.getLeaders(12), "the other two may be faulty")
}

// Seat a has rank 0 in round 14. It may anchor round 11 until round 2 is emitted.
func TestLostAnchorDiscardsTheDecisionsBelowIt(t *testing.T) {
	b := newBuilder(newConsortium(record.OwnerCount))
	d := newDriver(t, b.consortium, 1)
	d.position.demotions[0] = demotion{64, 64}
	for _, block := range b.addRounds(1, 16, "abcdefg") {
		d.Replay(block)
	}
	d.dag.getRound(11).decisions[GetFirstLeader(11)] = decision{decided: true, indirect: true}
	d.advance(0)
	require.EqualValues(t, 15, d.position.Leader.Round)
	require.Zero(t, d.GetStats().IndirectSkips)
}

func TestInstalledPositionDiscardsDecisionsOfTheEarlierSchedule(t *testing.T) {
	b := newBuilder(newConsortium(record.OwnerCount))
	donor, d := newDriver(t, b.consortium, 1), newDriver(t, b.consortium, 0)
	replayBlocks := func(target *driver) {
		for _, block := range b.blocks {
			target.Replay(block)
		}
		target.advance(0)
	}
	b.addRounds(1, 10, "abcdef")
	replayBlocks(d)
	d.dag.getRound(10).decisions[GetFirstLeader(10)] = decision{decided: true, indirect: true}
	b.addRounds(11, 11, "abcdef")
	replayBlocks(donor)
	require.NoError(t, d.InstallPosition(donor.position.encode()))

	b.addRounds(12, 12, "abcdef")
	replayBlocks(donor)
	replayBlocks(d)
	require.EqualValues(t, 10, d.position.Leader.Round)
	require.Equal(t, donor.position.encode(), d.position.encode())
}

func TestPositionWithoutDemotionsHasTheFirstVersion(t *testing.T) {
	for version, position := range map[uint8]Position{positionVersion: {Index: 1}, demotionsPositionVersion: {Index: 1, demotions: demotions{3: {70, 64}}}} {
		encoding := position.encode()
		require.Equal(t, version, encoding[0])
		decoded, err := DecodePosition(encoding)
		require.NoError(t, err)
		require.Equal(t, position.demotions, decoded.demotions)
	}
}
