package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const unlinkedRoundCount = 20

// startWithUnlinkedHistory returns a seat whose peers f and g are restricted, and have made a block in each
// of unlinkedRoundCount rounds that no other seat links. All but e have also made their next one.
func startWithUnlinkedHistory(t *testing.T) (*driver, *dagBuilder) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.RestrictAuthor(5, MinRestriction)
	d.RestrictAuthor(6, MinRestriction)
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

func TestPeerThatLinksRestrictedAuthorsIsPreferredToThem(t *testing.T) {
	d, b := startWithUnlinkedHistory(t)
	d.stream(b.addBlock(unlinkedRoundCount+1, 4, b.listReferences(unlinkedRoundCount, "abcdefg"), nil))
	requirePromptParents(t, d, b, "a21 b21 c21 d21 e21")
}

func TestOverdueHistoryIsLinkedAtOnceIfNoOtherBlockCanCome(t *testing.T) {
	d, b := startWithUnlinkedHistory(t)
	d.SetConnected(4, false)
	d.pacer.medianLatency = maxLeaderTimeout / timeoutLatencies
	requirePromptParents(t, d, b, "a21 b21 c21 d21 e20 f21")
}

func TestRestrictedAuthorIsNotLinkedWhileATimelyPeerIsBrieflyLate(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.follow(b, "bcdefg", true)
	d.RestrictAuthor(5, MinRestriction)
	d.RestrictAuthor(6, MinRestriction)
	d.config.MinRoundDuration, d.hasPayload = 0, true
	own := d.getNewestProposal()
	round := own.Header.Round
	for _, author := range parseAuthors("bcdfg") {
		d.stream(b.addBlock(round, author, b.listReferences(round-1, "abcdefg"), nil))
	}
	timeout := d.pacer.getLeaderTimeout()
	d.advance(2 * timeout)
	require.Same(t, own, d.getNewestProposal())
	d.advance(unlinkedTimeoutFactor * timeout)
	require.NotSame(t, own, d.getNewestProposal(), "the wait is bounded")
}
