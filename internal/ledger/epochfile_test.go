package ledger

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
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

// openAmendedLedger returns a sealed ledger of the consortium name, with one amendment that rotates a seat's keys to keySeed.
func openAmendedLedger(t *testing.T, name, keySeed string) *Ledger {
	t.Helper()
	founding := testconsortium.New(func(definition *manifest.Definition) { definition.Name = name })
	amended, enactment := founding.Enact(nil, testconsortium.RotateSeatKeys(1, keySeed))
	l := openIndexedLedger(t, directory{vfs.NewMem(), ledgerPath, founding.Manifest.ID()}, founding.Manifest)
	appendEntries(t, l, []*record.LedgerEntry{enactment, amended.NewEntry(enactment)})
	require.NoError(t, l.Seal())
	return l
}

func TestArchiveRefusesTheArchiveOfAnotherConsortium(t *testing.T) {
	disk, first := vfs.NewMem(), openAmendedLedger(t, "production", "rotated")
	_, err := first.Archive(t.Context(), disk, archivePath)
	require.NoError(t, err)
	expectedPaths := listFiles(t, disk, archivePath, "")
	for _, second := range []*Ledger{openAmendedLedger(t, "staging", "rotated"), openLedger(t, writeTestLog(t))} {
		_, err = second.Archive(t.Context(), disk, archivePath)
		require.ErrorContains(t, err, "belongs to consortium "+first.manifest.ID().String())
		require.Equal(t, expectedPaths, listFiles(t, disk, archivePath, ""))
		require.Equal(t, epochs.EncodeFile(first.manifest), readFile(t, disk, disk.PathJoin(archivePath, epochs.FileName)))
	}
}

func TestFilesAddedToASharedArchiveBlockNoArchivingAndAreKept(t *testing.T) {
	for name, added := range map[string][]byte{
		"other consortium": epochs.EncodeFile(openAmendedLedger(t, "staging", "rotated").manifest),
		"other history":    epochs.EncodeFile(openAmendedLedger(t, "production", "other").manifest),
		"not JSON":         []byte("text"),
	} {
		t.Run(name, func(t *testing.T) {
			archive, l := t.TempDir(), openAmendedLedger(t, "production", "rotated")
			require.NoError(t, syscall.Mkfifo(filepath.Join(archive, "fifo"+segmentSuffix), 0o600))
			_, err := l.Archive(t.Context(), vfs.Default, archive)
			require.NoError(t, err)
			writeSegment(t, newDirectory(vfs.Default, archive), getTestLog()[:1])
			path := filepath.Join(archive, epochs.FileName)
			require.NoError(t, os.WriteFile(path, added, 0o600))
			_, err = l.Archive(t.Context(), vfs.Default, archive)
			require.NoError(t, err)
			require.Equal(t, epochs.EncodeFile(l.manifest), readFile(t, vfs.Default, path))
			keptPaths := listFiles(t, vfs.Default, archive, quarantineSuffix)
			require.Len(t, keptPaths, 1)
			require.Equal(t, added, readFile(t, vfs.Default, keptPaths[0]))
		})
	}
}

func TestSpecialFilesInAnArchiveCountAsAbsent(t *testing.T) {
	for name, createFile := range map[string]func(string) error{
		"FIFO":   func(path string) error { return syscall.Mkfifo(path, 0o600) },
		"device": func(path string) error { return os.Symlink(os.DevNull, path) },
	} {
		t.Run(name, func(t *testing.T) {
			archive, l := t.TempDir(), openAmendedLedger(t, "production", "rotated")
			source, _ := l.findSealedSegment(1)
			for _, fileName := range []string{"added" + segmentSuffix, source.name, epochs.FileName, prunedFileName} {
				require.NoError(t, createFile(filepath.Join(archive, fileName)))
			}
			require.NoError(t, epochs.LoadFile(vfs.Default, archive, l.manifest))
			require.NoError(t, archiveAndPrune(t, l, vfs.Default, archive))
			require.Equal(t, []Range{{1, 2}}, l.ListPruned())
			require.Empty(t, listFiles(t, vfs.Default, archive, quarantineSuffix))
		})
	}
}
