package signature

import (
	"bytes"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// VerifyDevice checks one signature under ZIP-215.
func VerifyDevice(key [32]byte, message []byte, signature [64]byte) bool {
	batch := NewDeviceBatch(1)
	batch.Add(key, message, signature)
	return batch.VerifyAll()
}

// DeviceBatch checks many signatures under ZIP-215, at less cost than VerifyDevice for each.
//
// The cofactorless equation implies that of ZIP-215, so a key's table can accept a signature. Only the library rejects one.
type DeviceBatch struct{ entries []deviceEntry }

type deviceEntry struct {
	key       [32]byte
	message   []byte
	signature [64]byte
}

// NewDeviceBatch returns an empty batch with room for capacity signatures.
func NewDeviceBatch(capacity int) *DeviceBatch {
	return &DeviceBatch{entries: make([]deviceEntry, 0, capacity)}
}

// Add appends one signature. It does not retain message.
func (b *DeviceBatch) Add(key [32]byte, message []byte, signature [64]byte) {
	b.entries = append(b.entries, deviceEntry{key, bytes.Clone(message), signature})
}

// VerifyAll reports whether every signature is valid. A failure costs no more than a success without tables.
func (b *DeviceBatch) VerifyAll() bool {
	return b.verifyWithLibrary(b.listUnprovenIndexes())
}

// VerifyEach returns the validity of each signature, in the order of Add.
func (b *DeviceBatch) VerifyEach() []bool {
	isValid := slices.Repeat([]bool{true}, len(b.entries))
	if unproven := b.listUnprovenIndexes(); !b.verifyWithLibrary(unproven) {
		for _, index := range unproven {
			isValid[index] = len(unproven) > 1 && b.verifyWithLibrary([]int{index})
		}
	}
	return isValid
}

// listUnprovenIndexes returns the entries that no table has shown to be valid. It tries no table after one has
// failed, so that forged signatures are not checked twice.
func (b *DeviceBatch) listUnprovenIndexes() (unproven []int) {
	commitments, indexes := make([]point, 0, len(b.entries)), make([]int, 0, len(b.entries))
	hasFailure := false
	for index := range b.entries {
		entry := &b.entries[index]
		if !hasFailure {
			keyTable := deviceKeys.findTable(entry.key)
			if commitment, isPlausible := computeCommitment(keyTable, &entry.key, entry.message, &entry.signature); isPlausible {
				commitments, indexes = append(commitments, commitment), append(indexes, index)
				continue
			}
			hasFailure = keyTable != nil
		}
		unproven = append(unproven, index)
	}
	normalizePoints(commitments)
	for position, index := range indexes {
		if commitments[position].encode() != [32]byte(b.entries[index].signature[:32]) {
			unproven = append(unproven, index)
		}
	}
	return unproven
}

func (b *DeviceBatch) verifyWithLibrary(indexes []int) bool {
	switch len(indexes) {
	case 0:
		return true
	case 1:
		entry := &b.entries[indexes[0]]
		return ed25519.VerifyWithOptions(entry.key[:], entry.message, entry.signature[:], zip215Options)
	}
	// Expanding a key pays only when the key is used again, and such keys have a table.
	verifier := ed25519.NewBatchVerifierWithCapacity(len(indexes)).ForceNoPublicKeyExpansion()
	for _, index := range indexes {
		entry := &b.entries[index]
		verifier.AddWithOptions(entry.key[:], entry.message, entry.signature[:], zip215Options)
	}
	return verifier.VerifyBatchOnly(nil)
}
