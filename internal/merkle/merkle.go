// Package merkle builds RFC 9162 Merkle trees over SHA-256 and checks their inclusion paths.
package merkle

import (
	"crypto/sha256"
	"math/bits"
)

const (
	// LeafPrefix precedes the data of a leaf in its hash.
	LeafPrefix = 0
	nodePrefix = 1

	// MaxPathLength is the longest path in a tree of fewer than 2^32 leaves.
	MaxPathLength = 32
)

// Tree is an immutable Merkle tree. The zero value is the empty tree.
type Tree[H ~[32]byte] struct {
	// levels[0] holds the leaf hashes. A last node without a sibling is copied to the next level,
	// which yields the same root as the recursive split of RFC 9162.
	levels [][]H
}

// NewTree builds the tree over leafHashes, which it retains.
func NewTree[H ~[32]byte](leafHashes []H) Tree[H] {
	if len(leafHashes) == 0 {
		return Tree[H]{}
	}
	depth := bits.Len(uint(len(leafHashes) - 1))
	levels := append(make([][]H, 0, depth+1), leafHashes)
	nodes := make([]H, 0, len(leafHashes)+depth)
	for level := leafHashes; len(level) > 1; {
		start := len(nodes)
		for index := 0; index+1 < len(level); index += 2 {
			nodes = append(nodes, hashChildren(level[index], level[index+1]))
		}
		if len(level)%2 == 1 {
			nodes = append(nodes, level[len(level)-1])
		}
		level = nodes[start:]
		levels = append(levels, level)
	}
	return Tree[H]{levels}
}

func hashChildren(left, right [32]byte) [32]byte {
	node := [65]byte{nodePrefix}
	copy(node[1:], left[:])
	copy(node[33:], right[:])
	return sha256.Sum256(node[:])
}

// Root returns the tree's root hash.
func (t Tree[H]) Root() H {
	if len(t.levels) == 0 {
		return sha256.Sum256(nil)
	}
	return t.levels[len(t.levels)-1][0]
}

// GetLevel returns the roots of the subtrees of 1<<level leaves. The tree over those has the same root, and the rest of each path.
func (t Tree[H]) GetLevel(level int) []H {
	if len(t.levels) == 0 {
		return nil
	}
	return t.levels[min(level, len(t.levels)-1)]
}

// Path returns the inclusion path of the leaf at index, from the leaf upward.
func (t Tree[H]) Path(index int) []H {
	if len(t.levels) == 1 {
		return nil
	}
	path := make([]H, 0, len(t.levels)-1)
	for _, level := range t.levels {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// VerifyPath reports whether path proves leafHash at index in the tree with leafCount and root.
func VerifyPath[H ~[32]byte](root H, leafCount, index uint32, leafHash H, path []H) bool {
	if index >= leafCount {
		return false
	}
	node := leafHash
	for lastIndex := leafCount - 1; lastIndex > 0; index, lastIndex = index/2, lastIndex/2 {
		switch {
		case index^1 > lastIndex:
			// The node has no sibling on this level.
		case len(path) == 0:
			return false
		case index%2 == 0:
			node, path = hashChildren(node, path[0]), path[1:]
		default:
			node, path = hashChildren(path[0], node), path[1:]
		}
	}
	return len(path) == 0 && node == root
}
