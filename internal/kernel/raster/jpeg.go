package raster

import (
	"bytes"
	"encoding/binary"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	formatJPEG    = "JPEG"
	jpegSignature = "\xff\xd8\xff"

	// MaxJPEGScans bounds the passes over the image. Common progressive encoders write 10 to 18.
	MaxJPEGScans = 64

	markerBaselineFrame     = 0xc0
	markerExtendedFrame     = 0xc1
	markerProgressiveFrame  = 0xc2
	markerHuffmanTable      = 0xc4
	markerFirstRestart      = 0xd0
	markerLastRestart       = 0xd7
	markerEndOfImage        = 0xd9
	markerStartOfScan       = 0xda
	markerQuantizationTable = 0xdb
	markerEXIF              = 0xe1
)

// Work units of JPEG decoding. A block is 8x8 samples of one component.
const (
	unitsPerJPEGSegment          = 50
	unitsPerJPEGTableByte        = 60
	unitsPerJPEGEntropyByte      = 34
	unitsPerJPEGProgressiveByte  = 56
	unitsPerJPEGBlock            = 360  // Dequantization and inverse DCT.
	unitsPerJPEGProgressiveBlock = 38   // One visit by one progressive scan.
	unitsPerJPEGRefinedBlock     = 72   // Added for a successive-approximation scan of AC coefficients.
	unitsPerJPEGKibipixel        = 1000 // Reduction of the luminance plane.
	unitsPerJPEGConvertedPixel   = 15   // Color conversion of RGB and CMYK files.
)

// jpegInspector accumulates the cost of a JPEG file's segments.
type jpegInspector struct {
	header        Header
	isProgressive bool
	scanCount     int
	// blockCounts is indexed by component ID.
	blockCounts [256]int64
}

// inspectJPEG visits the same segments as image/jpeg, which skips any bytes between segments.
func inspectJPEG(input []byte) (Header, error) {
	inspector := jpegInspector{header: Header{format: formatJPEG}}
	for remaining := input[2:]; ; {
		offset := findMarker(remaining)
		if offset < 0 {
			return Header{}, rejectTruncated(formatJPEG)
		}
		unitsPerByte := int64(unitsPerJPEGEntropyByte)
		if inspector.isProgressive {
			unitsPerByte = unitsPerJPEGProgressiveByte
		}
		inspector.header.DecodeUnits += int64(offset)*unitsPerByte + unitsPerJPEGSegment
		marker := remaining[offset+1]
		remaining = remaining[offset+2:]
		if marker == markerEndOfImage {
			break
		}
		if len(remaining) < 2 || len(remaining) < int(binary.BigEndian.Uint16(remaining)) {
			return Header{}, rejectTruncated(formatJPEG)
		}
		length := int(binary.BigEndian.Uint16(remaining))
		if length < 2 {
			return Header{}, rejectCorrupt(formatJPEG)
		}
		if err := inspector.inspectSegment(marker, remaining[2:length]); err != nil {
			return Header{}, err
		}
		remaining = remaining[length:]
	}
	if inspector.scanCount == 0 {
		return Header{}, rejectCorrupt(formatJPEG)
	}
	return inspector.header, nil
}

// findMarker returns the offset of the next marker other than a restart marker, or -1.
func findMarker(data []byte) int {
	for offset := 0; ; offset++ {
		distance := bytes.IndexByte(data[offset:], 0xff)
		offset += distance
		if distance < 0 || offset+1 == len(data) {
			return -1
		}
		next := data[offset+1]
		if next != 0 && next != 0xff && (next < markerFirstRestart || next > markerLastRestart) {
			return offset
		}
	}
}

func (i *jpegInspector) inspectSegment(marker byte, segment []byte) error {
	switch marker {
	case markerBaselineFrame, markerExtendedFrame, markerProgressiveFrame:
		i.isProgressive = marker == markerProgressiveFrame
		return i.inspectFrame(segment)
	case markerStartOfScan:
		return i.inspectScan(segment)
	case markerHuffmanTable, markerQuantizationTable:
		i.header.DecodeUnits += int64(len(segment)) * unitsPerJPEGTableByte
	case markerEXIF:
		if i.header.orientation == 0 {
			i.header.orientation = parseOrientation(segment)
		}
	}
	return nil
}

func (i *jpegInspector) inspectFrame(segment []byte) error {
	if i.header.Width != 0 || len(segment) < 9 || len(segment) != 6+3*int(segment[5]) {
		return rejectCorrupt(formatJPEG)
	}
	height, width := int(binary.BigEndian.Uint16(segment[1:])), int(binary.BigEndian.Uint16(segment[3:]))
	if err := checkDimensions(int64(width), int64(height)); err != nil {
		return err
	}
	components := segment[6:]
	horizontalFactor, verticalFactor := int(components[1]>>4), int(components[1]&0xf)
	if horizontalFactor == 0 || verticalFactor == 0 {
		return rejectCorrupt(formatJPEG)
	}
	mcuCount := int64(divideRoundingUp(width, 8*horizontalFactor) * divideRoundingUp(height, 8*verticalFactor))
	var blockCount int64
	for offset := 0; offset < len(components); offset += 3 {
		id, factors := components[offset], int64(components[offset+1])
		i.blockCounts[id] = mcuCount * (factors >> 4) * (factors & 0xf)
		blockCount += i.blockCounts[id]
	}

	pixelCount := int64(width * height)
	i.header.Width, i.header.Height = width, height
	i.header.decodedBytes = blockCount * 64
	i.header.DecodeUnits += pixelCount * unitsPerJPEGKibipixel / 1024
	if i.isProgressive {
		i.header.decodedBytes *= 5 // Every sample also has a 32-bit coefficient.
		i.header.DecodeUnits += blockCount * unitsPerJPEGBlock
	}
	if len(components) > 3*3 || components[0] == 'R' {
		i.header.decodedBytes += pixelCount * 4
		i.header.DecodeUnits += pixelCount * unitsPerJPEGConvertedPixel
	}
	return nil
}

func (i *jpegInspector) inspectScan(segment []byte) error {
	if i.header.Width == 0 || len(segment) < 6 || len(segment) != 4+2*int(segment[0]) {
		return rejectCorrupt(formatJPEG)
	}
	if i.scanCount++; i.scanCount > MaxJPEGScans {
		return work.Rejectf(work.CodeInputTooLarge, "JPEG image has more than %d scans", MaxJPEGScans)
	}
	unitsPerBlock := int64(unitsPerJPEGBlock)
	if i.isProgressive {
		unitsPerBlock = unitsPerJPEGProgressiveBlock
		spectralStart, approximationHigh := segment[len(segment)-3], segment[len(segment)-1]>>4
		if spectralStart > 0 && approximationHigh > 0 {
			unitsPerBlock += unitsPerJPEGRefinedBlock
		}
	}
	for index := range int(segment[0]) {
		i.header.DecodeUnits += i.blockCounts[segment[1+2*index]] * unitsPerBlock
	}
	return nil
}
