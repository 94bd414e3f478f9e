// Package raster turns an untrusted PNG or JPEG file into a small luminance plane. It derives the
// memory and work that decoding needs from the file's structure, before it decodes anything.
package raster

import (
	"bytes"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// Limits on an image.
const (
	MinSide         = 8
	MaxSide         = 16384
	MaxDecodedBytes = 192 << 20
)

// Header describes an image file that is within the limits.
type Header struct {
	// Width and Height are the displayed dimensions, after EXIF orientation.
	Width, Height int
	// DecodeUnits is the work that Decode needs.
	DecodeUnits int64

	format       string
	orientation  int
	decodedBytes int64
	// needsFallbackDecoder selects jpegDecoder instead of image/jpeg.
	needsFallbackDecoder bool
	// hasZeroRun is set for a JPEG file that needs verifyScans.
	hasZeroRun bool
	// lacksEnd is set for a file without its end marker. The last scan of such a JPEG file ends at scanEnd.
	lacksEnd bool
	scanEnd  int
}

// Inspect reads the structure of input without decompressing it. Errors are rejections.
func Inspect(input []byte) (Header, error) { return InspectWithLimit(input, MaxDecodedBytes) }

// InspectWithLimit is Inspect for a caller that can give decoding maxDecodedBytes of memory.
func InspectWithLimit(input []byte, maxDecodedBytes int64) (Header, error) {
	var header Header
	var err error
	switch {
	case bytes.HasPrefix(input, []byte(pngSignature)):
		header, err = inspectPNG(input)
	case bytes.HasPrefix(input, []byte(jpegSignature)):
		header, err = inspectJPEG(input)
	default:
		err = work.Rejectf(work.CodeInvalidInput, "input is not a PNG or JPEG image")
	}
	if err != nil {
		return Header{}, err
	}
	if header.decodedBytes > maxDecodedBytes {
		return Header{}, work.Rejectf(work.CodeInputTooLarge,
			"%s image of %dx%d pixels needs %d bytes to decode; the limit is %d",
			header.format, header.Width, header.Height, header.decodedBytes, maxDecodedBytes)
	}
	if header.orientation >= firstTransposedOrientation {
		header.Width, header.Height = header.Height, header.Width
	}
	return header, nil
}

func checkDimensions(width, height int64) error {
	if width > MaxSide || height > MaxSide {
		return work.Rejectf(work.CodeInputTooLarge,
			"image is %dx%d pixels; the limit is %d per side", width, height, MaxSide)
	}
	if width < MinSide || height < MinSide {
		return work.Rejectf(work.CodeInvalidInput,
			"image is %dx%d pixels; the minimum is %d per side", width, height, MinSide)
	}
	return nil
}

func rejectTruncated(format string) error {
	return work.Rejectf(work.CodeInvalidInput, "%s image is truncated", format)
}

func rejectCorrupt(format string) error {
	return work.Rejectf(work.CodeInvalidInput, "%s image is corrupt or uses an unsupported encoding", format)
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
