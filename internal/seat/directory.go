package seat

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/seat/upgrade"
	"github.com/kaldmark-port/tallyport/internal/wal"
)

// lockFileName is the lock of a data directory, and also that of its ledger.
const lockFileName = "LOCK"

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
		if entry.Name() != "lost+found" && entry.Name() != lockFileName {
			return fmt.Errorf("data directory %s is not empty: it contains %q", seatConfig.DataDirectory, entry.Name())
		}
	}
	if err := engine.Init(vfs.Default, GetWALDirectory(seatConfig.DataDirectory), seatConfig.Manifest, seatConfig.Owner); err != nil {
		return err
	}
	directory := &dataDirectory{fs: vfs.Default, path: seatConfig.DataDirectory}
	return errors.Join(directory.raiseSignedEpoch(0), directory.storeProofs(seatConfig.Manifest))
}

// lockFor excludes other processes from the directory. It fails without a change if the directory belongs to
// another seat than that of seatConfig, or is in use.
func (d *dataDirectory) lockFor(seatConfig *config.Seat) (io.Closer, error) {
	paths, err := d.listLaterWALs()
	for _, path := range append(paths, d.getWALPath(0)) {
		err = cmp.Or(err, wal.CheckIdentity(d.fs, path, wal.Identity{Consortium: seatConfig.Manifest.ID(), Owner: seatConfig.Owner}))
	}
	if err == nil {
		err = durable.CreateDirectory(d.fs, d.path, 0o700)
	}
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", d.path, err)
	}
	// A seat of an earlier release holds only the locks of its ledger and its WAL.
	lock, err := d.fs.Lock(filepath.Join(GetLedgerDirectory(d.path), lockFileName))
	if err == nil {
		err = lock.Close()
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		lock, err = d.fs.Lock(filepath.Join(d.path, lockFileName))
	}
	if err != nil {
		return nil, fmt.Errorf("locking the data directory %s, which another process may be using: %w", d.path, err)
	}
	return lock, nil
}

func newSnapshotStore(fileSystem vfs.FS, seatConfig *config.Seat) *statesync.Store {
	return &statesync.Store{FS: fileSystem, Directory: seatConfig.DataDirectory, Manifest: seatConfig.Manifest}
}

// InspectDirectory is upgrade.Inspect for the data directory of seatConfig.
func InspectDirectory(seatConfig *config.Seat, options Options) (*upgrade.Directory, error) {
	options.applyDefaults()
	return upgrade.Inspect(newSnapshotStore(options.FS, seatConfig), GetWALDirectory(seatConfig.DataDirectory), seatConfig.Owner, options.MarkRecovering)
}
