package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const entryLengthBytes = 4

// chunkBuilder collects entries with consecutive heights. The zero value is empty.
type chunkBuilder struct {
	heights Range
	raw     []byte
	body    []byte
}

func (b *chunkBuilder) addEntry(entry *record.LedgerEntry) {
	if len(b.raw) == 0 {
		b.heights.First = entry.Checkpoint.Height
	}
	b.heights.Last = entry.Checkpoint.Height
	start := len(b.raw) + entryLengthBytes
	b.raw = codec.Append(append(b.raw, 0, 0, 0, 0), entry)
	binary.BigEndian.PutUint32(b.raw[start-entryLengthBytes:], uint32(len(b.raw)-start))
}

// takeChunk compresses the entries and empties the builder. The body is valid until the next call.
func (b *chunkBuilder) takeChunk() (storedChunk, error) {
	bound := s2.MaxEncodedLen(len(b.raw))
	if bound < 0 || bound > maxChunkBytes {
		return storedChunk{}, fmt.Errorf("heights %s have %d bytes, above the limit of %d", b.heights, len(b.raw), maxChunkBytes)
	}
	body := s2.Encode(slices.Grow(b.body[:0], bound), b.raw)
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
}

func (c storedChunk) decompress() (*rawChunk, error) {
	heights := c.header.getHeights()
	if length, err := s2.DecodedLen(c.body); err != nil || length != int(c.header.rawBytes) {
		return nil, fmt.Errorf("heights %s: chunk body does not hold %d raw bytes", heights, c.header.rawBytes)
	}
	raw, err := s2.Decode(nil, c.body)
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
	if err := codec.Decode(encoded, entry); err != nil {
		return nil, fmt.Errorf("entry at height %d: %w", height, err)
	}
	if entry.Checkpoint.Height != height {
		return nil, fmt.Errorf("entry stored at height %d has a checkpoint of height %d", height, entry.Checkpoint.Height)
	}
	return entry, nil
}
