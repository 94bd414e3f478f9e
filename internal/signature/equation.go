package signature

import (
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// computeCommitment returns the R for which the cofactorless equation of RFC 8032, section 5.1.7, holds: [S]B - [k]A.
// keyTable is that of key. isPlausible is false if it is nil, if S is not reduced, or if the signature's R has another y.
// Otherwise only the encoding of R is left to compare, which needs an inversion.
func computeCommitment(keyTable *table, key *[32]byte, message []byte, signature *[64]byte) (commitment point, isPlausible bool) {
	if keyTable == nil || !scalar.ScMinimalVartime(signature[32:]) {
		return commitment, false
	}
	hash := sha512.New()
	hash.Write(signature[:32])
	hash.Write(key[:])
	hash.Write(message)
	var challenge scalar.Scalar
	var challengeBytes [32]byte
	// Both fail only for another length.
	_, _ = challenge.SetBytesModOrderWide(hash.Sum(make([]byte, 0, sha512.Size)))
	_ = challenge.ToBytes(challengeBytes[:])
	commitment = identity
	keyTable.addMultiple(&commitment, &challengeBytes, 1)
	getBaseTable().addMultiple(&commitment, (*[32]byte)(signature[32:]), 0)
	return commitment, commitment.hasYOf([32]byte(signature[:32]))
}
