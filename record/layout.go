// Package record defines everything that Tallyport signs or hashes.
//
// Each such value has one layout:
//
//	+---------+-----+---------------+------+
//	| version | tag | consortium ID | body |
//	|    1    |  1  |      32       | ...  |
//	+---------+-----+---------------+------+
//
// A type's Code method lists its body. Connections and files carry bodies only, since the prefix
// follows from their context. docs/formats.md specifies every body byte by byte.
//
// Values are immutable once hashed, signed or decoded. The package checks shapes and limits;
// package certificate checks proofs.
package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/merkle"
	"github.com/kaldmark-port/tallyport/internal/signature"
)

// Version is the first byte of every layout.
const Version = 1

// Tag is the second byte of a layout. It keeps a signature or digest of one type from standing for
// another. Values are never reused.
type Tag uint8

// The tags of all layouts.
const (
	TagManifest Tag = iota + 1
	TagManifestApproval
	TagRequest
	TagSubmission
	TagReadAuthorization
	TagAssignment
	TagExtension
	TagOutcome
	TagVote
	TagVoteBatch
	TagEnrollment
	TagEvidence
	TagCheckpoint
	TagBlockHeader
	TagBlockPayload
	TagSnapshot
	TagUploadAuthorization
	TagAmendment
	TagSignedAmendment
	TagDelegation
	TagOutputCommitment
	TagWorkerVote
	TagCountedVote
	TagSealKey
	TagRelayBatch
	TagRevocation
	TagTriple
)

// version2Marker starts the body of a request, outcome or evidence of version 2. No body of version 1 starts with it.
const version2Marker = 0x82

// Layout is a value that can be signed or hashed.
type Layout interface {
	Tag() Tag
	codec.Value
}

// ConsortiumID is the digest of the genesis manifest, and a device's only trust anchor.
type ConsortiumID Digest

// String returns the ID in hexadecimal.
func (id ConsortiumID) String() string { return Digest(id).String() }

func (id ConsortiumID) appendPrefix(buffer []byte, tag Tag) []byte {
	return append(append(buffer, Version, byte(tag)), id[:]...)
}

// AppendLayout appends the prefix and body of value to buffer.
func (id ConsortiumID) AppendLayout(buffer []byte, value Layout) []byte {
	return codec.Append(id.appendPrefix(buffer, value.Tag()), value)
}

// Sign signs the layout of value.
func (id ConsortiumID) Sign(key ed25519.PrivateKey, value Layout) Signature {
	return signature.Sign(key, id.AppendLayout(make([]byte, 0, 256), value))
}

// Hash returns the SHA-256 digest of the layout of value.
func (id ConsortiumID) Hash(value Layout) Digest { return id.hash(value) }

// HashLeaf returns the Merkle leaf hash of the layout of value.
func (id ConsortiumID) HashLeaf(value Layout) Digest { return id.hash(value, merkle.LeafPrefix) }

var hashBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func (id ConsortiumID) hash(value Layout, domain ...byte) Digest {
	buffer := hashBufferPool.Get().(*[]byte)
	*buffer = id.AppendLayout(append((*buffer)[:0], domain...), value)
	digest := sha256.Sum256(*buffer)
	hashBufferPool.Put(buffer)
	return digest
}

func (id ConsortiumID) hashEncodedLeaf(tag Tag, body []byte) Digest {
	return sha256.Sum256(append(id.appendPrefix(append(make([]byte, 0, 1024), merkle.LeafPrefix), tag), body...))
}

// HashBody returns the digest of a layout whose body is already encoded, such as a block payload.
func (id ConsortiumID) HashBody(tag Tag, body []byte) Digest {
	hash := sha256.New()
	hash.Write(id.appendPrefix(make([]byte, 0, 34), tag))
	hash.Write(body)
	var digest Digest
	hash.Sum(digest[:0])
	return digest
}
