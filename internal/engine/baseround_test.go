package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
)

// The core continues to commit during FetchSnapshot. The engine discards the commits that the snapshot
// covers, so the application never reports that snapshot.
func TestFetchedSnapshotThatTheCoreHasPassedRaisesTheBaseRound(t *testing.T) {
	c := startCluster(t)
	seat := c.seats[0]
	seat.snapshotCount.Store(1)
	seat.snapshotGate.Lock()
	seat.engine.snapshotNeeded.Store(true)
	c.waitUntil("seat 0 fetches a snapshot", func() bool { return seat.snapshotCount.Load() > 1 })
	var position consensus.Position
	for position.GCRound == 0 {
		c.orderThrough(1, 2, 3, 4, 5, 6)
		var err error
		position, err = consensus.DecodePosition(c.getNewestPosition())
		require.NoError(t, err)
	}
	c.waitUntil("the core of seat 0 passes the position", func() bool { return seat.engine.GetStatus().CommitIndex >= position.Index })
	seat.snapshotGate.Unlock()
	c.orderThrough(0)
	require.GreaterOrEqual(t, seat.engine.GetStatus().BaseRound, position.GCRound, "base round after the snapshot was installed")
}
