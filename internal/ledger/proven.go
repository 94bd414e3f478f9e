package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// provenFileName caches which segments need no chain check. Its loss only repeats that check.
const provenFileName = "PROVEN"

// provenSegment is the state of one sealed segment file.
type provenSegment struct {
	fingerprint  record.Digest
	heights      Range
	provenHeight uint64
}

type provenFile struct {
	version  uint16
	segments []provenSegment
}

func (p *provenFile) Code(c *codec.Codec) {
	if c.Uint16(&p.version); p.version != formatVersion {
		c.Failf("version is %d, expected %d", p.version, formatVersion)
	}
	codec.List(c, "segments", &p.segments, maxStoredRanges, func(s *provenSegment, c *codec.Codec) {
		c.Fixed(s.fingerprint[:])
		c.SafeInteger("first height", &s.heights.First)
		c.SafeInteger("last height", &s.heights.Last)
		c.SafeInteger("proven height", &s.provenHeight)
	})
}

// computeFingerprint returns a value that changes when the file is modified or replaced. A copy can preserve the
// name, size and modification time, but not the status change time.
func computeFingerprint(name string, info fs.FileInfo) record.Digest {
	var changeTimeNs int64
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		changeTimeNs = status.Ctim.Nano()
	}
	return sha256.Sum256(fmt.Appendf(nil, "%s %d %d %d", name, info.Size(), info.ModTime().UnixNano(), changeTimeNs))
}

func (d directory) readFingerprint(name string) (record.Digest, error) {
	info, err := d.fs.Stat(d.joinPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return record.Digest{}, nil // The next read of the deleted file opens a gap.
	} else if err != nil {
		return record.Digest{}, err
	}
	return computeFingerprint(name, info), nil
}

// loadProvenFile sets savedSegments, and the provenHeight of each of segments whose file is unchanged.
func (l *Ledger) loadProvenFile(segments []segment) error {
	var saved provenFile
	if err := l.directory.readChecksummedFile(provenFileName, &saved); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if errors.Is(err, errCorrupt) {
		l.logger.Warn("ignoring the corrupt list of proven ledger segments", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	l.savedSegments = saved.segments
	provenHeights := map[record.Digest]uint64{}
	for _, next := range saved.segments {
		provenHeights[next.fingerprint] = next.provenHeight
	}
	for index := range segments {
		segments[index].provenHeight = provenHeights[segments[index].fingerprint]
	}
	return nil
}

// listReplacedUnprovenHeights returns the forgeable, unproven heights of the saved segments that have since been
// replaced. The index may have a forgery's postings for them. Only Open calls it.
func (l *Ledger) listReplacedUnprovenHeights() RangeSet {
	isPublished, forgeableHeight := map[record.Digest]bool{}, l.getLastForgeableHeight()
	for _, published := range l.segments {
		isPublished[published.fingerprint] = true
	}
	var replaced []Range
	for _, saved := range l.savedSegments {
		if !isPublished[saved.fingerprint] {
			replaced = append(replaced, Range{max(saved.heights.First, saved.provenHeight+1), min(saved.heights.Last, forgeableHeight)})
		}
	}
	return RangeSet(nil).Add(replaced...)
}

// saveProvenFile stores the state of the sealed segments if it has changed. The caller holds writeMutex.
func (l *Ledger) saveProvenFile() error {
	l.mutex.RLock()
	current := make([]provenSegment, 0, len(l.segments))
	for _, next := range l.segments {
		if next.fingerprint != (record.Digest{}) {
			current = append(current, provenSegment{next.fingerprint, next.heights, next.provenHeight})
		}
	}
	l.mutex.RUnlock()
	if slices.Equal(current, l.savedSegments) {
		return nil
	}
	l.savedSegments = current
	return l.directory.replaceFile(provenFileName, bytes.NewReader(encodeChecksummed(&provenFile{formatVersion, current})))
}
