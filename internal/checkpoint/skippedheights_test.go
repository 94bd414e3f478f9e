package checkpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

// seatDisk holds the heights that survive a power loss. The seat serves no ledger entry up to prunedHeight.
type seatDisk struct{ syncedHeight, snapshotHeight, walHeight, prunedHeight uint64 }

// testNetwork connects five honest seats. The two faulty ones get every broadcast, and answer no request.
type testNetwork struct {
	now        time.Duration
	collectors [record.Quorum]*Collector
	ledgers    [record.Quorum]map[uint64]record.SignedCheckpoint
	disks      [record.Quorum]seatDisk
	// isAbsent seats send and receive nothing.
	isAbsent [record.Quorum]bool
	// signers has the seats that have broadcast a signature for each height.
	signers map[uint64]map[int]bool
}

func newTestNetwork() *testNetwork {
	n := &testNetwork{signers: map[uint64]map[int]bool{}}
	for seat := range n.collectors {
		n.collectors[seat], n.ledgers[seat] = newSigningCollector(record.Owner(seat)), map[uint64]record.SignedCheckpoint{}
	}
	return n
}

// buildSnapshotChain is buildChain with a snapshot at each multiple of intervalHeights.
func buildSnapshotChain(count, intervalHeights int) []*record.LedgerEntry {
	return buildMixedChain(count, func(height int) bool { return height%intervalHeights == 0 })
}

func buildMixedChain(count int, isSnapshot func(height int) bool) (chain []*record.LedgerEntry) {
	for previous := (*record.LedgerEntry)(nil); len(chain) < count; chain = append(chain, previous) {
		if previous = consortium.NewEntry(previous); isSnapshot(len(chain) + 1) {
			previous.Checkpoint.StateDigest[0] = 1
			previous.SignedCheckpoint = consortium.SignCheckpoint(previous.Checkpoint)
		}
	}
	return chain
}

func (n *testNetwork) addEntries(seat int, entries []*record.LedgerEntry) {
	for _, entry := range entries {
		n.collectors[seat].Add(n.now, copyUnsigned(entry))
	}
	n.handleOutput(seat)
}

func (n *testNetwork) installSnapshot(seat int, entry *record.LedgerEntry) {
	n.collectors[seat].SkipTo(entry.SignedCheckpoint)
	n.ledgers[seat][entry.Checkpoint.Height] = entry.SignedCheckpoint
}

func (n *testNetwork) getLastHeight(seat int) (lastHeight uint64) {
	for height := range n.ledgers[seat] {
		lastHeight = max(lastHeight, height)
	}
	return lastHeight
}

// readCheckpoints models the finalizer's answer to a LedgerRead.
func (n *testNetwork) readCheckpoints(seat int, height uint64) *Message {
	ledger, disk, message := n.ledgers[seat], n.disks[seat], new(Message)
	for next := height; height > disk.prunedHeight && ledger[next].Signatures != nil && len(message.Signed) < MaxMessageCheckpoints; next++ {
		message.Signed = append(message.Signed, ledger[next])
	}
	if len(message.Signed) > 0 {
		return message
	}
	absence := Absence{Height: height}
	for next := height; next <= disk.prunedHeight && ledger[next].Signatures != nil; next++ {
		absence.PrunedHeight = next
	}
	if disk.snapshotHeight > 0 {
		absence.Snapshot = new(ledger[disk.snapshotHeight])
	}
	if lastHeight := n.getLastHeight(seat); lastHeight > disk.prunedHeight {
		absence.Last = new(ledger[lastHeight])
	}
	return n.collectors[seat].AnswerAbsentHeight(absence)
}

func (n *testNetwork) sendFromFaultySeat(seat int, message *Message) {
	n.collectors[seat].Receive(n.now, record.OwnerCount-1, message)
	n.handleOutput(seat)
}

// sendQuorumFromFaultySeat does nothing unless the faulty seats can make entry final.
func (n *testNetwork) sendQuorumFromFaultySeat(seat int, entry *record.LedgerEntry) {
	if n.canFaultySeatsFinalize(entry.Checkpoint.Height) {
		n.sendFromFaultySeat(seat, &Message{Signed: []record.SignedCheckpoint{entry.SignedCheckpoint}})
	}
}

func (n *testNetwork) handleOutput(seat int) {
	output := n.collectors[seat].TakeOutput()
	for _, entry := range output.Final {
		n.ledgers[seat][entry.Checkpoint.Height] = entry.SignedCheckpoint
	}
	if output.SyncHeight != 0 {
		n.collectors[seat].SetSyncedHeight(output.SyncHeight)
	}
	for _, message := range output.Broadcasts {
		for _, signed := range message.Signed {
			if n.signers[signed.Checkpoint.Height] == nil {
				n.signers[signed.Checkpoint.Height] = map[int]bool{}
			}
			n.signers[signed.Checkpoint.Height][seat] = true
		}
		for peer := range record.Owner(len(n.collectors)) {
			output.Sends = append(output.Sends, Send{peer, message})
		}
	}
	for _, read := range output.LedgerReads {
		output.Sends = append(output.Sends, Send{read.Peer, n.readCheckpoints(seat, read.Height)})
	}
	for _, send := range output.Sends {
		if int(send.Peer) != seat && !n.isAbsent[seat] && !n.isAbsent[send.Peer] {
			n.collectors[send.Peer].Receive(n.now, record.Owner(seat), send.Message)
		}
	}
}

func (n *testNetwork) runFor(duration time.Duration) {
	for deadline := n.now + duration; n.now < deadline; n.now += requestInterval / 2 {
		for seat, collector := range n.collectors {
			collector.Tick(n.now)
			n.handleOutput(seat)
		}
	}
}

// canFaultySeatsFinalize reports whether height is final with the signatures of the two faulty seats.
func (n *testNetwork) canFaultySeatsFinalize(height uint64) bool {
	return len(n.signers[height]) >= record.Quorum-record.MaxFaultyOwners
}

// catchUp installs the newest snapshot among entries that the faulty seats can make final, and adds the later entries.
func (n *testNetwork) catchUp(seat int, entries []*record.LedgerEntry) {
	for index, entry := range slices.Backward(entries) {
		if hasSnapshot(&entry.Checkpoint) && n.canFaultySeatsFinalize(entry.Checkpoint.Height) {
			n.installSnapshot(seat, entry)
			entries = entries[index+1:]
			break
		}
	}
	n.addEntries(seat, entries)
}

// Seat 4 is down, and the faulty seats give their signatures only to devices. Each other seat in turn is
// disconnected across a snapshot, and then installs that snapshot from the faulty seats if they can make it final.
func TestSnapshotInstallsLoseNoAckedEntry(t *testing.T) {
	const intervalHeights, absentSeat = 10, 4
	n, chain := newTestNetwork(), buildSnapshotChain(absentSeat*intervalHeights, intervalHeights)
	n.isAbsent[absentSeat] = true
	for laggingSeat := range absentSeat {
		entries := chain[laggingSeat*intervalHeights:][:intervalHeights]
		for seat := range absentSeat {
			if seat != laggingSeat {
				n.addEntries(seat, entries)
			}
		}
		n.catchUp(laggingSeat, entries)
		n.runFor(time.Second)
	}
	require.True(t, n.canFaultySeatsFinalize(1))

	n.isAbsent[absentSeat] = false
	n.catchUp(absentSeat, chain)
	n.runFor(10 * time.Second)
	for height := uint64(1); height <= uint64(len(chain)); height++ {
		isStored := false
		for _, ledger := range n.ledgers {
			isStored = isStored || ledger[height].Signatures != nil
		}
		require.True(t, isStored, "no honest ledger has height %d", height)
	}
}

// The honest seats are disconnected from each other, and the faulty ones give their signatures only to seat 0.
// Every other seat installs a snapshot from them as soon as they can make one final.
func TestSkippedEntriesHaveThreeHonestCopies(t *testing.T) {
	const intervalHeights = 10
	n, chain := newTestNetwork(), buildSnapshotChain(2*intervalHeights, intervalHeights)
	n.isAbsent = [record.Quorum]bool{true, true, true, true, true}
	for interval, seats := range [][]int{{0, 1, 2, 3, 4}, {0, 3, 4, 1, 2}} {
		entries := chain[interval*intervalHeights:][:intervalHeights]
		for _, seat := range seats {
			n.catchUp(seat, entries)
			n.runFor(requestInterval)
		}
		for _, entry := range entries {
			n.sendQuorumFromFaultySeat(0, entry)
		}
		n.runFor(time.Second)
	}
	require.Positive(t, n.collectors[0].GetFinalHeight())

	clear(n.isAbsent[:])
	n.runFor(10 * time.Second)
	for _, entry := range chain {
		copyCount := 0
		for _, ledger := range n.ledgers {
			copyCount += min(len(ledger[entry.Checkpoint.Height].Signatures), 1)
		}
		require.GreaterOrEqual(t, copyCount, record.Quorum-record.MaxFaultyOwners, "honest copies of height %d", entry.Checkpoint.Height)
	}
}

func TestSnapshotIsSignedOnlyAfterAllEarlierHeightsAreSynced(t *testing.T) {
	chain, collector := buildSnapshotChain(3, 3), newSigningCollector(6)
	for _, entry := range chain {
		collector.Add(0, copyUnsigned(entry))
	}
	require.Len(t, collector.TakeOutput().Broadcasts, 2)
	for index, expectedSyncHeight := range []uint64{0, 2} {
		collector.Receive(0, 0, &Message{Signed: []record.SignedCheckpoint{chain[index].SignedCheckpoint}})
		collector.Receive(0, record.Owner(index), &Message{RequestHeight: 3})
		output := collector.TakeOutput()
		require.Equal(t, Output{Final: output.Final, SyncHeight: expectedSyncHeight}, output)
	}
	collector.SetSyncedHeight(2)
	expected, output := newSignatureMessage(6, chain[2].Checkpoint), collector.TakeOutput()
	require.Equal(t, Output{Broadcasts: []*Message{expected}}, output)
}

// Four seats wait for seat 4, which skips their heights with a snapshot from the faulty seats. Each of the four has
// missed some of the others' signatures in a disconnection, above the heights that one answer covers.
func TestAnchorDescendsAcrossLostSignatures(t *testing.T) {
	const absentSeat, lostHeights = 4, maxAncestors + 1
	const heightCount = MaxMessageCheckpoints + absentSeat*lostHeights + 1
	n, chain := newTestNetwork(), buildSnapshotChain(heightCount, heightCount)
	n.isAbsent[absentSeat] = true
	for seat := range absentSeat {
		n.addEntries(seat, chain[:MaxMessageCheckpoints])
	}
	for disconnectedSeat := range absentSeat {
		entries := chain[MaxMessageCheckpoints+disconnectedSeat*lostHeights:][:lostHeights]
		n.isAbsent[disconnectedSeat] = true
		for seat := range absentSeat {
			if seat != disconnectedSeat {
				n.addEntries(seat, entries)
			}
		}
		n.isAbsent[disconnectedSeat] = false
		n.addEntries(disconnectedSeat, entries)
	}
	for seat := range absentSeat {
		n.addEntries(seat, chain[heightCount-1:])
	}

	n.isAbsent[absentSeat] = false
	n.installSnapshot(absentSeat, chain[heightCount-1])
	n.runFor(10 * time.Second)
	for seat, collector := range n.collectors {
		require.EqualValues(t, heightCount, collector.GetFinalHeight(), "final height of seat %d", seat)
	}
}

// No ledger has height 1, as after the loss of its only copy. Every later height is a snapshot, as in an idle log.
func TestAnchorDescendsAcrossConsecutiveSnapshots(t *testing.T) {
	n, chain := newTestNetwork(), buildSnapshotChain(maxAncestors+3, 1)
	for seat := 1; seat < record.Quorum; seat++ {
		n.installSnapshot(seat, chain[len(chain)-1])
	}
	n.addEntries(0, chain)
	n.runFor(time.Minute)
	require.EqualValues(t, len(chain), n.collectors[0].GetFinalHeight())
}

// The faulty seats relay blocks, but no signatures, to the disconnected seat 0. Seats 1 and 2 prune height 1, and
// seats 3 and 4 skip it, so no seat has installed a snapshot. The log is then idle, up to one last job.
func TestAnchorWithoutASnapshotDescendsAcrossConsecutiveSnapshots(t *testing.T) {
	const heightCount = maxAncestors + 3
	n, chain := newTestNetwork(), buildMixedChain(heightCount, func(height int) bool { return height > 1 && height < heightCount })
	n.isAbsent[0] = true
	n.addEntries(0, chain)
	for _, seat := range []int{1, 2} {
		n.addEntries(seat, chain[:1])
	}
	for _, seat := range []int{1, 2} {
		n.sendQuorumFromFaultySeat(seat, chain[0])
		n.disks[seat].prunedHeight = 1
	}
	for _, seat := range []int{3, 4} {
		n.addEntries(seat, chain[:1])
		for _, pruningSeat := range []record.Owner{1, 2} {
			n.collectors[seat].Receive(n.now, pruningSeat, &Message{PrunedHeight: 1})
		}
		n.sendFromFaultySeat(seat, &Message{PrunedHeight: 1})
	}
	n.runFor(time.Second)
	for index := 1; index < heightCount; index++ {
		for seat := 1; seat < record.Quorum; seat++ {
			n.addEntries(seat, chain[index:][:1])
		}
		n.runFor(requestInterval)
		for seat := 1; seat < record.Quorum; seat++ {
			n.sendQuorumFromFaultySeat(seat, chain[index])
			require.EqualValues(t, index+1, n.collectors[seat].GetFinalHeight(), "final height of seat %d", seat)
		}
	}

	n.isAbsent[0] = false
	n.runFor(time.Minute)
	require.EqualValues(t, heightCount, n.collectors[0].GetFinalHeight(), "final height of seat 0")
}

func TestTwoSignaturesSupersedeNoSnapshot(t *testing.T) {
	n, chain := newTestNetwork(), buildSnapshotChain(3, 1)
	n.addEntries(0, chain)
	for _, signer := range []record.Owner{6, 5, 4} {
		require.Empty(t, n.signers[2], "signers of height 2 before the signature of seat %d", signer)
		n.sendFromFaultySeat(0, newSignatureMessage(signer, chain[2].Checkpoint))
		n.runFor(time.Second)
	}
	require.NotEmpty(t, n.signers[2])
	require.Empty(t, n.signers[3])
}
