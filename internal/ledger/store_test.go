package ledger

import (
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The disk becomes full at each write of Open in turn. As on a real one, empty files can still be created.
func TestOpenOnAFullDiskFailsAndSucceedsOnceSpaceIsFreed(t *testing.T) {
	t.Parallel()
	written := writeTestLog(t)
	for allowedCount := int64(0); ; allowedCount++ {
		disk := written.CrashClone(vfs.CrashCloneCfg{})
		var writeCount atomic.Int64
		fullDisk := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && writeCount.Add(1) > allowedCount {
				return syscall.ENOSPC
			}
			return nil
		}))
		l, err := Open(fullDisk, ledgerPath, consortium.Manifest, Options{})
		if err == nil {
			require.Positive(t, allowedCount)
			_ = l.Close() // It must return, and may fail.
			return
		}
		require.ErrorContains(t, err, "no space left on device", "after %d writes", allowedCount)

		l = openLedger(t, disk)
		requireTestLog(t, l)
		require.Zero(t, l.GetStats().IndexRebuilds, "after %d writes", allowedCount)
	}
}

func TestIndexThatIsDeletedWhileOpenIsRebuilt(t *testing.T) {
	disk := vfs.NewMem()
	l := openLedger(t, disk)
	require.NoError(t, disk.RemoveAll(disk.PathJoin(ledgerPath, indexDirectoryName)))
	appendEntries(t, l, getTestLog())
	require.NoError(t, l.Sync())
	requireTestLog(t, l)
	require.Positive(t, l.GetStats().IndexRebuilds)
	require.NoError(t, l.Close())
}

// Pebble doubles its memtable at each flush, and subtracts it from the block cache.
func TestCachedIndexBlocksSurviveFlushes(t *testing.T) {
	t.Parallel()
	s, err := openStore(directory{fs: vfs.NewMem(), path: ledgerPath}, func() {})
	require.NoError(t, err)
	defer s.db.Close()
	random := rand.New(rand.NewPCG(1, 2))
	writeRandomTable := func(postingCount int) term {
		table := new(postingTable)
		for index := range uint64(postingCount) {
			table.addPosting(term(random.Uint64()), (index+1)<<slotBits)
		}
		require.NoError(t, s.writeTable(table))
		return table.nodes[0].term
	}
	countMisses := func(searched term) int64 {
		previousCount := s.db.Metrics().BlockCache.Misses
		require.NoError(t, s.visitLists(searched, func([]uint64) bool { return true }))
		return s.db.Metrics().BlockCache.Misses - previousCount
	}
	for range 8 {
		writeRandomTable(100)
	}
	searched := writeRandomTable(defaultLimits.tablePostings)
	require.Positive(t, countMisses(searched))
	require.Zero(t, countMisses(searched))

	cachedCount := s.db.Metrics().BlockCache.Count
	writeRandomTable(defaultLimits.tablePostings)
	require.GreaterOrEqual(t, s.db.Metrics().BlockCache.Count, cachedCount)
}
