package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	prunedFileName     = "PRUNED"
	maxPrunedFileBytes = 16 * maxStoredRanges
	// MaxJobAgeMs is the log time within which every job ends (promise P6).
	MaxJobAgeMs = 30_000
)

type prunedFile struct {
	version uint16
	heights RangeSet
}

func (p *prunedFile) Code(c *codec.Codec) {
	if c.Uint16(&p.version); p.version != formatVersion {
		c.Failf("version is %d, expected %d", p.version, formatVersion)
	}
	p.heights.Code(c)
}

func (d directory) readPruned() (RangeSet, error) {
	file, err := d.openSegment(prunedFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := file.readBytes(0, min(file.size, maxPrunedFileBytes))
	var pruned prunedFile
	if err == nil {
		err = decodeChecksummed(data, &pruned)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.joinPath(prunedFileName), err)
	}
	return pruned.heights, nil
}

// Prune deletes the sealed segments that end at or below throughHeight, with their index keys. It
// first reads and syncs their copies in the archive at path, and deletes nothing if that fails for one.
// It keeps the segments from the assignment of the oldest open job on, which that job's certificate
// needs. With throughHeight 0 it prunes the segments up to the first one that the archive lacks.
// The heights of a gap become pruned too if the archive holds them, since no peer may have them.
func (l *Ledger) Prune(ctx context.Context, archiveFS vfs.FS, path string, throughHeight uint64) (Summary, error) {
	l.archiveMutex.Lock()
	defer l.archiveMutex.Unlock()
	archive, err := l.openArchive(archiveFS, path)
	if err != nil {
		return Summary{}, err
	}
	lastHeight, err := l.findLastSettledHeight()
	if err != nil {
		return Summary{}, err
	}
	if throughHeight > 0 {
		lastHeight = min(lastHeight, throughHeight)
	}
	gaps, err := l.findArchivedHeights(ctx, archive, RangeSet(l.ListGaps()).Subtract(Range{lastHeight + 1, AllHeights.Last}))
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{Heights: gaps}
	names := map[string]bool{}
	for next, found := l.findSealedSegment(1); found && next.heights.Last <= lastHeight; next, found = l.findSealedSegment(next.heights.Last + 1) {
		err := errors.Join(l.persistCopy(archive, next), ctx.Err())
		if throughHeight == 0 && len(summary.Heights) > 0 && errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return Summary{}, fmt.Errorf("archive %s has no valid copy of segment %s (heights %s); archive first: %w", path, next.name, next.heights, err)
		}
		summary.addSegment(next)
		names[next.name] = true
	}
	if len(summary.Heights) > 0 {
		if err := l.runWrite(func() error { return l.deleteSegments(names, gaps) }); err != nil {
			return Summary{}, err
		}
	}
	// This also deletes the keys that an interrupted Prune left.
	if pruned := l.ListPruned(); len(pruned) > 0 {
		err = l.index.deletePruned(pruned)
	}
	return summary, err
}

// findLastSettledHeight returns the highest height at and below which no stored job is open, and no snapshot unsaved.
func (l *Ledger) findLastSettledHeight() (uint64, error) {
	settled := l.GetLastHeight()
	ended := map[record.JobID]bool{}
	var newestClockMs uint64
	for height := settled; height > 0; height-- {
		entry, err := l.ReadEntry(height)
		if errors.Is(err, ErrNotFound) {
			// A job below the absent heights may be open, so continue at the next stored height.
			height = l.getStored().Subtract(Range{height, AllHeights.Last}).getLast() + 1
			continue
		} else if err != nil {
			return 0, err
		}
		if l.isUnsavedSnapshot(&entry.Checkpoint) {
			settled = height - 1
		}
		if newestClockMs = max(newestClockMs, entry.Checkpoint.ClockMs); entry.Checkpoint.ClockMs+MaxJobAgeMs < newestClockMs {
			break
		}
		for _, item := range slices.Backward(entry.Records) {
			switch item := item.(type) {
			case *record.Outcome:
				ended[item.JobID] = true
			case *record.Assignment:
				if !ended[item.Request.JobID] {
					settled = height - 1
				}
				delete(ended, item.Request.JobID)
			}
		}
	}
	return settled, nil
}

func (l *Ledger) isUnsavedSnapshot(checkpoint *record.Checkpoint) bool {
	return checkpoint.StateDigest != (record.Digest{}) && l.options.GetSnapshotHeight != nil && checkpoint.Height > l.options.GetSnapshotHeight()
}

// deleteSegments records gaps and the segments' heights as pruned before it deletes a file, so that a
// crash never turns them into a gap. The caller holds writeMutex.
func (l *Ledger) deleteSegments(names map[string]bool, gaps RangeSet) error {
	isDeleted := func(candidate segment) bool { return names[candidate.name] }
	var deleted RangeSet
	l.mutex.RLock()
	for _, candidate := range l.segments {
		if isDeleted(candidate) {
			deleted = deleted.Add(candidate.heights)
		}
	}
	pruned := l.pruned.Add(deleted...).Add(gaps...)
	l.mutex.RUnlock()
	if err := l.directory.replaceFile(prunedFileName, bytes.NewReader(encodeChecksummed(&prunedFile{formatVersion, pruned}))); err != nil {
		return err
	}
	l.mutex.Lock()
	l.pruned, l.stored, l.segments = pruned, l.stored.Subtract(deleted...), slices.DeleteFunc(l.segments, isDeleted)
	l.mutex.Unlock()
	for name := range names {
		if err := l.directory.fs.Remove(l.directory.joinPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return l.directory.syncNames()
}
