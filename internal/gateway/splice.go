package gateway

import (
	"bytes"
	"hash/maphash"
	"io"
	"os"
	"time"

	"github.com/kaldmark-port/tallyport/internal/kernel"
)

// This file recognizes an upload that overwrote an image in place, and broke off. That leaves the start of one image and the
// end of another, which can be a valid file. A comparison with the earlier image shows it in any case.

const (
	// imageTailBytes of compressed data are the same, at the same offset, in no two photos.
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
	if bodyOffset <= 0 || endOffset-imageTailBytes <= bodyOffset || bytes.Contains(content[bodyOffset:endOffset], make([]byte, holeBytes)) {
		return imageSummary{}
	}
	return hashImageData(content, bodyOffset, endOffset-imageTailBytes)
}

func hashImageData(content []byte, bodyOffset, tailOffset int) imageSummary {
	return imageSummary{bodyOffset, tailOffset, maphash.Bytes(summarySeed, content[bodyOffset:tailOffset]), maphash.Bytes(summarySeed, content[tailOffset:tailOffset+imageTailBytes])}
}

// isSplicedIn reports whether content has the end of the summarized image, after other compressed data.
func (s *imageSummary) isSplicedIn(content []byte) bool {
	if s == nil || s.tailOffset == 0 || len(content) < s.tailOffset+imageTailBytes {
		return false
	}
	current := hashImageData(content, s.bodyOffset, s.tailOffset)
	return current.tailHash == s.tailHash && current.bodyHash != s.bodyHash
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
