package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
)

// The seat may have signed every commit that its WAL yields. A snapshot among them would make it drop those
// entries, although it may be the only honest seat that can still store them.
func TestRestartedSeatAppliesItsWALBeforeItFetchesASnapshot(t *testing.T) {
	c := startCluster(t)
	for range 20 {
		c.orderThrough(0)
	}
	signedIndex := c.seats[0].engine.GetStatus().AppliedIndex
	disk := c.seats[0].cutPower()

	c.mutex.Lock() // Blocks ApplyCommit in the first batch of the replay.
	seat := c.startSeat(0, disk, nil)
	<-seat.engine.started
	seat.snapshotCount.Store(1)
	seat.snapshotGate.Lock()
	defer seat.snapshotGate.Unlock()
	seat.engine.snapshotNeeded.Store(true)
	c.mutex.Unlock()

	c.waitUntil("seat 0 fetches a snapshot", func() bool { return seat.snapshotCount.Load() > 1 })
	appliedIndex := seat.engine.GetStatus().AppliedIndex
	c.waitUntil("the peers have a later snapshot", func() bool {
		position, err := consensus.DecodePosition(c.getNewestPosition())
		return err == nil && position.Index > appliedIndex
	})
	require.GreaterOrEqual(t, appliedIndex, signedIndex, "applied index at the call of FetchSnapshot")
}
