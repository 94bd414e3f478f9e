package raster_test

import (
	"bytes"
	"encoding/binary"
	"image"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

func readFixture(t testing.TB, name string) []byte {
	data, err := os.ReadFile("../testdata/" + name)
	require.NoError(t, err)
	return data
}

func requireRejection(t testing.TB, err error, code, messagePart string) {
	t.Helper()
	var rejection *work.Rejection
	require.ErrorAs(t, err, &rejection)
	require.Equal(t, code, rejection.Code)
	require.Contains(t, rejection.Message, messagePart)
}

func decodeInput(t *testing.T, input []byte) (raster.Plane, error) {
	header, err := raster.Inspect(input)
	if err != nil {
		return raster.Plane{}, err
	}
	return header.Decode(t.Context(), input, raster.MaxSide)
}

func TestTruncatedFileIsReadOnlyWithAllItsPixels(t *testing.T) {
	paths, err := filepath.Glob("../selftest/decode/*")
	require.NoError(t, err)
	for _, path := range append(paths, "progressive.jpg", "cmyk.jpg", "interlaced.png") {
		// A PNG file ends with two checksums and the IEND chunk, and a JPEG file with a marker.
		input, endBytes := readFixture(t, path), map[string]int{".png": 4 + 4 + 12, ".jpg": 2}[filepath.Ext(path)]
		expected, err := decodeInput(t, input)
		require.NoError(t, err)
		for length := 8; length < len(input); length++ {
			actual, err := decodeInput(t, input[:length])
			if length >= len(input)-endBytes || err == nil {
				require.NoError(t, err, "%s, %d of %d bytes", path, length, len(input))
				require.Equal(t, expected, actual, "%s, %d of %d bytes", path, length, len(input))
			} else {
				requireRejection(t, err, work.CodeInvalidInput, "truncated")
			}
		}
	}
}

func TestDamageAfterThePixelsIsIgnored(t *testing.T) {
	picture := sample.DrawPlate("ABCD", 2)
	for endBytes, input := range map[int][]byte{12: sample.EncodePNG(picture), 2: sample.EncodeJPEG(picture, 80)} {
		expected, err := decodeInput(t, input)
		require.NoError(t, err)
		for _, tail := range []string{"\r\n", string(make([]byte, 4096)), "--boundary\r\nContent-Type: image/jpeg", "\xff\xd8\xff\xe0", "\x00\x00\x00\x01tEXtabad!"} {
			for _, length := range []int{len(input), len(input) - endBytes} {
				actual, err := decodeInput(t, slices.Concat(input[:length], []byte(tail)))
				require.NoError(t, err, "%.20q", tail)
				require.Equal(t, expected, actual, "%.20q", tail)
			}
		}
		_, err = decodeInput(t, slices.Concat(input[:len(input)-40], make([]byte, 4096)))
		requireRejection(t, err, work.CodeInvalidInput, "truncated")
	}
}

func TestDecompressionBombsAreRejectedBeforeDecoding(t *testing.T) {
	for side, messagePart := range map[uint16]string{16000: "bytes to decode", 65535: "per side"} {
		png := readFixture(t, "interlaced.png")
		binary.BigEndian.PutUint64(png[16:], uint64(side)<<32|uint64(side))
		jpeg := readFixture(t, "progressive.jpg")
		binary.BigEndian.PutUint32(jpeg[bytes.Index(jpeg, []byte("\xff\xc2"))+5:], uint32(side)<<16|uint32(side))
		for _, input := range [][]byte{png, jpeg} {
			_, err := raster.Inspect(input)
			requireRejection(t, err, work.CodeInputTooLarge, messagePart)
		}
	}
}

func TestProgressiveScansAreChargedAndBounded(t *testing.T) {
	input := readFixture(t, "progressive.jpg")
	end := len(input) - 2
	lastScan := input[bytes.LastIndex(input, []byte("\xff\xda")):end]
	addScans := func(count int) []byte { return slices.Concat(input[:end], bytes.Repeat(lastScan, count), input[end:]) }

	original, err := raster.Inspect(input)
	require.NoError(t, err)
	repeated, err := raster.Inspect(addScans(50))
	require.NoError(t, err)
	require.Greater(t, repeated.DecodeUnits, 3*original.DecodeUnits)
	_, err = raster.Inspect(addScans(raster.MaxJPEGScans))
	requireRejection(t, err, work.CodeInputTooLarge, "scans")
}

func TestDataAfterEndOfImageIsIgnored(t *testing.T) {
	input := readFixture(t, "progressive.jpg")
	expected, err := raster.Inspect(input)
	require.NoError(t, err)
	actual, err := raster.Inspect(slices.Concat(input, input))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestCorruptPixelDataIsRejected(t *testing.T) {
	input := sample.EncodePNG(sample.DrawPlate("ABCD", 2))
	input[len(input)-30] ^= 1
	header, err := raster.Inspect(input)
	require.NoError(t, err)
	_, err = header.Decode(t.Context(), input, 64)
	requireRejection(t, err, work.CodeInvalidInput, "corrupt")
}

func TestDecodeAveragesFullAndPartialSquares(t *testing.T) {
	picture := image.NewGray(image.Rect(0, 0, 9, 8))
	for offset := range picture.Pix {
		picture.Pix[offset] = uint8(offset%9*10 + offset/9*2)
	}
	input := sample.EncodePNG(picture)
	header, err := raster.Inspect(input)
	require.NoError(t, err)
	plane, err := header.Decode(t.Context(), input, 2)
	require.NoError(t, err)
	require.Equal(t, raster.Plane{Width: 2, Height: 2, Pixels: []uint8{24, 69, 32, 77}}, plane)
}

func FuzzDecodePNG(f *testing.F) {
	f.Add(readFixture(f, "interlaced.png"))
	f.Add(sample.Generate("plate-read", 1, 1024))
	f.Fuzz(checkDecode)
}

func FuzzDecodeJPEG(f *testing.F) {
	f.Add(readFixture(f, "progressive.jpg"))
	f.Add(readFixture(f, "cmyk.jpg"))
	f.Add(readFixture(f, "../selftest/decode/cmyk-22111111.jpg"))
	f.Add(readFixture(f, "../selftest/decode/cmyk-21111111-restart.jpg"))
	f.Add(readFixture(f, "../selftest/decode/ycbcr-221111-progressive-restart.jpg"))
	f.Add(readFixture(f, "../selftest/decode/ycbcr-411111-separate-scans-restart.jpg"))
	exif := []byte("\xff\xe1\x00\x1eExif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00")
	f.Add(slices.Insert(sample.EncodeJPEG(sample.DrawPlate("A", 1), 50), 2, exif...))
	f.Fuzz(checkDecode)
}

// checkDecode verifies that the decoder agrees with Inspect on the size that was charged.
func checkDecode(t *testing.T, input []byte) {
	header, err := raster.Inspect(input)
	if header.DecodeUnits > 20*work.UnitsPerMs {
		t.Skip("too slow to fuzz")
	}
	var plane raster.Plane
	if err == nil {
		plane, err = header.Decode(t.Context(), input, 64)
	}
	if err != nil {
		require.IsType(t, &work.Rejection{}, err)
		return
	}
	require.Len(t, plane.Pixels, header.CountPlanePixels(64))
}
