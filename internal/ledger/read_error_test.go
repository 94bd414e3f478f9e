package ledger

import (
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// injectAtEveryRead calls run with a copy of disk, and a view of that copy on which 1, 2, 3 or all further reads
// outside the index fail, from each read on in turn.
func injectAtEveryRead(t *testing.T, disk *vfs.MemFS, run func(intact *vfs.MemFS, failing vfs.FS)) {
	for _, errorCount := range []int64{1, 2, 3, math.MaxInt32} {
		for firstIndex := int64(1); ; firstIndex++ {
			intact := disk.CrashClone(vfs.CrashCloneCfg{})
			var readCount atomic.Int64
			run(intact, errorfs.Wrap(intact, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsRead && !strings.Contains(operation.Path, indexDirectoryName) {
					if index := readCount.Add(1); firstIndex <= index && index < firstIndex+errorCount {
						return syscall.EIO
					}
				}
				return nil
			})))
			if readCount.Load() < firstIndex {
				require.Greater(t, firstIndex, int64(2))
				break
			}
		}
	}
}

func TestReadErrorsLoseNoEntry(t *testing.T) {
	t.Parallel()
	tiny := newTinySegment(t)
	for _, length := range []int{len(tiny.data), int(tiny.chunks[2].getEnd())} {
		disk := vfs.NewCrashableMem()
		writeFile(t, disk, tiny.path, tiny.data[:length])
		requireEntriesAfterReadErrors(t, disk, tiny)
	}
}

// requireEntriesAfterReadErrors requires that a start without errors follows each failing one with all entries.
func requireEntriesAfterReadErrors(t *testing.T, disk *vfs.MemFS, tiny tinySegment) {
	isSealed := len(readFile(t, disk, tiny.path)) == len(tiny.data)
	injectAtEveryRead(t, disk, func(intact *vfs.MemFS, failing vfs.FS) {
		if l, err := Open(failing, ledgerPath, consortium.Manifest, Options{}); err == nil {
			_, _ = l.ReadEntry(2)
			_ = l.Close()
		}
		segments, err := newDirectory(intact, ledgerPath).loadSegments()
		require.NoError(t, err)
		expectedPath := tiny.path
		if len(segments) == 1 && segments[0].heights == (Range{1, 3}) && segments[0].name != intact.PathBase(tiny.path) {
			expectedPath += quarantineSuffix // A complete copy stays in use.
		}
		l := openLedger(t, intact)
		requireEntries(t, l, tiny.entries)
		if isSealed {
			require.Equal(t, tiny.data, readFile(t, intact, expectedPath), "an archive knows a sealed segment by its name")
		}
		require.NoError(t, l.Close())
	})
}

func TestBadSectorLeavesOnlyItsChunkAsAGap(t *testing.T) {
	tiny, disk := newTinySegment(t), vfs.NewMem()
	writeFile(t, disk, tiny.path, tiny.data)
	l := openLedger(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isInChunk := tiny.chunks[1].offset <= operation.Offset && operation.Offset < tiny.chunks[1].getEnd()
		if operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, tiny.path) && isInChunk {
			return syscall.EIO
		}
		return nil
	})))
	_, err := l.ReadEntry(2)
	require.ErrorIs(t, err, ErrMissing)
	require.Equal(t, []Range{{2, 2}}, l.ListGaps())
}

func TestReadErrorsLoseNoPrunedHeight(t *testing.T) {
	t.Parallel()
	tiny, disk := newTinySegment(t), vfs.NewCrashableMem()
	writeFile(t, disk, tiny.path, tiny.data)
	l := openLedger(t, disk)
	require.NoError(t, errors.Join(archiveAndPrune(t, l, disk, archivePath), l.Close()))
	injectAtEveryRead(t, disk, func(_ *vfs.MemFS, failing vfs.FS) {
		if l, err := Open(failing, ledgerPath, consortium.Manifest, Options{}); err == nil {
			require.NoError(t, l.Close())
			require.Equal(t, []Range{{1, 3}}, l.ListPruned())
		}
	})
}

func archiveAndPrune(t *testing.T, l *Ledger, archiveFS vfs.FS, path string) error {
	_, archiveErr := l.Archive(t.Context(), archiveFS, path)
	_, pruneErr := l.Prune(t.Context(), archiveFS, path, 0)
	return errors.Join(archiveErr, pruneErr)
}

func TestReadErrorsReplaceNoLongerCopy(t *testing.T) {
	t.Parallel()
	tiny, disk := newTinySegment(t), vfs.NewCrashableMem()
	copyPath := disk.PathJoin(archivePath, disk.PathBase(tiny.path))
	writeFile(t, disk, copyPath, tiny.data)
	writeFile(t, disk, tiny.path, tiny.data[:tiny.chunks[1].getEnd()])
	injectAtEveryRead(t, disk, func(intact *vfs.MemFS, failing vfs.FS) {
		l := openLedger(t, intact)
		_ = archiveAndPrune(t, l, failing, archivePath)
		require.NoError(t, l.Close())
		require.Equal(t, tiny.data, readFile(t, intact, copyPath))
	})
}

func TestReadErrorsNeverMakeALedgerItsOwnArchive(t *testing.T) {
	t.Parallel()
	tiny, disk := newTinySegment(t), vfs.NewCrashableMem()
	writeFile(t, disk, tiny.path, tiny.data)
	injectAtEveryRead(t, disk, func(intact *vfs.MemFS, failing vfs.FS) {
		l := openLedger(t, intact)
		_, err := l.Prune(t.Context(), failing, ledgerPath, 0)
		require.Error(t, err)
		requireEntries(t, l, tiny.entries)
		require.NoError(t, l.Close())
	})
}

func TestReadErrorInTheIndexDuringAPruneStartsARebuild(t *testing.T) {
	disk := writeTestLog(t)
	tablePath := listFiles(t, disk, disk.PathJoin(ledgerPath, indexDirectoryName), ".sst")[0]
	var isFailing atomic.Bool
	l := openLedger(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && operation.Path == tablePath {
			return syscall.EIO
		}
		return nil
	})))
	_, err := l.Archive(t.Context(), disk, archivePath)
	require.NoError(t, err)
	isFailing.Store(true)
	pruned, err := l.Prune(t.Context(), disk, archivePath, 70)
	isFailing.Store(false)
	require.NoError(t, err)
	requireJobs(t, l, getTestLog()[pruned.Heights[0].Last:])
	require.Positive(t, l.GetStats().IndexRebuilds)
}

func TestReadErrorsHideNoRestoredSegment(t *testing.T) {
	t.Parallel()
	tiny, disk := newTinySegment(t), vfs.NewCrashableMem()
	writeFile(t, disk, tiny.path, tiny.data)
	l := openLedger(t, disk)
	require.NoError(t, errors.Join(archiveAndPrune(t, l, disk, archivePath), l.Close()))
	writeFile(t, disk, tiny.path, tiny.data)
	requireEntriesAfterReadErrors(t, disk, tiny)
}

func TestStartKeepsHealthyCopiesOfAFailingSegment(t *testing.T) {
	for name, backfilledCount := range map[string]int{"whole copy": 3, "partial copy": 2} {
		t.Run(name, func(t *testing.T) {
			tiny, disk := newTinySegment(t), vfs.NewMem()
			l := openLedger(t, disk)
			require.NoError(t, errors.Join(l.Backfill(tiny.entries[:backfilledCount]), l.Close()))
			writeFile(t, disk, tiny.path+quarantineSuffix, tiny.data)
			// The handle follows the failing file through a rename.
			failingFile, err := disk.OpenReadWrite(tiny.path+quarantineSuffix, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, openLedger(t, disk).Close())
			_, err = failingFile.WriteAt(make([]byte, len(tiny.data)), 0)
			require.NoError(t, errors.Join(err, failingFile.Close()))
			requireEntries(t, openLedger(t, disk), tiny.entries)
		})
	}
}
