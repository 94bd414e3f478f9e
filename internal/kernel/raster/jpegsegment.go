package raster

import (
	"bytes"
	"encoding/binary"
)

const (
	markerBaselineFrame     = 0xc0
	markerExtendedFrame     = 0xc1
	markerProgressiveFrame  = 0xc2
	markerHuffmanTable      = 0xc4
	markerFirstRestart      = 0xd0
	markerLastRestart       = 0xd7
	markerEndOfImage        = 0xd9
	markerStartOfScan       = 0xda
	markerQuantizationTable = 0xdb
	markerRestartInterval   = 0xdd
	markerFirstApplication  = 0xe0
	markerEXIF              = 0xe1
	markerAdobe             = 0xee
	markerLastApplication   = 0xef
	markerComment           = 0xfe
)

// defaultHuffmanSegment defines the tables of ITU-T T.81, section K.3.3, which Motion JPEG frames omit.
const defaultHuffmanSegment = "" +
	"\xff\xc4\x01\xa2\x00\x00\x01\x05\x01\x01\x01\x01\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x01\x02\x03\x04\x05\x06\x07\x08" +
	"\x09\x0a\x0b\x10\x00\x02\x01\x03\x03\x02\x04\x03\x05\x05\x04\x04\x00\x00\x01\x7d\x01\x02\x03\x00\x04\x11\x05\x12\x21\x31" +
	"\x41\x06\x13\x51\x61\x07\x22\x71\x14\x32\x81\x91\xa1\x08\x23\x42\xb1\xc1\x15\x52\xd1\xf0\x24\x33\x62\x72\x82\x09\x0a\x16" +
	"\x17\x18\x19\x1a\x25\x26\x27\x28\x29\x2a\x34\x35\x36\x37\x38\x39\x3a\x43\x44\x45\x46\x47\x48\x49\x4a\x53\x54\x55\x56\x57" +
	"\x58\x59\x5a\x63\x64\x65\x66\x67\x68\x69\x6a\x73\x74\x75\x76\x77\x78\x79\x7a\x83\x84\x85\x86\x87\x88\x89\x8a\x92\x93\x94" +
	"\x95\x96\x97\x98\x99\x9a\xa2\xa3\xa4\xa5\xa6\xa7\xa8\xa9\xaa\xb2\xb3\xb4\xb5\xb6\xb7\xb8\xb9\xba\xc2\xc3\xc4\xc5\xc6\xc7" +
	"\xc8\xc9\xca\xd2\xd3\xd4\xd5\xd6\xd7\xd8\xd9\xda\xe1\xe2\xe3\xe4\xe5\xe6\xe7\xe8\xe9\xea\xf1\xf2\xf3\xf4\xf5\xf6\xf7\xf8" +
	"\xf9\xfa\x01\x00\x03\x01\x01\x01\x01\x01\x01\x01\x01\x01\x00\x00\x00\x00\x00\x00\x01\x02\x03\x04\x05\x06\x07\x08\x09\x0a" +
	"\x0b\x11\x00\x02\x01\x02\x04\x04\x03\x04\x07\x05\x04\x04\x00\x01\x02\x77\x00\x01\x02\x03\x11\x04\x05\x21\x31\x06\x12\x41" +
	"\x51\x07\x61\x71\x13\x22\x32\x81\x08\x14\x42\x91\xa1\xb1\xc1\x09\x23\x33\x52\xf0\x15\x62\x72\xd1\x0a\x16\x24\x34\xe1\x25" +
	"\xf1\x17\x18\x19\x1a\x26\x27\x28\x29\x2a\x35\x36\x37\x38\x39\x3a\x43\x44\x45\x46\x47\x48\x49\x4a\x53\x54\x55\x56\x57\x58" +
	"\x59\x5a\x63\x64\x65\x66\x67\x68\x69\x6a\x73\x74\x75\x76\x77\x78\x79\x7a\x82\x83\x84\x85\x86\x87\x88\x89\x8a\x92\x93\x94" +
	"\x95\x96\x97\x98\x99\x9a\xa2\xa3\xa4\xa5\xa6\xa7\xa8\xa9\xaa\xb2\xb3\xb4\xb5\xb6\xb7\xb8\xb9\xba\xc2\xc3\xc4\xc5\xc6\xc7" +
	"\xc8\xc9\xca\xd2\xd3\xd4\xd5\xd6\xd7\xd8\xd9\xda\xe2\xe3\xe4\xe5\xe6\xe7\xe8\xe9\xea\xf2\xf3\xf4\xf5\xf6\xf7\xf8\xf9\xfa"

// jpegSegment is a marker with its body.
type jpegSegment struct {
	marker byte
	body   []byte
	// preceding holds the bytes since the previous segment. After a scan header, they are entropy-coded data.
	preceding []byte
	// end is the offset in the file at which the body ends.
	end int
}

// visitSegments calls visit for each segment of a JPEG file, the end of the image included. Like
// image/jpeg, it allows any bytes between segments.
func visitSegments(input []byte, visit func(jpegSegment) error) error {
	for remaining := input[2:]; ; {
		offset := findMarker(remaining)
		if offset < 0 {
			return rejectTruncated(formatJPEG)
		}
		segment := jpegSegment{marker: remaining[offset+1], preceding: remaining[:offset]}
		if remaining = remaining[offset+2:]; segment.marker == markerEndOfImage {
			return visit(segment)
		}
		if len(remaining) < 2 || len(remaining) < int(binary.BigEndian.Uint16(remaining)) {
			return rejectTruncated(formatJPEG)
		}
		length := int(binary.BigEndian.Uint16(remaining))
		if length < 2 {
			return rejectCorrupt(formatJPEG)
		}
		segment.body, remaining = remaining[2:length], remaining[length:]
		segment.end = len(input) - len(remaining)
		if err := visit(segment); err != nil {
			return err
		}
	}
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

// parseAdobeTransform returns the color transform of an Adobe segment: 0 for RGB or CMYK, and
// otherwise YCbCr or YCCK.
func (s jpegSegment) parseAdobeTransform() (transform byte, isAdobe bool) {
	if s.marker != markerAdobe || len(s.body) < 12 || !bytes.HasPrefix(s.body, []byte("Adobe")) {
		return 0, false
	}
	return s.body[11], true
}
