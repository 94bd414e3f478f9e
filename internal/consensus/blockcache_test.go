package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/manifest"
)

func TestBlockCacheSkipsOnlyIdenticalCopies(t *testing.T) {
	var cache BlockCache
	body := EncodeProposal(newBuilder(oneLeader).addBlock(1, 3, nil, []byte("payload")))
	first, err := cache.DecodeMessage(oneLeader.Manifest, KindProposal, body)
	require.NoError(t, err)
	requireAlteredCopiesFail(t, &cache, first.Blocks[0])

	second, err := cache.DecodeMessage(oneLeader.Manifest, KindProposal, slices.Clone(body))
	require.NoError(t, err)
	require.Same(t, first.Blocks[0], second.Blocks[0])
}

func TestBlockCacheVerifiesTheSignatureOfAnOldBlockOnce(t *testing.T) {
	var cache BlockCache
	b := newBuilder(oneLeader)
	old := b.addBlock(1, 3, nil, []byte("payload"))
	b.addRounds(1, 1, "abce")
	b.addRounds(2, 100, "abcde")
	for _, block := range b.blocks {
		_, err := cache.DecodeMessage(oneLeader.Manifest, KindProposal, EncodeProposal(block))
		require.NoError(t, err)
	}
	// Each verification stores a new entry.
	entry := cache.signatures[3][1].Load()
	body := EncodeProposal(old)
	message, err := cache.DecodeMessage(oneLeader.Manifest, KindProposal, body)
	require.NoError(t, err)
	require.Equal(t, old.Encoding, message.Blocks[0].Encoding)
	require.Same(t, entry, cache.signatures[3][1].Load())
	requireAlteredCopiesFail(t, &cache, old)
}

func requireAlteredCopiesFail(t *testing.T, cache *BlockCache, block *Block) {
	body := EncodeProposal(block)
	for index := len(body) - len(block.Encoding); index < len(body); index++ {
		altered := slices.Clone(body)
		altered[index] ^= 0x81
		for range 2 {
			_, err := cache.DecodeMessage(oneLeader.Manifest, KindProposal, altered)
			require.Error(t, err, "byte %d", index)
		}
	}
}

func BenchmarkDecodeRelayedCopy(b *testing.B) {
	body := EncodeProposal(newBuilder(oneLeader).addBlock(1, 3, nil, make([]byte, 8<<10)))
	for name, decode := range map[string]func(*manifest.Manifest, uint8, []byte) (*Message, error){
		"uncached": DecodeMessage, "cached": new(BlockCache).DecodeMessage,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := decode(oneLeader.Manifest, KindProposal, body); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
