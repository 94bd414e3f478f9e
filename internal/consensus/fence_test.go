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

			result := answer{Answer: recovery.Answer{State: recovery.StateResumed, ProvenRound: fenceRound - 1}}
			for _, block := range n.seats[observer].wal[fenceRound-2][:record.Quorum] {
				result.proof = append(result.proof, block.SignedBlockHeader)
			}
			message := Message{Kind: KindRecoveryAnswer, nonce: n.seats[victim].config.Nonce, answer: result}
			for author := range faulty.all() {
				n.sendBlocks(author, victim, KindProposal, n.signBlock(fenceRound+2, author, listInventedReferences(fenceRound+1), nil))
				n.queueEnvelope(author, Envelope{To: victim, Kind: KindRecoveryAnswer, Body: message.encode()}, networkStep)
			}
			n.runFor(2 * networkStep)
			require.Equal(t, fenceRound, n.seats[victim].GetStatus().FenceRound)

			n.filterEnvelope = nil
			n.stopSeats(faulty)
			n.requireProgress(time.Minute)
		})
	}
}
