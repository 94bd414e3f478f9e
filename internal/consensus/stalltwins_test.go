package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// stallTwinAttack gives each honest seat as many different twins of one round as a stall admits.
type stallTwinAttack struct {
	*testNetwork
	twinRound uint64
	twinCount uint64
	// children holds one suspended block of the colluder for each of twins. Both are indexed by holder.
	twins, children [record.Quorum][]*Block
}

const (
	stallLinker, stallEquivocator, stallColluder         = 4, 5, 6
	stallHonestSeats                             seatSet = 0b0011111
)

func newStallTwinAttack(n *testNetwork) *stallTwinAttack {
	return &stallTwinAttack{testNetwork: n, twinRound: n.seats[0].dag.quorumRound - 3}
}

// sendTwins fills the allowances of each seat's current stall level.
func (a *stallTwinAttack) sendTwins() {
	const childRoundOffset = 40
	for holder := range stallHonestSeats.all() {
		for level := a.seats[holder].getStallLevel(); level > 0 && len(a.twins[holder]) < 5+2*level; a.twinCount++ {
			twin := a.signBlock(a.twinRound, stallEquivocator, a.listStoredReferences(0, a.twinRound-1), []byte{byte(a.twinCount)})
			round := a.twinRound + childRoundOffset + a.twinCount
			child := a.signBlock(round, stallColluder, append(listInventedReferences(round-1), twin.Reference), nil)
			source := record.Owner(stallColluder)
			if len(a.twins[holder]) <= maxSponsoredTwins {
				source = stallEquivocator
			}
			a.sendBlocks(source, holder, KindFetchResponse, child, twin)
			a.twins[holder], a.children[holder] = append(a.twins[holder], twin), append(a.children[holder], child)
		}
	}
}

// linkTwins lets the other four seats fetch each other's twins as proven ones, and then the linker link its own.
func (a *stallTwinAttack) linkTwins() {
	victims := stallHonestSeats &^ newSeatSet(stallLinker)
	for victim := range victims.all() {
		for holder := range (victims &^ newSeatSet(victim)).all() {
			a.sendBlocks(stallColluder, victim, KindFetchResponse, a.children[holder]...)
		}
	}
	a.runFor(6 * time.Second)
	var chain []*Block
	for index, twin := range a.twins[stallLinker] {
		round := a.twinRound + 2 + uint64(index)
		parents := append(a.listStoredReferences(stallLinker, round-1), twin.Reference)
		if index > 0 {
			parents = append(parents, chain[index-1].Reference)
		}
		chain = append(chain, a.signBlock(round, stallColluder, parents, nil))
	}
	a.sendBlocks(stallColluder, stallLinker, KindFetchResponse, chain...)
	a.runFor(100 * time.Millisecond)
}

// One honest seat is disconnected once. The twins that each stall admits then cause the next stall, with all
// five honest seats connected. The case with an outage of 1 s is a control.
func TestTwinsFromAStallDoNotCauseALongerStall(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 17 * time.Second} {
		t.Run(fmt.Sprintf("outage=%v", outage), func(t *testing.T) {
			n := newTestNetwork(t, 8*time.Millisecond)
			n.stopped = allSeats &^ stallHonestSeats
			n.runFor(200 * time.Millisecond)
			attack := newStallTwinAttack(n)
			n.setConnected(0, false)
			n.runFor(outage)
			n.setConnected(0, true)
			attack.sendTwins()
			for repetition := 0; repetition < 3 && len(attack.twins[stallLinker]) > 0; repetition++ {
				attack.linkTwins()
				attack = newStallTwinAttack(n)
				startTime, expectedIndex := n.now, n.seats[2].position.Index+10
				for n.seats[2].position.Index < expectedIndex && n.now < startTime+2*time.Minute {
					attack.sendTwins()
					n.runFor(50 * time.Millisecond)
				}
				require.Less(t, n.now-startTime, 5*time.Second, "time for 10 commits in repetition %d", repetition)
			}
		})
	}
}

// While one honest seat is wiped, two faulty ones use up their allowances for the next rounds with twins that no seat
// can accept. They then follow the protocol, and the log needs their blocks to reach the wiped seat's fence.
func TestWipedSeatRecoversAfterEquivocatorsTurnCorrect(t *testing.T) {
	const wipedSeat = 0
	faulty := allSeats &^ stallHonestSeats
	n := newTestNetwork(t, 8*time.Millisecond)
	n.stopSeats(newSeatSet(wipedSeat))
	n.stopped |= faulty
	n.runFor(time.Second)
	for author := range faulty.all() {
		for index := range uint64(40) {
			round := n.seats[author].newestBlock.Reference.Round + 1 + index%4
			twin := n.signBlock(round, author, listInventedReferences(round-1), []byte{byte(index)})
			for recipient := range stallHonestSeats.all() {
				n.sendBlocks(author, recipient, KindFetchResponse, twin)
			}
		}
	}
	n.runFor(100 * time.Millisecond)

	n.stopped = 0
	n.wipeSeats(newSeatSet(wipedSeat))
	n.requireProgress(10 * time.Second)
	require.False(t, n.seats[wipedSeat].GetStatus().Recovering)
}
