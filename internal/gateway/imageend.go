package gateway

import (
	"bytes"
	"encoding/binary"
	"strings"
)

// This file recognizes what an interrupted upload of an image leaves.

const (
	pngSignature, pngEnd   = "\x89PNG\r\n\x1a\n", "IEND\xae\x42\x60\x82"
	jpegSignature, jpegEnd = "\xff\xd8\xff", "\xff\xd9"
	jpegScanMarker         = 0xda
	// A segment with jpegIndexMarker and jpegIndexSignature lists the images of a file, in the Multi-Picture Format (CIPA DC-007).
	jpegIndexMarker, jpegIndexSignature = 0xe2, "MPF\x00"
)

// startsLike reports whether content starts with signature, or ends within it.
func startsLike(content []byte, signature string) bool {
	return strings.HasPrefix(signature, string(content[:min(len(content), len(signature))]))
}

// isTruncated reports whether content is empty, or only the start of a PNG or a JPEG. A JPEG includes the images that follow it.
func isTruncated(content []byte) bool {
	if startsLike(content, pngSignature) {
		return !bytes.Contains(content, []byte(pngEnd))
	} else if !startsLike(content, jpegSignature) {
		return false
	}
	for rest := content; ; {
		_, imageBytes, lastImageOffset := measureJPEG(rest)
		if imageBytes < 0 {
			return true
		} else if trimmed := bytes.TrimRight(rest, "\x00"); lastImageOffset >= int64(len(trimmed)) && bytes.HasSuffix(trimmed, []byte(jpegEnd)) {
			return false // A tool may remove the later images, and keep the index.
		} else if lastImageOffset >= int64(imageBytes) {
			if rest = rest[min(lastImageOffset, int64(len(rest))):]; !startsLike(rest, jpegSignature) {
				return false
			}
		} else if rest = bytes.TrimLeft(rest[imageBytes:], "\x00"); len(rest) < 2 || !startsLike(rest, jpegSignature) {
			return false
		}
	}
}

// measureJPEG returns the lengths of the first image in content and of its headers. imageBytes is -1 if it has no end.
// lastImageOffset is 0 unless that image lists others.
func measureJPEG(content []byte) (headerBytes, imageBytes int, lastImageOffset int64) {
	var index []byte
	var indexOffset int
	// A thumbnail has an end marker too, so skip the segments before the first scan.
	rest := content[min(len(content), 2):]
	for len(rest) >= 4 && rest[0] == 0xff && rest[1] != jpegScanMarker && rest[1] != jpegEnd[1] {
		if rest[1] == 0xff { // A fill byte.
			rest = rest[1:]
			continue
		}
		segment := rest[:min(len(rest), 2+int(binary.BigEndian.Uint16(rest[2:])))]
		if rest = rest[len(segment):]; segment[1] == jpegIndexMarker && len(segment) > 4 && bytes.HasPrefix(segment[4:], []byte(jpegIndexSignature)) {
			index = segment[4+len(jpegIndexSignature):]
			indexOffset = len(content) - len(rest) - len(index)
		}
	}
	endIndex := bytes.Index(rest, []byte(jpegEnd))
	if endIndex < 0 {
		return 0, -1, 0
	}
	imageBytes = len(content) - len(rest) + endIndex + len(jpegEnd)
	// An editor may keep the index, change the first image and drop the others.
	if firstImageBytes, lastOffset := parseImageIndex(index); firstImageBytes == int64(imageBytes) && lastOffset > 0 {
		lastImageOffset = int64(indexOffset) + lastOffset
	}
	return len(content) - len(rest), imageBytes, lastImageOffset
}

// parseImageIndex reads the MP Index IFD. lastOffset is relative to index. Both results are 0 for a malformed one.
func parseImageIndex(index []byte) (firstImageBytes, lastOffset int64) {
	const fieldBytes, entryBytes, entriesTag = 12, 16, 0xb002
	var order binary.ByteOrder = binary.BigEndian
	if bytes.HasPrefix(index, []byte("II")) {
		order = binary.LittleEndian
	}
	// readNumber returns 0 beyond the end.
	readNumber := func(offset, byteCount int64) int64 {
		if offset+byteCount > int64(len(index)) {
			return 0
		} else if byteCount == 2 {
			return int64(order.Uint16(index[offset:]))
		}
		return int64(order.Uint32(index[offset:]))
	}
	directory := readNumber(4, 4)
	for fieldIndex := range min(readNumber(directory, 2), int64(len(index))/fieldBytes) {
		if field := directory + 2 + fieldIndex*fieldBytes; readNumber(field, 2) == entriesTag {
			entries := readNumber(field+8, 4)
			for entryIndex := range min(readNumber(field+4, 4), int64(len(index))) / entryBytes {
				lastOffset = max(lastOffset, readNumber(entries+entryIndex*entryBytes+8, 4))
			}
			return readNumber(entries+4, 4), lastOffset
		}
	}
	return 0, 0
}
