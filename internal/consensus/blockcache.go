package consensus

import (
	"bytes"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// cachedRounds covers the time between a block and its relayed copies.
const cachedRounds = 4

// BlockCache holds each author's last verified blocks of one consortium, so that relayed copies cost no
// further verification. It is safe for concurrent use, and its zero value is empty.
type BlockCache struct {
	blocks [record.OwnerCount][cachedRounds]atomic.Pointer[Block]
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
	if err := verifyBlock(m, block); err != nil {
		return nil, err
	}
	slot.Store(block)
	return block, nil
}
