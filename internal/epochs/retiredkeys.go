package epochs

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// ErrForgedHistory reports that a seat's own log contradicts the proven one.
var ErrForgedHistory = errors.New("retired seat keys have signed a second history of an ended epoch")

// IsForgeable reports whether retired keys and record.MaxFaultyOwners current ones make a quorum of the
// checkpoint's epoch. It is false for an epoch that m does not know.
func IsForgeable(m *manifest.Manifest, checkpoint *record.Checkpoint) bool {
	return countRetiredKeys(m, checkpoint.Epoch)+record.MaxFaultyOwners >= record.Quorum
}

// HasRetiredKey reports whether a signing key of epoch is retired. More than record.MaxFaultyOwners may then lie in
// its DAG, and seats that follow it would themselves supply the signatures that a forgery lacks.
func HasRetiredKey(m *manifest.Manifest, epoch uint32) bool { return countRetiredKeys(m, epoch) > 0 }

func countRetiredKeys(m *manifest.Manifest, epoch uint32) (retiredCount int) {
	signers, latest := m.FindEpoch(epoch), m.GetLatest()
	if signers == nil {
		return 0
	}
	for seat := range signers.Owners {
		if signers.Owners[seat].SeatSigningKey != latest.Owners[seat].SeatSigningKey {
			retiredCount++
		}
	}
	return retiredCount
}

// IsLastCheckpoint reports whether checkpoint is that of an epoch proof that m knows.
func IsLastCheckpoint(m *manifest.Manifest, checkpoint *record.Checkpoint) bool {
	next := m.FindEpoch(checkpoint.Epoch + 1)
	return next != nil && next.GetProof().Checkpoint.Checkpoint == *checkpoint
}

// CheckAgainstProof returns ErrForgedHistory if the proof of its epoch's end excludes the stored checkpoint.
// The proof alone says nothing of a checkpoint that is two or more heights below its own.
func CheckAgainstProof(m *manifest.Manifest, stored *record.Checkpoint) error {
	next := m.FindEpoch(stored.Epoch + 1)
	if next == nil {
		return nil
	}
	last := &next.GetProof().Checkpoint.Checkpoint
	if stored.Height+1 < last.Height || *stored == *last || m.ID().Hash(stored) == last.PreviousDigest {
		return nil
	}
	return fmt.Errorf("%w: the stored entry at height %d contradicts the proof that epoch %d ended at height %d", ErrForgedHistory, stored.Height, stored.Epoch, last.Height)
}

func hasSeatTLSKey(m *manifest.Manifest, key record.PublicKey) bool {
	return slices.ContainsFunc(m.Owners[:], func(owner manifest.Owner) bool { return owner.SeatTLSKey == key })
}

// isTLSKeyRetired reports whether a seat had key in the history of m, and none has it in the newest epoch.
func isTLSKeyRetired(m *manifest.Manifest, key record.PublicKey) bool {
	return !hasSeatTLSKey(m.GetLatest(), key) &&
		slices.ContainsFunc(m.ListEpochs(), func(earlier *manifest.Manifest) bool { return hasSeatTLSKey(earlier, key) })
}
