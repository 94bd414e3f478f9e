package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

func (n *testNetwork) wipeSeats(owners seatSet) {
	for owner := range owners.all() {
		n.seats[owner].wal, n.seats[owner].config.Recovering = memoryStore{}, true
	}
	n.restartSeats(owners)
}

// No safe protocol makes progress in these cases. TestWipedSeatsWaitForTheOnlyHonestWitness shows why.
func TestLogContinuesWithFourWholeDisks(t *testing.T) {
	for bugID, wiped := range map[string]seatSet{"R4": 0b0110000, "K4": 0b1110000} {
		n := newTestNetwork(t, 25*time.Millisecond)
		n.stopSeats(0b1110000 &^ wiped)
		n.wipeSeats(wiped)
		n.runFor(10 * time.Second)
		var violation error
		if n.seats[4].GetStatus().Recovering {
			violation = errors.New("a wiped seat has not recovered, although it has at least five connected peers")
		}
		knownbug.ExpectFailure(t, bugID, violation)
	}
}

// Two liars extend the log with three honest seats, of which two are then wiped and one stops. The liars return to
// the state of the two seats that were disconnected. The four running honest seats cannot tell this from a log
// that never moved on.
func TestWipedSeatsWaitForTheOnlyHonestWitness(t *testing.T) {
	const lagging, liars, wiped seatSet = 0b0000011, 0b0001100, 0b0110000
	const witness = 6
	n := newTestNetwork(t, 25*time.Millisecond)
	n.stopSeats(lagging)
	var otherWALs [record.OwnerCount]memoryStore
	for liar := range liars.all() {
		otherWALs[liar] = memoryStore{}
		for round, blocks := range n.seats[liar].wal {
			otherWALs[liar][round] = slices.Clone(blocks)
		}
	}
	n.requireProgress(10 * time.Second)
	signedRound := min(n.seats[4].GetStatus().Round, n.seats[5].GetStatus().Round)

	n.stopSeats(allSeats)
	n.stopped = newSeatSet(witness)
	swapWALs := func() {
		for liar := range liars.all() {
			n.seats[liar].wal, otherWALs[liar] = otherWALs[liar], n.seats[liar].wal
		}
	}
	swapWALs()
	for owner := range wiped.all() {
		n.seats[owner].editHeader = func(header *record.BlockHeader) {
			require.Greater(t, header.Round, signedRound, "round that seat %d signs after its wipe", owner)
		}
	}
	n.restartSeats(lagging | liars)
	n.wipeSeats(wiped)
	n.runFor(10 * time.Second)

	n.stopped = 0
	swapWALs()
	n.restartSeats(liars | newSeatSet(witness))
	n.runFor(time.Second)
	n.requireProgress(10 * time.Second)
	for owner := range wiped.all() {
		require.False(t, n.seats[owner].GetStatus().Recovering, "seat %d is recovering", owner)
	}
}
