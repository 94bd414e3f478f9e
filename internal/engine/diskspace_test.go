package engine

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/testnetwork"
)

// sizedFS reports the free space that a test has set for the seat.
type sizedFS struct {
	vfs.FS
	seat *testSeat
}

func (fs sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.seat.isDiskLow.Load() {
		return vfs.DiskUsage{AvailBytes: minFreeBytes - 1}, nil
	}
	return vfs.DiskUsage{AvailBytes: minFreeBytes}, nil
}

func TestSeatNoticesALowDiskAndKeepsOrdering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOnNetwork(t, 1_000_000, testnetwork.New())
		seat := c.seats[0]
		seat.isDiskLow.Store(true)
		for range diskCheckBytes>>20 + 1 {
			c.waitForPayload(c.propose(1, consensus.MaxPayloadBytes-8), 0)
		}
		c.waitUntil("the disk is low", seat.engine.diskSpace.isLow.Load)
		c.orderThrough(0, 1)
		seat.isDiskLow.Store(false)
		c.waitUntil("the disk has space again", func() bool { return !seat.engine.diskSpace.isLow.Load() })
	})
}
