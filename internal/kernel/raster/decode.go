package raster

import (
	"bytes"
	"context"
	"errors"
	"image"
	"image/jpeg"
	"image/png"
	"io"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// Decode decodes the input that h describes and averages it down by the smallest integer factor
// that brings both sides to at most maxSide. Errors are rejections or the error of ctx.
func (h Header) Decode(ctx context.Context, input []byte, maxSide int) (Plane, error) {
	return h.DecodeWithExtremes(ctx, input, maxSide, nil)
}

// DecodeWithExtremes is Decode that also sets extremes, unless that is nil.
func (h Header) DecodeWithExtremes(ctx context.Context, input []byte, maxSide int, extremes *Extremes) (Plane, error) {
	decoded, err := h.decodeOrReject(ctx, input)
	if err != nil {
		return Plane{}, err
	}
	plane, err := reduceImage(ctx, decoded, h.computeReductionFactor(maxSide), extremes)
	if err != nil {
		return Plane{}, err
	}
	if extremes != nil {
		*extremes = Extremes{applyOrientation(extremes.Lowest, h.orientation), applyOrientation(extremes.Highest, h.orientation)}
	}
	return applyOrientation(plane, h.orientation), nil
}

func (h Header) decodeOrReject(ctx context.Context, input []byte) (image.Image, error) {
	decoded, err := h.decodeImage(ctx, input)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	switch rejection, isRejection := errors.AsType[*work.Rejection](err); {
	case err == nil || (isRejection && rejection.Code == work.CodeInputTooLarge):
		return decoded, err
	case h.lacksEnd:
		return nil, rejectTruncated(h.format)
	default:
		return nil, rejectCorrupt(h.format)
	}
}

func (h Header) decodeImage(ctx context.Context, input []byte) (image.Image, error) {
	if h.scanEnd > 0 {
		input = endJPEG(input, h.scanEnd)
	}
	if h.hasZeroRun {
		if err := verifyScans(ctx, input); err != nil {
			return nil, err
		}
	}
	switch {
	case h.format == formatPNG:
		file, err := h.assemblePNG(ctx, input)
		if err != nil {
			return nil, err
		}
		return png.Decode(work.NewYieldingReader(ctx, file))
	case h.needsFallbackDecoder:
		return decodeJPEG(ctx, input)
	default: // The file's own Huffman tables replace the default ones.
		start := strings.NewReader(jpegSignature[:2] + defaultHuffmanSegment)
		return jpeg.Decode(work.NewYieldingReader(ctx, io.MultiReader(start, bytes.NewReader(input[2:]))))
	}
}

// CountPlanePixels returns the number of pixels in the Plane that Decode returns for maxSide.
func (h Header) CountPlanePixels(maxSide int) int {
	factor := h.computeReductionFactor(maxSide)
	return divideRoundingUp(h.Width, factor) * divideRoundingUp(h.Height, factor)
}

func (h Header) computeReductionFactor(maxSide int) int {
	return divideRoundingUp(max(h.Width, h.Height), maxSide)
}

// reduceImage averages the luminance of each square of factor by factor pixels.
func reduceImage(ctx context.Context, source image.Image, factor int, extremes *Extremes) (Plane, error) {
	width, height := source.Bounds().Dx(), source.Bounds().Dy()
	plane := NewPlane(divideRoundingUp(width, factor), divideRoundingUp(height, factor))
	if extremes != nil && factor == 1 {
		*extremes = Extremes{plane, plane}
	} else if extremes != nil {
		*extremes = newExtremes(plane.Width, plane.Height)
	}
	readRow := newRowReader(source)
	columnSums := make([]uint32, width)
	for y := range plane.Height {
		if err := work.Yield(ctx); err != nil {
			return Plane{}, err
		}
		if factor == 1 {
			copy(plane.Row(y), readRow(y))
			continue
		}
		clear(columnSums)
		rowCount := min(factor, height-y*factor)
		for rowIndex := range rowCount {
			sourceRow := readRow(y*factor + rowIndex)[:len(columnSums)]
			for x, luminance := range sourceRow {
				columnSums[x] += uint32(luminance)
			}
			if extremes != nil {
				extremes.addRow(y, sourceRow, factor, rowIndex == 0)
			}
		}
		row := plane.Row(y)
		for x := range row {
			columns := columnSums[x*factor : min((x+1)*factor, width)]
			var sum uint32
			for _, columnSum := range columns {
				sum += columnSum
			}
			row[x] = uint8(sum / uint32(rowCount*len(columns)))
		}
	}
	return plane, nil
}
