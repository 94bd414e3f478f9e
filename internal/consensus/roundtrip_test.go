package consensus

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// setRoundTrips fills the samples of peers with duration.
func (d *driver) setRoundTrips(peers string, duration time.Duration) {
	for _, seat := range parseAuthors(peers) {
		for range roundTripSampleCount {
			d.peers[seat].roundTrip.addSample(duration)
		}
	}
	d.updateTimeouts()
}

func TestRoundTripLeavesOutTheTimeBetweenProposals(t *testing.T) {
	n := newTestNetwork(t, 50*time.Millisecond)
	n.runFor(time.Second)
	for seat := range n.seats[0].connected.all() {
		require.InDelta(t, 2*networkStep, n.seats[0].peers[seat].roundTrip.median, float64(networkStep+time.Microsecond))
	}
	require.Equal(t, minLeaderTimeout, n.seats[0].GetStatus().LeaderTimeout)
}

func TestRoundTripIsIndependentOfClockOffsetsAndWrapping(t *testing.T) {
	const wrapTime = (math.MaxUint32 + 1) * time.Microsecond
	for _, startTimes := range [][2]time.Duration{{time.Second, time.Hour}, {wrapTime - 15*time.Millisecond, time.Second}, {time.Second, wrapTime - 15*time.Millisecond}} {
		b := newBuilder(oneLeader)
		drivers := [2]*driver{newDriver(t, oneLeader, 0).start().resume(), newDriver(t, oneLeader, 1).start().resume()}
		sendProposal := func(source record.Owner, sendOffset, arrivalOffset time.Duration) {
			sender, recipient := drivers[source], drivers[1-source]
			sender.Core.now.Monotonic, recipient.now = startTimes[source]+sendOffset, startTimes[1-source]+arrivalOffset
			block := b.addBlock(1, source, nil, nil)
			recipient.receiveMessage(source, &Message{Kind: KindProposal, timestamps: sender.buildTimestamps(), encodings: [][]byte{block.Encoding}})
		}
		sendProposal(0, 0, 10*time.Millisecond)
		sendProposal(1, 300*time.Millisecond, 307*time.Millisecond)
		require.InDelta(t, 17*time.Millisecond, drivers[0].peers[1].roundTrip.median, float64(time.Microsecond), "start times %v", startTimes)
	}
}

func TestTwoPeersNeitherRaiseNorLowerTheTimeouts(t *testing.T) {
	for _, claimed := range []time.Duration{0, time.Hour} {
		d := newDriver(t, oneLeader, 0)
		d.setRoundTrips("bcde", 40*time.Millisecond)
		d.setRoundTrips("fg", claimed)
		require.Equal(t, 10*time.Millisecond, d.pacer.leaderTimeout)
		require.Equal(t, 50*time.Millisecond, d.pacer.responseTimeout)
	}
}

func TestBacklogOfProposalsDoesNotRaiseTheTimeouts(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start().resume()
	d.setRoundTrips("bcdefg", time.Millisecond)
	echoUs := d.getTimestampUs()
	d.now += time.Second
	for _, block := range b.addRounds(1, 2*roundTripSampleCount, "bcdefg") {
		d.receiveMessage(block.Reference.Author, &Message{Kind: KindProposal, timestamps: timestamps{echoUs}, encodings: [][]byte{block.Encoding}})
	}
	require.Equal(t, minLeaderTimeout, d.pacer.leaderTimeout)
}

// listFetchTimes follows the deadlines for duration, and returns each request's recipient and time since the call.
func (d *driver) listFetchTimes(duration time.Duration) (requests []string) {
	for startTime := d.now; ; d.advance(min(d.last.Deadline, startTime+duration) - d.now) {
		for _, request := range d.takeSent(KindFetchRequest) {
			requests = append(requests, fmt.Sprintf("%c %v", 'a'+request.to, (d.now-startTime).Round(time.Millisecond)))
		}
		if d.now == startTime+duration {
			return requests
		}
	}
}

func TestCurrentBlockIsRequestedFromThreeHoldersAtOnce(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.setRoundTrips("bcdefg", 32*time.Millisecond)
	d.stream(b.addRounds(1, 1, "bcdefg")[:5]...)
	d.stream(b.addRounds(2, 2, "bcdefg")[:4]...)
	require.Equal(t, []string{"b 2ms", "c 2ms", "d 2ms", "e 42ms"}, d.listFetchTimes(60*time.Millisecond))
}

func TestHistoryIsRequestedFromEachHolderAfterTheRoundTripOfTheLast(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.setRoundTrips("b", 8*time.Millisecond)
	d.setRoundTrips("c", time.Hour)
	d.setRoundTrips("defg", 32*time.Millisecond)
	b.addRounds(1, 1, "g")
	d.stream(b.addRounds(1, historyRounds+1, "bcdef")...)
	for _, author := range parseAuthors("bcd") {
		d.stream(b.addBlock(historyRounds+2, author, b.listReferences(historyRounds+1, "bcdef", "g1"), nil))
	}
	require.Equal(t, []string{"b 2ms", "c 12ms", "d 52ms"}, d.listFetchTimes(60*time.Millisecond))
}

// Faulty seat f names g's block long before g releases it to b, so that the seat has asked all peers in vain.
func TestNewHolderIsAskedAtOnceDuringTheBackoff(t *testing.T) {
	b := newBuilder(oneLeader)
	d := newDriver(t, oneLeader, 0).start()
	d.stream(b.addRounds(1, 1, "bcdefg")[:5]...)
	children := b.addRounds(2, 2, "bcdefg")
	d.stream(children[4])
	require.Greater(t, len(d.listFetchTimes(2*time.Second)), record.OwnerCount)
	d.stream(children[0])
	require.Equal(t, []string{"b 0s"}, d.listFetchTimes(time.Millisecond))
}
