package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"syscall"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	segmentSuffix   = ".segment"
	scanWindowBytes = 64 << 10
)

// segment describes one segment file. It is a value: a writer publishes a new one for each chunk.
type segment struct {
	name    string
	marker  marker
	heights Range
	bytes   int64
	sealed  bool
	// isTrusted is true if this process got the entries from Append or Backfill, so that reads need not verify them.
	isTrusted bool
	// provenHeight is the height up to which the entries are genuine, whatever keys are retired: this seat got
	// them from Append or Backfill, or a chain check proved them.
	provenHeight uint64
	// checkedHeight is the height up to which a chain check of this process has found no forgery to remove.
	checkedHeight uint64
	// fingerprint identifies the file's version. It is zero until the segment is sealed.
	fingerprint record.Digest
	// chunks is nil in a sealed segment, whose footer is read on demand to keep memory flat.
	chunks []chunkLocation
	// corrupt is true if the header is invalid, a valid chunk follows invalid bytes, the scan reached its limit, or readErr is set.
	corrupt bool
	// readErr is an errUnreadable that loadSegment met. The file may then hold more than heights.
	readErr error
}

// hasInvalidTail reports whether s ends in neither a footer nor a valid chunk.
func (s segment) hasInvalidTail() bool {
	return !s.sealed && (len(s.chunks) == 0 || s.chunks[len(s.chunks)-1].getEnd() < s.bytes)
}

func formatSegmentName(firstHeight uint64, segmentMarker marker) string {
	return fmt.Sprintf("%016d-%x%s", firstHeight, segmentMarker, segmentSuffix)
}

// classifyReadError marks the errors that mean lost data, as opposed to a lack of resources or rights.
func classifyReadError(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", errUnreadable, err)
	}
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist} {
		if errors.Is(err, cause) {
			return fmt.Errorf("%w: %w", errCorrupt, err)
		}
	}
	return err
}

// segmentFile is a segment that is open for reading.
type segmentFile struct {
	durable.ReadOnlyFile
	size int64
	info fs.FileInfo
	// readErr is the last errUnreadable of readBytes.
	readErr error
	// requestedBytes is the sum of the lengths that readBytes has read.
	requestedBytes int64
	// scanLimitBytes is the value of requestedBytes at which scanChunks stops.
	scanLimitBytes int64
	// buffer, unless nil, holds the result of each read that fits, until the next.
	buffer []byte
}

func (d directory) openSegment(name string) (*segmentFile, error) {
	file, info, err := durable.OpenFile(d.fs, d.joinPath(name))
	if err != nil {
		return nil, classifyReadError(err)
	}
	return &segmentFile{ReadOnlyFile: file, size: info.Size(), info: info}, nil
}

func (f *segmentFile) readBytes(offset, length int64) ([]byte, error) {
	if offset < 0 || offset+length > f.size {
		return nil, fmt.Errorf("%w: %d bytes at offset %d are outside the file", errCorrupt, length, offset)
	}
	f.requestedBytes += length
	data := slices.Grow(f.buffer[:0], int(length))[:length]
	if count, err := f.ReadAt(data, offset); count < len(data) {
		if err = classifyReadError(err); errors.Is(err, errUnreadable) {
			f.readErr = err
		}
		return nil, err
	}
	return data, nil
}

func (f *segmentFile) readHeader() (header segmentHeader, err error) {
	data, err := f.readBytes(0, segmentHeaderBytes)
	if err == nil {
		err = decodeChecksummed(data, &header)
	}
	return header, err
}

func (f *segmentFile) readFooter(expected marker) ([]chunkLocation, error) {
	data, err := f.readBytes(f.size-footerLengthBytes, footerLengthBytes)
	if err != nil {
		return nil, err
	}
	length := min(int64(binary.BigEndian.Uint32(data)), maxFooterBytes)
	offset := f.size - footerLengthBytes - length
	if data, err = f.readBytes(offset, length); err != nil {
		return nil, err
	}
	var footer segmentFooter
	if err := decodeChecksummed(data, &footer); err != nil {
		return nil, fmt.Errorf("footer: %w", err)
	}
	if footer.marker != expected || footer.chunks[len(footer.chunks)-1].getEnd() > offset {
		return nil, fmt.Errorf("%w: footer does not match the file", errCorrupt)
	}
	return footer.chunks, nil
}

// readChunkAt reads the chunk that starts at offset and checks its checksums.
func (f *segmentFile) readChunkAt(offset int64, expected marker) (chunk storedChunk, err error) {
	data, err := f.readBytes(offset, chunkHeaderBytes)
	if err == nil {
		err = decodeChecksummed(data, &chunk.header)
	}
	if err == nil {
		chunk.body, err = f.readBytes(offset+chunkHeaderBytes, int64(chunk.header.bodyBytes))
	}
	if err == nil && (chunk.header.marker != expected || crc32.Checksum(chunk.body, crcTable) != chunk.header.bodyChecksum) {
		err = fmt.Errorf("%w: checksum mismatch", errCorrupt)
	}
	if err != nil {
		return storedChunk{}, fmt.Errorf("chunk at offset %d: %w", offset, err)
	}
	return chunk, nil
}

func (f *segmentFile) readChunk(location chunkLocation, expected marker) (storedChunk, error) {
	chunk, err := f.readChunkAt(location.offset, expected)
	if err == nil && chunk.header.getHeights() != location.heights {
		err = fmt.Errorf("%w: chunk at offset %d holds heights %s, expected %s", errCorrupt, location.offset, chunk.header.getHeights(), location.heights)
	}
	return chunk, err
}

func (f *segmentFile) isScanLimitReached() bool { return f.requestedBytes >= f.scanLimitBytes }

// findMarker returns the first offset at or after start that holds expected. It returns the file's size if
// there is none, or at the scan limit.
func (f *segmentFile) findMarker(start int64, expected marker) (int64, error) {
	for ; start+markerBytes <= f.size && !f.isScanLimitReached(); start += scanWindowBytes {
		window, err := f.readBytes(start, min(scanWindowBytes+markerBytes-1, f.size-start))
		if err != nil && !errors.Is(err, errCorrupt) {
			return 0, err
		}
		if index := bytes.Index(window, expected[:]); index >= 0 {
			return start + int64(index), nil
		}
	}
	return f.size, nil
}

// scanChunks returns the valid chunks in ascending order of height, without using the footer. It stops at a limit
// that no file of a segmentWriter reaches, even if each chunk is corrupt, and is thus read twice and costs a scan window.
func (f *segmentFile) scanChunks(expected marker) (chunks []chunkLocation, err error) {
	f.scanLimitBytes = f.requestedBytes + 2*(min(f.size, defaultLimits.segmentBytes+maxChunkBytes)+maxSegmentChunks*scanWindowBytes)
	var lastHeight uint64
	for offset := int64(segmentHeaderBytes); offset < f.size && len(chunks) < maxSegmentChunks && !f.isScanLimitReached(); {
		chunk, err := f.readChunkAt(offset, expected)
		if err == nil && chunk.header.firstHeight > lastHeight {
			location := chunkLocation{chunk.header.getHeights(), offset, chunkHeaderBytes + chunk.header.bodyBytes}
			chunks, offset, lastHeight = append(chunks, location), location.getEnd(), location.heights.Last
			continue
		}
		if err != nil && !errors.Is(err, errCorrupt) {
			return nil, err
		}
		if offset, err = f.findMarker(offset+1, expected); err != nil {
			return nil, err
		}
	}
	return chunks, nil
}

func (f *segmentFile) listChunks(s segment) ([]chunkLocation, error) {
	if !s.sealed {
		return s.chunks, nil
	}
	return f.readFooter(s.marker)
}

// loadSegment reads the header and the footer of a segment, or scans it if either is invalid.
func (d directory) loadSegment(name string) (segment, error) {
	// The name repeats the header's marker. Without a valid one, the scan finds no chunk.
	loaded := segment{name: name}
	_, text, _ := strings.Cut(name, "-")
	decoded, _ := hex.DecodeString(text)
	copy(loaded.marker[:], decoded)
	file, err := d.openSegment(name)
	if errors.Is(err, errUnreadable) {
		loaded.corrupt, loaded.readErr = true, err
		return loaded, nil
	} else if err != nil {
		return segment{}, err
	}
	defer file.Close()
	loaded.bytes = file.size
	header, err := file.readHeader()
	switch {
	case errors.Is(err, errCorrupt):
		loaded.corrupt = file.size > segmentHeaderBytes
	case err != nil:
		return segment{}, err
	case header.version != formatVersion:
		return segment{}, fmt.Errorf("format version is %d, but this program reads version %d; upgrade it", header.version, formatVersion)
	case header.consortium != d.consortium:
		return segment{}, fmt.Errorf("segment belongs to consortium %s, but the manifest has ID %s", header.consortium, d.consortium)
	default:
		loaded.marker = header.marker
		chunks, err := file.readFooter(loaded.marker)
		if err == nil {
			loaded.heights, loaded.sealed, loaded.fingerprint = getChunkHeights(chunks), true, computeFingerprint(name, file.info)
		}
		if !errors.Is(err, errCorrupt) {
			return loaded, err
		}
	}
	if loaded.chunks, err = file.scanChunks(loaded.marker); len(loaded.chunks) > 0 {
		loaded.heights = getChunkHeights(loaded.chunks)
		loaded.corrupt = loaded.corrupt || !areConsecutive(loaded.chunks)
	}
	loaded.corrupt, loaded.readErr = loaded.corrupt || file.readErr != nil || file.isScanLimitReached(), file.readErr
	return loaded, err
}

func getChunkHeights(chunks []chunkLocation) Range {
	return Range{chunks[0].heights.First, chunks[len(chunks)-1].heights.Last}
}

func areConsecutive(chunks []chunkLocation) bool {
	height, offset := chunks[0].heights.First, int64(segmentHeaderBytes)
	for _, location := range chunks {
		if location.heights.First != height || location.offset != offset {
			return false
		}
		height, offset = location.heights.Last+1, location.getEnd()
	}
	return true
}

// IsSegmentName reports whether a ledger or an archive takes the file with name for a segment.
func IsSegmentName(name string) bool { return strings.HasSuffix(name, segmentSuffix) }

// loadSegments loads every segment, in the order of their names.
func (d directory) loadSegments() ([]segment, error) {
	return d.loadSegmentsContext(context.Background())
}

// loadSegmentsContext is loadSegments, but checks ctx before each file.
func (d directory) loadSegmentsContext(ctx context.Context) ([]segment, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var segments []segment
	for _, name := range names {
		if !IsSegmentName(name) {
			continue
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		loaded, err := d.loadSegment(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue // The file was pruned after the listing, or is a FIFO, socket or device.
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", d.joinPath(name), err)
		}
		segments = append(segments, loaded)
	}
	return segments, nil
}

// readChunk reads the chunk of s that holds height.
func (d directory) readChunk(s segment, height uint64, buffer []byte) (storedChunk, error) {
	file, err := d.openSegment(s.name)
	if err != nil {
		return storedChunk{}, err
	}
	defer file.Close()
	chunks, err := file.listChunksFrom(s, height)
	if err != nil {
		return storedChunk{}, err
	}
	file.buffer = buffer
	return file.readChunk(chunks[0], s.marker)
}

// listChunksFrom returns the chunk of s that holds height, and the later ones.
func (f *segmentFile) listChunksFrom(s segment, height uint64) ([]chunkLocation, error) {
	chunks, err := f.listChunks(s)
	if err != nil {
		return nil, err
	}
	index := sort.Search(len(chunks), func(index int) bool { return chunks[index].heights.Last >= height })
	if index == len(chunks) || !chunks[index].heights.Contains(height) {
		return nil, fmt.Errorf("%w: no chunk holds height %d", errCorrupt, height)
	}
	return chunks[index:], nil
}
