package engine

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
	"github.com/kaldmark-port/tallyport/record"
)

// blockAppliers blocks ApplyCommit on each of owners, and returns the function that ends it.
func (c *cluster) blockAppliers(owners ...record.Owner) func() {
	seats := c.seats
	for _, owner := range owners {
		seats[owner].applyGate.Lock()
	}
	return sync.OnceFunc(func() {
		for _, owner := range owners {
			seats[owner].applyGate.Unlock()
		}
	})
}

// While one honest seat is stopped, two faulty ones make blocks but sign no checkpoints. So Finalizer.Add blocks
// the other four appliers until the stopped seat has applied the oldest pending commit, whose blocks only
// they can send. The case with blockCount 10 is a control.
func TestSeatsWithAFullBacklogServeTheSeatThatTheyWaitFor(t *testing.T) {
	for _, test := range []struct {
		blockCount  int
		isRestarted bool
	}{{10, true}, {70, false}, {70, true}} {
		t.Run(fmt.Sprintf("blockCount=%d,isRestarted=%t", test.blockCount, test.isRestarted), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkFullBacklog(t, test.blockCount, test.isRestarted) })
		})
	}
}

func checkFullBacklog(t *testing.T, blockCount int, isRestarted bool) {
	const absentSeat = 4
	waitingSeats, faultySeats := allOwners[:absentSeat], allOwners[absentSeat+1:]
	c := startClusterOnNetwork(t, 60_000, testnetwork.New())
	disk := c.seats[absentSeat].cutPower()
	c.orderThrough(waitingSeats...)
	pendingIndex := c.seats[0].engine.GetStatus().AppliedIndex
	unblockAppliers := c.blockAppliers(waitingSeats...)
	defer unblockAppliers()
	for index := range blockCount {
		c.propose(faultySeats[index%2], consensus.MaxPayloadBytes-8)
	}
	waitForBacklogs := func() {
		for _, owner := range waitingSeats {
			c.waitUntil("the backlog holds the blocks, or is full", func() bool {
				// Only synced commits are in the backlog again after a restart.
				engine := c.seats[owner].engine
				synctest.Wait()
				return engine.writerBytes.Load() == 0 && engine.GetStats().BacklogBytes > min(int64(blockCount)<<20, maxBacklogBytes)
			})
		}
		time.Sleep(200 * time.Millisecond)
	}
	waitForBacklogs()
	for _, owner := range faultySeats {
		c.seats[owner].cutPower()
	}
	if isRestarted {
		unblockAppliers()
		c.startsBlocked = true
		for _, owner := range waitingSeats {
			defer c.startSeat(owner, c.seats[owner].cutPower(), nil).applyGate.Unlock()
		}
		c.startsBlocked = false
		waitForBacklogs()
	}
	returned := c.startSeat(absentSeat, disk, nil)
	require.Eventually(t, func() bool { return returned.engine.GetStatus().AppliedIndex >= pendingIndex }, 2*time.Second, 5*time.Millisecond,
		"seat %d applies commit %d", absentSeat, pendingIndex)
}
