package endorser

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/record"
)

// DiskStore is a Store in a WAL of its own. Each position is a round there, and the recovering mark means incomplete.
type DiskStore struct {
	log          *wal.WAL
	lastPosition uint64
}

type tripleList []*record.Triple

func (l *tripleList) Code(c *codec.Codec) {
	codec.List(c, "triples", (*[]*record.Triple)(l), relayprotocol.MaxEndorsements, func(triple **record.Triple, c *codec.Codec) {
		codec.Pointer(c, "triple", triple, (*record.Triple).Code)
	})
}

// InitStore creates a complete store, for a seat that has never endorsed. It keeps one that exists.
func InitStore(fs vfs.FS, path string, identity wal.Identity) error {
	if err := wal.Create(fs, path, identity); !errors.Is(err, wal.ErrExists) {
		return err
	}
	return nil
}

// OpenStore replaces a missing or corrupt store by an incomplete one.
func OpenStore(fs vfs.FS, path string, identity wal.Identity) (*DiskStore, error) {
	log, err := wal.Open(fs, path, identity)
	if errors.Is(err, wal.ErrMissing) || errors.Is(err, wal.ErrCorrupt) {
		if err = wal.Reset(fs, path, identity); err == nil {
			log, err = wal.Open(fs, path, identity)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("opening the endorsed triples: %w", err)
	}
	return &DiskStore{log: log}, nil
}

// Replay passes each stored triple to restore. It precedes Append.
func (s *DiskStore) Replay(restore func(position uint64, triple *record.Triple)) error {
	for _, s.lastPosition = range s.log.ListRounds() {
		var triples tripleList
		data, err := s.log.ReadBlock(record.BlockReference{Round: s.lastPosition})
		if err == nil {
			err = codec.Decode(data, &triples)
		}
		if err != nil {
			return fmt.Errorf("reading the endorsed triples: %w", err)
		}
		for _, triple := range triples {
			restore(s.lastPosition, triple)
		}
	}
	return nil
}

// Append implements Store.
func (s *DiskStore) Append(triples []*record.Triple) (uint64, error) {
	s.lastPosition++
	s.log.Append(record.BlockReference{Round: s.lastPosition}, codec.Append(make([]byte, 0, 800*len(triples)), (*tripleList)(&triples)))
	return s.lastPosition, s.log.Sync()
}

// Prune implements Store.
func (s *DiskStore) Prune(position uint64) error { return s.log.Prune(min(position, s.lastPosition)) }

// IsIncomplete implements Store.
func (s *DiskStore) IsIncomplete() bool { return s.log.IsRecovering() }

// SetComplete implements Store.
func (s *DiskStore) SetComplete() error {
	if !s.IsIncomplete() {
		return nil
	}
	s.log.SetRecovering(false)
	return s.log.Sync()
}

// SetIncomplete durably records that triples may be lost. It is safe for concurrent use.
func (s *DiskStore) SetIncomplete() error {
	if s.IsIncomplete() {
		return nil
	}
	s.log.SetRecovering(true)
	return s.log.Sync()
}

// Close releases the files.
func (s *DiskStore) Close() error { return s.log.Close() }
