package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startRelayingSeat returns a seat that c has asked to relay the blocks of g.
func startRelayingSeat(t *testing.T, edits ...func(*Config)) (*driver, *dagBuilder) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0, edits...).start()
	d.receiveMessage(2, &Message{Kind: KindProposal, relayAuthors: newSeatSet(6), encodings: [][]byte{b.addBlock(1, 2, nil, nil).Encoding}})
	d.stream(b.addRounds(1, 1, "bdef")...)
	return d, b
}

func (d *driver) countRelays(block *Block) int {
	d.receiveMessage(5, &Message{Kind: KindFetchResponse, encodings: [][]byte{block.Encoding}})
	d.advance(0)
	return len(d.takeSent(KindFetchResponse))
}

func TestBlockFromAColluderIsRelayedOnce(t *testing.T) {
	d, b := startRelayingSeat(t)
	block := b.addBlock(1, 6, nil, nil)
	require.Equal(t, 1, d.countRelays(block))
	require.Zero(t, d.countRelays(block))
}

func TestColluderCannotRelayAnAuthorAboveItsRate(t *testing.T) {
	d, b := startRelayingSeat(t, setAuthorRate(MaxPayloadBytes))
	require.Equal(t, 1, d.countRelays(b.addBlock(1, 6, nil, make([]byte, MaxPayloadBytes))))
	require.Zero(t, d.countRelays(b.addBlock(2, 6, b.listReferences(1, "bcdefg"), nil)))
}

func TestRelayEndsAlthoughItsCopiesComeFirst(t *testing.T) {
	var r reputation
	addMiss := func() { r.addWait(6, minLeaderTimeout, minLeaderTimeout, 1) }
	for range minRelayScore / missCost {
		require.Zero(t, r.getRelayAuthors(1))
		addMiss()
	}
	for range minRelayRounds + 1 {
		require.Equal(t, newSeatSet(6), r.getRelayAuthors(1))
		addMiss()
		r.addProposal(6)
	}
	require.Zero(t, r.getRelayAuthors(1))
	addMiss()
	require.Equal(t, newSeatSet(6), r.getRelayAuthors(1), "one further miss")
}

func TestShortWaitsStartNoRelayAndOneLongWaitOutranksOthers(t *testing.T) {
	const leaderTimeout = 6 * time.Millisecond
	var r reputation
	for range 1000 {
		r.addWait(1, leaderTimeout/2, leaderTimeout, 1)
	}
	require.Zero(t, r.getRelayAuthors(1))
	r.addWait(6, 4*leaderTimeout, leaderTimeout, 1)
	for range 1000 {
		r.addWait(1, leaderTimeout, leaderTimeout, 1)
		r.addWait(2, leaderTimeout, leaderTimeout, 1)
	}
	require.True(t, r.getRelayAuthors(1).contains(6))
}

func TestLateCopyFromTheAuthorStartsARelay(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	blocks := b.addRounds(1, 2, "bcdefg")
	d.stream(blocks[:5]...)
	d.stream(blocks[6])
	d.advance(3 * d.pacer.leaderTimeout)
	d.stream(blocks[5])
	require.Equal(t, newSeatSet(6), d.reputation.getRelayAuthors(1))
}

func TestBlockThatOnlyADemotedSeatAwaitsIsRelayedOnlyIfTheRoundNeedsIt(t *testing.T) {
	for timelyAuthors, expected := range map[string]seatSet{"bcd": 0, "bcde": newSeatSet(6)} {
		b := newBuilder(oneLeader)
		d := newDriver(t, oneLeader, 0).start()
		d.position.demotions[5].lastRound = minDemotionRounds
		blocks := b.addRounds(1, 1, "bcdefg")
		d.stream(blocks[:5]...)
		d.stream(b.addBlock(2, 5, b.listReferences(1, "bcdefg"), nil))
		for _, author := range parseAuthors(timelyAuthors) {
			d.stream(b.addBlock(2, author, b.listReferences(1, "bcdef"), nil))
		}
		d.advance(3 * d.pacer.leaderTimeout)
		d.stream(blocks[5])
		require.Equal(t, expected, d.reputation.getRelayAuthors(1), timelyAuthors)
	}
}
