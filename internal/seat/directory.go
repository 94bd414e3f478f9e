package seat

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
)

// GetLedgerDirectory returns where the seat with dataDirectory keeps its ledger.
func GetLedgerDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "ledger") }

// GetWALDirectory returns where the seat with dataDirectory keeps its WAL.
func GetWALDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "wal") }

// Init creates the empty, trusted data directory of a seat. It is only for keys that have signed nothing: a
// seat that lost its disk must start without it, so that it recovers instead of signing twice.
func Init(seatConfig *config.Seat) error {
	entries, err := os.ReadDir(seatConfig.DataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("data directory %s is not empty: it contains %q", seatConfig.DataDirectory, entry.Name())
		}
	}
	if err := engine.Init(vfs.Default, GetWALDirectory(seatConfig.DataDirectory), seatConfig.Manifest, seatConfig.Owner); err != nil {
		return err
	}
	directory := &dataDirectory{fs: vfs.Default, path: seatConfig.DataDirectory}
	return errors.Join(directory.raiseSignedEpoch(0), directory.storeProofs(seatConfig.Manifest))
}

func newSnapshotStore(fileSystem vfs.FS, seatConfig *config.Seat) *statesync.Store {
	return &statesync.Store{FS: fileSystem, Directory: seatConfig.DataDirectory, Manifest: seatConfig.Manifest}
}

// InspectDirectory is upgrade.Inspect for the data directory of seatConfig.
func InspectDirectory(seatConfig *config.Seat, options Options) (*upgrade.Directory, error) {
	options.applyDefaults()
	return upgrade.Inspect(newSnapshotStore(options.FS, seatConfig), GetWALDirectory(seatConfig.DataDirectory), seatConfig.Owner, options.MarkRecovering)
}
