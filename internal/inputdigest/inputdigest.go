// Package inputdigest lets the gateway, which hashes an input while it arrives, spare the SDK a second pass.
// It is internal because a wrong digest would make a request that no input can match.
package inputdigest

import (
	"crypto/sha256"

	"github.com/kaldmark-port/tallyport/record"
)

// Known is the SHA-256 of an input. The zero value is unknown.
type Known struct{ digest record.Digest }

// New returns a Known for digest.
func New(digest record.Digest) Known { return Known{digest} }

// GetOrCompute hashes input unless its digest is known.
func (k Known) GetOrCompute(input []byte) record.Digest {
	if k == (Known{}) {
		return sha256.Sum256(input)
	}
	return k.digest
}
