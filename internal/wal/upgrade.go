package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/durable"
)

// The marker has the name and the header of a segment 0 of format version 2. Builds with rules version 1
// know no marker, but exit on that header before they read a block.
const (
	markerNumber        = 0
	markerFormatVersion = 2
	markerBytes         = 2 + 8 + checksumBytes
)

// Marker records that a WAL's seat has changed to later rules. Reset and Prune keep it.
type Marker struct {
	RulesVersion uint16
	// SignedHeight bounds the heights of the checkpoints that the seat signed under earlier rules.
	SignedHeight uint64
}

// Code lists the fields.
func (m *Marker) Code(c *codec.Codec) {
	c.Uint16(&m.RulesVersion)
	c.Uint64(&m.SignedHeight)
}

// Inspector holds the lock of a WAL that is not open. Only WriteMarker changes a file.
type Inspector struct {
	directory *directory
	io.Closer
}

// Inspect locks the WAL in path, which may be missing.
func Inspect(fileSystem vfs.FS, path string, identity Identity) (*Inspector, error) {
	d := &directory{fileSystem, path, identity}
	lock, err := d.createAndLock()
	if err != nil {
		return nil, err
	}
	return &Inspector{d, lock}, nil
}

// ReadMarker returns the zero Marker if there is none, and ErrCorrupt if it is damaged.
func (i *Inspector) ReadMarker() (marker Marker, err error) {
	content, err := i.directory.readSection(markerNumber, segmentHeaderBytes, markerBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return marker, nil
	} else if err == nil && !decodeHeader(content, markerBytes, &marker) {
		return Marker{}, fmt.Errorf("%w: the upgrade marker in %s is damaged", ErrCorrupt, i.directory.path)
	}
	return marker, err
}

// readSection returns up to sizeBytes at offset of segment number.
func (d *directory) readSection(number uint64, offset, sizeBytes int64) ([]byte, error) {
	file, err := d.fs.Open(d.formatPath(number, segmentSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, offset, sizeBytes))
}

// WriteMarker stores marker atomically and durably.
func (i *Inspector) WriteMarker(marker Marker) error {
	d := i.directory
	header := segmentHeader{magic: [5]byte([]byte(segmentMagic)), version: markerFormatVersion, identity: d.identity, number: markerNumber}
	content := appendHeader(appendHeader(nil, &header), &marker)
	return durable.ReplaceFile(d.fs, d.formatPath(markerNumber, segmentSuffix), bytes.NewReader(content))
}

// ScanBlocks passes the data of each block above aboveRound to visit, by ascending round, and returns the
// recovering mark. It fails like Open.
func (i *Inspector) ScanBlocks(aboveRound uint64, visit func(data []byte) error) (recovering bool, err error) {
	w := &WAL{directory: i.directory, lock: io.NopCloser(nil)}
	defer w.Close()
	if err := w.loadSegments(new(scanState)); err != nil {
		return false, err
	}
	for _, round := range w.ListRounds() {
		if round <= aboveRound {
			continue
		}
		for _, reference := range w.ListBlocks(round) {
			data, err := w.ReadBlock(reference)
			if err == nil {
				err = visit(data)
			}
			if err != nil {
				return false, err
			}
		}
	}
	return w.last.recovering, nil
}
