package consensus

import (
	"bytes"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// cachedRounds covers the time between a block and its relayed copies.
	cachedRounds = 4
	// cachedSignatureRounds covers the default GC depth, and so the overdue history that each peer shares.
	cachedSignatureRounds = 1024
)

// verifiedSignature is a valid signature of the header with digest.
type verifiedSignature struct {
	digest    record.Digest
	signature record.Signature
}

// BlockCache holds each author's last verified blocks and signatures of one consortium, so that relayed and
// shared copies cost no further verification. It is safe for concurrent use, and its zero value is empty.
type BlockCache struct {
	blocks     [record.OwnerCount][cachedRounds]atomic.Pointer[Block]
	signatures [record.OwnerCount][cachedSignatureRounds]atomic.Pointer[verifiedSignature]
}

// DecodeMessage is like the function DecodeMessage, but may return blocks that it has returned before.
func (c *BlockCache) DecodeMessage(m *manifest.Manifest, kind uint8, body []byte) (*Message, error) {
	return decodeMessage(m, kind, body, c.decodeBlock)
}

func (c *BlockCache) decodeBlock(m *manifest.Manifest, encoding []byte) (*Block, error) {
	block, err := DecodeStoredBlock(m, encoding)
	if err != nil {
		return nil, err
	}
	slot := &c.blocks[block.Header.Author][block.Header.Round%cachedRounds]
	if cached := slot.Load(); cached != nil && bytes.Equal(cached.Encoding, encoding) {
		return cached, nil
	}
	signatureSlot := &c.signatures[block.Header.Author][block.Header.Round%cachedSignatureRounds]
	verified := &verifiedSignature{block.Reference.Digest, block.Signature}
	if cached := signatureSlot.Load(); cached != nil && *cached == *verified {
		return block, verifyPayload(m, block)
	}
	if err := verifyBlock(m, block); err != nil {
		return nil, err
	}
	slot.Store(block)
	signatureSlot.Store(verified)
	return block, nil
}
