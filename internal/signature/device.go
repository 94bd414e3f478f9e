package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/kaldmark-port/tallyport/internal/signature/ifma"
)

const (
	// maxVectorEntries is the number of signatures in one sum: two terms each, and the base point.
	maxVectorEntries = (ifma.MaxTerms - 1) / 2
	// weightBytes is the size of the random factor of each equation, for a soundness error of 2^-128.
	weightBytes = 16
)

// VerifyDevice checks one signature under ZIP-215. It is faster than a DeviceBatch of one.
func VerifyDevice(key [32]byte, message []byte, signature [64]byte) bool {
	return ed25519.VerifyWithOptions(key[:], message, signature[:], zip215Options)
}

// DeviceBatch checks many signatures under ZIP-215, at a fraction of the cost of VerifyDevice each.
type DeviceBatch struct {
	// The batch uses entries where AVX-512 IFMA is available, and otherwise verifier.
	entries  []deviceEntry
	verifier *ed25519.BatchVerifier
	count    int
}

// NewDeviceBatch returns an empty batch with room for capacity signatures.
func NewDeviceBatch(capacity int) *DeviceBatch {
	if ifma.IsSupported() {
		return &DeviceBatch{entries: make([]deviceEntry, 0, capacity)}
	}
	return newPortableBatch(capacity)
}

func newPortableBatch(capacity int) *DeviceBatch {
	// Expanding a key pays only when the key is used again, and a batch holds distinct devices.
	return &DeviceBatch{verifier: ed25519.NewBatchVerifierWithCapacity(capacity).ForceNoPublicKeyExpansion()}
}

// Add appends one signature. It does not retain message.
func (b *DeviceBatch) Add(key [32]byte, message []byte, signature [64]byte) {
	if b.count++; b.verifier == nil {
		b.entries = append(b.entries, newDeviceEntry(key, message, signature))
	} else {
		b.verifier.AddWithOptions(slices.Clone(key[:]), message, slices.Clone(signature[:]), zip215Options)
	}
}

// VerifyAll reports whether every signature is valid. A failure costs no more than a success.
func (b *DeviceBatch) VerifyAll() bool {
	if b.verifier != nil {
		return b.count == 0 || b.verifier.VerifyBatchOnly(nil)
	}
	for entries := range slices.Chunk(b.entries, maxVectorEntries) {
		if !verifyEntries(entries) {
			return false
		}
	}
	return true
}

// VerifyEach returns the validity of each signature, in the order of Add.
func (b *DeviceBatch) VerifyEach() []bool {
	if b.verifier != nil {
		_, valid := b.verifier.Verify(nil)
		return valid
	}
	valid := make([]bool, 0, b.count)
	for entries := range slices.Chunk(b.entries, maxVectorEntries) {
		allValid := verifyEntries(entries)
		for index := range entries {
			valid = append(valid, allValid || len(entries) > 1 && verifyEntries(entries[index:index+1]))
		}
	}
	return valid
}

// deviceEntry is the equation [8]([s]B - R - [k]A) = 0, where the signature is R and s, the key is
// A, and the challenge is k before its reduction.
type deviceEntry struct {
	key       [32]byte
	signature [64]byte
	challenge [sha512.Size]byte
}

func newDeviceEntry(key [32]byte, message []byte, signature [64]byte) deviceEntry {
	input := append(append(append(make([]byte, 0, 256), signature[:32]...), key[:]...), message...)
	return deviceEntry{key, signature, sha512.Sum512(input)}
}

var termPool = sync.Pool{New: func() any { return new([ifma.MaxTerms]ifma.Term) }}

// verifyEntries checks a random linear combination of at most maxVectorEntries equations.
func verifyEntries(entries []deviceEntry) bool {
	terms := termPool.Get().(*[ifma.MaxTerms]ifma.Term)
	defer termPool.Put(terms)
	count := len(entries)
	var baseFactor, weight, response, challenge scalar.Scalar
	var randomBytes [scalar.ScalarSize]byte
	for index := range entries {
		entry := &entries[index]
		if !scalar.ScMinimalVartime(entry.signature[32:]) {
			return false
		}
		// These fail only for other lengths.
		_, _ = rand.Read(randomBytes[:weightBytes])
		_, _ = weight.SetBits(randomBytes[:])
		_, _ = response.SetBits(entry.signature[32:])
		_, _ = challenge.SetBytesModOrderWide(entry.challenge[:])
		baseFactor.Sub(&baseFactor, response.Mul(&response, &weight))
		terms[index] = ifma.Term{Point: entry.key, Digits: challenge.Mul(&challenge, &weight).ToRadix16()}
		terms[count+1+index] = ifma.Term{Point: [32]byte(entry.signature[:32]), Digits: weight.ToRadix16()}
	}
	terms[count] = ifma.Term{Point: *curve.ED25519_BASEPOINT_COMPRESSED, Digits: baseFactor.ToRadix16()}
	return ifma.HasSmallOrderSum(terms[:2*count+1])
}
