package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// cutPower restarts owners without their unsynced blocks.
func (n *testNetwork) cutPower(owners seatSet) {
	for owner := range owners.all() {
		seat := n.seats[owner]
		for round, blocks := range seat.wal {
			seat.wal[round] = slices.DeleteFunc(blocks, func(block *Block) bool { return slices.Contains(seat.unsyncedBlocks, block) })
		}
		seat.unsyncedBlocks = nil
	}
	n.restartSeats(owners)
}

// A seat links a chain with a twin on the fetch responses of two honest seats that have not synced it. The
// case with isPowerLost false is a control.
func TestPowerLossOfHoldersDoesNotHaltTheLog(t *testing.T) {
	const linker, observer, absentSeat, equivocator, colluder = 0, 3, 4, 5, 6
	const holders, honest, faulty seatSet = 0b0000110, 0b0011111, 0b1100000
	for _, isPowerLost := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPowerLost=%t", isPowerLost), func(t *testing.T) {
			n := newTestNetwork(t, 8*time.Millisecond)
			n.setConnected(absentSeat, false)
			n.runFor(100 * time.Millisecond)
			n.stopped = faulty
			n.runFor(30 * time.Millisecond)

			// The twin does not support the observer's block, so its child causes no commit, and no sync.
			round := n.seats[observer].dag.quorumRound + 1
			listParents := func(round uint64, omitted seatSet) []record.BlockReference {
				return slices.DeleteFunc(n.listStoredReferences(observer, round), func(parent record.BlockReference) bool { return omitted.contains(parent.Author) })
			}
			twin := n.signBlock(round-1, equivocator, listParents(round-2, newSeatSet(observer)), nil)
			child := n.signBlock(round, equivocator, append(listParents(round-1, faulty), twin.Reference), nil)
			for recipient := range (holders | newSeatSet(linker)).all() {
				n.sendBlocks(equivocator, recipient, KindFetchResponse, child, twin)
			}
			n.sendBlocks(colluder, linker, KindFetchResponse, child)
			n.runUntilLinked(linker, child)

			n.stopSeats(faulty)
			if isPowerLost {
				n.cutPower(honest)
			} else {
				n.restartSeats(honest)
			}
			n.requireProgressAcrossRestart(t, honest, time.Minute)
		})
	}
}
