package seat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// Stopped is the locked data directory of a seat that does not run. Close releases the lock.
type Stopped struct {
	io.Closer
	Config *config.Seat
	// Snapshot is nil if the stored one is missing or corrupt.
	Snapshot *statesync.Snapshot
	// LastHeight is that of the ledger, and at least SnapshotHeight.
	SnapshotHeight, LastHeight uint64

	directory *dataDirectory
	// reader is nil without a ledger.
	reader *ledger.Reader
}

// OpenStopped locks and reads the data directory of seatConfig.
func OpenStopped(seatConfig *config.Seat) (_ *Stopped, err error) {
	s := &Stopped{Config: seatConfig, directory: &dataDirectory{fs: vfs.Default, path: seatConfig.DataDirectory}}
	if s.Closer, err = s.directory.lockFor(seatConfig); err != nil {
		return nil, err
	}
	if err := s.readFiles(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Stopped) readFiles() (err error) {
	if err := s.directory.loadEpochFiles(s.Config.Manifest, slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	if s.Snapshot, err = newSnapshotStore(vfs.Default, s.Config).Load(); s.Snapshot != nil {
		s.SnapshotHeight, s.LastHeight = s.Snapshot.Entry.Checkpoint.Height, s.Snapshot.Entry.Checkpoint.Height
	} else if err != nil && !errors.Is(err, statesync.ErrInvalidSnapshot) {
		return err
	}
	if s.reader, err = ledger.OpenReader(vfs.Default, GetLedgerDirectory(s.directory.path), s.Config.Manifest); err == nil {
		s.LastHeight = max(s.LastHeight, s.reader.GetLastHeight())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// GetManifest returns that of the epoch which continues from the stored snapshot.
func (s *Stopped) GetManifest() *manifest.Manifest {
	return s.Config.Manifest.FindEpoch(s.Snapshot.GetEpoch())
}

// ReadTail returns all entries above SnapshotHeight, verified.
func (s *Stopped) ReadTail(ctx context.Context) (entries []*record.LedgerEntry, _ error) {
	if s.LastHeight == s.SnapshotHeight {
		return nil, nil
	}
	heights := ledger.Range{First: s.SnapshotHeight + 1, Last: s.LastHeight}
	for entry, err := range s.reader.ReadEntries(ctx, heights, certificate.NewVerifier(s.Config.Manifest).VerifyEntry) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	if uint64(len(entries)) != s.LastHeight-s.SnapshotHeight {
		return nil, fmt.Errorf("the ledger in %s lacks some of the heights %d to %d", s.directory.path, heights.First, heights.Last)
	}
	return entries, nil
}

// ScanBlocks passes each stored block of the epoch of m to visit. A missing or corrupt WAL has none.
func (s *Stopped) ScanBlocks(m *manifest.Manifest, visit func(*consensus.Block) error) error {
	return s.scanWAL(s.directory.getWALPath(m.Epoch), func(data []byte) error {
		block, err := consensus.DecodeStoredBlock(m, data)
		if err != nil {
			return err
		}
		return visit(block)
	})
}

// ScanEndorsements passes each stored list of encoded triples to visit. Only rules version 50 has any.
func (s *Stopped) ScanEndorsements(visit func(triples []byte) error) error {
	path := filepath.Join(s.directory.path, endorsementsDirectoryName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return s.scanWAL(path, visit)
}

func (s *Stopped) scanWAL(path string, visit func(data []byte) error) error {
	inspector, err := wal.Inspect(vfs.Default, path, wal.Identity{Consortium: s.Config.Manifest.ID(), Owner: s.Config.Owner})
	if err != nil {
		return err
	}
	defer inspector.Close()
	_, err = inspector.ScanBlocks(0, visit)
	if errors.Is(err, wal.ErrMissing) || errors.Is(err, wal.ErrCorrupt) {
		return nil
	}
	return err
}

// StoreLastSnapshot stores the snapshot that ends the epoch of m. No seat may have run the next epoch.
func (s *Stopped) StoreLastSnapshot(m *manifest.Manifest, snapshot *statesync.Snapshot) error {
	if err := cmp.Or(s.directory.storeProofs(m), s.directory.raiseSignedEpoch(m.Epoch)); err != nil {
		return err
	}
	return newSnapshotStore(vfs.Default, s.Config).Save(snapshot)
}
