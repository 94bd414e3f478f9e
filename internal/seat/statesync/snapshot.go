// Package statesync stores a seat's newest snapshot, and moves snapshots and ledger entries between
// seats, on connections of their own so that bulk data never delays a block.
//
// Nothing is taken on a peer's word: a snapshot must match the state digest of a final checkpoint,
// and the ledger verifies every entry.
//
// The snapshot file is
//
//	+-------+---------+--------------+---------------+
//	| magic | version | ledger entry | snapshot body |
//	|   4   |    1    |     ...      | 4-byte length |
//	+-------+---------+--------------+---------------+
//
// It needs no checksum, since the entry's signatures cover all the rest.
package statesync

import (
	"errors"
	"fmt"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	snapshotVersion  = 1
	maxSnapshotBytes = 1 << 30
)

var snapshotMagic = [4]byte{'T', 'P', 'S', 'N'}

// ErrInvalidSnapshot reports snapshot bytes that fail decoding or verification.
var ErrInvalidSnapshot = errors.New("snapshot is invalid")

// Snapshot is the replicated state at the height of Entry, which is final.
type Snapshot struct {
	Entry *record.LedgerEntry
	Body  []byte
}

// GetEpoch returns the epoch that continues from the snapshot. A nil snapshot stands for genesis.
func (s *Snapshot) GetEpoch() uint32 {
	if s == nil {
		return 0
	}
	return s.Entry.GetNextEpoch()
}

// Code lists the fields of the file.
func (s *Snapshot) Code(c *codec.Codec) {
	codeSnapshotHeader(c)
	codec.Pointer(c, "entry", &s.Entry, (*record.LedgerEntry).Code)
	c.Bytes("body", &s.Body, maxSnapshotBytes)
}

func codeSnapshotHeader(c *codec.Codec) {
	magic, version := snapshotMagic, uint8(snapshotVersion)
	if c.Fixed(magic[:]); magic != snapshotMagic {
		c.Failf("magic is %q, expected %q", magic[:], snapshotMagic[:])
	}
	codec.Enum(c, "snapshot version", &version, snapshotVersion, snapshotVersion)
}

// verifySnapshotCheckpoint returns the final checkpoint at the start of a snapshot file.
func verifySnapshotCheckpoint(m *manifest.Manifest, prefix []byte) (record.Checkpoint, error) {
	var signed record.SignedCheckpoint
	_, err := codec.DecodePrefix(prefix, codec.Func(func(c *codec.Codec) {
		codeSnapshotHeader(c)
		if signed.Code(c); signed.Checkpoint.StateDigest == (record.Digest{}) {
			c.Failf("the checkpoint has no state digest")
		}
	}))
	if err == nil {
		err = certificate.NewVerifier(m).VerifyCheckpoint(&signed)
	}
	if err != nil {
		return record.Checkpoint{}, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	return signed.Checkpoint, nil
}

func decodeSnapshot(m *manifest.Manifest, data []byte) (*Snapshot, error) {
	snapshot := new(Snapshot)
	err := codec.Decode(data, snapshot)
	if err == nil {
		err = certificate.NewVerifier(m).VerifyEntry(snapshot.Entry)
	}
	if err == nil {
		err = executor.CheckSnapshot(m.ID(), &snapshot.Entry.Checkpoint, snapshot.Body)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	// A copy of the entry keeps its holders from retaining all of data.
	entry := new(record.LedgerEntry)
	err = codec.Decode(codec.Append(nil, snapshot.Entry), entry)
	return &Snapshot{Entry: entry, Body: snapshot.Body}, err
}
