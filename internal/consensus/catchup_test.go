package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// The range responses of all peers share one link, which carries about twice the log's rate.
func TestSeatCatchesUpOverASlowLink(t *testing.T) {
	const slowSeat = 0
	for _, minRoundDuration := range []time.Duration{25 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(minRoundDuration.String(), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, minRoundDuration)
			n.consortium.Manifest.SnapshotIntervalMs = 1 << 30 // No peer prunes.
			n.setConnected(slowSeat, false)
			n.runFor(500 * minRoundDuration)
			byteDuration := minRoundDuration / time.Duration(2*record.OwnerCount*len(n.seats[1].newestBlock.Encoding))
			var idleTime time.Duration
			n.filterEnvelope = func(source record.Owner, envelope Envelope) bool {
				if envelope.To != slowSeat || envelope.Kind != KindRangeResponse {
					return true
				}
				idleTime = max(idleTime, n.now) + time.Duration(len(envelope.Body))*byteDuration
				n.queueEnvelope(source, envelope, idleTime-n.now)
				return false
			}
			n.setConnected(slowSeat, true)
			for deadline := n.now + 1500*minRoundDuration; n.seats[slowSeat].dag.quorumRound+behindRounds < n.seats[1].dag.quorumRound; n.runFor(minRoundDuration) {
				require.Less(t, n.now, deadline, "time to catch up, with %d range timeouts", n.seats[slowSeat].stats.RangeTimeouts)
			}
		})
	}
}

// Relays of two authors from five peers each would nearly triple the traffic to a seat whose link is already full.
func TestNothingIsRelayedToASeatThatIsBehind(t *testing.T) {
	const laggingSeat, author = 0, 6
	n := newTestNetwork(t, 8*time.Millisecond)
	n.filterEnvelope = func(source record.Owner, envelope Envelope) bool {
		return source != author || envelope.To != laggingSeat
	}
	n.runFor(200 * time.Millisecond)
	require.Positive(t, n.seats[1].stats.RelayedBlocks)

	n.stopped.add(laggingSeat)
	n.runFor(500 * time.Millisecond)
	relayedCount := n.seats[1].stats.RelayedBlocks
	n.requireProgress(2 * time.Second)
	require.Equal(t, relayedCount, n.seats[1].stats.RelayedBlocks)
}

// The seat would drop them, and they would take the part of its link that it needs to gain on the log.
func TestSeatFarBehindGetsFewProposals(t *testing.T) {
	const laggingSeat = 0
	n := newTestNetwork(t, 2*time.Millisecond)
	n.stopped.add(laggingSeat)
	n.runFor(1500 * time.Millisecond)
	proposalCount, startRound := 0, n.seats[1].dag.quorumRound
	n.filterEnvelope = func(source record.Owner, envelope Envelope) bool {
		if source == 1 && envelope.To == laggingSeat {
			proposalCount++
		}
		return true
	}
	n.requireProgress(time.Second)
	require.InDelta(t, (n.seats[1].dag.quorumRound-startRound)/behindRounds, proposalCount, 1)

	n.stopped = 0
	n.stopSeats(0b1100000)
	n.requireProgress(time.Second)
}
