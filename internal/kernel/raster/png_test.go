package raster_test

import (
	"bytes"
	"compress/zlib"
	"context"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

func encodeChunk(chunkType string, body []byte) []byte {
	chunk := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(body))), []byte(chunkType), body)
	return binary.BigEndian.AppendUint32(chunk, crc32.ChecksumIEEE(chunk[4:]))
}

// encodeGrayPNG returns an 8-bit file with chunks between its header and its end.
func encodeGrayPNG(width, height int, chunks ...[]byte) []byte {
	header := append(binary.BigEndian.AppendUint64(nil, uint64(width)<<32|uint64(height)), 8, 0, 0, 0, 0)
	return slices.Concat([]byte("\x89PNG\r\n\x1a\n"), encodeChunk("IHDR", header), slices.Concat(chunks...), encodeChunk("IEND", nil))
}

// compressRows returns a zlib stream that ends a block after every rowsPerBlock rows.
func compressRows(t *testing.T, pixels []byte, width, level, rowsPerBlock int) []byte {
	var stream bytes.Buffer
	writer, err := zlib.NewWriterLevel(&stream, level)
	require.NoError(t, err)
	for block := range slices.Chunk(pixels, width*rowsPerBlock) {
		for row := range slices.Chunk(block, width) {
			_, err = writer.Write(append([]byte{0}, row...))
			require.NoError(t, err)
		}
		require.NoError(t, writer.Flush())
	}
	require.NoError(t, writer.Close())
	return stream.Bytes()
}

func decodeFile(t *testing.T, input []byte) (raster.Plane, error) {
	header, err := raster.Inspect(input)
	require.NoError(t, err)
	return header.Decode(t.Context(), input, raster.MaxSide)
}

func TestPNGFollowsEXIFOrientation(t *testing.T) {
	pixels := append([]byte{255}, make([]byte, 9*8-1)...)
	data := encodeChunk("IDAT", compressRows(t, pixels, 9, zlib.BestSpeed, 8))
	for orientation, expectedOffset := range map[byte]int{1: 0, 2: 8, 3: 71, 4: 63, 5: 0, 6: 7, 7: 71, 8: 64} {
		exif := encodeChunk("eXIf", append([]byte("II*\x00\x08\x00\x00\x00\x01\x00\x12\x01\x03\x00\x01\x00\x00\x00"), orientation, 0, 0, 0))
		for _, input := range [][]byte{encodeGrayPNG(9, 8, exif, data), encodeGrayPNG(9, 8, data, exif)} {
			plane, err := decodeFile(t, input)
			require.NoError(t, err)
			require.Equal(t, expectedOffset, bytes.IndexByte(plane.Pixels, 255), "orientation %d", orientation)
			require.Equal(t, orientation >= 5, plane.Width == 8, "orientation %d", orientation)
		}
	}
}

func TestEveryCompressionLevelAndBlockSizeDecodes(t *testing.T) {
	const width, height = 150, 2000
	random, pixels := rand.New(rand.NewPCG(1, 1)), make([]byte, width*height)
	for offset := range pixels {
		if pixels[offset] = byte(random.IntN(1 << random.IntN(9))); offset%1000 > 600 {
			pixels[offset] = pixels[offset/1000%20*1000+offset%1000-500]
		}
	}
	for level := zlib.HuffmanOnly; level <= zlib.BestCompression; level++ {
		for _, rowsPerBlock := range []int{1, height} {
			plane, err := decodeFile(t, encodeGrayPNG(width, height, encodeChunk("IDAT", compressRows(t, pixels, width, level, rowsPerBlock))))
			require.NoError(t, err, "level %d, rowsPerBlock %d", level, rowsPerBlock)
			require.True(t, bytes.Equal(pixels, plane.Pixels))
		}
	}
}

func TestBlocksThatOutweighTheirChargeAreRejected(t *testing.T) {
	// Two blocks of 92 bits, each with dynamic codes and no data.
	const emptyBlocks = "\x04\xc0\x81\x08\x00\x00\x00\x00\x20\x7f\xeb\x43\x00\x1c\x88\x00\x00\x00\x00\x00\xf2\xb7\x3e"
	const side = 1000
	stream := compressRows(t, make([]byte, side*side), side, zlib.BestSpeed, side)
	decodePadded := func(count int) error {
		padded := slices.Concat(stream[:2], bytes.Repeat([]byte(emptyBlocks), count), stream[2:])
		_, err := decodeFile(t, encodeGrayPNG(side, side, encodeChunk("IDAT", padded)))
		return err
	}
	require.NoError(t, decodePadded(100))
	requireRejection(t, decodePadded(side*side/len(emptyBlocks)), work.CodeInputTooLarge, "DEFLATE blocks")
}

// yieldCounter counts the calls of work.Yield.
type yieldCounter struct {
	context.Context
	count int
}

func (c *yieldCounter) Err() error {
	c.count++
	return nil
}

func TestEmptyBlocksCanBeCanceled(t *testing.T) {
	const zlibHeader, emptyStoredBlock, side = "\x78\x01", "\x00\x00\x00\xff\xff", 4000
	// The stream ends after the empty blocks, so only their scan can yield.
	input := encodeGrayPNG(side, side, encodeChunk("IDAT", append([]byte(zlibHeader), bytes.Repeat([]byte(emptyStoredBlock), 1_000_000)...)))
	header, err := raster.Inspect(input)
	require.NoError(t, err)
	ctx := &yieldCounter{Context: t.Context()}
	_, err = header.Decode(ctx, input, side)
	require.Error(t, err)
	require.Greater(t, ctx.count, 40)
}

func TestSlowStructuresAreCharged(t *testing.T) {
	countUnits := func(input []byte) int64 {
		header, err := raster.Inspect(input)
		require.NoError(t, err)
		return header.DecodeUnits
	}
	require.Greater(t, countUnits(encodeGrayPNG(1000, 1000, encodeChunk("tRNS", []byte{0, 0})))-countUnits(encodeGrayPNG(1000, 1000)), int64(work.UnitsPerMs))
	require.Greater(t, countUnits(encodeGrayPNG(8, 8, bytes.Repeat(encodeChunk("paDd", []byte{0}), 10_000))), int64(5*work.UnitsPerMs))
	// For a million pixels, this file's fallback decoder adds 14 ms and the conversion 15 ms. Only their sum raises the charge.
	ycbcr := readFixture(t, "../selftest/decode/ycbcr-411111-separate-scans-restart.jpg")
	binary.BigEndian.PutUint32(ycbcr[bytes.Index(ycbcr, []byte("\xff\xc0"))+5:], 1000<<16|1000)
	adobeRGB := slices.Concat(ycbcr[:2], []byte("\xff\xee\x00\x0eAdobe\x00\x64\x00\x00\x00\x00\x00"), ycbcr[2:])
	require.Greater(t, 3*countUnits(adobeRGB), countUnits(ycbcr)+(14+15)*work.UnitsPerMs)
	// With a scan of one chroma component alone, the conversion would be most of the work.
	_, err := raster.Inspect(append(adobeRGB[:bytes.Index(adobeRGB, []byte("\xff\xda"))], "\xff\xda\x00\x08\x01\x02\x00\x00\x3f\x00\xff\xd9"...))
	requireRejection(t, err, work.CodeInvalidInput, "truncated")
}
