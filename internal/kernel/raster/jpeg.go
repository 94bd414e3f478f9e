package raster

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

const (
	formatJPEG    = "JPEG"
	jpegSignature = "\xff\xd8\xff"

	// MaxJPEGScans bounds the passes over the image. Common progressive encoders write 10 to 18.
	MaxJPEGScans = 64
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
	unitsPerJPEGFallbackBlock    = 600  // Added for the inverse DCT of jpegDecoder.
	unitsPerJPEGConvertedPixel   = 15   // Color conversion of RGB and CMYK files.
	unitsPerJPEGVerifiedByte     = 60   // Added for verifyScans.
	unitsPerJPEGVerifiedBlock    = 60   // Added for one visit by one scan in verifyScans.
)

// The accepted sampling factors, one byte per component. The lists are fixed because a new Go release
// may decode further layouts, and replicas must reject the same files.
var (
	standardLayouts = []string{
		"\x11", "\x12", "\x21", "\x22",
		"\x11\x11\x11", "\x12\x11\x11", "\x21\x11\x11", "\x22\x11\x11", "\x41\x11\x11", "\x42\x11\x11",
		"\x12\x12\x12", "\x21\x21\x21", "\x22\x12\x12", "\x22\x21\x21",
		"\x11\x11\x11\x11", "\x22\x11\x11\x22",
	}
	subsampledCMYKLayouts = []string{"\x21\x11\x11\x11", "\x22\x11\x11\x11"}
)

// jpegInspector accumulates the cost of a JPEG file's segments.
type jpegInspector struct {
	header           Header
	isProgressive    bool
	isSubsampledCMYK bool
	componentCount   int
	// mayBeRGB is set by a component ID or an Adobe segment that can make image/jpeg allocate an RGBA image.
	mayBeRGB            bool
	isConversionCharged bool
	scanCount           int
	// blockCounts is indexed by component ID.
	blockCounts          [256]int64
	mcuCount, blockCount int64
	hasRestartInterval   bool
	// pendingCoefficients has, by component ID, the bits of each coefficient that no scan has had yet. A complete component has no entry.
	pendingCoefficients map[byte]*[64]uint16
	// lastScanStart is the offset of the data of the scan that leaves none pending, or 0.
	lastScanStart int
	// verificationUnits is the work of verifyScans.
	verificationUnits int64
}

func inspectJPEG(input []byte) (Header, error) {
	i := jpegInspector{header: Header{format: formatJPEG}, pendingCoefficients: map[byte]*[64]uint16{}}
	if err := visitSegments(input, i.inspectSegment); err != nil {
		if i.lastScanStart == 0 || i.scanCount > MaxJPEGScans {
			return Header{}, err
		}
		scanEnd := findScanEnd(input, i.lastScanStart)
		header, err := inspectJPEG(endJPEG(input, scanEnd))
		header.lacksEnd, header.scanEnd = true, scanEnd
		return header, err
	}
	if i.scanCount == 0 {
		return Header{}, rejectCorrupt(formatJPEG)
	}
	if len(i.pendingCoefficients) > 0 {
		return Header{}, rejectTruncated(formatJPEG)
	}
	var extraUnits int64
	if i.componentCount == 4 || (i.componentCount == 3 && i.mayBeRGB) {
		i.header.decodedBytes += int64(i.header.Width*i.header.Height) * 4
		if !i.isConversionCharged {
			extraUnits = int64(i.header.Width*i.header.Height) * unitsPerJPEGConvertedPixel
		}
	}
	if i.header.needsFallbackDecoder = i.header.needsFallbackDecoder || i.isSubsampledCMYK; i.header.needsFallbackDecoder {
		extraUnits += i.blockCount * unitsPerJPEGFallbackBlock
	}
	if i.header.hasZeroRun {
		extraUnits += i.verificationUnits
	}
	i.header.DecodeUnits = work.CombineUnits(i.header.DecodeUnits, extraUnits)
	return i.header, nil
}

func (i *jpegInspector) inspectSegment(segment jpegSegment) error {
	unitsPerByte := int64(unitsPerJPEGEntropyByte)
	if i.isProgressive {
		unitsPerByte = unitsPerJPEGProgressiveByte
	}
	i.header.DecodeUnits += int64(len(segment.preceding))*unitsPerByte + unitsPerJPEGSegment
	i.verificationUnits += int64(len(segment.preceding)) * unitsPerJPEGVerifiedByte
	i.header.hasZeroRun = i.header.hasZeroRun || bytes.Contains(segment.preceding, []byte(zeroRun))
	switch segment.marker {
	case markerBaselineFrame, markerExtendedFrame, markerProgressiveFrame:
		i.isProgressive = segment.marker == markerProgressiveFrame
		return i.inspectFrame(segment.body)
	case markerStartOfScan:
		if err := i.inspectScan(segment.body); err != nil {
			return err
		}
		if i.completeCoefficients(segment.body); i.lastScanStart == 0 && len(i.pendingCoefficients) == 0 {
			i.lastScanStart = segment.end
		}
	case markerHuffmanTable, markerQuantizationTable:
		i.header.DecodeUnits += int64(len(segment.body)) * unitsPerJPEGTableByte
	case markerEXIF:
		if i.header.orientation == 0 {
			i.header.orientation = parseOrientation(segment.body)
		}
	case markerAdobe:
		transform, isAdobe := segment.parseAdobeTransform()
		i.mayBeRGB = i.mayBeRGB || (isAdobe && transform == 0)
	case markerRestartInterval:
		i.hasRestartInterval = string(segment.body) != "\x00\x00"
	case markerComment, markerEndOfImage:
	default:
		if segment.marker < markerFirstApplication || segment.marker > markerLastApplication {
			return rejectCorrupt(formatJPEG)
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
	var layout []byte
	for component := range slices.Chunk(components, 3) {
		layout = append(layout, component[1])
	}
	i.componentCount, i.isSubsampledCMYK = len(layout), slices.Contains(subsampledCMYKLayouts, string(layout))
	if bitDepth := segment[0]; bitDepth != 8 || (!i.isSubsampledCMYK && !slices.Contains(standardLayouts, string(layout))) {
		return rejectCorrupt(formatJPEG)
	}
	horizontalFactor, verticalFactor := int(layout[0]>>4), int(layout[0]&0xf)
	mcuCount := int64(divideRoundingUp(width, 8*horizontalFactor) * divideRoundingUp(height, 8*verticalFactor))
	var blockCount int64
	for offset := 0; offset < len(components); offset += 3 {
		id, factors := components[offset], int64(components[offset+1])
		i.blockCounts[id] = mcuCount * (factors >> 4) * (factors & 0xf)
		blockCount += i.blockCounts[id]
		i.pendingCoefficients[id] = (*[64]uint16)(slices.Repeat([]uint16{math.MaxUint16}, 64))
	}

	pixelCount := int64(width * height)
	i.header.Width, i.header.Height = width, height
	i.header.decodedBytes = blockCount * 64
	i.header.DecodeUnits += pixelCount * unitsPerJPEGKibipixel / 1024
	if i.isProgressive {
		i.header.decodedBytes *= 5 // Every sample also has a 32-bit coefficient.
		i.header.DecodeUnits += blockCount * unitsPerJPEGBlock
	}
	i.mcuCount, i.blockCount = mcuCount, blockCount
	if len(components) > 3*3 || components[0] == 'R' {
		i.mayBeRGB, i.isConversionCharged = true, true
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
	// image/jpeg counts a restart interval in the MCUs of an interleaved scan, even where each block is an MCU.
	if i.hasRestartInterval && i.componentCount > 1 && segment[0] == 1 && i.blockCounts[segment[1]] > i.mcuCount {
		i.header.needsFallbackDecoder = true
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
		i.verificationUnits += i.blockCounts[segment[1+2*index]] * unitsPerJPEGVerifiedBlock
	}
	return nil
}

// completeCoefficients records the bits of the coefficients that a scan has. A file that lacks any would decode to a coarser image.
func (i *jpegInspector) completeCoefficients(segment []byte) {
	first, last, bits := 0, 63, uint16(math.MaxUint16)
	if tail := segment[len(segment)-3:]; i.isProgressive {
		if isRefinement := tail[2]>>4 != 0; isRefinement {
			bits = 1
		}
		first, last, bits = int(tail[0]), min(int(tail[1]), last), bits<<(tail[2]&0xf)
	}
	for index := range int(segment[0]) {
		id := segment[1+2*index]
		if pending := i.pendingCoefficients[id]; pending != nil {
			for coefficient := first; coefficient <= last; coefficient++ {
				pending[coefficient] &^= bits
			}
			if *pending == [64]uint16{} {
				delete(i.pendingCoefficients, id)
			}
		}
	}
}
