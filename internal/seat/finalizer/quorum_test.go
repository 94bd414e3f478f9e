package finalizer_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

// testQuorum connects the finalizers of five seats in fake time. The other two seats are down.
type testQuorum struct {
	t          *testing.T
	consortium *testconsortium.Consortium
	seats      [record.Quorum]testSeat
}

type testSeat struct {
	transport.Peers
	quorum    *testQuorum
	owner     record.Owner
	handler   transport.PeerHandler
	ledger    *ledger.Ledger
	fs        vfs.FS
	finalizer *finalizer.Finalizer
	hasEnded  atomic.Bool
}

func (s *testSeat) Handle(_ uint8, handler transport.PeerHandler) { s.handler = handler }

func (s *testSeat) Send(peer record.Owner, _ uint8, body []byte) {
	if peer != s.owner && peer < record.Quorum {
		assert.NoError(s.quorum.t, s.quorum.seats[peer].handler(s.owner, body))
	}
}

// newTestQuorum opens the ledgers, which a test fills before startFinalizers.
func newTestQuorum(t *testing.T) *testQuorum {
	q := &testQuorum{t: t, consortium: testconsortium.New()}
	for owner := range record.Owner(record.Quorum) {
		stored, err := ledger.Open(vfs.NewMem(), "ledger", q.consortium.Manifest, ledger.Options{})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, stored.Close()) })
		q.seats[owner] = testSeat{quorum: q, owner: owner, ledger: stored, fs: vfs.NewMem()}
	}
	return q
}

func (q *testQuorum) startFinalizers() {
	ctx, cancel := context.WithCancel(q.t.Context())
	var group sync.WaitGroup
	q.t.Cleanup(group.Wait)
	q.t.Cleanup(cancel)
	for index := range q.seats {
		seat, m := &q.seats[index], q.consortium.Manifest
		seat.finalizer = finalizer.New(finalizer.Config{
			Manifest: m, Owner: seat.owner, SigningKey: q.consortium.SigningKeys[index], Peers: seat, Ledger: seat.ledger,
			Snapshots: &statesync.Store{FS: seat.fs, Directory: "/", Manifest: m}, Publish: func(executor.Step) {},
			ReportSnapshot: func([]byte) error { return nil }, EndEpoch: func(*statesync.Snapshot) { seat.hasEnded.Store(true) },
		})
		seat.finalizer.EnableSigning()
		group.Go(func() { assert.NoError(q.t, seat.finalizer.Run(ctx)) })
	}
}

func (q *testQuorum) runFor(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for index := range q.seats {
			q.seats[index].finalizer.Tick()
		}
	}
	synctest.Wait()
}

func (s *testSeat) storeAndPrune(entries []*record.LedgerEntry) {
	t, archive := s.quorum.t, vfs.NewMem()
	for _, entry := range entries {
		require.NoError(t, s.ledger.Append(entry))
	}
	require.NoError(t, s.ledger.Seal())
	_, err := s.ledger.Archive(t.Context(), archive, "archive")
	require.NoError(t, err)
	_, err = s.ledger.Prune(t.Context(), archive, "archive", 0)
	require.NoError(t, err)
	require.Equal(t, []ledger.Range{{First: 1, Last: uint64(len(entries))}}, s.ledger.ListPruned())
}

// addEntries passes unsigned copies of entries to the finalizer, as a replay of the WAL does.
func (s *testSeat) addEntries(entries []*record.LedgerEntry) {
	for _, entry := range entries {
		step := executor.Step{Entry: &record.LedgerEntry{SignedCheckpoint: record.SignedCheckpoint{Checkpoint: entry.Checkpoint}, Records: entry.Records}}
		if entry.EndsEpoch() || entry.Checkpoint.StateDigest != (record.Digest{}) {
			step.SnapshotParts = s.quorum.computeSnapshotStep().SnapshotParts
		}
		if s.finalizer.Add(step) != nil {
			return // Run reports any failure.
		}
	}
}

func (q *testQuorum) computeSnapshotStep() executor.Step {
	return executor.New(q.consortium.Manifest).Apply(&consensus.Commit{Index: 1, Position: []byte("position")})
}

func (q *testQuorum) buildChain(count int) (chain []*record.LedgerEntry) {
	for previous := (*record.LedgerEntry)(nil); len(chain) < count; chain = append(chain, previous) {
		previous = q.consortium.NewEntry(previous)
	}
	return chain
}

// Only the pruning seats had synced the signatures of the heights before the epoch's last one. All five then restart.
func TestEpochEndsAfterItsOnlySignaturesWerePruned(t *testing.T) {
	for pruningCount := 1; pruningCount < record.Quorum; pruningCount++ {
		synctest.Test(t, func(t *testing.T) {
			q := newTestQuorum(t)
			chain := q.buildChain(40)
			_, last := q.consortium.Enact(chain[len(chain)-1])
			for index := range pruningCount {
				q.seats[index].storeAndPrune(chain)
			}
			q.startFinalizers()
			for index := range q.seats {
				q.seats[index].addEntries(append(chain, last))
			}
			q.runFor(time.Second)
			for index := range q.seats {
				require.True(t, q.seats[index].hasEnded.Load(), "seat %d has ended the epoch after %d seats pruned", index, pruningCount)
				require.Empty(t, q.seats[index].ledger.ListGaps(), "gaps of seat %d after %d seats pruned", index, pruningCount)
			}
		})
	}
}

// buildUnsignedChain returns count entries. Only the last one has a snapshot and signatures.
func (q *testQuorum) buildUnsignedChain(count int) (chain []*record.LedgerEntry) {
	var previousDigest record.Digest
	for index := range count {
		entry := new(record.LedgerEntry)
		entry.Checkpoint = record.Checkpoint{Height: uint64(index + 1), PreviousDigest: previousDigest}
		previousDigest, chain = q.consortium.Manifest.ID().Hash(&entry.Checkpoint), append(chain, entry)
	}
	last := chain[count-1]
	last.Checkpoint.StateDigest[0] = 1
	last.SignedCheckpoint = q.consortium.SignCheckpoint(last.Checkpoint)
	return chain
}

// Seat 0 replays more heights than its finalizer holds. No peer's ledger has them, and none claims to have pruned them.
func TestFullFinalizerContinuesAtAFinalSnapshot(t *testing.T) {
	for _, excessCount := range []int{1, 200} {
		synctest.Test(t, func(t *testing.T) {
			q := newTestQuorum(t)
			chain := q.buildUnsignedChain(checkpoint.MaxPendingHeights + excessCount)
			snapshot := &statesync.Snapshot{Entry: chain[len(chain)-1], Body: slices.Concat(q.computeSnapshotStep().SnapshotParts...)}
			next := q.consortium.NewEntry(snapshot.Entry)
			q.startFinalizers()
			for index := 1; index < record.Quorum; index++ {
				require.NoError(t, q.seats[index].finalizer.Install(snapshot))
				q.seats[index].addEntries([]*record.LedgerEntry{next})
			}
			go q.seats[0].addEntries(append(chain, next))
			q.runFor(10 * time.Second)
			for index := range q.seats {
				require.Equal(t, next.Checkpoint.Height, q.seats[index].ledger.GetLastHeight(), "final height of seat %d", index)
			}
			require.Equal(t, snapshot.Entry.Checkpoint.Height, q.seats[0].finalizer.GetSnapshotHeight())
		})
	}
}

// Every process is killed before its ledger has written the final entries, and only seat 0 replays them.
func TestPublishedEntriesAreFinalAgainWithoutPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crashed := newTestQuorum(t)
		chain := crashed.buildChain(10)
		crashed.startFinalizers()
		for index := range crashed.seats {
			crashed.seats[index].addEntries(chain[:8])
		}
		crashed.runFor(time.Second)

		restartSeat := func() uint64 {
			restarted := newTestQuorum(t)
			restarted.seats[0].fs = crashed.seats[0].fs
			restarted.startFinalizers()
			restarted.seats[0].addEntries(chain)
			restarted.runFor(time.Second)
			return restarted.seats[0].ledger.GetLastHeight()
		}
		require.EqualValues(t, 8, restartSeat())

		file, err := crashed.seats[0].fs.OpenReadWrite("/recent-checkpoints", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("corrupt"), 5*512+300)
		require.NoError(t, errors.Join(err, file.Close()))
		require.EqualValues(t, 4, restartSeat(), "final height with a corrupt signature at height 5")
	})
}

// The file system loses everything that was not synced, and only seat 0 replays the entries.
func TestPublishedEntriesAreFinalAgainAfterPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const publishedHeight = 8
		crashed, fs := newTestQuorum(t), vfs.NewCrashableMem()
		crashed.seats[0].fs = fs
		chain := crashed.buildChain(publishedHeight)
		crashed.startFinalizers()
		for index := range crashed.seats {
			crashed.seats[index].addEntries(chain)
		}
		crashed.runFor(500 * time.Millisecond)
		require.EqualValues(t, publishedHeight, crashed.seats[0].ledger.GetLastHeight())

		restarted := newTestQuorum(t)
		restarted.seats[0].fs = fs.CrashClone(vfs.CrashCloneCfg{})
		restarted.startFinalizers()
		restarted.seats[0].addEntries(chain)
		restarted.runFor(time.Second)
		var violation error
		if height := restarted.seats[0].ledger.GetLastHeight(); height < publishedHeight {
			violation = fmt.Errorf("the final height is %d after the power loss, expected %d", height, publishedHeight)
		}
		knownbug.ExpectFailure(t, "N1-5", violation)
	})
}
