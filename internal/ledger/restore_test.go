package ledger

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// archivePeerLedger archives the test log of a seat that ends a chunk after every entriesPerChunk entries.
func archivePeerLedger(t *testing.T, archiveFS vfs.FS, entriesPerChunk int) {
	peer := openLedger(t, vfs.NewMem())
	for index, entry := range getTestLog() {
		if require.NoError(t, peer.Append(entry)); (index+1)%entriesPerChunk == 0 {
			require.NoError(t, peer.Sync())
		}
	}
	require.NoError(t, peer.Seal())
	_, err := peer.Archive(t.Context(), archiveFS, archivePath)
	require.NoError(t, errors.Join(err, peer.Close()))
}

func TestRestoreKeepsEveryHeightOfOverlappingSegments(t *testing.T) {
	t.Parallel()
	writeOwnPart := func(t *testing.T, disk vfs.FS) {
		l := openLedger(t, disk)
		appendEntries(t, l, getTestLog()[:31])
		appendEntries(t, l, getTestLog()[57:59])
		appendEntries(t, l, getTestLog()[101:])
		require.NoError(t, l.Close())
	}
	for name, prepare := range map[string]func(*testing.T, vfs.FS){
		"own segments":   writeOwnPart,
		"shared archive": func(t *testing.T, disk vfs.FS) { archivePeerLedger(t, disk, 3); archivePeerLedger(t, disk, 4) },
		"corrupt own segments": func(t *testing.T, disk vfs.FS) {
			writeOwnPart(t, disk)
			for _, path := range listFiles(t, disk, ledgerPath, segmentSuffix) {
				invertByte(t, disk, path, 500)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			prepare(t, disk)
			archivePeerLedger(t, disk, 5)
			_, err := vfs.Clone(disk, disk, archivePath, ledgerPath)
			require.NoError(t, err)
			for range 2 {
				l := openLedger(t, disk)
				requireTestLog(t, l)
				require.NoError(t, l.Close())
			}
			if name != "corrupt own segments" {
				require.Empty(t, listFiles(t, disk, ledgerPath, quarantineSuffix))
			}
		})
	}
}

func TestPowerLossAfterAnUnsyncedRestoreLosesNoOwnHeight(t *testing.T) {
	tiny, disk := newTinySegment(t), vfs.NewCrashableMem()
	l := openLedger(t, disk)
	appendEntries(t, l, tiny.entries[1:])
	file, err := disk.Create(tiny.path, vfs.WriteCategoryUnspecified)
	require.NoError(t, errors.Join(err, l.Close()))
	_, err = file.Write(tiny.data)
	require.NoError(t, errors.Join(err, file.Close()))
	openLedger(t, disk)
	requireEntries(t, openLedger(t, disk.CrashClone(vfs.CrashCloneCfg{})), tiny.entries[1:])
}

func TestReaderNoticesALedgerSegmentThatEndsInsideAChunk(t *testing.T) {
	t.Parallel()
	tiny := newTinySegment(t)
	for length, expected := range map[int64]bool{0: true, 100: true, tiny.chunks[1].getEnd() + 1: true, tiny.chunks[1].getEnd(): false} {
		disk := vfs.NewMem()
		writeFile(t, disk, disk.PathJoin(ledgerPath, lockFileName), nil)
		writeFile(t, disk, tiny.path, tiny.data[:length])
		reader, err := OpenReader(disk, ledgerPath, consortium.Manifest)
		require.NoError(t, err)
		require.Equal(t, expected, reader.IsTruncated(), "length %d", length)
	}
}

func TestSeatsWithTheSameSegmentsArchiveConcurrently(t *testing.T) {
	disk, archiveFS := writeTestLog(t), vfs.NewMem()
	second := openLedger(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	_, err := openLedger(t, disk).Archive(t.Context(), errorfs.Wrap(archiveFS, errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
		if operation.Kind == errorfs.OpRename {
			_, err = second.Archive(t.Context(), archiveFS, archivePath)
		}
		return err
	})), archivePath)
	require.NoError(t, err)
	require.Len(t, listFiles(t, archiveFS, archivePath, ""), len(listFiles(t, disk, ledgerPath, segmentSuffix)))
}
