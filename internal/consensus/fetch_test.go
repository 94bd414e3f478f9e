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

// A faulty seat names large twins that only the linker holds, and that the others refuse from it each time.
// The first request for a block that the linker has linked is lost, so its retries share requests with those twins.
func TestRefusedTwinsDoNotFillTheResponsesToARetry(t *testing.T) {
	const linker, attacker, colluder, twinCount = 1, 5, 6, 48
	const victims, faulty seatSet = 0b0011101, 0b1100000
	n := newTestNetwork(t, 50*time.Millisecond)
	n.stopped = faulty
	firstRound := n.seats[linker].dag.quorumRound + 5
	n.runFor((2*twinCount + 10) * 50 * time.Millisecond)

	var firsts, twins, children []*Block
	for round := firstRound; len(twins) < twinCount; round += 2 {
		parents := n.listStoredReferences(linker, round-1)
		twin := n.signBlock(round, attacker, parents, make([]byte, MaxPayloadBytes))
		firsts, twins = append(firsts, n.signBlock(round, attacker, parents, nil)), append(twins, twin)
		children = append(children, n.signBlock(round+1, attacker, append(n.listStoredReferences(linker, round), twin.Reference), nil))
	}
	for recipient := range (allSeats &^ faulty).all() {
		n.sendBlocks(attacker, recipient, KindFetchResponse, firsts...)
	}
	n.runUntilSent(attacker, allSeats&^faulty)
	for _, twin := range twins {
		n.sendBlocks(colluder, linker, KindFetchResponse, twin)
	}
	n.runUntilSent(colluder, newSeatSet(linker))
	for _, child := range children {
		for victim := range victims.all() {
			n.sendBlocks(attacker, victim, KindProposal, child)
		}
		n.runFor(32 * time.Millisecond)
	}

	round := n.seats[linker].dag.quorumRound
	lateBlock := n.signBlock(round, colluder, n.listStoredReferences(linker, round-1), nil)
	n.sendBlocks(colluder, linker, KindFetchResponse, lateBlock)
	n.runUntilLinked(linker, lateBlock)
	n.runFor(networkStep)
	n.stopSeats(faulty)
	n.setConnected(linker, false)
	n.runFor(time.Second)
	n.setConnected(linker, true)

	startTime := n.now
	for victim := range victims.all() {
		for n.seats[victim].dag.findVertex(lateBlock.Reference) == nil {
			require.Less(t, n.now-startTime, 2*time.Second, "time until seat %d has the linked block", victim)
			n.runFor(networkStep)
		}
		require.Positive(t, n.seats[victim].stats.DroppedTwins)
	}
	n.requireProgress(time.Minute)
}
