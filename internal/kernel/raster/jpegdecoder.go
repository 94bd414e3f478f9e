package raster

import (
	"bytes"
	"context"
	"encoding/binary"
	"image"
	"image/color"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// jpegDecoder decodes the accepted files that image/jpeg cannot: CMYK in which only cyan has the full
// resolution, and restart intervals in a scan of one component with several blocks for each MCU.
type jpegDecoder struct {
	size          image.Point
	components    []jpegComponent
	isProgressive bool
	// scan is the header of the scan whose data comes next, or nil.
	scan            []byte
	quantization    [256][]int32
	huffman         [256][]byte // By class and ID.
	restartInterval int
	isJFIF, isAdobe bool
	adobeTransform  byte
	// isVerifying is set by verifyScans.
	isVerifying bool
}

func (d *jpegDecoder) decodeScans(ctx context.Context, input []byte) error {
	d.readSegment(jpegSegment{marker: markerHuffmanTable, body: []byte(defaultHuffmanSegment[4:])})
	return visitSegments(input, func(segment jpegSegment) error {
		if d.scan != nil {
			if err := d.decodeScan(ctx, segment.preceding); err != nil {
				return err
			}
		}
		if d.scan = nil; !d.readSegment(segment) {
			return rejectCorrupt(formatJPEG)
		}
		return nil
	})
}

// decodeJPEG decodes an input that Inspect has accepted. Errors are rejections or the error of ctx.
func decodeJPEG(ctx context.Context, input []byte) (image.Image, error) {
	var d jpegDecoder
	if err := d.decodeScans(ctx, input); err != nil {
		return nil, err
	}
	for _, component := range d.components {
		if component.quantization == nil || (len(d.components) == 4 && !d.isAdobe) {
			return nil, rejectCorrupt(formatJPEG)
		}
		for index := range component.coefficients {
			if err := work.Yield(ctx); err != nil {
				return nil, err
			}
			component.reconstructBlock(&component.coefficients[index], index)
		}
	}
	return d.convertColors(), nil
}

func (d *jpegDecoder) readSegment(segment jpegSegment) (isValid bool) {
	if transform, isAdobe := segment.parseAdobeTransform(); isAdobe {
		d.isAdobe, d.adobeTransform = true, transform
	}
	switch body := segment.body; segment.marker {
	case markerFirstApplication:
		d.isJFIF = bytes.HasPrefix(body, []byte("JFIF\x00"))
	case markerBaselineFrame, markerExtendedFrame, markerProgressiveFrame:
		d.readFrame(body, segment.marker == markerProgressiveFrame)
	case markerStartOfScan:
		d.scan = body
	case markerRestartInterval:
		if len(body) != 2 {
			return false
		}
		d.restartInterval = int(binary.BigEndian.Uint16(body))
	case markerQuantizationTable:
		return d.readQuantizationTables(body)
	case markerHuffmanTable:
		for len(body) > 16 {
			length := 17
			for _, codeCount := range body[1:17] {
				length += int(codeCount)
			}
			if length > len(body) {
				break
			}
			d.huffman[body[0]], body = body[1:length], body[length:]
		}
		return len(body) == 0
	}
	return true
}

func (d *jpegDecoder) readQuantizationTables(body []byte) (isValid bool) {
	for len(body) > 0 {
		valueBytes := 1 + int(body[0]>>4)
		if valueBytes > 2 || len(body) <= 64*valueBytes {
			return false
		}
		table := make([]int32, 64)
		for offset, value := range body[1:][:64*valueBytes] {
			table[offset/valueBytes] = table[offset/valueBytes]<<8 | int32(value)
		}
		d.quantization[body[0]&0xf], body = table, body[1+64*valueBytes:]
	}
	return true
}

func (d *jpegDecoder) readFrame(body []byte, isProgressive bool) {
	d.size, d.isProgressive = image.Pt(int(binary.BigEndian.Uint16(body[3:])), int(binary.BigEndian.Uint16(body[1:]))), isProgressive
	for fields := range slices.Chunk(body[6:], 3) {
		d.components = append(d.components, jpegComponent{id: fields[0], factors: image.Pt(int(fields[1]>>4), int(fields[1]&0xf)), quantizationID: fields[2]})
		component, mcuCounts := &d.components[len(d.components)-1], d.countBlocks(image.Pt(1, 1))
		component.samples = Plane{Width: 8 * mcuCounts.X * component.factors.X, Height: 8 * mcuCounts.Y * component.factors.Y}
		blockCount := component.samples.Width * component.samples.Height / 64
		if !d.isVerifying {
			component.samples.Pixels = make([]uint8, 64*blockCount)
		}
		if isProgressive && d.isVerifying {
			component.nonzeroMasks = make([]uint64, blockCount)
		} else if isProgressive {
			component.coefficients = make([]jpegBlock, blockCount)
		}
	}
}

// countBlocks returns the columns and rows of blocks that cover the image in a component with the given sampling factors.
func (d *jpegDecoder) countBlocks(factors image.Point) image.Point {
	mcuSize := d.components[0].factors.Mul(8)
	return image.Pt(divideRoundingUp(d.size.X*factors.X, mcuSize.X), divideRoundingUp(d.size.Y*factors.Y, mcuSize.Y))
}

// convertColors returns the luminance, in the samples of the first component. It infers the color space as image/jpeg does.
func (d *jpegDecoder) convertColors() image.Image {
	first := d.components[0]
	gray := &image.Gray{Pix: first.samples.Pixels, Stride: first.samples.Width, Rect: image.Rectangle{Max: d.size}}
	isRGB := !d.isJFIF && ((d.isAdobe && d.adobeTransform == 0) || (first.id == 'R' && d.components[1].id == 'G' && d.components[2].id == 'B'))
	if len(d.components) == 3 && !isRGB {
		return gray
	}
	for y := range d.size.Y {
		for x := range d.size.X {
			var values [4]uint8
			for channel := range d.components {
				component := &d.components[channel]
				values[channel] = component.samples.Row(y * component.factors.Y / first.factors.Y)[x*component.factors.X/first.factors.X]
			}
			gray.Pix[y*gray.Stride+x] = d.convertPixel(values)
		}
	}
	return gray
}

func (d *jpegDecoder) convertPixel(values [4]uint8) uint8 {
	if len(d.components) == 3 {
		return uint8(weighChannels(uint32(values[0]), uint32(values[1]), uint32(values[2])))
	}
	inks := color.CMYK{C: ^values[0], M: ^values[1], Y: ^values[2], K: ^values[3]} // Adobe inverts the inks.
	if d.adobeTransform != 0 {
		inks.C, inks.M, inks.Y = color.YCbCrToRGB(values[0], values[1], values[2])
	}
	return convertPremultiplied(inks.RGBA())
}
