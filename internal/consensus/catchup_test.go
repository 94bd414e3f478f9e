package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// One round fills a range response, and the seat that is behind can link only four of its blocks. The case
// with payloadBytes 1 is a control.
func TestSeatCatchesUpAcrossALargeRoundWithoutALinkableQuorum(t *testing.T) {
	const victim, observer = 0, 1
	const honest, faulty seatSet = 0b0011111, 0b1100000
	const largeRoundIndex = 5
	for _, payloadBytes := range []int{1, MaxPayloadBytes} {
		t.Run(fmt.Sprintf("payloadBytes=%d", payloadBytes), func(t *testing.T) {
			n := newTestNetwork(t, 8*time.Millisecond)
			n.stopped = faulty
			n.runFor(200 * time.Millisecond)
			n.setConnected(victim, false)
			n.runFor(50 * time.Millisecond)

			// Each faulty seat gives the victim one twin of an old round, and keeps the other.
			var twins [record.OwnerCount]*Block
			twinRound := n.seats[victim].dag.quorumRound - 3
			for author := range faulty.all() {
				parents := n.listStoredReferences(victim, twinRound-1)
				twins[author] = n.signBlock(twinRound, author, parents, []byte{1})
				n.sendBlocks(author, victim, KindFetchResponse, n.signBlock(twinRound, author, parents, []byte{2}))
			}

			// They keep the log running with four honest seats. In one round, their blocks link the other twins.
			for index := range largeRoundIndex + 2*behindRounds {
				round := n.seats[observer].dag.quorumRound + 1
				for author := range faulty.all() {
					parents := n.listStoredReferences(observer, round-1)
					blocks := []*Block{n.signBlock(round, author, parents, nil)}
					if index == largeRoundIndex {
						parents = slices.DeleteFunc(parents, func(parent record.BlockReference) bool { return parent.Author == author })
						blocks = []*Block{twins[author], n.signBlock(round, author, append(parents, twins[author].Reference), make([]byte, payloadBytes))}
					}
					for recipient := range (honest &^ newSeatSet(victim)).all() {
						n.sendBlocks(author, recipient, KindFetchResponse, blocks...)
					}
				}
				n.runFor(20 * time.Millisecond)
			}

			n.stopSeats(faulty)
			n.setConnected(victim, true)
			n.requireProgressAcrossRestart(t, honest, time.Minute)
		})
	}
}
