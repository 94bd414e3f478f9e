package raster

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/binary"
	"errors"
	"hash/adler32"
	"hash/crc32"
	"io"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// An image is read if all its pixels are present, whatever is missing or damaged after them.

const (
	pngEndChunk       = "\x00\x00\x00\x00IEND\xae\x42\x60\x82"
	jpegEndMarker     = "\xff\xd9"
	zlibHeaderBytes   = 2
	zlibChecksumBytes = 4
)

// assemblePNG returns a file with the chunks that affect the pixels and with a regular end.
func (h Header) assemblePNG(ctx context.Context, input []byte) (io.Reader, error) {
	var stream []byte
	parts := []io.Reader{bytes.NewReader(input[:len(pngSignature)])}
	var cutChunk pngChunk
	err := visitChunks(input, func(chunk pngChunk) {
		if chunk.name == "IDAT" {
			stream = append(stream, chunk.body...)
		}
		if chunk.encoded == nil {
			cutChunk = chunk
		} else if slices.Contains([]string{"IHDR", "PLTE", "tRNS", "eXIf", "IDAT"}, chunk.name) {
			parts = append(parts, bytes.NewReader(chunk.encoded))
		}
	})
	if err == nil {
		// No charge can cover DEFLATE blocks, since counting them takes a pass over all the data.
		err = checkDeflateBlocks(ctx, stream, 20*work.UnitsPerMs+2*h.DecodeUnits)
	}
	if err == nil && cutChunk.name != "" {
		var last []byte
		last, err = h.completeChunk(ctx, cutChunk, stream)
		parts = append(parts, bytes.NewReader(last))
	}
	return io.MultiReader(append(parts, bytes.NewReader([]byte(pngEndChunk)))...), err
}

// completeChunk returns the last IDAT chunk with the checksums that the file lacks. The decoder verifies what remains of the stream's.
func (h Header) completeChunk(ctx context.Context, chunk pngChunk, stream []byte) ([]byte, error) {
	encoded := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(chunk.body)+chunk.missingBytes)), []byte(chunk.name), chunk.body)
	if chunk.missingBytes > 0 {
		checksum := adler32.New()
		inflated := flate.NewReader(bytes.NewReader(stream[min(len(stream), zlibHeaderBytes):]))
		if _, err := io.CopyN(checksum, work.NewYieldingReader(ctx, inflated), 2*h.decodedBytes); !errors.Is(err, io.EOF) {
			return nil, rejectTruncated(formatPNG)
		}
		encoded = append(encoded, checksum.Sum(nil)[zlibChecksumBytes-chunk.missingBytes:]...)
	}
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded[4:])), nil
}

// findScanEnd returns the end of the entropy-coded data that starts at offset. It omits the zeros of a preallocated
// file, which would decode as blocks, except for one that may belong to the data.
func findScanEnd(input []byte, offset int) int {
	end := len(input)
	if distance := findMarker(input[offset:]); distance >= 0 {
		end = offset + distance
	}
	return min(end, offset+len(bytes.TrimRight(input[offset:end], "\x00"))+1)
}

func endJPEG(input []byte, scanEnd int) []byte {
	return slices.Concat(input[:scanEnd], []byte(jpegEndMarker))
}
