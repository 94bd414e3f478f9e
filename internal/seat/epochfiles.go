package seat

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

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
}

func (d *dataDirectory) getWALPath(epoch uint32) string {
	if epoch == 0 {
		return GetWALDirectory(d.path)
	}
	return filepath.Join(d.path, fmt.Sprint(epochWALPrefix, epoch))
}

// loadProofs reads both copies of the proofs, so that either can replace the other.
func (d *dataDirectory) loadProofs(m *manifest.Manifest) error {
	return errors.Join(epochs.LoadFile(d.fs, d.path, m), epochs.LoadFile(d.fs, GetLedgerDirectory(d.path), m))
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

// readSignedEpoch treats a damaged file as absent.
func (d *dataDirectory) readSignedEpoch() (epoch uint32, found bool) {
	found, _ = durable.ReadJSON(d.fs, filepath.Join(d.path, signedEpochFileName), &epoch)
	return epoch, found
}

func (d *dataDirectory) raiseSignedEpoch(epoch uint32) error {
	if stored, found := d.readSignedEpoch(); found && stored >= epoch {
		return nil
	}
	return durable.WriteJSON(d.fs, filepath.Join(d.path, signedEpochFileName), epoch)
}

func (d *dataDirectory) removeSignedEpoch() error {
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
	if signedEpoch, found := d.readSignedEpoch(); !found || signedEpoch >= m.Epoch {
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
