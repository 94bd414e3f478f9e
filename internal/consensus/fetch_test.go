package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// A faulty seat fills its retry queue with invented parents, and names a block that an honest seat then links.
// The first request for that block is lost in a disconnection of 100 ms. The case with isNamed false is a control.
func TestInventedParentsDoNotDelayTheRetryOfAnHonestBlocksParent(t *testing.T) {
	const inventor, linker, colluder = 0, 1, 6
	const victims, faulty seatSet = 0b0111100, 0b1000001
	for _, isNamed := range []bool{false, true} {
		t.Run(fmt.Sprintf("isNamed=%t", isNamed), func(t *testing.T) {
			n := newTestNetwork(t, 2*time.Millisecond)
			n.stopped = faulty
			firstRound := n.seats[linker].dag.quorumRound + 5
			n.runFor(7 * time.Second)

			lastRound := n.seats[linker].dag.quorumRound
			lateBlock := n.signBlock(lastRound, colluder, n.listStoredReferences(linker, lastRound-1), nil)
			var blocks []*Block
			for round := firstRound; round <= lastRound; round++ {
				parents := append(listInventedReferences(round-1), record.BlockReference{Round: round - 1, Author: 5}, record.BlockReference{Round: round - 1, Author: 6})
				blocks = append(blocks, n.signBlock(round, inventor, parents, nil))
			}
			if isNamed {
				blocks = append(blocks, n.signBlock(lastRound+1, inventor, append(listInventedReferences(lastRound), lateBlock.Reference), nil))
			}
			for victim := range victims.all() {
				for chunk := range slices.Chunk(blocks, maxFetchReferences) {
					n.sendBlocks(inventor, victim, KindFetchResponse, chunk...)
				}
			}
			n.runUntilSent(inventor, victims)

			n.sendBlocks(colluder, linker, KindFetchResponse, lateBlock)
			n.runUntilLinked(linker, lateBlock)
			n.runFor(networkStep)
			n.stopSeats(faulty)
			n.setConnected(linker, false)
			n.runFor(100 * time.Millisecond)
			n.setConnected(linker, true)

			startTime := n.now
			n.requireProgress(2 * time.Minute)
			require.Less(t, n.now-startTime, 3*time.Second, "time for 100 commits with five connected honest seats")
		})
	}
}

// One faulty seat names invented parents faster than they are retried. The other names a few, so that
// a live timer always precedes the timers of the blocks that the base round has passed.
func TestFetchTimersAreBoundedInARunningLog(t *testing.T) {
	const victim, inventor, colluder = 0, 5, 6
	n := newTestNetwork(t, 2*time.Millisecond)
	n.stopped = newSeatSet(inventor) | newSeatSet(colluder)
	seat := n.seats[victim]
	for round := seat.dag.quorumRound; len(seat.gcRounds) == 0; n.runFor(networkStep) {
		for ; round <= seat.dag.quorumRound; round++ {
			author := record.Owner(inventor)
			if round%500 == 0 {
				author = colluder
			}
			n.sendBlocks(author, victim, KindProposal, n.signBlock(round, author, listInventedReferences(round-1), nil))
		}
	}
	n.runFor(time.Second)
	pendingCount := seat.GetStatus().PendingBlocks
	require.LessOrEqual(t, len(seat.fetchQueue), pendingCount)
	require.LessOrEqual(t, seat.retryTimes[inventor]-n.now, time.Duration(pendingCount)*retrySpacing)
}
