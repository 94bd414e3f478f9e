package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/record"
)

// Summary describes the segments that Archive or Prune handled.
type Summary struct {
	Heights      []Range `json:"heights"`
	SegmentCount int     `json:"segment_count"`
	Bytes        int64   `json:"bytes"`
}

func (s *Summary) addSegment(added segment) {
	s.Heights = RangeSet(s.Heights).Add(added.heights)
	s.SegmentCount++
	s.Bytes += added.bytes
}

// openArchive refuses a ledger directory, because Prune would take its segments for their own copies.
func (l *Ledger) openArchive(fs vfs.FS, path string) (directory, error) {
	archive := directory{fs, path, l.directory.consortium}
	if _, err := fs.Stat(path); err != nil {
		return archive, fmt.Errorf("archive directory: %w", err)
	}
	isLedger, err := archive.isLedger()
	if isLedger {
		return archive, fmt.Errorf("%s has a %s file, so it is a ledger directory; an archive needs its own directory", path, lockFileName)
	}
	return archive, err
}

// checkConsortium refuses an archive whose readable segments all belong to other consortia. It accepts one that
// also has a segment of d.consortium, so that adding a file to a shared archive blocks no other seat.
func (d directory) checkConsortium() (foreignErr error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		header, found := d.findHeader(name)
		if !found {
			continue
		} else if header.consortium == d.consortium {
			return nil
		}
		foreignErr = fmt.Errorf("%s belongs to consortium %s, but the manifest has ID %s; each consortium needs its own archive directory",
			d.joinPath(name), header.consortium, d.consortium)
	}
	return foreignErr
}

// findHeader returns the header of the file name, if that is a segment with a readable one.
func (d directory) findHeader(name string) (header segmentHeader, found bool) {
	if !strings.HasSuffix(name, segmentSuffix) {
		return header, false
	}
	file, err := d.openSegment(name)
	if err != nil {
		return header, false
	}
	defer file.Close()
	header, err = file.readHeader()
	return header, err == nil
}

// findSealedSegment returns the first sealed segment that ends at or above height.
func (l *Ledger) findSealedSegment(height uint64) (segment, bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, candidate := range l.segments[l.searchSegmentsLocked(height):] {
		if candidate.sealed {
			return candidate, true
		}
	}
	return segment{}, false
}

// verifySegment reads the directory's copy of the sealed segment expected and checks every checksum and chunk.
// The copy may be longer: a restored or truncated segment keeps its name.
func (d directory) verifySegment(expected segment, check chunkCheck) error {
	loaded, err := d.loadSegment(expected.name)
	if err := cmp.Or(err, loaded.readErr); err != nil {
		return err
	}
	if !loaded.sealed || loaded.marker != expected.marker || loaded.heights.First != expected.heights.First || loaded.heights.Last < expected.heights.Last {
		return fmt.Errorf("%w: file is not a sealed segment with heights %s", errCorrupt, expected.heights)
	}
	file, err := d.openSegment(expected.name)
	if err != nil {
		return err
	}
	defer file.Close()
	locations, err := file.listChunks(loaded)
	for index := 0; index < len(locations) && err == nil; index++ {
		var chunk storedChunk
		if chunk, err = file.readChunk(locations[index], loaded.marker); err == nil {
			err = check(chunk)
		}
	}
	return err
}

// verifyCopiedChunk requires that a chunk of the archive's segment name equals that of the ledger's segment
// of that name. If the ledger cannot read such a chunk, it verifies the entries instead.
func (l *Ledger) verifyCopiedChunk(name string, copied storedChunk) error {
	heights := copied.header.getHeights()
	l.mutex.RLock()
	source, _ := l.findSegmentLocked(heights.First)
	l.mutex.RUnlock()
	if source.name == name {
		if original, err := l.directory.readChunk(source, heights.First, nil); err == nil {
			if original.header != copied.header || !bytes.Equal(original.body, copied.body) {
				return fmt.Errorf("%w: heights %s differ from the ledger's", errAltered, heights)
			}
			return nil
		}
	}
	return copied.visitEntries(l.verifyEntry)
}

// persistCopy verifies the archive's copy of the sealed segment expected, and makes it durable. Another
// program, or an interrupted Archive, may have left its data or its name only in the page cache.
func (l *Ledger) persistCopy(archive directory, expected segment) error {
	if err := archive.verifySegment(expected, func(chunk storedChunk) error { return l.verifyCopiedChunk(expected.name, chunk) }); err != nil {
		return err
	}
	path := archive.joinPath(expected.name)
	if link, err := os.Lstat(path); err == nil && link.Mode()&os.ModeSymlink != 0 {
		target, _ := os.Stat(path)
		if source, _ := os.Stat(l.directory.joinPath(expected.name)); os.SameFile(source, target) {
			return fmt.Errorf("%s is a symbolic link to the ledger's own segment, not a copy; remove it", path)
		}
	}
	return durable.SyncPath(archive.fs, path)
}

// Archive copies the sealed segments to the directory path, which it creates, and reads each copy
// back. It keeps a valid copy that is already there. Call Seal first to include the newest entries.
// The epoch proofs precede the segments that need them, so an interrupted call leaves a valid archive.
func (l *Ledger) Archive(ctx context.Context, fs vfs.FS, path string) (Summary, error) {
	l.archiveMutex.Lock()
	defer l.archiveMutex.Unlock()
	var summary Summary
	if err := (directory{fs: fs, path: path}).ensureExists(); err != nil {
		return summary, fmt.Errorf("creating archive directory: %w", err)
	}
	archive, err := l.openArchive(fs, path)
	if err != nil {
		return summary, err
	}
	if err := archive.checkConsortium(); err != nil {
		return summary, err
	}
	var provenEpoch uint32
	for height, lastHeight := uint64(1), l.GetLastHeight(); height <= lastHeight; {
		source, found := l.findSealedSegment(height)
		if !found || ctx.Err() != nil {
			break
		}
		if epoch := l.manifest.GetLatest().Epoch; epoch > provenEpoch {
			if err := l.archiveEpochFile(archive, epoch); err != nil {
				return summary, fmt.Errorf("archiving %s to %s: %w", epochs.FileName, path, err)
			}
			provenEpoch = epoch
		}
		if err := l.archiveSegment(archive, source); err != nil {
			return summary, fmt.Errorf("archiving segment %s to %s: %w", source.name, path, err)
		}
		summary.addSegment(source)
		height = source.heights.Last + 1
	}
	return summary, ctx.Err()
}

func (l *Ledger) archiveSegment(archive directory, source segment) error {
	copyErr := l.persistCopy(archive, source)
	if !errors.Is(copyErr, errCorrupt) || errors.Is(copyErr, errUnreadable) {
		return copyErr
	}
	check := l.verifyStoredChunk
	if errors.Is(copyErr, os.ErrNotExist) {
		check = acceptChunk // Nothing is replaced.
	}
	if err := l.directory.verifySegment(source, check); errors.Is(err, errCorrupt) {
		return errors.Join(fmt.Errorf("%w; archive again after the seat has backfilled the lost heights", err), l.repairSegment(source, err))
	} else if err != nil {
		return err
	}
	if err := archive.prepareReplacement(source, errors.Is(copyErr, errAltered)); err != nil {
		return err
	}
	file, err := l.directory.openSegment(source.name)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := durable.ReplaceSharedFile(archive.fs, archive.joinPath(source.name), io.NewSectionReader(file, 0, file.size)); err != nil {
		return err
	}
	return l.persistCopy(archive, source)
}

// prepareReplacement fails unless source can overwrite the archive's invalid copy without a loss.
// It keeps an altered copy, since retired keys may have signed either version.
func (d directory) prepareReplacement(source segment, isAltered bool) error {
	existing, err := d.loadSegment(source.name)
	switch err = cmp.Or(err, existing.readErr); {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case existing.heights.Last > source.heights.Last:
		lost := Range{source.heights.Last + 1, existing.heights.Last}
		return fmt.Errorf("the archive's copy is corrupt, but replacing it would lose heights %s; move it out of the archive, keep it, and archive again", lost)
	case isAltered || existing.bytes > source.bytes:
		return d.quarantineSegment(source.name)
	}
	return nil
}

// findArchivedHeights returns those of heights that are in copies, which it verifies and makes durable.
func (l *Ledger) findArchivedHeights(ctx context.Context, copies *Reader, heights RangeSet) (found RangeSet, err error) {
	var failures []*CorruptionError
	for _, candidate := range copies.segments {
		if ctx.Err() != nil || !heights.Subtract(found...).overlaps(candidate.heights) {
			continue
		}
		if err := l.persistCopy(copies.directory, candidate); err != nil {
			failures = append(failures, &CorruptionError{candidate.name, candidate.heights, err})
		} else {
			found = found.Add(heights.Intersect(candidate.heights)...)
		}
	}
	for _, failure := range failures {
		if heights.Subtract(found...).overlaps(failure.Heights) {
			return nil, fmt.Errorf("archive %s: %w", copies.directory.path, failure)
		}
	}
	return found, ctx.Err()
}

// verifyGapChain requires that each entry which copies has in gap, and which retired keys could forge,
// is the predecessor of the next one there, or of the stored entry above gap.
func (l *Ledger) verifyGapChain(ctx context.Context, copies *Reader, gap Range) error {
	var previous *record.Checkpoint
	verifyLink := func(next *record.Checkpoint) error {
		if previous != nil && !l.isPredecessor(previous, next) {
			return fmt.Errorf("archive %s: the entry at height %d is not the predecessor of height %d; use another seat's archive", copies.directory.path, previous.Height, next.Height)
		}
		previous = next
		return nil
	}
	for entry, err := range copies.ReadEntries(ctx, gap, nil) {
		if _, isCorrupt := errors.AsType[*CorruptionError](err); isCorrupt {
			continue // Another segment has those heights, or the next link fails.
		} else if err != nil {
			return err
		}
		if err := verifyLink(&entry.Checkpoint); err != nil || !epochs.IsForgeable(l.manifest, previous) {
			return err
		}
	}
	if stored := l.ReadCheckpoints(gap.Last+1, 1); len(stored) > 0 {
		return verifyLink(&stored[0].Checkpoint)
	}
	return nil
}

// archiveEpochFile stores the known proofs, unless the archive proves epoch. Another seat may know more epochs.
func (l *Ledger) archiveEpochFile(archive directory, epoch uint32) error {
	if err := l.persistEpochFile(archive, epoch); !errors.Is(err, errCorrupt) || errors.Is(err, errUnreadable) {
		return err
	}
	if err := epochs.QuarantineFile(archive.fs, archive.path, l.manifest); err != nil {
		return err
	}
	if err := durable.ReplaceSharedFile(archive.fs, archive.joinPath(epochs.FileName), bytes.NewReader(epochs.EncodeFile(l.manifest))); err != nil {
		return err
	}
	return l.persistEpochFile(archive, epoch)
}

// persistEpochFile verifies that the archive proves the keys of epoch, and makes those proofs durable.
func (l *Ledger) persistEpochFile(archive directory, epoch uint32) error {
	if epoch == 0 {
		return nil
	}
	content, err := epochs.ReadFile(archive.fs, archive.path)
	if errors.Is(err, durable.ErrInvalidContent) {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	} else if err != nil {
		return classifyReadError(err)
	}
	if proven, err := epochs.VerifyFile(content, l.manifest); err != nil {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	} else if proven.Epoch < epoch {
		return fmt.Errorf("%w: the proofs end at epoch %d, expected %d", errCorrupt, proven.Epoch, epoch)
	} else if common := min(proven.Epoch, l.manifest.GetLatest().Epoch); common > 0 &&
		!epochs.IsLastCheckpoint(l.manifest, &proven.FindEpoch(common).GetProof().Checkpoint.Checkpoint) {
		return fmt.Errorf("%w: the proof of epoch %d differs from the seat's", errCorrupt, common)
	}
	return durable.SyncPath(archive.fs, archive.joinPath(epochs.FileName))
}
