package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A seat links a twin, and loses its disk before an honest peer has that block. The twin's author returns both
// to it after the other twin. The case with isReturned false is a control.
func TestOwnBlockFromBeforeADiskLossDoesNotHaltTheLog(t *testing.T) {
	const victim, equivocator, colluder = 0, 5, 6
	const honest seatSet = 0b0011111
	for _, isReturned := range []bool{false, true} {
		t.Run(fmt.Sprintf("isReturned=%t", isReturned), func(t *testing.T) {
			n := newTestNetwork(t, 8*time.Millisecond)
			n.stopped.add(equivocator)
			n.runFor(200 * time.Millisecond)

			seat := n.seats[victim]
			round := seat.dag.quorumRound - 3
			privateTwin := n.signBlock(round, equivocator, n.listStoredReferences(victim, round-1), []byte{1})
			publicTwin := n.signBlock(round, equivocator, n.listStoredReferences(victim, round-1), []byte{2})
			n.sendBlocks(equivocator, victim, KindFetchResponse, privateTwin)
			lostBlock := n.runUntilLinked(victim, privateTwin)
			n.setConnected(victim, false)
			for recipient := range (allSeats &^ newSeatSet(victim)).all() {
				n.sendBlocks(equivocator, recipient, KindFetchResponse, publicTwin)
			}
			n.runFor(200 * time.Millisecond)

			seat.wal, seat.config.Recovering = memoryStore{}, true
			n.restartSeats(newSeatSet(victim))
			if isReturned {
				n.sendBlocks(equivocator, victim, KindFetchResponse, publicTwin, lostBlock, privateTwin)
			}
			n.runFor(time.Second)
			require.True(t, seat.GetStatus().CaughtUp)
			require.False(t, seat.GetStatus().Recovering)
			seat.config.Recovering = false

			n.stopSeats(newSeatSet(equivocator) | newSeatSet(colluder))
			n.requireProgressAcrossRestart(t, honest, time.Minute)
		})
	}
}
