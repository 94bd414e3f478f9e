package raster

import (
	"context"
	"encoding/binary"
	"image"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// cmykDecoder decodes the one accepted layout that image/jpeg lacks: sequential Adobe CMYK in one
// scan, with 8-bit quantization tables, in which only cyan has the full resolution.
type cmykDecoder struct {
	frame, scan     []byte
	quantization    [4][]byte
	huffman         [256][]byte // By class and ID.
	restartInterval int
	isCMYK          bool
}

// decodeSubsampledCMYK decodes an input that Inspect has accepted with one of subsampledCMYKLayouts.
func decodeSubsampledCMYK(ctx context.Context, input []byte) (decoded image.Image, err error) {
	var d cmykDecoder
	err = visitSegments(input, func(segment jpegSegment) (err error) {
		switch {
		case d.scan == nil && !d.readSegment(segment):
			err = rejectCorrupt(formatJPEG)
		case d.scan != nil && decoded == nil && segment.marker != markerStartOfScan:
			decoded, err = d.decodeScan(ctx, &entropyReader{data: segment.preceding})
		}
		return err
	})
	return decoded, err
}

func (d *cmykDecoder) readSegment(segment jpegSegment) (isValid bool) {
	if transform, isAdobe := segment.parseAdobeTransform(); isAdobe {
		d.isCMYK = transform == 0
	}
	switch body := segment.body; segment.marker {
	case markerBaselineFrame, markerExtendedFrame:
		d.frame = body
	case markerStartOfScan:
		d.scan = body
		return d.isCMYK && d.frame != nil && body[0] == 4
	case markerRestartInterval:
		if len(body) != 2 {
			return false
		}
		d.restartInterval = int(binary.BigEndian.Uint16(body))
	case markerQuantizationTable:
		for ; len(body) > 64 && body[0] < 4; body = body[65:] {
			d.quantization[body[0]] = body[1:65]
		}
		return len(body) == 0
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

func (d *cmykDecoder) decodeScan(ctx context.Context, reader *entropyReader) (image.Image, error) {
	height, width := int(binary.BigEndian.Uint16(d.frame[1:])), int(binary.BigEndian.Uint16(d.frame[3:]))
	factors := image.Pt(int(d.frame[7]>>4), int(d.frame[7]&0xf))
	columnCount := divideRoundingUp(width, 8*factors.X)
	decoded := image.NewCMYK(image.Rect(0, 0, width, height))
	for mcu := range columnCount * divideRoundingUp(height, 8*factors.Y) {
		if mcu%columnCount == 0 {
			if err := work.Yield(ctx); err != nil {
				return nil, err
			}
		}
		if d.restartInterval > 0 && mcu > 0 && mcu%d.restartInterval == 0 {
			reader.readRestartMarker(mcu/d.restartInterval - 1)
		}
		origin := image.Pt(mcu%columnCount*factors.X, mcu/columnCount*factors.Y).Mul(8)
		for block := range factors.X * factors.Y {
			d.decodeBlock(reader, decoded, 0, origin.Add(image.Pt(block%factors.X, block/factors.X).Mul(8)), image.Pt(1, 1))
		}
		for channel := 1; channel < 4; channel++ {
			d.decodeBlock(reader, decoded, channel, origin, factors)
		}
		if reader.isCorrupt {
			return nil, rejectCorrupt(formatJPEG)
		}
	}
	return decoded, nil
}

// decodeBlock writes the next block to one channel of decoded. Each sample covers scale pixels, 1 or 2 per axis.
func (d *cmykDecoder) decodeBlock(reader *entropyReader, decoded *image.CMYK, channel int, origin, scale image.Point) {
	component, selector := d.frame[6+3*channel:], d.scan[1+2*channel:]
	if component[0] != selector[0] || component[2] > 3 || d.quantization[component[2]] == nil {
		reader.isCorrupt = true
		return
	}
	block := reader.readBlock(channel, d.huffman[selector[1]>>4], d.huffman[0x10|selector[1]&0xf], d.quantization[component[2]])
	block = transformRows(transformRows(block, 10), 16)
	for y := range min(8*scale.Y, decoded.Rect.Dy()-origin.Y) {
		for x := range min(8*scale.X, decoded.Rect.Dx()-origin.X) {
			sample := block[y>>(scale.Y-1)*8+x>>(scale.X-1)]
			decoded.Pix[decoded.PixOffset(origin.X+x, origin.Y+y)+channel] = uint8(min(max(127-sample, 0), 255)) // Adobe inverts the inks.
		}
	}
}
