package ledger

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/epochs"
)

func TestOversizedEpochFileIsKeptWithoutACopy(t *testing.T) {
	archive, l := t.TempDir(), openAmendedLedger(t, "production", "rotated")
	path := filepath.Join(archive, epochs.FileName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 100<<20))
	original, err := os.Stat(path)
	require.NoError(t, err)
	err = epochs.LoadFile(vfs.Default, archive, l.manifest)
	require.ErrorIs(t, err, durable.ErrInvalidContent)
	require.ErrorContains(t, err, "size is 104857600 bytes")
	require.NoError(t, archiveAndPrune(t, l, vfs.Default, archive))
	keptPaths := listFiles(t, vfs.Default, archive, quarantineSuffix)
	require.Len(t, keptPaths, 1)
	kept, err := os.Stat(keptPaths[0])
	require.NoError(t, err)
	require.True(t, os.SameFile(original, kept))
}

func TestUnreadableEpochFileIsKeptAndReplaced(t *testing.T) {
	m := openAmendedLedger(t, "production", "rotated").manifest
	for _, isLinkSupported := range []bool{true, false} {
		disk := vfs.NewMem()
		path := disk.PathJoin(ledgerPath, epochs.FileName)
		writeFile(t, disk, path, []byte("unreadable"))
		require.NoError(t, epochs.SaveFile(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileRead {
				return syscall.EIO
			} else if operation.Kind == errorfs.OpLink && !isLinkSupported {
				return syscall.EPERM
			}
			return nil
		})), ledgerPath, m))
		require.Equal(t, epochs.EncodeFile(m), readFile(t, disk, path))
		keptPaths := listFiles(t, disk, ledgerPath, quarantineSuffix)
		require.Len(t, keptPaths, 1)
		require.Equal(t, "unreadable", string(readFile(t, disk, keptPaths[0])))
	}
}

func TestScanOfAFileOfZerosIsBounded(t *testing.T) {
	const fileBytes, maxReadCount = 1 << 20, 5 * maxSegmentChunks
	disk, readCount := vfs.NewMem(), 0
	source := newDirectory(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if readCount++; readCount > maxReadCount {
			return errorfs.ErrInjected
		}
		return nil
	})), archivePath)
	// A valid header with a zero marker leaves the scan limit as the only sign of corruption.
	header := encodeChecksummed(&segmentHeader{version: formatVersion, consortium: source.consortium})
	writeFile(t, disk, source.joinPath("zeros"+segmentSuffix), append(header, make([]byte, fileBytes)...))
	loaded, err := source.loadSegment("zeros" + segmentSuffix)
	require.NoError(t, err)
	require.True(t, loaded.corrupt)
}

func TestCanceledPruneOpensNoFurtherSegment(t *testing.T) {
	disk, l := vfs.NewMem(), openAmendedLedger(t, "production", "rotated")
	for _, name := range []string{"first", "second"} {
		writeFile(t, disk, disk.PathJoin(archivePath, name+segmentSuffix), nil)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var openCount int
	_, err := l.Prune(ctx, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, segmentSuffix) {
			openCount++
			cancel()
		}
		return nil
	})), archivePath, 0)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, openCount)
}
