package merkle

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"
)

func TestTreeMatchesTheReferenceImplementation(t *testing.T) {
	reference := testonly.New(rfc6962.DefaultHasher)
	var leafHashes [][32]byte
	for leafCount := range uint32(70) {
		tree := NewTree(leafHashes)
		require.Equal(t, [32]byte(reference.Hash()), tree.Root())
		for index := range leafCount {
			path := tree.Path(int(index))
			require.True(t, VerifyPath(tree.Root(), leafCount, index, leafHashes[index], path))
			require.False(t, VerifyPath(tree.Root(), leafCount, index+1, leafHashes[index], path))
			require.False(t, VerifyPath(tree.Root(), leafCount, index, [32]byte{}, path))
		}
		reference.AppendData([]byte{byte(leafCount)})
		leafHashes = append(leafHashes, [32]byte(reference.LeafHash(uint64(leafCount))))
	}
}
