package signature

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/h2c"
)

// HashToKey returns a public key that commits to message, and whose private key nobody knows. It uses the suite
// edwards25519_XMD:SHA-512_ELL2_RO_ of RFC 9380, with the domain separation tag domain.
func HashToKey(domain string, message []byte) [32]byte {
	point, err := h2c.Edwards25519_XMD_SHA512_ELL2_RO([]byte(domain), message)
	if err != nil {
		panic(err) // Only the fixed parameters of the suite can cause an error.
	}
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}
