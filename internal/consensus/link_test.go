package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const unlinkedRoundCount = 20

// restrictAsFlooding makes f and g exceed their restricted rate for duration.
func restrictAsFlooding(d *driver, duration time.Duration) {
	for _, author := range parseAuthors("fg") {
		d.RestrictAuthor(author, duration)
		d.peers[author].floodingUntil = d.peers[author].restrictedUntil
	}
}

// startWithUnlinkedHistory returns a seat whose peers f and g flood, and have made a block in each
// of unlinkedRoundCount rounds that no other seat links. All but e have also made their next one.
func startWithUnlinkedHistory(t *testing.T) (*driver, *dagBuilder) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	restrictAsFlooding(d, MinRestriction)
	d.stream(b.addRounds(1, 1, "fg")...)
	for round := uint64(1); round <= unlinkedRoundCount; round++ {
		d.follow(b, "bcde", true)
		d.stream(b.addBlock(round+1, 5, b.listReferences(round, "bcdef"), nil), b.addBlock(round+1, 6, b.listReferences(round, "bcdeg"), nil))
	}
	return d, b
}

// requirePromptParents delivers the blocks of b, c and d, and checks the seat's next one.
func requirePromptParents(t *testing.T, d *driver, b *dagBuilder, expected string) {
	own := d.getNewestProposal()
	for _, author := range parseAuthors("bcd") {
		d.stream(b.addBlock(unlinkedRoundCount+1, author, b.listReferences(unlinkedRoundCount, "abcde"), nil))
	}
	d.advance(idleHeartbeat)
	require.NotSame(t, own, d.getNewestProposal())
	require.Equal(t, expected, formatParents(d.getNewestProposal()))
}

func TestPeerThatLinksFloodingAuthorsIsPreferredToThem(t *testing.T) {
	d, b := startWithUnlinkedHistory(t)
	d.stream(b.addBlock(unlinkedRoundCount+1, 4, b.listReferences(unlinkedRoundCount, "abcdefg"), nil))
	requirePromptParents(t, d, b, "a21 b21 c21 d21 e21")
}

func TestOverdueHistoryIsLinkedAtOnceIfNoOtherBlockCanCome(t *testing.T) {
	d, b := startWithUnlinkedHistory(t)
	d.SetConnected(4, false)
	d.pacer.leaderTimeout, d.pacer.responseTimeout = maxLeaderTimeout, maxLeaderTimeout
	requirePromptParents(t, d, b, "a21 b21 c21 d21 e20 f21")
}

func TestFloodingAuthorIsNotLinkedWhileATimelyPeerIsBrieflyLate(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.follow(b, "bcdefg", true)
	restrictAsFlooding(d, MinRestriction)
	d.config.MinRoundDuration, d.hasPayload = 0, true
	own := d.getNewestProposal()
	round := own.Header.Round
	for _, author := range parseAuthors("bcdfg") {
		d.stream(b.addBlock(round, author, b.listReferences(round-1, "abcdefg"), nil))
	}
	timeout := d.pacer.leaderTimeout
	d.advance(2 * timeout)
	require.Same(t, own, d.getNewestProposal())
	d.advance(unlinkedTimeoutFactor * timeout)
	require.NotSame(t, own, d.getNewestProposal(), "the wait is bounded")
}

func TestRestrictedAuthorWithinItsRateIsLinkedARoundLate(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.RestrictAuthor(5, MinRestriction)
	d.RestrictAuthor(6, MinRestriction)
	d.stream(b.addRounds(1, 1, "fg")...)
	for range unlinkedRoundCount {
		followWithUnlinkedPeers(d, b)
	}
	require.Equal(t, "a20 b20 c20 d20 e20 f19 g19", formatParents(d.getNewestProposal()))
	require.Zero(t, d.GetStats().SharedBlocks)
}

// startWithExpiredRestriction returns a seat whose peers f and g flooded for roundCount rounds.
func startWithExpiredRestriction(t *testing.T, roundCount uint64) (*driver, *dagBuilder) {
	b := newBuilder(newConsortium(1))
	b.consortium.Manifest.GCDepthRounds = 1000
	d := newDriver(t, b.consortium, 0).start().resume()
	restrictAsFlooding(d, time.Hour)
	d.stream(b.addRounds(1, 1, "fg")...)
	for range roundCount {
		followWithUnlinkedPeers(d, b)
	}
	restrictAsFlooding(d, 0)
	return d, b
}

// followWithUnlinkedPeers follows one round of b to e, and then delivers the next blocks of f and g.
func followWithUnlinkedPeers(d *driver, b *dagBuilder) {
	round := d.getNewestProposal().Reference.Round
	d.follow(b, "bcde", true)
	d.stream(b.addBlock(round+1, 5, b.listReferences(round, "bcdef"), nil), b.addBlock(round+1, 6, b.listReferences(round, "bcdeg"), nil))
}

func TestLongOverdueHistoryIsNotTraversedInEachRound(t *testing.T) {
	d, b := startWithExpiredRestriction(t, 400)
	followWithUnlinkedPeers(d, b)
	middle := d.dag.getFirst(200, 5)
	traversalID := middle.traversalID
	for range 20 {
		followWithUnlinkedPeers(d, b)
	}
	require.Equal(t, uint64(21*maxSharedBlocks), d.GetStats().SharedBlocks)
	require.Equal(t, traversalID, middle.traversalID)

	for roundCount := 0; middle.undelivered || d.dag.getFirst(200, 6).undelivered; roundCount++ {
		require.Less(t, roundCount, 150, "the histories were never linked")
		followWithUnlinkedPeers(d, b)
	}
}

func TestWaitForAMissingPeerGrowsWithTheOverdueHistory(t *testing.T) {
	const roundCount = 200
	d, b := startWithExpiredRestriction(t, roundCount)
	d.config.MinRoundDuration, d.hasPayload = 0, true
	for _, author := range parseAuthors("bcd") {
		d.stream(b.addBlock(roundCount+1, author, b.listReferences(roundCount, "abcde"), nil))
	}
	expected := (roundCount - overdueRounds - waveRounds - maxOverdueBlocks - maxSharedBlocks) * d.pacer.responseTimeout / 2
	d.advanceUntilProposal(roundCount+2, time.Minute)
	require.InEpsilon(t, expected, d.now-d.pacer.quorumTime, 0.05)
}

func TestShortOverdueHistoryIsSharedBeforeALongOne(t *testing.T) {
	b := newBuilder(newConsortium(1))
	b.consortium.Manifest.GCDepthRounds = 1000
	d := newDriver(t, b.consortium, 0).start().resume()
	const roundCount, lateRoundCount = 200, 12
	held := b.addRounds(1, 1, "fg")
	for round := uint64(1); round <= roundCount; round++ {
		d.follow(b, "bcde", true)
		if round < roundCount-lateRoundCount {
			held = append(held, b.addBlock(round+1, 5, b.listReferences(round, "bcdef"), nil))
		}
	}
	late := b.addBlock(roundCount-lateRoundCount, 6, b.listReferences(roundCount-lateRoundCount-1, "abcde"), nil)
	for held = append(held, late); late.Reference.Round < roundCount; held = append(held, late) {
		late = b.addBlock(late.Reference.Round+1, 6, b.listReferences(late.Reference.Round, "bcdeg"), nil)
	}
	d.stream(held...)
	d.follow(b, "bcde", true)
	require.Contains(t, d.getNewestProposal().Header.Parents, late.Reference)
}

// A seat that restarts resumes above its fence, so it leaves out rounds that its peers are still in.
func TestPeerThatHasPassedTheRoundIsNotAwaited(t *testing.T) {
	d, b := startWithUnlinkedHistory(t)
	d.pacer.leaderTimeout, d.pacer.responseTimeout = maxLeaderTimeout, maxLeaderTimeout
	for _, author := range parseAuthors("bcd") {
		b.addBlock(unlinkedRoundCount+1, author, b.listReferences(unlinkedRoundCount, "abcde"), nil)
	}
	own := d.getNewestProposal()
	d.stream(b.blocks[len(b.blocks)-3:]...)
	d.stream(b.addBlock(unlinkedRoundCount+2, 4, b.listReferences(unlinkedRoundCount+1, "bcdfg"), nil))
	d.advance(idleHeartbeat)
	require.NotSame(t, own, d.getNewestProposal())
}
