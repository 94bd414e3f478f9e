package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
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
	require.ErrorContains(t, archiveAndPrune(t, l, vfs.Default, archive), epochs.FileName)

	require.NoError(t, config.WriteEpochFile(archive, founding.Manifest))
	path, content := filepath.Join(archive, epochs.FileName), epochs.EncodeFile(founding.Manifest)
	content[len(content)/2] ^= 0x20
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.ErrorContains(t, archiveAndPrune(t, l, vfs.Default, archive), epochs.FileName)
	require.Empty(t, l.ListPruned())

	require.NoError(t, config.WriteEpochFile(archive, founding.Manifest))
	require.NoError(t, archiveAndPrune(t, l, vfs.Default, archive))
	require.Equal(t, []Range{{1, 2}}, l.ListPruned())
}
