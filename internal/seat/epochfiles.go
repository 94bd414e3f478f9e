package seat

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// signedEpochFileName holds an epoch above which the seat has signed no block. It is absent while that is unknown.
	signedEpochFileName = "signed-epoch"
	// epochWALPrefix precedes the epoch in the name of each WAL after that of epoch 0.
	epochWALPrefix = "wal-"
)

// dataDirectory manages the files with which a seat crosses epochs.
type dataDirectory struct {
	fs   vfs.FS
	path string

	mutex sync.Mutex
	// storedEpoch is that of the newest proof that this process has stored. It is guarded by mutex.
	storedEpoch uint32
	// signedEpoch is the durable content of signedEpochFileName, or nil. Its changes must not overlap.
	signedEpoch atomic.Pointer[uint32]
}

func (d *dataDirectory) getWALPath(epoch uint32) string {
	if epoch == 0 {
		return GetWALDirectory(d.path)
	}
	return filepath.Join(d.path, fmt.Sprint(epochWALPrefix, epoch))
}

// listLaterWALs returns the paths of the stored WALs of the epochs after 0.
func (d *dataDirectory) listLaterWALs() (paths []string, err error) {
	names, err := d.fs.List(d.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if suffix, found := strings.CutPrefix(name, epochWALPrefix); found {
			if _, err := strconv.ParseUint(suffix, 10, 32); err == nil {
				paths = append(paths, filepath.Join(d.path, name))
			}
		}
	}
	return paths, err
}

// loadEpochFiles reads the signed epoch, and both copies of the proofs, so that either can replace the other.
// A damaged file counts as absent. An unreadable one is an error, since the seat would overwrite it.
func (d *dataDirectory) loadEpochFiles(m *manifest.Manifest, logger *slog.Logger) error {
	var signedEpoch *uint32
	found, signedEpochErr := durable.ReadJSON(d.fs, filepath.Join(d.path, signedEpochFileName), &signedEpoch)
	if found {
		d.signedEpoch.Store(signedEpoch)
	}
	for _, err := range []error{signedEpochErr, epochs.LoadFile(d.fs, d.path, m), epochs.LoadFile(d.fs, GetLedgerDirectory(d.path), m)} {
		if errors.Is(err, durable.ErrInvalidContent) {
			logger.Warn("a stored epoch file is damaged, and is ignored", "error", err)
		} else if err != nil {
			return fmt.Errorf("reading the data directory: %w", err)
		}
	}
	return nil
}

// storeProofs makes the known proofs durable. The copy in the ledger's directory serves audits.
func (d *dataDirectory) storeProofs(m *manifest.Manifest) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if epoch := m.GetLatest().Epoch; epoch > d.storedEpoch {
		if err := errors.Join(epochs.SaveFile(d.fs, d.path, m), epochs.SaveFile(d.fs, GetLedgerDirectory(d.path), m)); err != nil {
			return fmt.Errorf("storing the proof of epoch %d: %w", epoch, err)
		}
		d.storedEpoch = epoch
	}
	return nil
}

func (d *dataDirectory) raiseSignedEpoch(epoch uint32) error {
	if stored := d.signedEpoch.Load(); stored != nil && *stored >= epoch {
		return nil
	}
	err := durable.WriteJSON(d.fs, filepath.Join(d.path, signedEpochFileName), epoch)
	if err == nil {
		d.signedEpoch.Store(&epoch)
	}
	return err
}

func (d *dataDirectory) removeSignedEpoch() error {
	d.signedEpoch.Store(nil)
	if err := d.fs.Remove(filepath.Join(d.path, signedEpochFileName)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(d.fs, d.path)
}

// prepareWAL creates a trusted WAL for the epoch of m if the seat has signed nothing in that epoch. Otherwise
// the engine opens the existing WAL, or creates one with the recovering mark.
func (d *dataDirectory) prepareWAL(m *manifest.Manifest, owner record.Owner) (isNew bool, err error) {
	if signedEpoch := d.signedEpoch.Load(); signedEpoch == nil || *signedEpoch >= m.Epoch {
		return false, nil
	}
	err = engine.Init(d.fs, d.getWALPath(m.Epoch), m, owner)
	if err != nil && !errors.Is(err, wal.ErrExists) {
		return false, err
	}
	return err == nil, d.raiseSignedEpoch(m.Epoch)
}

// removeEarlierWALs only empties the WAL of epoch 0, whose marker keeps builds with earlier rules from starting.
func (d *dataDirectory) removeEarlierWALs(m *manifest.Manifest, owner record.Owner) error {
	err := wal.Reset(d.fs, d.getWALPath(0), wal.Identity{Consortium: m.ID(), Owner: owner})
	for epoch := uint32(1); epoch < m.Epoch; epoch++ {
		err = errors.Join(err, d.fs.RemoveAll(d.getWALPath(epoch)))
	}
	return err
}
