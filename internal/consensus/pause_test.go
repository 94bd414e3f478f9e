package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// Two faulty seats make blocks but sign no checkpoint while an honest seat is away, so no snapshot is stored.
// An idle log has one height for each snapshot, and an ended epoch has none, so the application pauses no seat.
func TestDAGIsBoundedWhileNoSnapshotBecomesFinal(t *testing.T) {
	const absentSeat, observer = 0, 2
	const present, faulty seatSet = 0b0011110, 0b1100000
	n := newTestNetwork(t, 50*time.Millisecond)
	n.setConnected(absentSeat, false)
	for owner := range present.all() {
		n.seats[owner].isFetchingSnapshot = true
	}
	n.runFor(4 * time.Minute)
	roundCount := len(n.seats[observer].dag.rounds)
	n.runFor(2 * time.Minute)
	require.LessOrEqual(t, len(n.seats[observer].dag.rounds)-roundCount, 64, "rounds added in the last 2 minutes")

	for owner := range present.all() {
		n.seats[owner].isFetchingSnapshot = false
		require.NoError(t, n.seats[owner].InstallPosition(n.newestPosition.Position))
	}
	n.stopSeats(faulty)
	n.setConnected(absentSeat, true)
	n.requireProgress(10 * time.Second)
}

// Four seats pause until a fifth signs their checkpoints. Its engine dropped their proposals while its backlog was full.
func TestSeatThatMissedTheLastProposalsCatchesUpWithPausedSeats(t *testing.T) {
	const victim, observer = 0, 2
	const paused, faulty seatSet = 0b0011110, 0b1100000
	n := newTestNetwork(t, 8*time.Millisecond)
	n.filterEnvelope = func(_ record.Owner, envelope Envelope) bool { return envelope.To != victim }
	n.runFor(200 * time.Millisecond)
	for owner := range paused.all() {
		n.seats[owner].SetPaused(true)
	}
	n.runFor(10 * time.Second)

	n.stopSeats(faulty)
	n.filterEnvelope = nil
	expectedIndex := n.seats[observer].position.Index
	n.runFor(2 * time.Second)
	require.GreaterOrEqual(t, n.seats[victim].position.Index, expectedIndex)
}

// Four seats pause until a fifth signs the checkpoint of their last commit. That commit rests on blocks that no
// honest seat links. The fifth seat holds their twins, and its own block does not confirm the leader.
func TestSeatDecidesTheLastCommitOfPausedSeats(t *testing.T) {
	const victim, observer, leader, attacker = 0, 2, 3, 5
	const faulty seatSet = 0b1100000
	n := newTestNetwork(t, 8*time.Millisecond)
	n.stopped = faulty
	for _, paused := range []seatSet{0b0010001, 0b0001110} {
		n.runFor(100 * time.Millisecond)
		for owner := range paused.all() {
			n.seats[owner].SetPaused(true)
		}
	}
	round, expectedIndex := n.seats[observer].dag.quorumRound+1, n.seats[observer].position.Index+1
	isByLeader := func(parent record.BlockReference) bool { return parent.Author == leader }
	fifthParent := n.signBlock(round-2, attacker, n.listStoredReferences(observer, round-3), nil)
	nonSupporter := n.signBlock(round-1, attacker, append(slices.DeleteFunc(n.listStoredReferences(observer, round-2), isByLeader), fifthParent.Reference), nil)
	n.sendBlocks(attacker, victim, KindFetchResponse, fifthParent, nonSupporter)
	n.seats[victim].editHeader = func(header *record.BlockHeader) {
		// The victim would choose these parents if the leader's next block were delayed.
		if header.Round == round {
			header.Parents = append(slices.DeleteFunc(n.listStoredReferences(observer, round-1), isByLeader), nonSupporter.Reference)
		}
	}
	for author := range faulty.all() {
		n.sendBlocks(author, victim, KindProposal, n.signBlock(round, author, listInventedReferences(round-1), nil))
		for recipient := range (allSeats &^ newSeatSet(victim)).all() {
			n.sendBlocks(author, recipient, KindProposal, n.signBlock(round, author, n.listStoredReferences(observer, round-1), nil))
		}
	}
	n.seats[victim].SetPaused(false)
	n.runFor(2 * networkStep)
	n.stopSeats(faulty)
	n.runFor(stallDuration)
	require.Equal(t, expectedIndex, n.seats[observer].position.Index)
	require.Less(t, n.seats[victim].position.Index, expectedIndex)

	n.runFor(10 * time.Second)
	require.GreaterOrEqual(t, n.seats[victim].position.Index, expectedIndex)
}
