package engine

import (
	"errors"

	"github.com/kaldmark-port/tallyport/internal/wal"
	"github.com/kaldmark-port/tallyport/record"
)

// walStore is the WAL as a consensus.BlockStore.
type walStore struct{ *wal.WAL }

func (s walStore) ReadBlock(reference record.BlockReference) ([]byte, error) {
	encoding, err := s.WAL.ReadBlock(reference)
	if errors.Is(err, wal.ErrNotFound) {
		return nil, nil
	}
	return encoding, err
}
