package ledger

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

func TestPruneNeedsValidEpochProofsAndArchivingRestoresThem(t *testing.T) {
	founding, archive := testconsortium.New(), t.TempDir()
	amended, enactment := founding.Enact(nil, testconsortium.RotateSeatKeys(1, "rotated"))
	l, err := Open(vfs.NewMem(), ledgerPath, founding.Manifest, Options{})
	require.NoError(t, err)
	defer l.Close()
	appendEntries(t, l, []*record.LedgerEntry{enactment, amended.NewEntry(enactment)})
	require.NoError(t, l.Seal())
	_, err = l.Archive(t.Context(), vfs.Default, archive)
	require.NoError(t, err)
	path, content := filepath.Join(archive, epochs.FileName), epochs.EncodeFile(founding.Manifest)
	require.NoError(t, os.Remove(path))
	_, err = l.Prune(t.Context(), vfs.Default, archive, 0)
	require.ErrorContains(t, err, epochs.FileName)

	content[len(content)/2] ^= 0x20
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, err = l.Prune(t.Context(), vfs.Default, archive, 0)
	require.ErrorContains(t, err, epochs.FileName)
	require.Empty(t, l.ListPruned())

	require.NoError(t, archiveAndPrune(t, l, vfs.Default, archive))
	require.Equal(t, []Range{{1, 2}}, l.ListPruned())
}

func TestInterruptedArchiveHasTheEpochProofs(t *testing.T) {
	m, genuine, _ := forgeHistory()
	disk := vfs.NewMem()
	l, err := Open(disk, ledgerPath, m, Options{})
	require.NoError(t, err)
	defer l.Close()
	appendEntries(t, l, genuine)
	require.NoError(t, l.Seal())
	_, err = l.Archive(t.Context(), errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, segmentSuffix) {
			return errorfs.ErrInjected
		}
		return nil
	})), archivePath)
	require.ErrorIs(t, err, errorfs.ErrInjected)
	require.Equal(t, epochs.EncodeFile(m), readFile(t, disk, disk.PathJoin(archivePath, epochs.FileName)))
}
