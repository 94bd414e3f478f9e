package signature

import (
	"errors"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// ValidateKey requires key to be the canonical encoding of a point of prime order.
func ValidateKey(key [32]byte) error {
	compressed := curve.CompressedEdwardsY(key)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	if err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() || !point.IsTorsionFree() {
		return errors.New("not a canonical Ed25519 public key of prime order")
	}
	return nil
}

// VerifyStrict applies the strict rule: a key that passes ValidateKey, the cofactorless equation, canonical R and S, and
// R not of small order.
func VerifyStrict(key [32]byte, message []byte, signature [64]byte) bool {
	batch := NewStrictBatch(1)
	batch.Add(key, message, signature)
	return batch.VerifyAll()
}

// StrictBatch is VerifyStrict for many signatures, with one field inversion for all. Each equation is checked by
// itself, so the verdicts are the same.
type StrictBatch struct {
	computed   []point
	claimed    [][32]byte
	hasFailure bool
}

// NewStrictBatch returns an empty batch with room for capacity signatures.
func NewStrictBatch(capacity int) *StrictBatch {
	return &StrictBatch{computed: make([]point, 0, capacity), claimed: make([][32]byte, 0, capacity)}
}

// Add appends one signature. It does not retain message.
func (b *StrictBatch) Add(key [32]byte, message []byte, signature [64]byte) {
	if b.hasFailure {
		return
	}
	claimed := [32]byte(signature[:32])
	commitment, isPlausible := computeCommitment(strictKeys.findTable(key), &key, message, &signature)
	// The commitment is in the subgroup of prime order, whose only point of small order is the identity.
	b.hasFailure = !isPlausible || claimed == identity.encode()
	b.computed, b.claimed = append(b.computed, commitment), append(b.claimed, claimed)
}

// VerifyAll reports whether every signature is valid.
func (b *StrictBatch) VerifyAll() bool {
	if b.hasFailure {
		return false
	}
	normalizePoints(b.computed)
	for index := range b.computed {
		if b.computed[index].encode() != b.claimed[index] {
			return false
		}
	}
	return true
}
