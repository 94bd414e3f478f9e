package engine

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/kaldmark-port/tallyport/internal/consensus"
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
	const absentSeat = 4
	waitingSeats, faultySeats := allOwners[:absentSeat], allOwners[absentSeat+1:]
	for _, test := range []struct {
		blockCount  int
		isRestarted bool
	}{{10, true}, {70, false}, {70, true}} {
		t.Run(fmt.Sprintf("blockCount=%d,isRestarted=%t", test.blockCount, test.isRestarted), func(t *testing.T) {
			c := startClusterWithSnapshotInterval(t, 60_000)
			disk := c.seats[absentSeat].cutPower()
			c.orderThrough(waitingSeats...)
			pendingIndex := c.seats[0].engine.GetStatus().AppliedIndex
			unblockAppliers := c.blockAppliers(waitingSeats...)
			defer unblockAppliers()
			for index := range test.blockCount {
				c.propose(faultySeats[index%2], consensus.MaxPayloadBytes-8)
			}
			waitForBacklogs := func() {
				for _, owner := range waitingSeats {
					// The timeout applies to each block, since their total time depends on the machine's speed.
					for count := range int64(test.blockCount) {
						c.waitUntil("the backlog holds the next block, or is full", func() bool {
							return c.seats[owner].engine.GetStats().BacklogBytes > min((count+1)<<20, maxBacklogBytes)
						})
					}
				}
				time.Sleep(200 * time.Millisecond)
			}
			waitForBacklogs()
			for _, owner := range faultySeats {
				c.seats[owner].cutPower()
			}
			if test.isRestarted {
				unblockAppliers()
				for _, owner := range waitingSeats {
					c.startSeat(owner, c.seats[owner].cutPower(), nil)
					defer c.blockAppliers(owner)()
				}
				waitForBacklogs()
			}
			returned := c.startSeat(absentSeat, disk, nil)
			c.waitUntil("the returned seat applies the pending commit", func() bool { return returned.engine.GetStatus().AppliedIndex >= pendingIndex })
		})
	}
}
