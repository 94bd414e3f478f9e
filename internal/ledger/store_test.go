package ledger

import (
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
