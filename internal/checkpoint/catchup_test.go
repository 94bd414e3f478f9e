package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// Seat 4 has replayed a whole snapshot interval, and with two seats silent the snapshot needs its signature.
func TestSeatThatCaughtUpDelaysASnapshotByOneRequest(t *testing.T) {
	const heightCount, laggingSeat = 2000, 4
	n, chain := newTestNetwork(), buildSnapshotChain(heightCount, heightCount)
	for seat := range laggingSeat {
		n.collectors[seat].skipThrough(heightCount - 1)
		for _, entry := range chain[:heightCount-1] {
			n.ledgers[seat][entry.Checkpoint.Height] = entry.SignedCheckpoint
		}
		n.addEntries(seat, chain[heightCount-1:])
	}
	n.addEntries(laggingSeat, chain)
	n.runFor(requestInterval)
	n.collectors[laggingSeat].Tick(n.now)
	for range heightCount/MaxMessageCheckpoints + 4 {
		n.now += time.Millisecond // One round trip.
		for seat := range n.collectors {
			n.handleOutput(seat)
		}
	}
	for seat, collector := range n.collectors {
		require.EqualValues(t, heightCount, collector.GetFinalHeight(), "final height of seat %d", seat)
	}
}

func TestLedgerReadsOfOnePeerAreBounded(t *testing.T) {
	countReads := func(heightStep uint64) (readCount int) {
		collector, height := NewCollector(consortium.Manifest, 0, consortium.SigningKeys[0], 1<<40), uint64(1)
		for now := time.Duration(0); now < 10*time.Second; now, height = now+time.Millisecond, height+heightStep {
			collector.Receive(now, 1, &Message{RequestHeight: height})
			readCount += len(collector.TakeOutput().LedgerReads)
		}
		return readCount
	}
	require.Equal(t, 5, countReads(0), "reads for a repeated request, whose answer may be on a slow link")
	require.Equal(t, 200, countReads(1), "reads of overlapping heights")
	require.InDelta(t, 200+MaxPendingHeights/MaxMessageCheckpoints, countReads(MaxMessageCheckpoints), 2, "reads of consecutive heights")
}

func TestOnlyAFinalSnapshotLetsASeatSkipOverdueHeights(t *testing.T) {
	chain := buildSnapshotChain(4, 3)
	snapshot := chain[2].SignedCheckpoint
	forged := record.SignedCheckpoint{Checkpoint: snapshot.Checkpoint, Signatures: chain[3].Signatures}
	incomplete := record.SignedCheckpoint{Checkpoint: snapshot.Checkpoint, Signatures: snapshot.Signatures[:record.Quorum-1]}
	collector := newSigningCollector(6)
	collector.Add(0, copyUnsigned(chain[0]))
	for peer, signed := range []record.SignedCheckpoint{forged, incomplete, chain[3].SignedCheckpoint} {
		collector.Receive(0, record.Owner(peer), &Message{Signed: []record.SignedCheckpoint{signed}})
	}
	collector.Tick(time.Minute)
	require.Zero(t, collector.GetFinalHeight())

	collector.Receive(time.Minute, 0, &Message{Signed: []record.SignedCheckpoint{snapshot}})
	collector.Tick(time.Minute + requestInterval)
	require.EqualValues(t, 2, collector.GetFinalHeight())

	// Faulty seats may have shown the snapshot's quorum to this seat alone, and its peers need an anchor.
	collector.TakeOutput()
	collector.Receive(2*time.Minute, 1, &Message{RequestHeight: 1})
	require.Equal(t, []Send{{1, &Message{Signed: []record.SignedCheckpoint{snapshot}}}}, collector.TakeOutput().Sends)
}

// The seat then accepts no message of that epoch, and may be the only one that can compute the last snapshot.
func TestEpochProofFinalizesTheLastEntryWithoutPeers(t *testing.T) {
	chain := buildSnapshotChain(3, 3)
	collector := newSigningCollector(6)
	for _, entry := range chain {
		collector.Add(0, copyUnsigned(entry))
	}
	collector.AddLastCheckpoint(&chain[2].SignedCheckpoint)
	collector.Tick(skipTimeout)
	final := collector.TakeOutput().Final
	require.Len(t, final, 1)
	require.Equal(t, chain[2].SignedCheckpoint, final[0].SignedCheckpoint)
}
