package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/record"
)

// floodStalledSeat returns how many times the author's limit a seat stores, when a faulty seat sends a block
// for each of 200 old rounds during a stall.
func floodStalledSeat(t *testing.T, isDiskLow bool) int {
	const attacker, roundCount = 6, 200
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0, func(config *Config) {
		config.Limits = DefaultLimits
		config.Limits.PayloadBytes, config.Limits.BacklogBytes = len(smallPayload), 2*len(smallPayload)
	}).start()
	d.stream(b.addRounds(1, roundCount, "bcdef")...)
	d.advance(2 * stallDuration)
	d.SetDiskLow(isDiskLow)
	for round := uint64(2); round <= roundCount; round++ {
		d.stream(b.addBlock(round, attacker, b.listReferences(round-1, "bcdef"), smallPayload))
	}
	return d.accounts.sumBytes(attacker) / d.config.Limits.getAuthorBytes()
}

func TestStalledSeatDoesNotFillALowDisk(t *testing.T) {
	require.Equal(t, lowDiskFactor, floodStalledSeat(t, true))
}

func TestStalledSeatStoresBoundedJunk(t *testing.T) {
	var violation error
	if factor := floodStalledSeat(t, false); factor > lowDiskFactor {
		violation = fmt.Errorf("the seat stored %d times an author's limit, expected at most %d", factor, lowDiskFactor)
	}
	knownbug.ExpectFailure(t, "K5", violation)
}

// During an outage a faulty seat gives each honest one another chain of nearly four times its limit, and then stops. A fixed
// limit on an author's payloads would keep those seats from accepting the chains that the others have linked.
func TestDifferentChainsFromAStallDoNotHaltTheLog(t *testing.T) {
	const absentSeat, attacker, chainLength = 4, 6, 15
	n := newTestNetwork(t, 2*time.Millisecond)
	n.stopped = allSeats &^ stallHonestSeats
	round := n.seats[0].dag.quorumRound + 5
	n.runFor(1500 * time.Millisecond)
	n.setConnected(absentSeat, false)
	n.runFor(2 * stallDuration)
	for owner := range stallHonestSeats.all() {
		limits := &n.seats[owner].config.Limits
		limits.PayloadBytes, limits.BacklogBytes, limits.SuspendedBytes = len(smallPayload), 2*len(smallPayload), 2*len(smallPayload)
	}
	for recipient := range (stallHonestSeats &^ newSeatSet(absentSeat)).all() {
		var ownParents []record.BlockReference
		for range chainLength {
			tip := n.signBlock(round, attacker, append(n.listStoredReferences(recipient, round-1)[:record.Quorum], ownParents...), smallPayload)
			n.sendBlocks(attacker, recipient, KindFetchResponse, tip)
			round, ownParents = round+1, []record.BlockReference{tip.Reference}
		}
		quorumRound := n.seats[recipient].dag.quorumRound
		n.sendBlocks(attacker, recipient, KindFetchResponse, n.signBlock(quorumRound+1, attacker, append(n.listStoredReferences(recipient, quorumRound), ownParents...), nil))
	}
	n.runFor(2 * time.Second)
	require.NotNil(t, findPreviousRoundParent(&n.seats[0].newestBlock.Header, attacker), "the attacker's block among the parents of seat 0")
	n.stopSeats(n.stopped)
	n.setConnected(absentSeat, true)
	n.requireProgress(30 * time.Second)
}
