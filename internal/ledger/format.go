package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	formatVersion = 1

	checksumBytes      = 4
	markerBytes        = 8
	segmentHeaderBytes = 8 + 2 + 32 + markerBytes + checksumBytes
	chunkHeaderBytes   = markerBytes + 8 + 4 + 4 + 4 + 4 + checksumBytes
	// footerLengthBytes is the size of the last field of a sealed segment.
	footerLengthBytes = 4
	maxFooterBytes    = 64 + 8*maxSegmentChunks

	maxSegmentChunks = 4096
	// maxChunkBytes limits a chunk before and after compression. Only a single entry can approach it.
	maxChunkBytes = 1 << 30
)

var (
	segmentMagic = [8]byte{'T', 'P', 'L', 'E', 'D', 'G', 'E', 'R'}
	crcTable     = crc32.MakeTable(crc32.Castagnoli)

	// errCorrupt marks bytes that are absent, unreadable or different from what was written.
	errCorrupt = errors.New("corrupt data")
	// errUnreadable is an errCorrupt that an I/O error causes. The bytes may be intact, so they are never deleted or overwritten.
	errUnreadable = fmt.Errorf("unreadable or %w", errCorrupt)
)

// marker is a segment's random identity. It starts each chunk, so that a scan can find the next
// chunk after corruption. Users cannot predict it, so no output or reference can imitate a chunk.
type marker [markerBytes]byte

// encodeChecksummed returns the encoding of value followed by its CRC-32C.
func encodeChecksummed(value codec.Value) []byte {
	encoded := codec.Append(nil, value)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, crcTable))
}

// decodeChecksummed is the inverse of encodeChecksummed.
func decodeChecksummed(data []byte, value codec.Value) error {
	length := len(data) - checksumBytes
	if length < 0 || crc32.Checksum(data[:length], crcTable) != binary.BigEndian.Uint32(data[length:]) {
		return fmt.Errorf("%w: checksum mismatch", errCorrupt)
	}
	if err := codec.Decode(data[:length], value); err != nil {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return nil
}

// segmentHeader has the same layout in every format version, so that a program can tell a newer
// segment from a corrupt one.
type segmentHeader struct {
	version    uint16
	consortium record.ConsortiumID
	marker     marker
}

func (h *segmentHeader) Code(c *codec.Codec) {
	magic := segmentMagic
	c.Fixed(magic[:])
	if magic != segmentMagic {
		c.Failf("magic is %q, expected %q", magic[:], segmentMagic[:])
	}
	c.Uint16(&h.version)
	c.Fixed(h.consortium[:])
	c.Fixed(h.marker[:])
}

type chunkHeader struct {
	marker       marker
	firstHeight  uint64
	entryCount   uint32
	rawBytes     uint32
	bodyBytes    uint32
	bodyChecksum uint32
}

func (h *chunkHeader) Code(c *codec.Codec) {
	c.Fixed(h.marker[:])
	c.SafeInteger("first height", &h.firstHeight)
	c.Uint32(&h.entryCount)
	c.Uint32(&h.rawBytes)
	c.Uint32(&h.bodyBytes)
	c.Uint32(&h.bodyChecksum)
	if h.firstHeight == 0 || h.entryCount == 0 || h.rawBytes > maxChunkBytes || h.bodyBytes > maxChunkBytes {
		c.Failf("chunk at height %d with %d entries, %d raw bytes and %d body bytes is out of range", h.firstHeight, h.entryCount, h.rawBytes, h.bodyBytes)
	}
}

func (h *chunkHeader) getHeights() Range {
	return Range{h.firstHeight, h.firstHeight + uint64(h.entryCount) - 1}
}

// chunkLocation says where a chunk, header included, is in its segment.
type chunkLocation struct {
	heights Range
	offset  int64
	bytes   uint32
}

func (l chunkLocation) getEnd() int64 { return l.offset + int64(l.bytes) }

// segmentFooter lists the chunks of a sealed segment, which have consecutive heights and offsets.
type segmentFooter struct {
	marker      marker
	firstHeight uint64
	chunks      []chunkLocation
}

func (f *segmentFooter) Code(c *codec.Codec) {
	c.Fixed(f.marker[:])
	c.SafeInteger("first height", &f.firstHeight)
	height, offset := f.firstHeight, int64(segmentHeaderBytes)
	codec.List(c, "chunks", &f.chunks, maxSegmentChunks, func(location *chunkLocation, c *codec.Codec) {
		entryCount, bytes := uint32(location.heights.Last-location.heights.First+1), location.bytes
		c.Uint32(&entryCount)
		c.Uint32(&bytes)
		if entryCount == 0 || bytes < chunkHeaderBytes {
			c.Failf("chunk at height %d has %d entries and %d bytes", height, entryCount, bytes)
		}
		if c.Decoding() {
			*location = chunkLocation{Range{height, height + uint64(entryCount) - 1}, offset, bytes}
		}
		height, offset = height+uint64(entryCount), offset+int64(bytes)
	})
	if f.firstHeight == 0 || len(f.chunks) == 0 {
		c.Failf("footer has first height %d and %d chunks", f.firstHeight, len(f.chunks))
	}
}

// encodeFooter returns the bytes that seal a segment with chunks.
func encodeFooter(segmentMarker marker, chunks []chunkLocation) []byte {
	footer := encodeChecksummed(&segmentFooter{segmentMarker, chunks[0].heights.First, chunks})
	return binary.BigEndian.AppendUint32(footer, uint32(len(footer)))
}
