package raster_test

import (
	"bytes"
	"image"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
)

func TestCutJPEGWithAnEndMarkerIsReadOnlyWithAllItsPixels(t *testing.T) {
	paths, err := filepath.Glob("../selftest/decode/*.jpg")
	require.NoError(t, err)
	for _, path := range append(paths, "progressive.jpg") {
		input := readFixture(t, path)
		expected, err := decodeInput(t, input)
		require.NoError(t, err)
		for length := 8; length < len(input); length++ {
			if actual, err := decodeInput(t, slices.Concat(input[:length], []byte("\xff\xd9"))); err == nil {
				require.True(t, bytes.Equal(expected.Pixels, actual.Pixels), "%s, %d of %d bytes", path, length, len(input))
			}
		}
	}
}

func TestProgressiveJPEGNeedsEachScan(t *testing.T) {
	input := readFixture(t, "progressive.jpg")
	// Each byte becomes the rune of its value, so that a pattern can match any byte.
	runes := make([]rune, len(input))
	for offset, value := range input {
		runes[offset] = rune(value)
	}
	text := string(runes)
	scans := regexp.MustCompile(`\xff\xda(?:[^\xff]|\xff[\x00\xd0-\xd7])*`).FindAllStringIndex(text, -1)
	require.Greater(t, len(scans), 5)
	for _, scan := range scans {
		start, end := len([]rune(text[:scan[0]])), len([]rune(text[:scan[1]]))
		_, err := raster.Inspect(slices.Concat(input[:start], input[end:]))
		requireRejection(t, err, work.CodeInvalidInput, "truncated")
	}
}

func TestOrientationMayHaveFourBytes(t *testing.T) {
	segment := "\xff\xe1\x00\x1eExif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x04\x00\x00\x00\x01\x00\x00\x00\x06"
	header, err := raster.Inspect(slices.Insert(sample.EncodeJPEG(image.NewGray(image.Rect(0, 0, 16, 8)), 90), 2, []byte(segment)...))
	require.NoError(t, err)
	require.Equal(t, [2]int{8, 16}, [2]int{header.Width, header.Height})
}

// The last chroma sample of an odd width covers one pixel, and not two.
func TestChromaStaysAlignedAtAnOddWidth(t *testing.T) {
	decodeRow := func(width int) []byte {
		picture := image.NewYCbCr(image.Rect(0, 0, width, 8), image.YCbCrSubsampleRatio420)
		for offset := range picture.Cr {
			picture.Cb[offset], picture.Cr[offset] = 128, uint8(128+12*(offset%picture.CStride))
		}
		input := sample.EncodeJPEG(picture, 100)
		header, err := raster.Inspect(input)
		require.NoError(t, err)
		planes, err := header.DecodeRGB(t.Context(), input, picture.Rect.Max, false)
		require.NoError(t, err)
		return planes[0].Row(0)[:14]
	}
	require.InDeltaSlice(t, decodeRow(16), decodeRow(15), 2)
}

// Both files have optimized Huffman tables, so their uniform areas are runs of zeros too.
func TestZeroFilledJPEGIsRejected(t *testing.T) {
	const sectorBytes = 512
	for _, name := range []string{"optimized.jpg", "optimized-progressive.jpg"} {
		input := readFixture(t, name)
		end := len(input) - 2
		expected, err := decodeInput(t, input)
		require.NoError(t, err, name)
		padded, err := decodeInput(t, slices.Concat(input[:end], make([]byte, sectorBytes), input[end:]))
		require.NoError(t, err, name)
		require.Equal(t, expected, padded)
		for offset := bytes.Index(input, []byte("\xff\xda")); offset < end-16; offset += 23 {
			for _, zerosEnd := range []int{min(offset+sectorBytes, end), end} {
				damaged := slices.Clone(input)
				clear(damaged[offset:zerosEnd])
				if actual, err := decodeInput(t, damaged); err == nil {
					assert.True(t, bytes.Equal(expected.Pixels, actual.Pixels), "%s with zeros from %d to %d", name, offset, zerosEnd)
				}
			}
		}
	}
}

func TestZeroPaddingIsAcceptedInEveryLayout(t *testing.T) {
	paths, err := filepath.Glob("../selftest/decode/*.jpg")
	require.NoError(t, err)
	for _, path := range append(paths, "progressive.jpg", "cmyk.jpg", "mjpeg-frame.jpg") {
		input := readFixture(t, path)
		_, err := decodeInput(t, slices.Insert(input, len(input)-2, make([]byte, 64)...))
		require.NoError(t, err, path)
	}
}

// The fixture has optimized Huffman tables, and its last uniform blocks are zeros that end on a byte boundary.
func TestIntactJPEGWhoseScanEndsInZerosIsRead(t *testing.T) {
	const endMarker = "\xff\xd9"
	input := readFixture(t, "../raster/testdata/optimized-black-bar.jpg")
	_, err := decodeInput(t, input)
	require.NoError(t, err)
	for _, testCase := range []struct{ bugID, suffix string }{
		{"TM1", "\x00\x00\x00\x00" + endMarker},
		{"TM1", "\r\n--boundary\r\n"},
		{"TM4", ""},
		{"TM4", string(make([]byte, 512))},
	} {
		_, err := decodeInput(t, slices.Concat(input[:len(input)-len(endMarker)], []byte(testCase.suffix)))
		knownbug.ExpectFailure(t, testCase.bugID, err)
	}
}
