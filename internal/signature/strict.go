package signature

import (
	"crypto/sha512"
	"errors"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// ValidateKey requires key to be the canonical encoding of a point of prime order.
func ValidateKey(key [32]byte) error {
	_, err := NewStrictKey(key)
	return err
}

// StrictKey is a validated public key. It is safe for concurrent use.
type StrictKey struct {
	encoded [32]byte
	// getTable returns multiples of the key, in 40 KiB. The first call costs as much as four verifications.
	getTable func() *curve.EdwardsBasepointTable
}

// NewStrictKey applies ValidateKey.
func NewStrictKey(key [32]byte) (StrictKey, error) {
	compressed := curve.CompressedEdwardsY(key)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	if err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() || !point.IsTorsionFree() {
		return StrictKey{}, errors.New("not a canonical Ed25519 public key of prime order")
	}
	return StrictKey{key, sync.OnceValue(func() *curve.EdwardsBasepointTable { return curve.NewEdwardsBasepointTable(point) })}, nil
}

// Verify applies the strict rule: cofactorless, canonical R and S, and R not of small order.
//
// It is the equation of RFC 8032, section 5.1.7, with a table for both points. The library's own check has one only for the
// base point, and takes nearly twice as long (journal/worker-votes.md).
func (k StrictKey) Verify(message []byte, signature [64]byte) bool {
	var response, challenge scalar.Scalar
	if _, err := response.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	hash := sha512.Sum512(append(append(append(make([]byte, 0, 256), signature[:32]...), k.encoded[:]...), message...))
	_, _ = challenge.SetBytesModOrderWide(hash[:]) // It fails only for another length.
	var commitment, keyMultiple curve.EdwardsPoint
	commitment.Sub(commitment.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &response), keyMultiple.MulBasepoint(k.getTable(), &challenge))
	var encoded curve.CompressedEdwardsY
	encoded.SetEdwardsPoint(&commitment)
	// The commitment is in the subgroup of prime order, whose only point of small order is the identity.
	return [32]byte(encoded) == [32]byte(signature[:32]) && !commitment.IsIdentity()
}

// keyGenerationSize is four times the workers of the port.
const keyGenerationSize = 1024

// cachedKeys has the keys that were used in this generation, and in the one before.
var cachedKeys struct {
	sync.Mutex
	current, previous map[[32]byte]StrictKey
}

func findCachedKey(key [32]byte) (StrictKey, bool) {
	cachedKeys.Lock()
	defer cachedKeys.Unlock()
	found, isCached := cachedKeys.current[key]
	if !isCached {
		if found, isCached = cachedKeys.previous[key]; isCached {
			addCachedKeyLocked(found)
		}
	}
	return found, isCached
}

func addCachedKeyLocked(key StrictKey) {
	if len(cachedKeys.current)%keyGenerationSize == 0 {
		cachedKeys.current, cachedKeys.previous = map[[32]byte]StrictKey{}, cachedKeys.current
	}
	cachedKeys.current[key.encoded] = key
}

// VerifyStrict is StrictKey.Verify for a key that may be invalid.
func VerifyStrict(key [32]byte, message []byte, signature [64]byte) bool {
	strictKey, isCached := findCachedKey(key)
	if !isCached {
		var err error
		if strictKey, err = NewStrictKey(key); err != nil {
			return false
		}
		cachedKeys.Lock()
		addCachedKeyLocked(strictKey)
		cachedKeys.Unlock()
	}
	return strictKey.Verify(message, signature)
}
