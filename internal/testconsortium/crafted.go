package testconsortium

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/kaldmark-port/tallyport/record"
)

// SignWithTorsion returns a signature of message whose R has a component of order 8. A cofactored
// verifier accepts it, and a cofactorless one does not.
func SignWithTorsion(key ed25519.PrivateKey, message []byte) record.Signature {
	nonce := hashToScalar(key.Seed(), message)
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce)
	return completeSignature(key, message, nonce, point.Add(point, curve.EIGHT_TORSION[1]))
}

// SignWithIdentity returns a signature of message whose R is the identity. It satisfies both
// verification equations, but some libraries reject an R of small order.
func SignWithIdentity(key ed25519.PrivateKey, message []byte) record.Signature {
	return completeSignature(key, message, scalar.New(), curve.NewEdwardsPoint().Identity())
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	return requireScalar(scalar.NewFromBytesModOrderWide(digest[:]))
}

func requireScalar(value *scalar.Scalar, err error) *scalar.Scalar {
	if err != nil {
		panic("testconsortium: scalar input has the wrong length: " + err.Error())
	}
	return value
}

// completeSignature computes S = nonce + H(R, A, message) * secret, as in RFC 8032, for any point R.
func completeSignature(key ed25519.PrivateKey, message []byte, nonce *scalar.Scalar, point *curve.EdwardsPoint) (signature record.Signature) {
	expanded := sha512.Sum512(key.Seed())
	expanded[0] &= 248
	expanded[31] = expanded[31]&127 | 64
	secret := requireScalar(scalar.NewFromBytesModOrder(expanded[:32]))
	copy(signature[:32], curve.NewCompressedEdwardsY().SetEdwardsPoint(point)[:])
	response := hashToScalar(signature[:32], key[ed25519.SeedSize:], message)
	if err := response.Add(response.Mul(response, secret), nonce).ToBytes(signature[32:]); err != nil {
		panic("testconsortium: scalar output has the wrong length: " + err.Error())
	}
	return signature
}
