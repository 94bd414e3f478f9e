package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// addInventedParents returns a block whose parents do not exist.
func (b *dagBuilder) addInventedParents(round uint64, author record.Owner, payload []byte) *Block {
	var parents []record.BlockReference
	for parent := range allSeats.all() {
		parents = append(parents, record.BlockReference{Round: round - 1, Author: parent, Digest: record.Digest{byte(len(b.blocks)), byte(len(b.blocks) >> 8)}})
	}
	return b.addBlock(round, author, parents, payload)
}

// exchange lets server answer the client's requests, as whichever peer was asked, for duration.
func exchange(client, server *driver, duration time.Duration) {
	exchangeWith(client, server, allSeats, duration)
}

// exchangeWith is exchange for the requests to peers only.
func exchangeWith(client, server *driver, peers seatSet, duration time.Duration) {
	for deadline := client.now + duration; client.now < deadline; client.advance(5 * time.Millisecond) {
		requests := client.sent
		client.sent = nil
		for _, request := range requests {
			if request.Kind != KindFetchRequest && request.Kind != KindRangeRequest || !peers.contains(request.to) {
				continue
			}
			server.sent = nil
			server.Receive(Time{Monotonic: server.now}, client.config.Owner, request.Message)
			server.advance(time.Second)
			for _, response := range server.sent {
				if response.Kind == KindFetchResponse || response.Kind == KindRangeResponse {
					client.Receive(Time{Monotonic: client.now}, request.to, response.Message)
				}
			}
		}
	}
}

func TestFloodsUseBoundedMemory(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.stream(b.addRounds(1, 3, "bcdef")...)
	for index := range uint64(200) {
		d.stream(b.addInventedParents(1000+index<<30, 6, nil), b.addBlock(3, 5, b.listReferences(2, "bcdef"), nil))
	}
	require.Empty(t, d.pending.byReference, "blocks above the round ceiling are dropped")
	require.Len(t, d.stored, 15, "twins that nothing links are dropped")

	payload := make([]byte, MaxPayloadBytes)
	for round := range uint64(40) {
		d.stream(b.addInventedParents(5+round, 6, payload))
	}
	require.InDelta(t, DefaultLimits.SuspendedBytes, d.pending.suspendedBytes[6], 2*MaxBlockBytes)
}

func TestTwinIsReportedOnceAndFetchedWhenLinked(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.stream(b.addRounds(1, 1, "bcdefg")...)
	twin := b.addBlock(1, 6, nil, nil)
	d.stream(twin, b.addBlock(1, 6, nil, nil))
	require.Equal(t, [][2]*record.SignedBlockHeader{{&b.named["g1"].SignedBlockHeader, &twin.SignedBlockHeader}}, d.last.Equivocations)

	child := b.addBlock(2, 1, b.listReferences(1, "bcde", "g1'"), nil)
	d.stream(child)
	request := d.takeSent(KindFetchRequest)[0]
	require.Equal(t, record.Owner(1), request.to)
	require.Equal(t, []record.BlockReference{twin.Reference}, request.references)
	d.receiveMessage(1, &Message{Kind: KindFetchResponse, encodings: [][]byte{twin.Encoding}})
	d.advance(time.Second)
	require.NotNil(t, d.dag.findVertex(child.Reference))
	require.Equal(t, "a1 b1 c1 d1 e1 f1", formatParents(d.getNewestProposal()), "an equivocator is not linked")
}

func TestFetchFallsBackToEveryPeer(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.stream(b.addRounds(1, 1, "bcdef")[:4]...)
	d.stream(b.addBlock(2, 3, b.listReferences(1, "bcdef"), nil))
	var asked []record.Owner
	for len(asked) < 7 {
		require.Less(t, d.now, 10*time.Second)
		d.advance(d.last.Deadline - d.now)
		for _, request := range d.takeSent(KindFetchRequest) {
			asked = append(asked, request.to)
		}
	}
	require.Equal(t, parseAuthors("defgbcd"), asked)
}

// Seat g sends its blocks to b alone. After a few fetches, b relays them before it links them.
func TestSelectiveSendingLeavesTheCriticalPath(t *testing.T) {
	b := newBuilder(oneLeader)
	victim, holder := newDriver(t, oneLeader, 0).start().resume(), newDriver(t, oneLeader, 1).start()
	var fetchRounds []uint64
	for round := uint64(1); round <= 20; round++ {
		blocks := b.addRounds(round, round, "cdefg")
		holder.stream(blocks...)
		for _, relay := range holder.takeSent(KindFetchResponse) {
			victim.Receive(Time{Monotonic: victim.now}, 1, relay.Message)
		}
		fetchCount := victim.GetStats().FetchRequests
		victim.stream(blocks[:4]...)
		victim.advance(time.Second)
		for _, message := range victim.sent {
			if message.Kind == KindProposal {
				holder.Receive(Time{Monotonic: holder.now}, 0, message.Message)
			}
		}
		exchange(victim, holder, 10*time.Millisecond)
		if victim.GetStats().FetchRequests > fetchCount {
			fetchRounds = append(fetchRounds, round)
		}
	}
	// One long wait, and a second before a proposal carries the request. Ranges bring the odd rounds.
	require.Equal(t, []uint64{2, 4}, fetchRounds)
	require.Equal(t, uint64(20), victim.GetStatus().QuorumRound)
}

func TestWithheldChainIsSentToAllBeforeItIsLinked(t *testing.T) {
	b := newBuilder(newConsortium(1))
	b.consortium.Manifest.GCDepthRounds = 1000
	d := newDriver(t, b.consortium, 0).start().resume()
	var chain []*Block
	for round := uint64(1); round <= 40; round++ {
		d.follow(b, "bcdef", true)
		chain = append(chain, b.addBlock(round, 6, b.listReferences(round-1, "bcdeg"[:5*min(round-1, 1)]), nil))
	}
	d.stream(chain...)
	var sentRounds []uint64
	for range 10 {
		d.sent = nil
		d.follow(b, "bcdef", true)
		for _, message := range d.takeSent(KindFetchResponse) {
			require.LessOrEqual(t, len(message.Blocks), maxSharedBlocks)
			if message.to == 1 {
				sentRounds = append(sentRounds, listRounds(message.Blocks)...)
			}
		}
		if slices.Contains(d.getNewestProposal().Header.Parents, chain[39].Reference) {
			require.GreaterOrEqual(t, len(sentRounds), len(chain)-maxOverdueBlocks)
			require.Equal(t, listRounds(chain[:len(sentRounds)]), sentRounds)
			return
		}
	}
	require.Fail(t, "the chain was never linked")
}

func TestAuthorAboveItsRateIsPausedAndNotLinked(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0, setAuthorRate(1<<20)).start().resume()
	d.stream(b.addRounds(1, 1, "bcdef")...)
	d.stream(b.addBlock(1, 6, nil, make([]byte, MaxPayloadBytes)))
	require.InDelta(t, d.now+750*time.Millisecond, d.last.PauseUntil[6], float64(time.Millisecond))

	child := b.addBlock(2, 1, b.listReferences(1, "bcdeg"), nil)
	d.stream(child)
	require.Contains(t, d.last.Append, child, "a peer that linked the block is not delayed")
	require.Zero(t, d.last.PauseUntil[1])
	d.advance(idleHeartbeat)
	require.Equal(t, "a1 b1 c1 d1 e1 f1", formatParents(d.getNewestProposal()))
}

func TestRestrictedAuthorHasALowRateAndIsNotLinked(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.RestrictAuthor(5, time.Minute)
	d.RestrictAuthor(6, time.Minute)
	d.stream(b.addRounds(1, 1, "bcdef")...)
	require.Zero(t, d.last.PauseUntil[5])
	d.stream(b.addBlock(1, 6, nil, make([]byte, MaxPayloadBytes)))
	require.InDelta(t, d.now+750*time.Millisecond, d.last.PauseUntil[6], float64(time.Millisecond))
	d.advance(idleHeartbeat)
	require.Equal(t, "a1 b1 c1 d1 e1", formatParents(d.getNewestProposal()))
}

func TestExceedingTheRateRestartsARestriction(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.RestrictAuthor(5, 4*time.Second)
	d.RestrictAuthor(6, 4*time.Second)
	d.advance(2 * time.Second)
	d.stream(b.addBlock(1, 5, nil, nil), b.addBlock(1, 6, nil, make([]byte, MaxPayloadBytes)))
	d.advance(3 * time.Second)
	require.Equal(t, newSeatSet(6), d.getUnlinkedAuthors(1))
	d.advance(2 * time.Second)
	require.Zero(t, d.getUnlinkedAuthors(1))
}

func TestRestrictedAuthorPaysForDuplicates(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	junk := b.addBlock(1, 6, nil, make([]byte, MaxPayloadBytes))
	d.stream(junk)
	d.RestrictAuthor(5, time.Minute)
	d.RestrictAuthor(6, time.Minute)
	for _, source := range parseAuthors("efg") {
		d.Receive(Time{Monotonic: d.now}, source, &Message{Kind: KindFetchResponse, Blocks: []*Block{junk}})
	}
	d.advance(0)
	require.Zero(t, d.last.PauseUntil[4])
	require.Greater(t, min(d.last.PauseUntil[5], d.last.PauseUntil[6]), d.now+500*time.Millisecond)
}

func TestRestrictedAuthorsHistoryIsFetchedOnlyWhenTheLogNeedsIt(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.RestrictAuthor(6, time.Minute)
	b.addRounds(1, 1, "bcde")
	d.stream(b.addBlock(1, 6, nil, make([]byte, MaxPayloadBytes)))
	orphan := b.addBlock(2, 6, b.listReferences(1, "bcdeg"), nil)
	d.stream(orphan)
	d.advance(maxLeaderTimeout / 2)
	require.Empty(t, d.takeSent(KindFetchRequest))

	d.advance(maxLeaderTimeout / 2)
	d.stream(orphan)
	d.advance(maxLeaderTimeout / 2)
	require.NotEmpty(t, d.takeSent(KindFetchRequest))
}

// The quorum of the highest round needs a block that waits for a parent that never comes.
func TestBlockFreedByGCMovesTheRound(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	const lastRound = 20
	d.stream(b.addRounds(1, lastRound-1, "bcdef")...)
	invented := record.BlockReference{Round: d.position.GCRound + 1, Author: 6}
	last := b.addRounds(lastRound, lastRound, "bcdef")
	next := []*Block{b.addBlock(lastRound+1, 5, append(b.listReferences(lastRound, "bcdef"), invented), nil)}
	for _, author := range parseAuthors("bcd") {
		next = append(next, b.addBlock(lastRound+1, author, b.listReferences(lastRound, "bcdef"), nil))
	}
	d.stream(append(next, last...)...)
	require.GreaterOrEqual(t, d.position.GCRound, invented.Round)
	require.Equal(t, uint64(lastRound), d.GetStatus().QuorumRound, "a peer may lack the commit that raised the GC round")
	d.SetBaseRound(d.position.GCRound)
	d.advance(0)
	require.Empty(t, d.pending.byReference)
	require.Equal(t, uint64(lastRound+1), d.GetStatus().QuorumRound)
	d.advance(idleHeartbeat)
	require.Equal(t, uint64(lastRound+2), d.GetStatus().Round)
}

func TestVotesForCollectedBlocksAreNotCounted(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.stream(b.addRounds(1, 28, "bcdef")...)
	before, gcRound := d.GetStats(), d.position.GCRound
	d.SetBaseRound(gcRound)
	for round := gcRound - 1; round <= gcRound+2; round++ {
		d.stream(b.addBlock(round, 6, b.listReferences(round-1, "bcdef"), nil))
		require.Equal(t, round > gcRound, len(d.last.Append) == 1)
		require.Empty(t, d.last.Commits)
	}
	before.AcceptedBlocks += 2
	require.Equal(t, before, d.GetStats())
}

func TestSeatFarBehindInstallsAPositionAndClosesTheGap(t *testing.T) {
	b := newBuilder(oneLeader)
	server, client := newDriver(t, oneLeader, 6).start(), newDriver(t, oneLeader, 0).start()
	for round := uint64(1); round <= 3*DefaultLimits.RoundCeiling; round++ {
		server.stream(b.addRounds(round, round, "bcdef")...)
	}
	var snapshot *Commit
	for _, commit := range server.commits[:100] {
		if commit.Position != nil {
			snapshot = commit
		}
	}
	position, err := DecodePosition(snapshot.Position)
	require.NoError(t, err)
	server.Prune(position.GCRound)

	for _, block := range b.blocks[len(b.blocks)-5:] {
		client.receiveMessage(block.Reference.Author, &Message{Kind: KindProposal, firstStoredRound: position.GCRound + 1, encodings: [][]byte{block.Encoding}})
	}
	client.advance(0)
	require.True(t, client.last.NeedSnapshot)
	require.NoError(t, client.InstallPosition(snapshot.Position))
	// The last rounds are within behindRounds, so they wait for the range request of a blocked seat.
	exchange(client, server, 100*time.Millisecond+minRangeRetryInterval)
	require.Equal(t, formatCommits(b, server.commits[snapshot.Index:]), formatCommits(b, client.commits))

	require.NoError(t, client.InstallPosition(snapshot.Position))
	require.Equal(t, server.GetStatus().CommitIndex, client.GetStatus().CommitIndex, "an older position is ignored")
}

func TestLargeCatchUpIsSplitAndServedFromTheWAL(t *testing.T) {
	b := newBuilder(newConsortium(2))
	server, client := newDriver(t, b.consortium, 6).start(), newDriver(t, b.consortium, 0).start()
	payload := make([]byte, MaxPayloadBytes)
	for round := uint64(1); round <= 4; round++ {
		for _, author := range parseAuthors("bcdef") {
			b.addBlock(round, author, b.listReferences(round-1, "bcdef"[:5*min(round-1, 1)]), payload)
		}
	}
	b.addRounds(5, 8+payloadRetentionRounds, "bcdef")
	server.stream(b.blocks...)

	client.stream(b.blocks[len(b.blocks)-5:]...)
	exchange(client, server, 100*time.Millisecond)
	require.Equal(t, formatCommits(b, server.commits), formatCommits(b, client.commits))
	require.Equal(t, uint64(5), client.GetStats().RangeRequests)
}

func TestDeliveredPayloadLeavesMemoryBeforeGC(t *testing.T) {
	b := newBuilder(newConsortium(1))
	b.consortium.Manifest.GCDepthRounds = 1000
	d := newDriver(t, b.consortium, 0).start()
	for round := uint64(1); round <= 2*payloadRetentionRounds; round++ {
		d.stream(b.addRounds(round, round, "bcdef")...)
	}
	old := b.named["c3"]
	require.Nil(t, d.dag.findVertex(old.Reference).block)
	d.receiveMessage(1, &Message{Kind: KindFetchRequest, references: []record.BlockReference{old.Reference}})
	d.advance(0)
	require.Len(t, d.last.Reads, 1)
	require.Equal(t, []*Block{old}, d.takeSent(KindFetchResponse)[0].Blocks)
}

// An equivocator's blocks are not linked, so no commit shows their junk to the application.
func TestEquivocatorWithUndeliveredPayloadsIsRestricted(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.stream(b.addRounds(1, 4, "bcdef")...)
	d.stream(b.addBlock(1, 6, nil, nil), b.addBlock(1, 6, nil, nil))
	require.False(t, d.isRestricted(6))
	for round := uint64(2); round <= 4; round++ {
		d.stream(b.addBlock(round, 6, b.listReferences(round-1, "bcdef"), make([]byte, MaxPayloadBytes)))
	}
	require.True(t, d.isRestricted(6))
}

func TestRestrictedAuthorWithinItsRateIsKeptUpToDate(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.RestrictAuthor(6, time.Minute)
	b.addRounds(1, 1, "bcdeg")
	d.stream(b.addBlock(2, 6, b.listReferences(1, "bcdeg"), nil))
	d.advance(maxLeaderTimeout / 2)
	require.NotEmpty(t, d.takeSent(KindFetchRequest))
}
