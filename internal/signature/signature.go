// Package signature fixes the two Ed25519 acceptance rules, because verifiers disagree on crafted
// signatures.
//
// The signatures in a certificate follow the strictest rule, so that whatever a seat accepts, every verifier
// accepts. Device signatures follow ZIP-215, the only rule under which batch and single
// verification agree.
package signature

import (
	standard "crypto/ed25519"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Sign returns the RFC 8032 signature of message.
func Sign(key standard.PrivateKey, message []byte) [64]byte {
	return [64]byte(ed25519.Sign(ed25519.PrivateKey(key), message))
}

// VerifyDevice checks one signature under ZIP-215.
func VerifyDevice(key [32]byte, message []byte, signature [64]byte) bool {
	return ed25519.VerifyWithOptions(key[:], message, signature[:], zip215Options)
}

// DeviceBatch checks many signatures under ZIP-215, at about half the cost of VerifyDevice each.
type DeviceBatch struct {
	verifier *ed25519.BatchVerifier
	count    int
}

// NewDeviceBatch returns an empty batch with room for capacity signatures.
func NewDeviceBatch(capacity int) *DeviceBatch {
	// Expanding a key pays only when the key is used again, and a batch holds distinct devices.
	return &DeviceBatch{verifier: ed25519.NewBatchVerifierWithCapacity(capacity).ForceNoPublicKeyExpansion()}
}

// Add appends one signature. It does not retain message.
func (b *DeviceBatch) Add(key [32]byte, message []byte, signature [64]byte) {
	b.verifier.AddWithOptions(key[:], message, signature[:], zip215Options)
	b.count++
}

// VerifyAll reports whether every signature is valid. A failure costs no more than a success.
func (b *DeviceBatch) VerifyAll() bool {
	return b.count == 0 || b.verifier.VerifyBatchOnly(nil)
}

// VerifyEach returns the validity of each signature, in the order of Add.
func (b *DeviceBatch) VerifyEach() []bool {
	_, valid := b.verifier.Verify(nil)
	return valid
}
