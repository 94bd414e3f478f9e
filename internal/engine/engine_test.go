package engine

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/record"
)

var allOwners = []record.Owner{0, 1, 2, 3, 4, 5, 6}

// runRounds keeps owners busy until the first of them has passed roundCount more rounds.
func (c *cluster) runRounds(roundCount uint64, owners ...record.Owner) {
	status := c.seats[owners[0]].engine.GetStatus
	for last := status().Round + roundCount; status().Round < last; {
		c.orderThrough(owners...)
	}
}

func TestTwoSeatsRestartAndCatchUp(t *testing.T) {
	c := startCluster(t)
	disks := []*vfs.MemFS{c.seats[0].cutPower(), c.seats[1].cutPower()}
	c.runRounds(200, 2, 3, 4, 5, 6)
	for owner, disk := range disks {
		c.startSeat(record.Owner(owner), disk, nil)
	}
	c.orderThrough(allOwners...)
	require.Positive(t, c.seats[0].engine.GetStats().RangeRequests)
	require.Zero(t, c.seats[0].snapshotCount.Load())
}

func TestPowerLossOnAllSeatsKeepsTheLog(t *testing.T) {
	c := startCluster(t)
	for range 3 {
		c.runRounds(60, allOwners...)
		position := c.getNewestPosition()
		c.orderThrough(allOwners...)
		for _, owner := range allOwners {
			c.propose(owner, 100)
			require.NoError(t, c.seats[owner].engine.Prune(position))
		}
		c.orderThrough(0)
		var disks []*vfs.MemFS
		for _, seat := range c.seats {
			seat.diskFailed.Store(true)
		}
		for _, seat := range c.seats {
			disks = append(disks, seat.cutPower())
		}
		for _, owner := range allOwners {
			c.startSeat(owner, disks[owner], position)
		}
	}
	c.orderThrough(allOwners...)
}

func TestLostDiskRecoversThroughSnapshot(t *testing.T) {
	for name, damageDisk := range map[string]func(*vfs.MemFS) *vfs.MemFS{
		"empty": func(*vfs.MemFS) *vfs.MemFS { return vfs.NewCrashableMem() },
		"corrupt": func(disk *vfs.MemFS) *vfs.MemFS {
			content, err := disk.UnsafeGetFileDataBuffer(walDirectory + "/000000000001.wal")
			require.NoError(t, err)
			content[1000] ^= 1
			return disk
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			disk := damageDisk(c.seats[6].cutPower())
			c.runRounds(150, allOwners[:6]...)
			position := c.getNewestPosition()
			c.orderThrough(allOwners[:6]...)
			for _, seat := range c.seats[:6] {
				require.NoError(t, seat.engine.Prune(position))
			}
			seat := c.startSeat(6, disk, nil)
			require.True(t, seat.engine.GetStatus().Recovering)
			c.orderThrough(allOwners...)
			require.GreaterOrEqual(t, seat.snapshotCount.Load(), int64(2))
			require.False(t, c.startSeat(6, seat.cutPower(), c.getNewestPosition()).engine.GetStatus().Recovering)
		})
	}
}

func TestNothingLeavesBeforeItsSync(t *testing.T) {
	c := startCluster(t)
	seat := c.seats[3]
	seat.syncGate.Lock()
	c.runRounds(30, 0, 1, 2, 4, 5, 6)
	status := seat.engine.GetStatus()
	seat.diskFailed.Store(true)
	seat.syncGate.Unlock()
	<-seat.exited
	require.ErrorIs(t, seat.stop(), errInjected)
	require.Greater(t, status.CommitIndex, status.AppliedIndex, "the core must have run ahead of the disk")

	m := c.consortium.Manifest
	stored, err := wal.Open(seat.cutPower(), walDirectory, wal.Identity{Consortium: m.ID(), Owner: 3})
	require.NoError(t, err)
	defer stored.Close()
	sent, err := consensus.DecodeMessage(m, consensus.KindProposal, *seat.peers.lastBody.Load())
	require.NoError(t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	required := append([]record.BlockReference{sent.Blocks[0].Reference}, sent.Blocks[0].Header.Parents...)
	for _, reference := range append(required, c.commits[seat.engine.GetStatus().AppliedIndex]...) {
		_, err := stored.ReadBlock(reference)
		require.NoError(t, err, "block %v", reference)
	}
}

func TestBlockedApplicationBoundsMemoryAndRecovers(t *testing.T) {
	const payloadBytes = 200_000
	c := startCluster(t)
	seat := c.seats[6]
	seat.applyGate.Lock()
	seat.engine.backlog.add(maxBacklogBytes - 10*payloadBytes) // Saves the test from moving 64 MiB.
	for seat.engine.GetStats().DroppedMessages == 0 {
		c.waitForPayload(c.propose(0, payloadBytes), allOwners[:6]...)
	}
	require.True(t, seat.backlogged.Load())
	c.seats[0].peers.Send(6, transport.FirstSeatKind, []byte("checkpoint"))
	require.Equal(t, "checkpoint", string(<-seat.peers.seatFrame))
	fullBytes := seat.engine.GetStats().BacklogBytes
	for range 5 {
		c.waitForPayload(c.propose(0, payloadBytes), allOwners[:6]...)
	}
	require.Less(t, seat.engine.GetStats().BacklogBytes, fullBytes+payloadBytes)

	seat.engine.backlog.add(-(maxBacklogBytes - 10*payloadBytes))
	seat.applyGate.Unlock()
	c.orderThrough(allOwners...)
	c.waitUntil("the backlog is released", func() bool { return seat.engine.GetStats().BacklogBytes == 0 })
}

func TestFaultyPeersDoNotStopTheOthers(t *testing.T) {
	c := startCluster(t)
	repeated := *c.seats[0].peers.lastBody.Load()
	for range 500 {
		transport.Broadcast(c.seats[0].peers.Mesh, consensus.KindProposal, repeated)
	}
	transport.Broadcast(c.seats[1].peers.Mesh, consensus.KindProposal, []byte("not a block"))
	c.runRounds(20, 2, 3, 4, 5, 6)
	c.waitUntil("the invalid message is counted", func() bool { return c.seats[2].engine.GetStats().InvalidMessages == 1 })
}

// On the real clock a busy machine makes peers late, and each block that the seat relays to them takes a sync.
func TestIdleRoundTakesOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOnNetwork(t, 1_000_000, testnetwork.New())
		seat := c.seats[0].engine
		waitForCommits := func(commitCount uint64) Stats {
			lastIndex := seat.GetStatus().AppliedIndex + commitCount
			c.waitUntil("seat 0 applies empty commits", func() bool { return seat.GetStatus().AppliedIndex >= lastIndex })
			return seat.GetStats()
		}
		before, after := waitForCommits(4), waitForCommits(8)
		roundCount := after.ProposedBlocks - before.ProposedBlocks
		require.Less(t, after.WAL.SyncCount-before.WAL.SyncCount, roundCount*3/2)
	})
}

func TestInitRefusesAnExistingWAL(t *testing.T) {
	c := startCluster(t)
	require.ErrorContains(t, Init(c.seats[0].disk, walDirectory, c.consortium.Manifest, 0), "another process")
	require.ErrorIs(t, Init(c.seats[0].cutPower(), walDirectory, c.consortium.Manifest, 0), wal.ErrExists)
}
