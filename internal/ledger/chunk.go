package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// lengthBytes is the size of the length that precedes each entry and each compressed block.
	lengthBytes = 4
	// maxBlockBytes is the raw size of a full block. Only a very large entry needs several.
	maxBlockBytes = 4 << 20
)

// chunkBuilder collects entries with consecutive heights. The zero value is empty.
type chunkBuilder struct {
	heights Range
	raw     []byte
	body    []byte
}

func (b *chunkBuilder) addEncodedEntry(height uint64, encoded []byte) {
	if len(b.raw) == 0 {
		b.heights.First = height
	}
	b.heights.Last = height
	b.raw = append(binary.BigEndian.AppendUint32(b.raw, uint32(len(encoded))), encoded...)
}

// takeChunk compresses the entries and empties the builder. The body is valid until the next call.
func (b *chunkBuilder) takeChunk() (storedChunk, error) {
	body := b.body[:0]
	for block := range slices.Chunk(b.raw, maxBlockBytes) {
		start := len(body) + lengthBytes
		body = slices.Grow(body, lengthBytes+minlz.MaxEncodedLen(len(block)))
		compressed, err := minlz.Encode(body[start:cap(body)], block, minlz.LevelFastest)
		if err != nil {
			return storedChunk{}, fmt.Errorf("compressing heights %s: %w", b.heights, err)
		}
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(compressed))), compressed...)
	}
	if size := max(len(b.raw), len(body)); size > maxChunkBytes {
		return storedChunk{}, fmt.Errorf("heights %s have %d bytes, above the limit of %d", b.heights, size, maxChunkBytes)
	}
	chunk := storedChunk{body: body, header: chunkHeader{
		firstHeight:  b.heights.First,
		entryCount:   uint32(b.heights.Last - b.heights.First + 1),
		rawBytes:     uint32(len(b.raw)),
		bodyBytes:    uint32(len(body)),
		bodyChecksum: crc32.Checksum(body, crcTable),
	}}
	b.raw, b.body = b.raw[:0], body
	if cap(b.raw) > 4*defaultLimits.chunkBytes {
		b.raw, b.body = nil, nil
	}
	return chunk, nil
}

// storedChunk is a compressed chunk whose checksums matched.
type storedChunk struct {
	header chunkHeader
	body   []byte
}

// rawChunk is a decompressed chunk.
type rawChunk struct {
	heights Range
	// entries holds the encoding of each entry.
	entries [][]byte
	bytes   int
	// source is the segment from which a Ledger read the chunk.
	source segment
}

// decompressBlocks appends to the empty raw. It allocates block by block, so a false rawBytes alone cannot claim memory.
func (c storedChunk) decompressBlocks(raw []byte) ([]byte, error) {
	err := codec.Decode(c.body, codec.Func(func(decoder *codec.Codec) {
		for len(raw) < int(c.header.rawBytes) && decoder.Err() == nil {
			var block []byte
			decoder.Bytes("block", &block, maxChunkBytes)
			expected := min(int(c.header.rawBytes)-len(raw), maxBlockBytes)
			if length, err := minlz.DecodedLen(block); err != nil || length != expected {
				decoder.Failf("block does not hold %d raw bytes", expected)
			} else if raw, err = minlz.AppendDecoded(raw, block); err != nil {
				decoder.Failf("block: %w", err)
			}
		}
	}))
	return raw, err
}

func (c storedChunk) decompress() (*rawChunk, error) { return c.decompressInto(nil) }

// decompressInto uses the capacity of buffer.
func (c storedChunk) decompressInto(buffer []byte) (*rawChunk, error) {
	heights := c.header.getHeights()
	raw, err := c.decompressBlocks(buffer[:0])
	if err != nil {
		return nil, fmt.Errorf("heights %s: %w", heights, err)
	}
	chunk := &rawChunk{heights: heights, bytes: len(raw)}
	err = codec.Decode(raw, codec.Func(func(decoder *codec.Codec) {
		for remaining := c.header.entryCount; remaining > 0 && decoder.Err() == nil; remaining-- {
			var encoded []byte
			if decoder.Bytes("entry", &encoded, maxChunkBytes); len(encoded) == 0 {
				decoder.Failf("entry is empty")
			}
			chunk.entries = append(chunk.entries, encoded)
		}
	}))
	if err != nil {
		return nil, fmt.Errorf("heights %s: %w", heights, err)
	}
	return chunk, nil
}

func (c *rawChunk) getEncodedEntry(height uint64) []byte { return c.entries[height-c.heights.First] }

// decodeEntry decodes the entry at height. The entry's byte strings alias encoded.
func decodeEntry(encoded []byte, height uint64) (*record.LedgerEntry, error) {
	entry := new(record.LedgerEntry)
	return checkDecodedEntry(entry, codec.Decode(encoded, entry), height)
}

// decodeSparseEntry is decodeEntry with record.LedgerEntry.DecodeSparse, if owner is not nil and the index's value
// has the outline of encoded. The entry's records do not alias encoded.
func decodeSparseEntry(encoded []byte, height uint64, value []byte, owner *record.Owner) (*record.LedgerEntry, error) {
	if entry, outline := new(record.LedgerEntry), openOutline(value, encoded); outline != nil && owner != nil {
		return checkDecodedEntry(entry, entry.DecodeSparse(encoded, outline, *owner), height)
	}
	return decodeEntry(slices.Clone(encoded), height)
}

func checkDecodedEntry(entry *record.LedgerEntry, err error, height uint64) (*record.LedgerEntry, error) {
	if err != nil {
		return nil, fmt.Errorf("entry at height %d: %w", height, err)
	}
	if entry.Checkpoint.Height != height {
		return nil, fmt.Errorf("entry stored at height %d has a checkpoint of height %d", height, entry.Checkpoint.Height)
	}
	return entry, nil
}
