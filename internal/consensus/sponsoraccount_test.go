package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

const accountSponsor, accountAuthor, accountColluder = 0, 5, 6

// fillSponsorAccount makes the other seats fetch blockCount first blocks of accountSponsor as twins, which cost
// eight times their size. It then runs until accountSponsor no longer avoids their author.
func fillSponsorAccount(t *testing.T, blockCount uint64) *testNetwork {
	n := newTestNetwork(t, 2*time.Millisecond)
	n.stopped.add(accountAuthor)
	firstRound := n.seats[accountSponsor].dag.quorumRound + 5
	n.runFor(100 * time.Millisecond)
	signBlock := func(round uint64, payload []byte) *Block {
		return n.signBlock(round, accountAuthor, n.listStoredReferences(accountSponsor, round-1), payload)
	}
	for recipient := range allSeats.all() {
		n.sendBlocks(accountAuthor, recipient, KindFetchResponse, signBlock(firstRound+blockCount, nil))
	}
	var largeBlocks []*Block
	for index := range blockCount {
		largeBlocks = append(largeBlocks, signBlock(firstRound+index, make([]byte, MaxPayloadBytes)))
		n.sendBlocks(accountColluder, accountSponsor, KindFetchResponse, largeBlocks[index])
	}
	for _, large := range largeBlocks {
		round := large.Reference.Round
		child := n.signBlock(round+100, accountAuthor, append(listInventedReferences(round+99), large.Reference), nil)
		for recipient := range seatSet(0b0011110).all() {
			n.sendBlocks(accountColluder, recipient, KindRangeResponse, signBlock(round, nil), child)
		}
		n.runFor(64 * time.Millisecond)
	}
	for seat := n.seats[accountSponsor]; seat.reputation.isEquivocator(accountAuthor, seat.dag.quorumRound-2); {
		n.runFor(networkStep)
	}
	return n
}

// sendPrivateBlock gives accountSponsor alone a valid block of one byte, which has no twin.
func (n *testNetwork) sendPrivateBlock() *Block {
	round := n.seats[accountSponsor].dag.quorumRound
	block := n.signBlock(round, accountAuthor, n.listStoredReferences(1, round-1), []byte{1})
	n.sendBlocks(accountAuthor, accountSponsor, KindFetchResponse, block)
	return block
}

// The colluder takes part, so no stall lets the account give way. The case with blockCount 16 is a control.
func TestFullSponsorAccountDoesNotExcludeAnHonestSeat(t *testing.T) {
	for _, blockCount := range []uint64{16, 17} {
		t.Run(fmt.Sprintf("blockCount=%d", blockCount), func(t *testing.T) {
			t.Parallel()
			n := fillSponsorAccount(t, blockCount)
			// The colluder does not link the sponsor, which would prove the private block.
			n.filterEnvelope = func(source record.Owner, envelope Envelope) bool {
				return source != accountSponsor || envelope.To != accountColluder
			}
			round, startTime := n.runUntilLinked(accountSponsor, n.sendPrivateBlock()).Reference.Round, n.now
			for n.seats[1].dag.newestRounds[accountSponsor] < round && n.now < startTime+time.Minute {
				n.runFor(networkStep)
			}
			require.Less(t, n.now-startTime, time.Second, "time until seat 1 accepts a further block of seat %d", accountSponsor)
		})
	}
}

// Both faulty seats make no other blocks. The case with blockCount 15 is a control.
func TestFullSponsorAccountDoesNotStallEveryRound(t *testing.T) {
	for _, blockCount := range []uint64{15, 17} {
		t.Run(fmt.Sprintf("blockCount=%d", blockCount), func(t *testing.T) {
			t.Parallel()
			n := fillSponsorAccount(t, blockCount)
			n.stopped.add(accountColluder)
			startTime, startIndex := n.now, n.seats[1].position.Index
			for sentRound := uint64(0); n.now < startTime+3*time.Second; n.runFor(networkStep) {
				if n.seats[accountSponsor].dag.quorumRound > sentRound {
					sentRound = n.sendPrivateBlock().Reference.Round
				}
			}
			require.Greater(t, int(n.seats[1].position.Index-startIndex), 100, "commits in 3 s")
		})
	}
}
