package consensus

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// MaxPayloadBytes limits the payload of one block.
	MaxPayloadBytes = 1 << 20
	// MaxBlockBytes limits the encoding of one block.
	MaxBlockBytes = MaxPayloadBytes + maxHeaderBytes

	maxHeaderBytes = 512
)

// Block is a signed header and its payload. It is immutable, except for Attachment.
type Block struct {
	record.SignedBlockHeader
	// Payload is opaque, and often empty. It aliases Encoding.
	Payload   []byte
	Reference record.BlockReference
	// Encoding is the block's form in the WAL and on the wire: the signed header, then the payload.
	Encoding []byte
	// Attachment belongs to the application. This package never reads or writes it.
	Attachment any
}

func (b *Block) code(c *codec.Codec) {
	b.Code(c)
	c.Bytes("payload", &b.Payload, MaxPayloadBytes)
}

// NewBlock sets the payload digest of header and signs it. It does not retain payload.
func NewBlock(m *manifest.Manifest, key ed25519.PrivateKey, header record.BlockHeader, payload []byte) *Block {
	header.PayloadDigest = m.ID().HashBody(record.TagBlockPayload, payload)
	if isFirstReleaseEpoch(m) {
		header.PayloadDigest = invertDigest(header.PayloadDigest)
	}
	block := &Block{
		SignedBlockHeader: record.SignedBlockHeader{Header: header, Signature: m.ID().Sign(key, &header)},
		Payload:           payload,
		Reference:         computeReference(m, &header),
	}
	block.Encoding = codec.Append(make([]byte, 0, maxHeaderBytes+len(payload)), codec.Func(block.code))
	if len(payload) > 0 {
		block.Payload = slices.Clip(block.Encoding[len(block.Encoding)-len(payload):])
	}
	return block
}

// DecodeStoredBlock decodes a block from the seat's own checksummed WAL, so it verifies neither the
// signature nor the payload digest. The block aliases encoding. It is safe for concurrent use.
func DecodeStoredBlock(m *manifest.Manifest, encoding []byte) (*Block, error) {
	block := &Block{Encoding: encoding}
	if err := codec.Decode(encoding, codec.Func(block.code)); err != nil {
		return nil, fmt.Errorf("decoding block: %w", err)
	}
	if err := validateHeader(m.Epoch, &block.Header); err != nil {
		return nil, fmt.Errorf("block of seat %d in round %d: %w", block.Header.Author, block.Header.Round, err)
	}
	block.Reference = computeReference(m, &block.Header)
	return block, nil
}

// DecodeBlock decodes and verifies a block from a peer. The block aliases encoding. It is safe for
// concurrent use.
func DecodeBlock(m *manifest.Manifest, encoding []byte) (*Block, error) {
	block, err := DecodeStoredBlock(m, encoding)
	if err == nil {
		err = verifyBlock(m, block)
	}
	if err != nil {
		return nil, err
	}
	return block, nil
}

func verifyBlock(m *manifest.Manifest, block *Block) error {
	if err := verifyHeader(m, &block.SignedBlockHeader); err != nil {
		return err
	}
	return verifyPayload(m, block)
}

func verifyPayload(m *manifest.Manifest, block *Block) error {
	digest := m.ID().HashBody(record.TagBlockPayload, block.Payload)
	if signed := block.Header.PayloadDigest; signed != digest && (!isFirstReleaseEpoch(m) || signed != invertDigest(digest)) {
		return fmt.Errorf("block of seat %d in round %d: payload does not match its digest", block.Header.Author, block.Header.Round)
	}
	return nil
}

// isFirstReleaseEpoch reports whether a seat of f4794be may still run in the epoch of m. It must reject every
// block of this program: it would otherwise follow the log, and vote with the outputs of its earlier kernels.
func isFirstReleaseEpoch(m *manifest.Manifest) bool { return m.Epoch == 0 && m.RulesVersion == 1 }

func invertDigest(digest record.Digest) record.Digest {
	for index := range digest {
		digest[index] = ^digest[index]
	}
	return digest
}

func computeReference(m *manifest.Manifest, header *record.BlockHeader) record.BlockReference {
	return record.BlockReference{Round: header.Round, Author: header.Author, Digest: m.ID().Hash(header)}
}

func verifyHeader(m *manifest.Manifest, signed *record.SignedBlockHeader) error {
	if signed.Header.Epoch != m.Epoch || !m.VerifySeatSignature(signed.Header.Author, &signed.Header, signed.Signature) {
		return fmt.Errorf("block of seat %d in round %d: invalid signature", signed.Header.Author, signed.Header.Round)
	}
	return nil
}

// validateHeader applies the validity rules that need no other block. Round 1 has no parents.
func validateHeader(epoch uint32, header *record.BlockHeader) error {
	if header.Epoch != epoch || header.Round == 0 {
		return fmt.Errorf("expected epoch %d and a positive round, got epoch %d", epoch, header.Epoch)
	}
	var authors, previousRoundAuthors seatSet
	for _, parent := range header.Parents {
		if parent.Round == 0 || parent.Round >= header.Round {
			return fmt.Errorf("parent round %d is outside the range 1 to %d", parent.Round, header.Round-1)
		}
		if authors.contains(parent.Author) {
			return fmt.Errorf("two parents have author %d", parent.Author)
		}
		authors.add(parent.Author)
		if parent.Round == header.Round-1 {
			previousRoundAuthors.add(parent.Author)
		}
	}
	if header.Round > 1 && !previousRoundAuthors.isQuorum() {
		return fmt.Errorf("%d parents are from the previous round, expected at least %d", previousRoundAuthors.count(), record.Quorum)
	}
	return nil
}
