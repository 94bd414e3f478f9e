package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// A seat's core passes a position while its application fetches that snapshot, so the application never
// computes and reports it. The case with isFetched false is a control.
func TestFetchedSnapshotThatTheCoreHasPassedDoesNotHaltTheLog(t *testing.T) {
	const victim, linker, attacker = 0, 1, 6
	const faulty seatSet = 0b1100000
	for _, isFetched := range []bool{false, true} {
		t.Run(fmt.Sprintf("isFetched=%t", isFetched), func(t *testing.T) {
			n := newTestNetwork(t, 8*time.Millisecond)
			n.stopped = faulty
			n.seats[victim].isFetchingSnapshot = isFetched
			for n.newestPosition == nil {
				n.runFor(networkStep)
			}
			n.runFor(settleDuration)
			require.NoError(t, n.seats[victim].InstallPosition(n.newestPosition.Position))
			n.seats[victim].isFetchingSnapshot = false

			round, baseRound := n.seats[linker].dag.quorumRound, n.seats[linker].dag.baseRound
			lateBlock := n.signBlock(round, attacker, append(n.listStoredReferences(linker, round-1), record.BlockReference{Round: baseRound, Author: attacker}), nil)
			n.sendBlocks(attacker, linker, KindFetchResponse, lateBlock)
			n.runUntilLinked(linker, lateBlock)
			n.stopSeats(faulty)
			n.requireProgress(time.Minute)
		})
	}
}
