package seat

import (
	"crypto/ed25519"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat/endorser"
	"github.com/kaldmark-port/tallyport/internal/wal"
)

func locateEndorsements(seatConfig *config.Seat) (path string, identity wal.Identity) {
	return filepath.Join(seatConfig.DataDirectory, "endorsements"), wal.Identity{Consortium: seatConfig.Manifest.ID(), Owner: seatConfig.Owner}
}

// initEndorsements is for a directory that is new, or was of earlier rules until now.
func initEndorsements(fs vfs.FS, seatConfig *config.Seat) error {
	path, identity := locateEndorsements(seatConfig)
	return endorser.InitStore(fs, path, identity)
}

func (s *seat) openEndorsements() (err error) {
	path, identity := locateEndorsements(s.config)
	s.endorsements, err = endorser.OpenStore(s.options.FS, path, identity)
	return err
}

func (s *seat) createEndorser() error {
	s.endorser = endorser.New(endorser.Config{
		Manifest: s.config.Manifest, Owner: s.config.Owner, Store: s.endorsements, ReadLog: s.state.ReadLog, Queue: s.mempool.QueueCloses,
		HasReplayed: s.monitor.hasReplayed.Load, IsBusy: s.monitor.cpu.isBusy.Load,
		FindSigningKey: func(epoch uint32) ed25519.PrivateKey {
			if current := s.epoch.Load().config; current.Manifest.Epoch == epoch {
				return current.SigningKey
			}
			return nil
		},
	})
	return s.endorsements.Replay(s.endorser.Restore)
}
