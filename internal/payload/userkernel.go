package payload

import (
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// MaxKernelOffers is the most users' kernels that one worker offers.
const MaxKernelOffers = 16

const digestBytes = len(record.Digest{})

// KernelOffers holds the digests of the users' kernels that a worker can run. They are concatenated in a string,
// which makes the list immutable and comparable.
type KernelOffers string

// Add returns the offers with digest appended.
func (k KernelOffers) Add(digest record.Digest) KernelOffers { return k + KernelOffers(digest[:]) }

// Contains reports whether digest is offered.
func (k KernelOffers) Contains(digest *record.Digest) bool {
	for ; len(k) > 0; k = k[digestBytes:] {
		if string(k[:digestBytes]) == string(digest[:]) {
			return true
		}
	}
	return false
}

// ListDistinct returns each entry once.
func (k KernelOffers) ListDistinct() (digests []record.Digest) {
	for ; len(k) > 0; k = k[digestBytes:] {
		if digest := record.Digest([]byte(k[:digestBytes])); !k[digestBytes:].Contains(&digest) {
			digests = append(digests, digest)
		}
	}
	return digests
}

// AddPending returns the offers with an entry for a kernel that the worker is still testing. That entry is the
// complement of digest, which is no kernel's digest.
func (k KernelOffers) AddPending(digest record.Digest) KernelOffers {
	return k.Add(maskDigest(digest, pendingMask))
}

// ContainsPending reports whether AddPending got digest.
func (k KernelOffers) ContainsPending(digest *record.Digest) bool {
	return k.Contains(new(maskDigest(*digest, pendingMask)))
}

// AddFailed is AddPending for an approved kernel that the worker cannot fetch, or whose test has failed.
func (k KernelOffers) AddFailed(digest record.Digest) KernelOffers {
	return k.Add(maskDigest(digest, failedMask))
}

// ContainsFailed reports whether AddFailed got digest.
func (k KernelOffers) ContainsFailed(digest *record.Digest) bool {
	return k.Contains(new(maskDigest(*digest, failedMask)))
}

// CountEntries includes the pending and the failed ones.
func (k KernelOffers) CountEntries() int { return len(k) / digestBytes }

const pendingMask, failedMask = 0xff, 0x55

func maskDigest(digest record.Digest, mask byte) record.Digest {
	for index := range digest {
		digest[index] ^= mask
	}
	return digest
}

// Code codes the offers as one byte string.
func (k *KernelOffers) Code(c *codec.Codec) {
	digests := []byte(*k)
	if c.Bytes("kernel offers", &digests, MaxKernelOffers*digestBytes); len(digests)%digestBytes != 0 {
		c.Failf("kernel offers have %d bytes, expected a multiple of %d", len(digests), digestBytes)
	} else if c.Decoding() {
		*k = KernelOffers(digests)
	}
}

// CodeKernelFault codes a status with which a user's kernel can fail a run, or 0.
func CodeKernelFault(c *codec.Codec, fault *record.Status) {
	if codec.Enum(c, "kernel fault", fault, 0, record.LastStatus); *fault != 0 && *fault < record.StatusKernelCrashed {
		c.Failf("status %s is not a kernel fault", *fault)
	}
}
