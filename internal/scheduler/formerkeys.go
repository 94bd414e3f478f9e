package scheduler

import (
	"crypto/sha256"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// keyFilter is a Bloom filter of the keys that a name has lost, so that its size is bounded and it forgets none. It is empty for
// most names. With ten keys, it takes one other key in 10,000 for a member.
type keyFilter string

const keyFilterBytes, keyFilterHashCount = 32, 6

// unknownKeys has every key. It is that of a name that was revoked under rules that kept no former keys.
var unknownKeys = keyFilter(strings.Repeat("\xff", keyFilterBytes))

// add returns the filter with key, unless that is zero.
func (f keyFilter) add(key record.PublicKey) keyFilter {
	var bits [keyFilterBytes]byte
	copy(bits[:], f)
	digest := sha256.Sum256(key[:])
	for _, position := range digest[:keyFilterHashCount*countTrue(key != record.PublicKey{})] {
		bits[position/8] |= 1 << (position % 8)
	}
	return keyFilter(bits[:])
}

func (f *keyFilter) code(c *codec.Codec) { c.Binary("former keys", (*string)(f), keyFilterBytes) }
