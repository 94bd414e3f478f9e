package raster

import (
	"context"
	"image"
	"image/color"
	"image/draw"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	// positionOne is one pixel in the positions of a resampling filter.
	positionOne = 1 << 12
	// The weights of one output pixel add up to 1 << weightBits.
	weightBits = 22
)

// DecodeRGB returns the red, green and blue planes of the displayed image, resized to size with a triangle filter in
// integer arithmetic. If shouldCrop is set it takes the largest central region with the aspect ratio of size, and
// otherwise it stretches. Errors are rejections or the error of ctx.
func (h Header) DecodeRGB(ctx context.Context, input []byte, size image.Point, shouldCrop bool) (planes [3]Plane, err error) {
	if h.needsFallbackDecoder {
		return planes, work.Rejectf(work.CodeInvalidInput, "this JPEG encoding is not supported in color; save the image as a baseline JPEG or a PNG")
	}
	decoded, err := h.decodeOrReject(ctx, input)
	if err != nil {
		return planes, err
	}
	if h.orientation >= firstTransposedOrientation {
		size.X, size.Y = size.Y, size.X
	}
	stored := decoded.Bounds().Size()
	region := stored.Mul(positionOne)
	if shouldCrop {
		region = image.Pt(min(region.X, region.Y*size.X/size.Y), min(region.Y, region.X*size.Y/size.X))
	}
	planes = resizeChannels(decoded, size, region)
	for index, plane := range planes {
		planes[index] = applyOrientation(plane, h.orientation)
	}
	return planes, nil
}

// channel is one component of an image, which may be subsampled.
type channel struct {
	pixels               []uint8
	size                 image.Point
	rowStride, pixelStep int
}

// chromaFactors has the number of pixels that one chroma sample covers in each direction.
var chromaFactors = map[image.YCbCrSubsampleRatio]image.Point{
	image.YCbCrSubsampleRatio444: {1, 1}, image.YCbCrSubsampleRatio422: {2, 1}, image.YCbCrSubsampleRatio420: {2, 2},
	image.YCbCrSubsampleRatio440: {1, 2}, image.YCbCrSubsampleRatio411: {4, 1}, image.YCbCrSubsampleRatio410: {4, 2},
}

// resizeChannels takes the size of the central region in units of positionOne.
func resizeChannels(source image.Image, size, region image.Point) (planes [3]Plane) {
	stored := source.Bounds().Size()
	resizeSubsampled := func(c channel, factors image.Point) Plane {
		return c.resize(computeFilter(stored.X, factors.X, region.X, size.X), computeFilter(stored.Y, factors.Y, region.Y, size.Y))
	}
	resize := func(c channel) Plane { return resizeSubsampled(c, image.Pt(1, 1)) }
	switch source := source.(type) {
	case *image.Gray:
		gray := resize(channel{source.Pix, stored, source.Stride, 1})
		return [3]Plane{gray, gray, gray}
	case *image.YCbCr:
		lastOffset := source.COffset(stored.X-1, stored.Y-1)
		chromaSize := image.Pt(lastOffset%source.CStride+1, lastOffset/source.CStride+1)
		planes[0] = resize(channel{source.Y, stored, source.YStride, 1})
		for index, pixels := range [][]uint8{source.Cb, source.Cr} {
			planes[1+index] = resizeSubsampled(channel{pixels, chromaSize, source.CStride, 1}, chromaFactors[source.SubsampleRatio])
		}
		first, second, third := planes[0].Pixels, planes[1].Pixels, planes[2].Pixels
		for index := range first {
			first[index], second[index], third[index] = color.YCbCrToRGB(first[index], second[index], third[index])
		}
		return planes
	}
	opaque, isOpaque := source.(*image.RGBA) // Both decoders use this type only for opaque images.
	if !isOpaque {
		opaque = image.NewRGBA(source.Bounds())
		draw.Draw(opaque, opaque.Rect, image.NewUniform(color.Gray{Y: backgroundLuminance}), image.Point{}, draw.Src)
		draw.Draw(opaque, opaque.Rect, source, image.Point{}, draw.Over)
	}
	for index := range planes {
		planes[index] = resize(channel{opaque.Pix[index:], stored, opaque.Stride, 4})
	}
	return planes
}

// filterTaps has the weights of consecutive source pixels for one output pixel.
type filterTaps struct {
	firstIndex int
	weights    []uint32
}

// computeFilter maps the central regionLength of pixelCount pixels to outputCount pixels. The source has a sample for every factor pixels.
func computeFilter(pixelCount, factor, regionLength, outputCount int) []filterTaps {
	sourceCount, regionStart := divideRoundingUp(pixelCount, factor), (pixelCount*positionOne-regionLength)/(2*factor)
	regionLength /= factor
	filter, radius := make([]filterTaps, outputCount), max(regionLength/outputCount, positionOne)
	for index := range filter {
		center := regionStart + (2*index+1)*regionLength/(2*outputCount)
		taps := filterTaps{firstIndex: max((center-radius+positionOne/2)/positionOne, 0)}
		sum := 0
		for source := taps.firstIndex; source < min((center+radius+positionOne/2)/positionOne, sourceCount); source++ {
			offset := source*positionOne + positionOne/2 - center
			weight := max(radius-max(offset, -offset), 0)
			taps.weights, sum = append(taps.weights, uint32(weight)), sum+weight
		}
		for tap, weight := range taps.weights {
			taps.weights[tap] = uint32(int(weight) << weightBits / sum)
		}
		filter[index] = taps
	}
	return filter
}

func (c channel) resize(columns, rows []filterTaps) Plane {
	const half = 1 << (weightBits - 1)
	plane, sums := NewPlane(len(columns), len(rows)), make([]uint32, c.size.X)
	for y, vertical := range rows {
		clear(sums)
		for tap, weight := range vertical.weights {
			row := c.pixels[(vertical.firstIndex+tap)*c.rowStride:]
			for x := range sums {
				sums[x] += weight * uint32(row[x*c.pixelStep])
			}
		}
		for x, horizontal := range columns {
			sum := uint32(half)
			for tap, weight := range horizontal.weights {
				sum += weight * ((sums[horizontal.firstIndex+tap] + half) >> weightBits)
			}
			plane.Pixels[y*plane.Width+x] = uint8(sum >> weightBits)
		}
	}
	return plane
}

// ComputeLuminance combines the planes of DecodeRGB.
func ComputeLuminance(planes [3]Plane) Plane {
	luminance := NewPlane(planes[0].Width, planes[0].Height)
	for index := range luminance.Pixels {
		luminance.Pixels[index] = uint8(weighChannels(uint32(planes[0].Pixels[index]), uint32(planes[1].Pixels[index]), uint32(planes[2].Pixels[index])))
	}
	return luminance
}
