package checkpoint

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/record"
)

var faultSeedCount = flag.Uint64("fault-seeds", 32, "number of seeds of TestRandomSnapshotFaults")

// faultRun injects random faults into a testNetwork. Unlike those of the simulator, its faulty seats supply
// any snapshot that three honest seats have signed.
type faultRun struct {
	*testNetwork
	random *rand.Rand
	chain  []*record.LedgerEntry
	// startPrunedHeights holds each seat's prunedHeight at its start. A replay cannot save a snapshot up to it.
	startPrunedHeights [record.Quorum]uint64
}

// restartSeat drops the unsynced entries. Like the engine, it applies the whole WAL before any install.
func (r *faultRun) restartSeat(seat int) {
	disk := r.disks[seat]
	r.startPrunedHeights[seat] = disk.prunedHeight
	maps.DeleteFunc(r.ledgers[seat], func(height uint64, _ record.SignedCheckpoint) bool { return height > disk.syncedHeight })
	r.collectors[seat] = NewCollector(consortium.Manifest, record.Owner(seat), consortium.SigningKeys[seat], r.getLastHeight(seat))
	if disk.snapshotHeight > 0 {
		r.installSnapshot(seat, r.chain[disk.snapshotHeight-1])
	}
	r.addEntries(seat, r.chain[disk.snapshotHeight:disk.walHeight])
}

func (r *faultRun) cutPower(seat int) {
	r.disks[seat].syncedHeight = max(r.disks[seat].syncedHeight, r.collectors[seat].syncedHeight)
	r.restartSeat(seat)
}

func (r *faultRun) computeEntries(seat, entryCount int) {
	entries := r.chain[r.disks[seat].walHeight:]
	entries = entries[:min(entryCount, len(entries))]
	r.disks[seat].walHeight += uint64(len(entries))
	r.collectors[seat].EnableSigning()
	r.addEntries(seat, entries)
}

// installFromFaultySeats may cut the power between the ledger's sync and the snapshot's save.
func (r *faultRun) installFromFaultySeats(seat int) {
	for _, entry := range slices.Backward(r.chain[r.disks[seat].walHeight:]) {
		height := entry.Checkpoint.Height
		if entry.Checkpoint.StateDigest == (record.Digest{}) || !r.canFaultySeatsFinalize(height) || r.random.IntN(4) == 0 {
			continue
		}
		r.installSnapshot(seat, entry)
		r.collectors[seat].SetSyncedHeight(height)
		if r.random.IntN(4) == 0 {
			r.cutPower(seat)
		} else {
			r.disks[seat].snapshotHeight, r.disks[seat].walHeight = height, height
		}
		return
	}
}

func (r *faultRun) saveSnapshot(seat int) {
	disk := &r.disks[seat]
	for height := disk.walHeight; height > max(disk.snapshotHeight, r.startPrunedHeights[seat]); height-- {
		if r.ledgers[seat][height].Checkpoint.StateDigest != (record.Digest{}) {
			disk.snapshotHeight = height
			r.collectors[seat].SetSyncedHeight(height)
		}
	}
}

// pruneLedger keeps the entry of an unsaved snapshot, as the ledger does.
func (r *faultRun) pruneLedger(seat int) {
	disk := &r.disks[seat]
	disk.syncedHeight = r.getLastHeight(seat)
	for height := disk.prunedHeight + 1; height <= disk.syncedHeight; height++ {
		if height > disk.snapshotHeight && r.ledgers[seat][height].Checkpoint.StateDigest != (record.Digest{}) {
			return
		}
		disk.prunedHeight = height
	}
}

// runWithoutSeat lets the faulty seats and the four others make the rest of the chain final, as far as they can.
func (r *faultRun) runWithoutSeat(absentSeat int) {
	clear(r.isAbsent[:])
	r.isAbsent[absentSeat] = true
	for _, entry := range r.chain {
		for seat := range r.collectors {
			r.computeEntries(seat, len(r.chain))
		}
		r.runFor(requestInterval / 2)
		for seat := range r.collectors {
			if seat != absentSeat {
				r.sendQuorumFromFaultySeat(seat, entry)
			}
		}
	}
}

// drawEvents returns each kind of event zero to three times, so that seeds differ in their mix of faults.
func (r *faultRun) drawEvents() []func(seat int) {
	maxEntryCount, absenceProbability := 1+r.random.IntN(6), 0.3+r.random.Float64()
	computeEntries := func(seat int) { r.computeEntries(seat, 1+r.random.IntN(maxEntryCount)) }
	events := []func(int){computeEntries}
	for _, event := range []func(int){
		r.installFromFaultySeats, r.installFromFaultySeats, r.cutPower, r.saveSnapshot, r.pruneLedger,
		func(seat int) {
			r.sendQuorumFromFaultySeat(seat, r.chain[r.random.IntN(1+r.random.IntN(len(r.chain)))])
		},
		func(seat int) { r.sendFromFaultySeat(seat, &Message{PrunedHeight: uint64(seat % 2 * len(r.chain))}) },
		func(seat int) {
			r.isAbsent[seat] = r.random.Float64() < absenceProbability
			r.runFor(requestInterval)
		},
	} {
		events = append(events, slices.Repeat([]func(int){event}, r.random.IntN(4))...)
	}
	return events
}

// injectFaults wipes one disk if wipesDisk is set.
func (r *faultRun) injectFaults(wipesDisk bool) {
	const maxEventCount = 500
	r.isAbsent = [record.Quorum]bool{true, true, true, true, true}
	events, eventCount := r.drawEvents(), 1+r.random.IntN(maxEventCount)
	wipeIndex := r.random.IntN(eventCount)
	for index := range eventCount {
		seat := r.random.IntN(record.Quorum)
		if wipesDisk && index == wipeIndex {
			r.disks[seat] = seatDisk{}
			r.restartSeat(seat)
		}
		events[r.random.IntN(len(events))](seat)
		r.handleOutput(seat)
	}
	if r.random.IntN(2) == 0 {
		r.runWithoutSeat(r.random.IntN(record.Quorum))
	}
}

// Each odd seed also wipes one disk. That third fault must neither lose an entry nor halt the log.
func TestRandomSnapshotFaults(t *testing.T) {
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, wipesDisk := rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
			heightCount, snapshotProbability := maxAncestors+random.IntN(maxAncestors), []float64{0.05, 0.5, 0.98, 1}[random.IntN(4)]
			chain := buildMixedChain(heightCount+random.IntN(3), func(height int) bool {
				return height <= heightCount && random.Float64() < snapshotProbability
			})
			r := &faultRun{testNetwork: newTestNetwork(), random: random, chain: chain}
			r.injectFaults(wipesDisk)

			clear(r.isAbsent[:])
			for seat := range r.collectors {
				r.computeEntries(seat, len(chain))
				r.saveSnapshot(seat)
			}
			r.runFor(time.Minute)
			copyCounts, minCopyCount := make([]int, len(chain)), record.Quorum-record.MaxFaultyOwners
			for seat, collector := range r.collectors {
				require.EqualValues(t, len(chain), collector.GetFinalHeight(), "final height of seat %d", seat)
				for height := range r.ledgers[seat] {
					copyCounts[height-1]++
				}
			}
			if wipesDisk {
				minCopyCount--
			}
			require.GreaterOrEqual(t, slices.Min(copyCounts), minCopyCount, "copies of each height in honest ledgers and archives: %v", copyCounts)
		})
	}
}
