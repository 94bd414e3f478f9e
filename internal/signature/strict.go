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
	commitment, isPlausible := computeStrictCommitment(&key, message, &signature)
	return isPlausible && matchEncodings([]point{commitment}, [][32]byte{[32]byte(signature[:32])})
}

// computeStrictCommitment applies all of the strict rule but matchEncodings.
func computeStrictCommitment(key *[32]byte, message []byte, signature *[64]byte) (commitment point, isPlausible bool) {
	commitment, isPlausible = computeCommitment(strictKeys.findTable(*key), key, message, signature)
	// The commitment is in the subgroup of prime order, whose only point of small order is the identity.
	return commitment, isPlausible && [32]byte(signature[:32]) != identity.encode()
}

func matchEncodings(points []point, encodings [][32]byte) bool {
	normalizePoints(points)
	for index := range points {
		if points[index].encode() != encodings[index] {
			return false
		}
	}
	return true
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
	commitment, isPlausible := computeStrictCommitment(&key, message, &signature)
	b.computed, b.claimed, b.hasFailure = append(b.computed, commitment), append(b.claimed, [32]byte(signature[:32])), !isPlausible
}

// VerifyAll reports whether every signature is valid.
func (b *StrictBatch) VerifyAll() bool { return !b.hasFailure && matchEncodings(b.computed, b.claimed) }
