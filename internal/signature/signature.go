// Package signature fixes the two Ed25519 acceptance rules, because verifiers disagree on crafted
// signatures.
//
// The signatures in a certificate follow the strictest rule, so that whatever a seat accepts, every verifier
// accepts. Device signatures follow ZIP-215, the only rule under which batch and single
// verification agree.
//
// Both rules use tables of multiples for keys that recur (journal/seat-cpu.md). CIRCL does their field arithmetic, and the
// tests compare every verdict with that of curve25519-voi.
package signature

import (
	standard "crypto/ed25519"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Sign returns the RFC 8032 signature of message.
func Sign(key standard.PrivateKey, message []byte) [64]byte {
	return [64]byte(ed25519.Sign(ed25519.PrivateKey(key), message))
}
