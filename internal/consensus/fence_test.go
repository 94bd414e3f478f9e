package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/recovery"
	"github.com/kaldmark-port/tallyport/record"
)

// sendAnswer sends the answer of a resumed seat, which proves the round after that of blocks.
func (n *testNetwork) sendAnswer(source, recipient record.Owner, blocks []*Block) {
	result := answer{Answer: recovery.Answer{State: recovery.StateResumed, ProvenRound: blocks[0].Reference.Round + 1}}
	for _, block := range blocks[:record.Quorum] {
		result.proof = append(result.proof, block.SignedBlockHeader)
	}
	message := Message{Kind: KindRecoveryAnswer, nonce: n.seats[recipient].config.Nonce, answer: result}
	n.queueEnvelope(source, Envelope{To: recipient, Kind: KindRecoveryAnswer, Body: message.encode()}, networkStep)
}

// One seat has installed a snapshot from the faulty seats, and passes a restarted seat's fence on a block with a
// parent below it. The others can store that snapshot only with the checkpoint signatures of the restarted seat.
func TestFenceThatNeedsTheSeatsOwnSignaturesDoesNotHaltTheLog(t *testing.T) {
	const victim, linker, colluder, attacker = 0, 1, 5, 6
	const awaitingSignatures, faulty seatSet = 0b0011101, 0b1100000
	n := newTestNetwork(t, 8*time.Millisecond)
	n.stopped = faulty
	for owner := range awaitingSignatures.all() {
		n.seats[owner].isFetchingSnapshot = true
	}
	for n.newestPosition == nil {
		n.runFor(networkStep)
	}
	// No seat fetches a snapshot whose height it has computed.
	position := n.newestPosition.Position
	n.newestPosition = nil
	n.runFor(settleDuration)

	n.filterEnvelope = func(_ record.Owner, envelope Envelope) bool { return envelope.Kind != KindRecoveryAnswer }
	n.restartSeats(newSeatSet(victim))
	n.runFor(100 * time.Millisecond)
	n.filterEnvelope = nil
	round := n.seats[linker].dag.quorumRound
	n.sendAnswer(colluder, victim, n.seats[linker].wal[round])
	n.runFor(2 * queryInterval)
	require.Equal(t, round+2, n.seats[victim].GetStatus().FenceRound)

	invented := record.BlockReference{Round: n.seats[linker].dag.baseRound, Author: attacker}
	n.sendBlocks(attacker, linker, KindProposal, n.signBlock(round, attacker, append(n.listStoredReferences(linker, round-1), invented), nil))
	for _, round := range []uint64{round + 1, round + 2} {
		block := n.signBlock(round, colluder, n.listStoredReferences(victim, round-1), nil)
		for recipient := range allSeats.all() {
			n.sendBlocks(colluder, recipient, KindProposal, block)
		}
		n.runFor(100 * time.Millisecond)
	}
	require.Equal(t, round+3, n.seats[linker].GetStatus().Round)
	for author := range faulty.all() {
		n.sendBlocks(author, victim, KindProposal, n.signBlock(round+3, author, listInventedReferences(round+2), nil))
	}

	for deadline := n.now + time.Minute; !n.seats[victim].GetStatus().Resumed; n.runFor(networkStep) {
		require.Less(t, n.now, deadline, "seat %d did not resume", victim)
	}
	for owner := range awaitingSignatures.all() {
		require.NoError(t, n.seats[owner].InstallPosition(position))
	}
	n.requireProgress(time.Minute)
}

// Two seats restart with whole disks. The repeated answers of one raise the other's frontier above its fence,
// on blocks that no honest seat can link. The case with hasHigherBlock false is a control.
func TestProvenRoundOfAStartingPeerDoesNotPassTheFence(t *testing.T) {
	const victim, startingPeer, observer = 0, 1, 2
	const running, faulty seatSet = 0b0011100, 0b1100000
	for _, hasHigherBlock := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasHigherBlock=%t", hasHigherBlock), func(t *testing.T) {
			n := newTestNetwork(t, 8*time.Millisecond)
			n.filterEnvelope = func(source record.Owner, envelope Envelope) bool {
				return envelope.Kind != KindRecoveryAnswer || envelope.To == victim && !faulty.contains(source)
			}
			n.restartSeats(newSeatSet(victim) | newSeatSet(startingPeer))
			n.runFor(100 * time.Millisecond)
			n.stopped = faulty
			n.runFor(50 * time.Millisecond)
			fenceRound := n.seats[observer].dag.quorumRound + 1
			require.Equal(t, running, n.seats[observer].dag.getAuthors(fenceRound))

			// Each starting seat gets its own faulty blocks of fenceRound, whose parents are twins. They fill a range response.
			for _, recipient := range []record.Owner{victim, startingPeer} {
				for author := range faulty.all() {
					twin := n.signBlock(fenceRound-1, author, n.listStoredReferences(observer, fenceRound-2), []byte{byte(recipient)})
					parents := slices.DeleteFunc(n.listStoredReferences(observer, fenceRound-1), func(parent record.BlockReference) bool { return parent.Author == author })
					n.sendBlocks(author, recipient, KindFetchResponse, n.signBlock(fenceRound, author, append(parents, twin.Reference), make([]byte, MaxPayloadBytes)), twin)
				}
			}
			n.runFor(2 * networkStep)
			if hasHigherBlock {
				n.sendBlocks(5, startingPeer, KindFetchResponse, n.signBlock(fenceRound+1, 5, n.listStoredReferences(startingPeer, fenceRound), nil))
			}
			n.runFor(2 * queryInterval)

			for author := range faulty.all() {
				n.sendBlocks(author, victim, KindProposal, n.signBlock(fenceRound+2, author, listInventedReferences(fenceRound+1), nil))
				n.sendAnswer(author, victim, n.seats[observer].wal[fenceRound-2])
			}
			n.runFor(2 * networkStep)
			require.Equal(t, fenceRound, n.seats[victim].GetStatus().FenceRound)

			n.filterEnvelope = nil
			n.stopSeats(faulty)
			n.requireProgress(time.Minute)
		})
	}
}
