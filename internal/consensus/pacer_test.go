package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// measureRound follows one round, and returns how long the seat took to make its next block.
func (d *driver) measureRound(b *dagBuilder, peers string) time.Duration {
	startTime := d.now
	d.follow(b, peers, true)
	return d.now - startTime
}

// advanceUntilProposal follows the core's deadlines until it makes a block of round, or for timeout.
func (d *driver) advanceUntilProposal(round uint64, timeout time.Duration) {
	for deadline := d.now + timeout; d.getNewestProposal().Reference.Round < round && d.now < deadline; {
		d.advance(min(d.last.Deadline, deadline) - d.now)
	}
}

func listRounds(blocks []*Block) (rounds []uint64) {
	for _, block := range blocks {
		rounds = append(rounds, block.Reference.Round)
	}
	return rounds
}

func TestRoundsFollowTheLoad(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	require.Equal(t, idleHeartbeat, d.measureRound(b, "bcdefg"))
	d.SetJobsOpen(true)
	require.Equal(t, jobsOpenHeartbeat, d.measureRound(b, "bcdefg"))
	d.SetJobsOpen(false)

	d.payloads = [][]byte{[]byte("payload")}
	d.NotifyPayload()
	require.Equal(t, DefaultMinRoundDuration, d.measureRound(b, "bcdefg"))
	carrier := d.getNewestProposal()
	for d.measureRound(b, "bcdefg") == DefaultMinRoundDuration {
		require.Less(t, len(d.proposed), 10)
	}
	require.True(t, slices.ContainsFunc(d.commits, func(commit *Commit) bool { return slices.Contains(commit.Blocks, carrier) }))
}

func TestIdleRoundsStartAtMultiplesOfTheHeartbeat(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	for range 12 {
		d.SetJobsOpen(true)
		d.follow(b, "bcdefg", true)
		d.follow(b, "bcdefg", true)
		d.follow(b, "bcdefg", true)
		d.SetJobsOpen(false)
		require.GreaterOrEqual(t, d.measureRound(b, "bcdefg"), minIdleInterval)
		require.Zero(t, d.now%idleHeartbeat)
		require.Equal(t, idleHeartbeat, d.measureRound(b, "bcdefg"))
	}
}

func TestUndecidedLeaderSelectsTheFasterHeartbeat(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.follow(b, "bcdefg", true)
	d.follow(b, "bcdefg", true)
	// Leader c2 gets four supporters, too few to commit it and too many to skip it.
	b.register(d.getNewestProposal())
	for _, author := range parseAuthors("bcd") {
		d.stream(b.addBlock(3, author, b.listReferences(2, "abcdefg"), nil))
	}
	for _, author := range parseAuthors("efg") {
		d.stream(b.addBlock(3, author, b.listReferences(2, "abdefg"), nil))
	}
	d.advanceUntilProposal(4, time.Minute)
	for len(d.commits) == 0 {
		if duration := d.measureRound(b, "bcdefg"); len(d.commits) == 0 {
			require.Equal(t, jobsOpenHeartbeat, duration)
		}
	}
	require.Equal(t, uint64(1), d.GetStats().IndirectSkips)
}

func TestIdleTimePaysForABurstOfRounds(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.config.BurstRounds = 3
	require.Equal(t, idleHeartbeat, d.measureRound(b, "bcdefg"))
	var durations []time.Duration
	for range 5 {
		d.NotifyPayload()
		durations = append(durations, d.measureRound(b, "bcdefg"))
	}
	require.Equal(t, []time.Duration{0, 0, 0, DefaultMinRoundDuration, DefaultMinRoundDuration}, durations)
}

func TestOnePeersBlockEndsTheHeartbeatWait(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.stream(b.addRounds(1, 1, "bcdefg")...)
	d.advance(10 * time.Millisecond)
	require.Len(t, d.proposed, 1)
	d.stream(b.addBlock(2, 1, b.listReferences(1, "bcdef"), nil))
	require.Len(t, d.proposed, 2)
}

func TestPeersBlockShortensTheMinimumRound(t *testing.T) {
	const minRound = 8 * time.Millisecond
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0, func(config *Config) { config.MinRoundDuration = minRound }).start().resume()
	startTime := d.now
	d.stream(b.addRounds(1, 1, "bcdefg")...)
	d.stream(b.addBlock(2, 1, b.listReferences(1, "bcdefg"), nil))
	d.advanceUntilProposal(2, time.Second)
	require.Equal(t, 7*time.Millisecond, d.now-startTime)
}

func TestAbsentLeaderIsAwaitedOnce(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.follow(b, "bcdefg", true)
	var slowRounds []uint64
	for round := uint64(2); round < 30; round++ {
		d.NotifyPayload()
		if d.measureRound(b, "bdefg") > DefaultMinRoundDuration {
			slowRounds = append(slowRounds, round)
		}
	}
	require.Equal(t, []uint64{2}, slowRounds)
}

func TestLeaderThatIsLateOnlyInItsRoundsExhaustsItsBudget(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	const roundCount = 700
	startTime := d.now
	for round := uint64(1); round <= roundCount; round++ {
		d.NotifyPayload()
		if round%7 != 2 {
			d.follow(b, "bcdefg", true)
			continue
		}
		d.follow(b, "bdefg", true)
		d.stream(b.addBlock(round, 2, b.listReferences(round-1, "bcdefg"), nil))
	}
	require.Positive(t, d.GetStats().LeaderTimeouts)
	require.Less(t, d.now-startTime, roundCount*DefaultMinRoundDuration*110/100)
}

// Liars b and e keep their own rounds undecided. The anchor of b is e, and that of e is the honest a.
// While a is skipped, the anchor of e is b again, so nothing is ever emitted. The other honest seats
// support a if and only if the seat under test does, as seats with the same timeouts would.
func TestTwoLiarsAndOneLateSeatDoNotStallTheLog(t *testing.T) {
	const lateness = 50 * time.Millisecond
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 2).start().resume()
	var round uint64
	var maxTimeout time.Duration
	for round = 1; d.GetStatus().CommitIndex <= 2; round++ {
		require.Less(t, round, uint64(100), "the log is stalled")
		own := b.register(d.getNewestProposal())
		var late []*Block
		for _, author := range "abdefg" {
			parents := "abcdefg"
			switch leader := 'a' + rune((round+6)%7); {
			case round == 1:
				parents = ""
			case (leader == 'b' || leader == 'e') && strings.ContainsRune("dfg", author),
				leader == 'a' && author != 'a' && findPreviousRoundParent(&own.Header, 0) == nil:
				parents = strings.ReplaceAll(parents, string(leader), "")
			}
			block := b.addBlock(round, record.Owner(author-'a'), b.listReferences(round-1, parents), nil)
			if author == 'a' && round%7 == 0 {
				late = append(late, block)
			} else {
				d.stream(block)
			}
		}
		maxTimeout = max(maxTimeout, d.GetStatus().LeaderTimeout)
		d.NotifyPayload()
		d.advanceUntilProposal(round+1, lateness)
		d.stream(late...)
		d.advanceUntilProposal(round+1, time.Minute)
	}
	require.Greater(t, round, uint64(3*7), "the attack must stall the log at first")
	require.Greater(t, maxTimeout, lateness)

	for range 100 {
		d.follow(b, "abdefg", true)
	}
	require.Equal(t, minLeaderTimeout, d.GetStatus().LeaderTimeout.Round(time.Millisecond))
}

func TestLiveRoundsAreNeverSkipped(t *testing.T) {
	decided := newDriver(t, oneLeader, 0).start().resume()
	decided.stream(newBuilder(oneLeader).addRounds(1, 9, "bcdef")...)
	require.Equal(t, []uint64{1, 9}, listRounds(decided.proposed))

	// Leaders c2 and f5 have three supporters each, so c2 is undecided, and every round from 4 is live.
	b := newBuilder(oneLeader)
	drawDAG(b, `
		2: bcdefg<bcdefg
		3: bcd<bcdef  efg<bdefg
		4: bcdefg<bcdefg
		5: bcdefg<bcdefg
		6: bcf<bcdef  deg<bcdeg
		7: bcdefg<bcdefg`)
	undecided := newDriver(t, oneLeader, 0).start().resume()
	undecided.stream(b.blocks[1:]...)
	require.Equal(t, []uint64{1, 4, 5, 6, 7}, listRounds(undecided.proposed))
}

func TestOwnBlockThatCompletesTheQuorumSetsTheDeadline(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.stream(b.addRounds(1, 1, "bcde")...)
	d.resume()
	require.Equal(t, uint64(1), d.GetStatus().QuorumRound)
	require.Equal(t, d.now+idleHeartbeat, d.last.Deadline)
	d.advance(idleHeartbeat)
	require.Equal(t, []uint64{1, 2}, listRounds(d.proposed))
}

func TestCollectedPayloadIsProposedAgain(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.payloads = [][]byte{[]byte("payload")}
	d.resume()
	for d.GetStats().ReproposedPayloads == 0 {
		require.Less(t, len(d.proposed), 2*testGCDepthRounds)
		d.follow(b, "bcdef", false)
	}
	for range 3 * testGCDepthRounds {
		d.follow(b, "bcdef", true)
	}
	var delivered []string
	for _, commit := range d.commits {
		for _, block := range commit.Blocks {
			if len(block.Payload) > 0 {
				delivered = append(delivered, string(block.Payload))
			}
		}
	}
	require.Equal(t, []string{"payload"}, delivered)
}

func TestBacklogStopsNewRequests(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0, setAuthorRate(1<<40)).start()
	d.payloads = slices.Repeat([][]byte{make([]byte, MaxPayloadBytes)}, 20)
	d.resume()
	for range 14 {
		d.follow(b, "bcdef", false)
	}
	require.Len(t, d.payloads, 20-DefaultLimits.BacklogBytes/backlogDivisor/MaxPayloadBytes)
}

func TestTwoLiarsNeitherHastenNorStopTheLogClock(t *testing.T) {
	for _, liarClockMs := range []uint64{0, codec.MaxSafeInteger} {
		b := newBuilder(oneLeader)
		for _, block := range b.addRounds(1, 1, "abc") {
			require.Equal(t, uint64(10), block.Header.ClockMs)
		}
		for _, liar := range parseAuthors("de") {
			header := record.BlockHeader{Round: 1, Author: liar, ClockMs: liarClockMs, WallTimeMs: liarClockMs}
			b.register(NewBlock(oneLeader.Manifest, oneLeader.SigningKeys[liar], header, nil))
		}
		b.addRounds(2, 4, "abcde")
		d := newDriver(t, oneLeader, 6).start()
		d.stream(b.blocks...)
		require.Equal(t, uint64(10), d.commits[0].ClockMs)
		require.LessOrEqual(t, d.commits[0].WallTimeMs, uint64(2))
	}
}

func TestBlockClockIgnoresWallClockStepsAndOutages(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	readClockMs := func(elapsed time.Duration, wallTimeMs uint64) uint64 {
		round := d.GetStatus().Round
		d.stream(b.addRounds(round, round, "bcdef")...)
		d.now += elapsed
		header := d.Advance(Time{Monotonic: d.now, WallTimeMs: wallTimeMs}).Append[0].Header
		require.Equal(t, min(wallTimeMs, codec.MaxSafeInteger), header.WallTimeMs)
		return header.ClockMs
	}
	require.Equal(t, uint64(1300), readClockMs(300*time.Millisecond, 1<<63))
	require.Equal(t, uint64(1600), readClockMs(300*time.Millisecond, 0))
	require.Equal(t, uint64(maxClockLeadMs), readClockMs(time.Hour, 0))
}
