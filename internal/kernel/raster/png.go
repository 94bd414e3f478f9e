package raster

import (
	"cmp"
	"encoding/binary"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	formatPNG    = "PNG"
	pngSignature = "\x89PNG\r\n\x1a\n"

	pngChunkOverheadBytes = 12
	pngHeaderBytes        = 13
	// minStoredBlockBytes is the size below which a stored block is charged as compressed data.
	minStoredBlockBytes = 256
)

// Work units of PNG decoding.
const (
	unitsPerPNGChunk         = 120
	unitsPerPNGOtherChunk    = 1800    // image/png allocates a buffer to skip a chunk.
	unitsPerPNGKiB           = 60      // Copy and CRC of any chunk.
	unitsPerPNGCompressedKiB = 19_000  // Huffman decoding.
	unitsPerPNGLiteralKiB    = 11_000  // Huffman decoding of incompressible data, per output byte.
	unitsPerPNGExcessKiB     = 200_000 // Compressed data beyond the output's size: empty blocks and their tables.
	unitsPerPNGUnfilteredKiB = 3100    // Match copies, Adler-32 and row filters.
	unitsPerPNGExpandedPixel = 14      // A transparent gray value turns each pixel into RGBA.
	unitsPerPNGKibipixel     = 2200    // Unpacking and reduction to luminance.
)

// pngChannelCounts is indexed by the color type.
var pngChannelCounts = [...]int64{0: 1, 2: 3, 3: 1, 4: 2, 6: 4}

func inspectPNG(input []byte) (Header, error) {
	chunks := input[len(pngSignature):]
	if len(chunks) < pngChunkOverheadBytes+pngHeaderBytes {
		return Header{}, rejectTruncated(formatPNG)
	}
	width, height := int64(binary.BigEndian.Uint32(chunks[8:])), int64(binary.BigEndian.Uint32(chunks[12:]))
	bitDepth, colorType, isInterlaced := int64(chunks[16]), int(chunks[17]), chunks[20] != 0
	if string(chunks[4:8]) != "IHDR" || colorType >= len(pngChannelCounts) || bitDepth > 16 {
		return Header{}, rejectCorrupt(formatPNG)
	}
	if err := checkDimensions(width, height); err != nil {
		return Header{}, err
	}

	var chunkCount, extraUnits int64
	var hasEnd, isInflatedTwice bool
	stream := deflateCounter{storedBytesLeft: 2} // The zlib header precedes the first block.
	isSingleChannel := pngChannelCounts[colorType] == 1
	fileBytes, orientation := int64(len(pngSignature)), 0
	err := visitChunks(input, func(chunk pngChunk) {
		chunkType, body := chunk.name, chunk.body
		hasEnd, isInflatedTwice = chunkType == "IEND", chunk.missingBytes > 0
		chunkCount, fileBytes = chunkCount+1, fileBytes+pngChunkOverheadBytes+int64(len(body))
		if chunkType != "IHDR" && chunkType != "IDAT" && chunkType != "IEND" {
			extraUnits += unitsPerPNGOtherChunk
		}
		switch chunkType {
		case "IDAT":
			stream.countBytes(body)
		case "tRNS":
			isSingleChannel = false
		case "eXIf":
			orientation = cmp.Or(orientation, parseOrientation(body))
		}
	})
	if err != nil {
		return Header{}, err
	}

	pixelCount := width * height
	decodedBytes := pixelCount * max(1, bitDepth/8)
	if !isSingleChannel {
		decodedBytes *= 4
	}
	unfilteredBytes := pixelCount * pngChannelCounts[colorType] * bitDepth / 8
	units := countInflateUnits(stream.compressedBytes, unfilteredBytes) + unfilteredBytes*unitsPerPNGUnfilteredKiB +
		pixelCount*unitsPerPNGKibipixel + fileBytes*unitsPerPNGKiB
	if colorType == 0 && !isSingleChannel {
		extraUnits += pixelCount * unitsPerPNGExpandedPixel
	}
	if isInflatedTwice {
		extraUnits += units / 1024
	}
	if isInterlaced {
		decodedBytes *= 2
		units += pixelCount * unitsPerPNGKibipixel * 2
	}
	return Header{
		Width: int(width), Height: int(height), format: formatPNG, decodedBytes: decodedBytes, orientation: orientation, lacksEnd: !hasEnd,
		DecodeUnits: work.CombineUnits(units/1024+chunkCount*unitsPerPNGChunk, extraUnits),
	}, nil
}

type pngChunk struct {
	name string
	// encoded is the whole chunk. It is nil for an IDAT chunk in which the file ends, whose body lacks missingBytes.
	body, encoded []byte
	missingBytes  int
}

// visitChunks calls visit for each chunk of a PNG file, up to and including IEND. After pixel data, the file may end
// anywhere from the checksum of that data on, except in an orientation. The decoder tells whether the data is complete.
func visitChunks(input []byte, visit func(pngChunk)) error {
	const bodyOffset = 8
	hasData := false
	for chunks := input[len(pngSignature):]; len(chunks) >= bodyOffset; {
		name, length := string(chunks[4:bodyOffset]), int64(binary.BigEndian.Uint32(chunks))
		missingBytes := length - int64(len(chunks)-bodyOffset)
		switch isWhole := length <= int64(len(chunks)-pngChunkOverheadBytes); {
		case !isWhole && name == "IDAT" && missingBytes <= zlibChecksumBytes:
			visit(pngChunk{name: name, body: chunks[bodyOffset:][:length-max(0, missingBytes)], missingBytes: int(max(0, missingBytes))})
			return nil
		case !isWhole && (name == "IDAT" || name == "eXIf" || !hasData):
			return rejectTruncated(formatPNG)
		case !isWhole:
			return nil
		}
		if visit(pngChunk{name: name, body: chunks[bodyOffset:][:length], encoded: chunks[:pngChunkOverheadBytes+length]}); name == "IEND" {
			return nil
		}
		hasData, chunks = hasData || name == "IDAT", chunks[pngChunkOverheadBytes+length:]
	}
	if !hasData {
		return rejectTruncated(formatPNG)
	}
	return nil
}

// countInflateUnits returns 1024 times the work of Huffman decoding.
func countInflateUnits(compressedBytes, unfilteredBytes int64) int64 {
	excessBytes := max(0, compressedBytes-unfilteredBytes-unfilteredBytes/64)
	return min(compressedBytes*unitsPerPNGCompressedKiB, unfilteredBytes*unitsPerPNGLiteralKiB) + excessBytes*unitsPerPNGExcessKiB
}

// deflateCounter counts the bytes of a DEFLATE stream that follow its leading stored blocks.
// Stored blocks are only copied, which is an order of magnitude cheaper than Huffman decoding.
type deflateCounter struct {
	compressedBytes int64
	storedBytesLeft int
	blockHeader     []byte
}

func (c *deflateCounter) countBytes(data []byte) {
	for len(data) > 0 && c.compressedBytes == 0 {
		if c.storedBytesLeft > 0 {
			skipped := min(c.storedBytesLeft, len(data))
			c.storedBytesLeft -= skipped
			data = data[skipped:]
			continue
		}
		c.blockHeader, data = append(c.blockHeader, data[0]), data[1:]
		if len(c.blockHeader) < 5 {
			continue
		}
		c.storedBytesLeft = int(binary.LittleEndian.Uint16(c.blockHeader[1:]))
		if c.blockHeader[0]&0b110 != 0 || c.storedBytesLeft < minStoredBlockBytes {
			c.compressedBytes = int64(len(c.blockHeader))
		}
		c.blockHeader = c.blockHeader[:0]
	}
	c.compressedBytes += int64(len(data))
}
