package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// One honest seat is led to link an old private chain that exceeds its peers' limits on one author and on
// suspended payloads together.
func TestLargePrivateChainDoesNotHaltTheLog(t *testing.T) {
	const linker, chainAuthor, colluder = 0, 5, 6
	const honest seatSet = 0b0011111
	for _, blockCount := range []int{90, 110} {
		t.Run(fmt.Sprintf("blockCount=%d", blockCount), func(t *testing.T) {
			n := newTestNetwork(t, 8*time.Millisecond)
			n.stopped = allSeats &^ honest
			firstRound := n.seats[linker].dag.quorumRound + 5
			n.runFor(1200 * time.Millisecond)

			// A suspended block of the colluder precedes each block of the chain, so the chain does not count against its author.
			var tip *Block
			for round := firstRound; round < firstRound+uint64(blockCount); round++ {
				parents := n.listStoredReferences(1, round-1)
				if tip != nil {
					parents = append(parents, tip.Reference)
				}
				tip = n.signBlock(round, chainAuthor, parents, make([]byte, MaxPayloadBytes))
				child := n.signBlock(round+1, colluder, append(listInventedReferences(round), tip.Reference), nil)
				n.sendBlocks(colluder, linker, KindFetchResponse, child, tip)
			}
			round := tip.Reference.Round + 2
			n.sendBlocks(colluder, linker, KindFetchResponse, n.signBlock(round, colluder, append(n.listStoredReferences(1, round-1), tip.Reference), nil))
			n.runFor(2 * networkStep)
			n.setConnected(chainAuthor, false)
			n.setConnected(colluder, false)
			n.runFor(3 * time.Second)

			t.Run("running", func(t *testing.T) {
				n.t = t
				n.requireProgress(30 * time.Second)
			})
			t.Run("restarted", func(t *testing.T) {
				n.t = t
				n.restartSeats(honest)
				n.requireProgress(30 * time.Second)
			})
		})
	}
}

// Honest seats that relayed blocks with invented parents would fill their own accounts at the recipients.
// The cases with blockCount 0 are controls.
func TestRelayedSuspendedBlocksDoNotHaltTheLog(t *testing.T) {
	const attacker = 6
	for _, test := range []struct {
		faulty, victims, linkers seatSet
		minRoundDuration         time.Duration
		blockCount               int
	}{
		{0b1000000, 0b0111111, 0b11, 16 * time.Millisecond, 0},
		{0b1000000, 0b0111111, 0b11, 16 * time.Millisecond, 16},
		{0b1100000, 0b0010000, 0b01, 2 * time.Millisecond, 0},
		{0b1100000, 0b0010000, 0b01, 2 * time.Millisecond, 16},
	} {
		t.Run(fmt.Sprintf("faulty=%d,blockCount=%d", test.faulty.count(), test.blockCount), func(t *testing.T) {
			n := newTestNetwork(t, test.minRoundDuration)
			honest := allSeats &^ test.faulty

			// The attacker withholds its blocks from each victim until that one asks for relays.
			for victim := range test.victims.all() {
				n.filterEnvelope = func(source record.Owner, envelope Envelope) bool { return source != attacker || envelope.To != victim }
				for n.seats[victim].reputation.getRelayAuthors(0) == 0 {
					n.runFor(networkStep)
				}
			}
			n.filterEnvelope = nil
			n.stopped.add(attacker)
			n.runFor(20 * test.minRoundDuration)

			// It sends each honest seat other blocks with invented parents. No two have the same round.
			round, payload := n.seats[0].dag.quorumRound+5, make([]byte, MaxPayloadBytes)
			for recipient := range honest.all() {
				for range test.blockCount {
					round++
					n.sendBlocks(attacker, recipient, KindProposal, n.signBlock(round, attacker, listInventedReferences(round-1), payload))
				}
			}
			n.runUntilSent(attacker, honest)
			n.runUntilSent(attacker, test.linkers)

			// It gives each linker one valid block, about ten rounds old, which that seat links as a late block.
			for linker := range test.linkers.all() {
				oldRound := n.seats[linker].dag.quorumRound - 10 - uint64(linker)
				n.sendBlocks(attacker, linker, KindFetchResponse, n.signBlock(oldRound, attacker, n.listStoredReferences(linker, oldRound-1), nil))
			}
			n.runFor(2 * networkStep)
			for faulty := range test.faulty.all() {
				n.stopped.add(faulty)
				n.setConnected(faulty, false)
			}
			n.requireProgress(time.Minute)
		})
	}
}

// With twinCount 12, the twin that a seat needs follows more bytes in its round than fit a message.
func TestSeatCatchesUpAcrossARoundWithLargeTwins(t *testing.T) {
	const victim, equivocator, linker = 0, 5, 6
	const onlineSeats seatSet = 0b1011110
	for _, twinCount := range []int{9, 12} {
		t.Run(fmt.Sprintf("twinCount=%d", twinCount), func(t *testing.T) {
			n := newTestNetwork(t, 4*time.Millisecond)
			n.stopped.add(equivocator)
			n.setConnected(victim, false)
			n.runFor(100 * time.Millisecond)

			// Each twin is the parent of a suspended block, so the seats keep it.
			round := n.seats[1].dag.quorumRound
			var twins []*Block
			for index := range twinCount {
				payload := make([]byte, MaxPayloadBytes)
				payload[0] = byte(index)
				twins = append(twins, n.signBlock(round, equivocator, n.listStoredReferences(1, round-1), payload))
			}
			for recipient := range onlineSeats.all() {
				for index, twin := range twins {
					childRound := round + 100 + uint64(index)
					child := n.signBlock(childRound, equivocator, append(listInventedReferences(childRound-1), twin.Reference), nil)
					n.sendBlocks(equivocator, recipient, KindFetchResponse, child)
				}
				n.sendBlocks(equivocator, recipient, KindFetchResponse, twins[:8]...)
				n.sendBlocks(equivocator, recipient, KindFetchResponse, twins[8:]...)
			}
			n.runUntilSent(equivocator, onlineSeats)

			// The second faulty seat links the last twin.
			n.seats[linker].editHeader = func(header *record.BlockHeader) {
				header.Parents = slices.DeleteFunc(header.Parents, func(parent record.BlockReference) bool { return parent.Author == equivocator })
				header.Parents = append(header.Parents, twins[twinCount-1].Reference)
			}
			n.runFor(20 * time.Millisecond)
			n.seats[linker].editHeader = func(*record.BlockHeader) {}
			n.runFor(300 * time.Millisecond)

			t.Logf("seat %d was disconnected for %v", victim, n.now-time.Second)
			n.stopped.add(linker)
			n.setConnected(linker, false)
			n.setConnected(equivocator, false)
			n.setConnected(victim, true)
			t.Run("running", func(t *testing.T) {
				n.t = t
				n.requireProgress(20 * time.Second)
			})
			t.Run("restarted", func(t *testing.T) {
				n.t = t
				n.restartSeats(allSeats &^ n.stopped)
				n.requireProgress(20 * time.Second)
			})
		})
	}
}

// A faulty peer answers each range request with one round, just inside the timeout. The case with isSlow
// false is a control.
func TestSlowRangePeerIsReplaced(t *testing.T) {
	const victim, attacker, colluder = 0, 1, 6
	for _, isSlow := range []bool{false, true} {
		t.Run(fmt.Sprintf("isSlow=%t", isSlow), func(t *testing.T) {
			n := newTestNetwork(t, 2*time.Millisecond)
			n.setConnected(victim, false)
			n.runFor(5 * time.Second)
			n.stopped = newSeatSet(attacker) | newSeatSet(colluder)
			n.runFor(10 * networkStep)
			n.setConnected(victim, true)
			n.sendBlocks(attacker, victim, KindProposal, n.seats[attacker].newestBlock)
			n.filterEnvelope = func(source record.Owner, envelope Envelope) bool {
				if !isSlow || source != victim || envelope.To != attacker || envelope.Kind != KindRangeRequest {
					return true
				}
				request, err := DecodeMessage(n.consortium.Manifest, envelope.Kind, envelope.Body)
				require.NoError(t, err)
				var blocks []*Block
				for round := request.firstRound; round <= n.seats[victim].dag.quorumRound+1; round++ {
					blocks = append(blocks, n.seats[attacker].wal[round]...)
				}
				n.queueEnvelope(attacker, Envelope{To: victim, Kind: KindRangeResponse, Body: EncodeRangeResponse(request.firstRound, blocks...)}, 240*time.Millisecond)
				return false
			}
			n.requireProgress(5 * time.Minute)
		})
	}
}

// While the log has no quorum nothing is collected, and a faulty seat sends twins that its suspended blocks link.
func TestTwinsUseBoundedMemoryWithoutAQuorum(t *testing.T) {
	const attacker, durationSeconds = 6, 100
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.stream(b.addRounds(1, 8, "bcdef")...)
	payload := make([]byte, MaxPayloadBytes)
	var chains [durationSeconds][][]byte
	for index := range chains {
		var tip *Block
		for round := uint64(3); round < 7; round++ {
			parents := b.listReferences(round-1, "bcdef")
			if tip != nil {
				parents = append(parents, tip.Reference)
			}
			tip = b.addBlock(round, attacker, parents, payload)
			chains[index] = slices.Insert(chains[index], 0, tip.Encoding)
		}
		round := uint64(20 + index)
		d.stream(b.addBlock(round, attacker, append(listInventedReferences(round-1), tip.Reference), nil))
	}
	for _, encodings := range chains {
		d.receiveMessage(attacker, &Message{Kind: KindFetchResponse, encodings: encodings})
		d.advance(0)
		d.advance(max(d.last.PauseUntil[attacker]-d.now, 1020*time.Millisecond))
	}
	require.LessOrEqual(t, d.undeliveredBytes[attacker]>>20, 2*DefaultLimits.getAuthorBytes()>>20, "MiB of undelivered twins after %v", d.now)
}

// smallLimits bind at a few blocks of smallPayload.
var (
	smallPayload = make([]byte, 100)
	smallLimits  = Limits{
		PayloadBytes: 100, BacklogBytes: 200, SuspendedBytes: 200, ResidentBytes: 200, ResponseBytes: 2000, ResponseBlocks: 8,
		RoundCeiling: 256, AuthorBytesPerSecond: 32 << 20, OverheadBytesPerSecond: 128 << 20,
	}
)

func setSmallLimits(config *Config) { config.Limits = smallLimits }

// addChain adds a block of g in each round, which links b to e and the one before it.
func (b *dagBuilder) addChain(firstRound, lastRound uint64, payload []byte) (chain []*Block) {
	previous := b.listReferences(firstRound-1, "f")[0]
	for round := firstRound; round <= lastRound; round++ {
		chain = append(chain, b.addBlock(round, 6, append(b.listReferences(round-1, "bcde"), previous), payload))
		previous = chain[len(chain)-1].Reference
	}
	return chain
}

// Seat b alone holds a chain of g that exceeds every limit, and links it. The victim has a twin of each of its blocks.
func TestHistoryOfAnHonestBlockPassesEveryLimit(t *testing.T) {
	const lastRound = 14
	b := newBuilder(oneLeader)
	victim, holder := newDriver(t, oneLeader, 0, setSmallLimits).start(), newDriver(t, oneLeader, 1, setSmallLimits)
	common := b.addRounds(1, lastRound, "bcdef")
	victim.stream(slices.Concat(common, b.addChain(2, lastRound, smallPayload))...)
	chain := b.addChain(2, lastRound, smallPayload)
	linker := b.addBlock(lastRound+1, 1, append(b.listReferences(lastRound, "bcde"), chain[len(chain)-1].Reference), nil)
	for _, block := range slices.Concat(common, chain, []*Block{linker}) {
		holder.Replay(block)
		holder.stored = append(holder.stored, block)
	}
	holder.start()

	victim.stream(linker)
	exchangeWith(victim, holder, newSeatSet(1), 5*time.Second)
	require.Subset(t, victim.stored, append(chain, linker))
	stats := victim.GetStats()
	require.Len(t, chain, int(stats.SponsoredTwins))
	for name, count := range map[string]uint64{
		"over account": stats.PayloadsOverAccount, "overrides": stats.AccountOverrides, "over suspension": stats.PayloadsOverSuspension, "evicted": stats.EvictedPayloads,
	} {
		require.Positive(t, count, name)
	}
	require.LessOrEqual(t, victim.GetStatus().PayloadBytes, smallLimits.ResidentBytes+smallLimits.SuspendedBytes)
}

func TestTwoSeatsAddFiveBlocksToARoundAndThreeForEachDoublingOfAStall(t *testing.T) {
	for duration, expectedCount := range map[time.Duration]int{0: 5, stallDuration: 8, 2 * stallDuration: 11, time.Hour: 44} {
		b := newBuilder(oneLeader)
		d := newDriver(t, oneLeader, 0).start()
		d.advance(duration)
		for index := range uint64(50) {
			twin := b.addBlock(1, 6, nil, nil)
			for _, source := range parseAuthors("fg") {
				d.stream(b.addBlock(3+index, source, append(listInventedReferences(2+index), twin.Reference), nil))
				d.receiveMessage(source, &Message{Kind: KindFetchResponse, encodings: [][]byte{twin.Encoding}})
			}
		}
		d.advance(0)
		require.Len(t, d.stored, expectedCount, "after %v without a round", duration)
	}
}

// The seat got g's twin from f alone, so its other peers would never accept it on this seat's word.
func TestChainWithATwinIsLinkedOnlyWithAQuorumOfHolders(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.follow(b, "bcdefg", true)
	twin := b.addBlock(1, 6, nil, nil)
	d.receiveMessage(5, &Message{Kind: KindFetchResponse, encodings: [][]byte{twin.Encoding}})
	child := b.addBlock(2, 6, b.listReferences(1, "bcde", "g1'"), nil)
	d.stream(child)
	for _, author := range parseAuthors("bcd") {
		d.stream(b.addBlock(2, author, b.listReferences(1, "abcde"), nil))
	}
	for _, holder := range parseAuthors("bcd") {
		d.advance(2 * maxLeaderTimeout)
		require.Equal(t, uint64(2), d.GetStatus().Round)
		require.True(t, slices.ContainsFunc(d.takeSent(KindFetchRequest), func(request sentMessage) bool {
			return request.to == holder && slices.Contains(request.references, child.Reference)
		}))
		d.receiveMessage(holder, &Message{Kind: KindFetchResponse, encodings: [][]byte{child.Encoding}})
	}
	d.advance(0)
	d.advance(2 * maxLeaderTimeout)
	require.Equal(t, "a2 b2 c2 d2 e1 f1 g2", formatParents(d.getNewestProposal()))
}

func TestCommitLoadsEvictedPayloadsAndIsLimitedForEachAuthor(t *testing.T) {
	const lastRound = 10
	b := newBuilder(oneLeader)
	b.addRounds(1, lastRound, "bcdef")
	chain := b.addChain(2, lastRound, smallPayload)
	b.addRounds(lastRound+1, lastRound+1, "bcdefg")
	b.addRounds(lastRound+2, lastRound+5, "bcdef")
	d := newDriver(t, oneLeader, 0, setSmallLimits)
	for _, block := range b.blocks {
		d.Replay(block)
	}
	d.advance(0)
	var delivered []*Block
	for _, commit := range d.commits {
		require.NoError(t, commit.LoadPayloads(oneLeader.Manifest, newMemoryStore(b.blocks)))
		delivered = append(delivered, slices.DeleteFunc(commit.Blocks, func(block *Block) bool { return block.Reference.Author != 6 })...)
	}
	require.Equal(t, chain[:smallLimits.getCommitBytes()/len(smallPayload)], delivered)
	require.Equal(t, uint64(len(chain)-2), d.GetStats().EvictedPayloads)
}

func TestParentBelowANewBaseRoundIsAvoidedUntilPeersHaveTheSnapshot(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.stream(b.addRounds(1, 30, "bcdef")...)
	d.SetBaseRound(d.position.GCRound)
	invented := record.BlockReference{Round: d.position.GCRound, Author: 6}
	d.stream(b.addBlock(30, 6, append(b.listReferences(29, "bcdef"), invented), nil))
	require.Equal(t, newSeatSet(6), d.getAvoidedAuthors(30))
	d.advance(settleDuration)
	require.Zero(t, d.getAvoidedAuthors(30))
}
