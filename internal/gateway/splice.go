package gateway

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"hash/maphash"
	"io"
	"os"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel"
)

// This file recognizes an upload that overwrote an image in place, and broke off. That leaves the start of one image and the
// end of another, which a decoder may accept. Two whole images can have the same end, and some cameras write malformed ones.
// So a file counts as spliced only if it is malformed, and has the end of a well-formed image that it has replaced.

const (
	// imageTailBytes is the length of the compressed data that identify an image's end.
	imageTailBytes = 1 << 10
	// holeBytes is the smallest gap that a writer leaves if it writes blocks out of order.
	holeBytes = 512
	// maxSummaryAge keeps a backlog of old files from being read twice.
	maxSummaryAge = time.Minute
)

var summarySeed = maphash.MakeSeed()

// imageSummary has the hashes of an image's compressed data before and from tailOffset. It is zero for other content.
type imageSummary struct {
	bodyOffset, tailOffset int
	bodyHash, tailHash     uint64
}

func summarizeImage(content []byte) imageSummary {
	var bodyOffset, endOffset int
	if bytes.HasPrefix(content, []byte(pngSignature)) {
		bodyOffset, endOffset = bytes.Index(content, []byte("IDAT")), bytes.LastIndex(content, []byte(pngEnd))
	} else if bytes.HasPrefix(content, []byte(jpegSignature)) {
		bodyOffset, _, _ = measureJPEG(content)
		endOffset = bytes.LastIndex(content, []byte(jpegEnd))
	}
	if bodyOffset <= 0 || endOffset-imageTailBytes <= bodyOffset || bytes.Contains(content[bodyOffset:endOffset], make([]byte, holeBytes)) || isMalformedImage(content) {
		return imageSummary{}
	}
	return hashImageData(content, bodyOffset, endOffset-imageTailBytes)
}

func hashImageData(content []byte, bodyOffset, tailOffset int) imageSummary {
	return imageSummary{bodyOffset, tailOffset, maphash.Bytes(summarySeed, content[bodyOffset:tailOffset]), maphash.Bytes(summarySeed, content[tailOffset:tailOffset+imageTailBytes])}
}

// isSplicedIn reports whether content is malformed, and has the end of the summarized image after other compressed data.
func (s *imageSummary) isSplicedIn(content []byte) bool {
	if s == nil || s.tailOffset == 0 || len(content) < s.tailOffset+imageTailBytes {
		return false
	}
	current := hashImageData(content, s.bodyOffset, s.tailOffset)
	return current.tailHash == s.tailHash && current.bodyHash != s.bodyHash && isMalformedImage(content)
}

// isMalformedImage reports whether content is a PNG with a wrong checksum, or a JPEG with a wrong number of coded units.
func isMalformedImage(content []byte) bool {
	const lengthBytes, typeBytes, checksumBytes = 4, 4, 4
	rest, isPNG := bytes.CutPrefix(content, []byte(pngSignature))
	if !isPNG {
		return hasWrongUnitCount(content)
	}
	for len(rest) >= lengthBytes+typeBytes+checksumBytes {
		endOffset := lengthBytes + typeBytes + int64(binary.BigEndian.Uint32(rest))
		if endOffset+checksumBytes > int64(len(rest)) || crc32.ChecksumIEEE(rest[lengthBytes:endOffset]) != binary.BigEndian.Uint32(rest[endOffset:]) {
			return true
		} else if bytes.HasPrefix(rest[lengthBytes:], []byte(pngEnd)) {
			return false
		}
		rest = rest[endOffset+checksumBytes:]
	}
	return true
}

// updateSummary keeps the summary of the first version that has the file's inode and size. previous is the last scan's version, or nil.
func (f *inboxFile) updateSummary(root *os.Root, previous *inboxFile) {
	if previous != nil && previous.path == f.path && os.SameFile(previous.info, f.info) {
		if previous.info.Size() != f.info.Size() {
			return // A file that grows would be read in every scan.
		}
		f.summary = previous.summary
	}
	if f.summary != nil || f.info.Size() > kernel.MaxInputBytes || time.Since(f.info.ModTime()) > maxSummaryAge {
		return
	}
	f.summary = new(imageSummary)
	file, err := openInput(root, f.path)
	if err != nil {
		return // The claim reports it.
	}
	defer file.Close()
	content := make([]byte, f.info.Size())
	if _, err := io.ReadFull(file, content); err == nil {
		*f.summary = summarizeImage(content)
	}
}
