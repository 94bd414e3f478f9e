package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// Four seats restart twice, and take new twins each time. The fifth is led to fetch provenCount of them,
// and the log then needs another. The case with one less than maxProvenTwins is a control.
func TestProvenTwinsFromRestartedPeersDoNotHaltTheLog(t *testing.T) {
	const victim, linker, equivocator, colluder = 0, 4, 5, 6
	const holders, faulty seatSet = 0b0011110, 0b1100000
	for _, provenCount := range []int{maxProvenTwins - 1, maxProvenTwins} {
		t.Run(fmt.Sprintf("provenCount=%d", provenCount), func(t *testing.T) {
			n := newTestNetwork(t, 8*time.Millisecond)
			n.stopped = faulty
			n.runFor(200 * time.Millisecond)
			twinRound := n.seats[victim].dag.quorumRound - 3
			parents := n.listStoredReferences(victim, twinRound-1)
			n.sendBlocks(equivocator, victim, KindFetchResponse, n.signBlock(twinRound, equivocator, parents, nil), n.signBlock(twinRound, equivocator, parents, []byte{0, 0}))

			var twins []*Block
			signChild := func(author record.Owner, index int) *Block {
				round := twinRound + 2 + uint64(index)
				return n.signBlock(round, author, append(listInventedReferences(round-1), twins[index].Reference), nil)
			}
			for runIndex := range 3 {
				sources := []record.Owner{equivocator, equivocator, colluder, colluder}
				if runIndex == 0 {
					sources = append(sources, equivocator)
				} else {
					n.restartSeats(holders)
				}
				for holder := range holders.all() {
					for _, source := range sources {
						index := len(twins)
						twins = append(twins, n.signBlock(twinRound, equivocator, parents, []byte{byte(index)}))
						n.sendBlocks(source, holder, KindFetchResponse, signChild(equivocator, index), twins[index])
					}
				}
				n.runFor(time.Second)
			}
			for index := range provenCount {
				n.sendBlocks(colluder, victim, KindFetchResponse, signChild(colluder, index))
			}
			n.runFor(2 * time.Second)

			round := n.seats[linker].dag.quorumRound
			lateBlock := n.signBlock(round, colluder, append(n.listStoredReferences(linker, round-1), twins[len(twins)-1].Reference), nil)
			n.sendBlocks(colluder, linker, KindFetchResponse, lateBlock)
			n.runUntilLinked(linker, lateBlock)
			n.stopSeats(faulty)
			n.requireProgress(time.Minute)
		})
	}
}
