package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	formatVersion = 1
	segmentMagic  = "TPWAL"
	// segmentHeaderBytes and batchHeaderBytes include the header's checksum.
	segmentHeaderBytes = 5 + 1 + 32 + 1 + 8 + 8 + checksumBytes
	batchHeaderBytes   = 8 + 8 + 8 + 1 + 8 + 4 + checksumBytes
	entryHeaderBytes   = 8 + 1 + 32 + 4
	checksumBytes      = 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

// appendHeader appends the encoding of header and the checksum of that encoding.
func appendHeader(buffer []byte, header codec.Value) []byte {
	start := len(buffer)
	buffer = codec.Append(buffer, header)
	return binary.BigEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

// decodeHeader reports whether data starts with an intact header of headerBytes.
func decodeHeader(data []byte, headerBytes int, header codec.Value) bool {
	end := headerBytes - checksumBytes
	return len(data) >= headerBytes && binary.BigEndian.Uint32(data[end:]) == computeChecksum(data[:end]) && codec.Decode(data[:end], header) == nil
}

// Identity names the seat that a WAL belongs to.
type Identity struct {
	Consortium record.ConsortiumID
	Owner      record.Owner
}

type segmentHeader struct {
	magic    [len(segmentMagic)]byte
	version  uint8
	identity Identity
	number   uint64
	// salt starts each batch of the segment. It is random and never leaves the disk, so neither
	// the old content of a recycled file nor a crafted payload can pass for a batch.
	salt [8]byte
}

func (h *segmentHeader) Code(c *codec.Codec) {
	c.Fixed(h.magic[:])
	c.Uint8(&h.version)
	c.Fixed(h.identity.Consortium[:])
	h.identity.Owner.Code(c)
	c.Uint64(&h.number)
	c.Fixed(h.salt[:])
}

type batchHeader struct {
	salt [8]byte
	// sequence counts the batches of the whole WAL, from 1.
	sequence uint64
	// firstSegment is the number of the oldest segment that must still exist.
	firstSegment uint64
	recovering   bool
	bodyBytes    uint64
	bodyChecksum uint32
}

func (h *batchHeader) Code(c *codec.Codec) {
	c.Fixed(h.salt[:])
	c.Uint64(&h.sequence)
	c.Uint64(&h.firstSegment)
	c.Bool(&h.recovering)
	c.Uint64(&h.bodyBytes)
	c.Uint32(&h.bodyChecksum)
}

// entryHeader precedes each block in the body of a batch.
type entryHeader struct {
	reference record.BlockReference
	dataBytes uint32
}

func (h *entryHeader) Code(c *codec.Codec) {
	h.reference.Code(c)
	c.Uint32(&h.dataBytes)
}

// entry locates a block in its segment.
type entry struct {
	entryHeader
	offset   int64
	checksum uint32
}

// encodeBatch overwrites buffer with a batch of blocks.
func encodeBatch(buffer []byte, header batchHeader, blocks []pendingBlock) []byte {
	buffer = append(buffer[:0], make([]byte, batchHeaderBytes)...)
	for _, block := range blocks {
		buffer = codec.Append(buffer, &entryHeader{block.reference, uint32(len(block.data))})
		buffer = append(buffer, block.data...)
	}
	body := buffer[batchHeaderBytes:]
	header.bodyBytes, header.bodyChecksum = uint64(len(body)), computeChecksum(body)
	appendHeader(buffer[:0], &header)
	return buffer
}

// decodeBatch returns the batch at the start of data, if it is intact and has the segment's salt.
func decodeBatch(data []byte, salt [8]byte) (header batchHeader, body []byte, ok bool) {
	if !decodeHeader(data, batchHeaderBytes, &header) || header.salt != salt || header.bodyBytes > uint64(len(data)-batchHeaderBytes) {
		return header, nil, false
	}
	body = data[batchHeaderBytes:][:header.bodyBytes]
	return header, body, computeChecksum(body) == header.bodyChecksum
}

// decodeEntries lists the blocks of a batch's body that lies at bodyOffset in its segment.
func decodeEntries(body []byte, bodyOffset int64) ([]entry, error) {
	var entries []entry
	for start := 0; start < len(body); {
		var header entryHeader
		dataStart := min(start+entryHeaderBytes, len(body))
		if err := codec.Decode(body[start:dataStart], &header); err != nil || int64(header.dataBytes) > int64(len(body)-dataStart) {
			return nil, fmt.Errorf("%w: malformed entry at offset %d", ErrCorrupt, bodyOffset+int64(start))
		}
		start = dataStart + int(header.dataBytes)
		entries = append(entries, entry{header, bodyOffset + int64(dataStart), computeChecksum(body[dataStart:start])})
	}
	return entries, nil
}

// findHighestSequence returns the highest sequence of any intact batch header in data, or 0.
func findHighestSequence(data []byte, salt [8]byte) (highest uint64) {
	for start := bytes.Index(data, salt[:]); start >= 0; start = bytes.Index(data, salt[:]) {
		var header batchHeader
		if decodeHeader(data[start:], batchHeaderBytes, &header) {
			highest = max(highest, header.sequence)
		}
		data = data[start+1:]
	}
	return highest
}
