package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/codec"
)

const prunedFileName = "PRUNED"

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
	var pruned prunedFile
	if err := d.readChecksummedFile(prunedFileName, &pruned); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return pruned.heights, nil
}

// Prune deletes the sealed segments that end at or below throughHeight, with their index keys. It
// first reads and syncs their copies in the archive at path, and deletes nothing if that fails for one.
// It keeps the heights from the assignment of the oldest job whose outcome the archive lacks on, so that either
// the ledger or the archive gives each certificate. It also keeps the votes and outcomes within MaxJobAgeMs above a gap.
// With throughHeight 0 it prunes the segments up to the first one that the archive lacks.
// The heights of a gap become pruned too if the archive holds them, since no peer may have them.
func (l *Ledger) Prune(ctx context.Context, archiveFS vfs.FS, path string, throughHeight uint64) (Summary, error) {
	l.archiveMutex.Lock()
	defer l.archiveMutex.Unlock()
	archive, err := l.openArchive(archiveFS, path)
	if err != nil {
		return Summary{}, err
	}
	segments, gaps, err := l.selectPrunable(ctx, archive, throughHeight)
	if err != nil {
		return Summary{}, err
	}
	if err := l.savePrunedDigests(ctx, segments); err != nil {
		return Summary{}, fmt.Errorf("saving the digests of the pruned heights: %w", err)
	}
	summary := Summary{Heights: gaps}
	names := map[string]bool{}
	for _, next := range segments {
		summary.addSegment(next)
		names[next.name] = true
	}
	if len(summary.Heights) > 0 {
		if err := l.runWrite(func() error { return l.unpublishPruned(names, gaps) }); err != nil {
			return Summary{}, err
		}
	}
	if maps.Copy(names, l.undeletedNames); len(names) > 0 {
		if err := l.removeFiles(names); err != nil {
			l.undeletedNames = names
			return Summary{}, fmt.Errorf("deleting the pruned segments, which the next prune deletes or the next start restores: %w", err)
		}
		l.undeletedNames = nil
	}
	// This also deletes the keys that an interrupted Prune left.
	if pruned := l.ListPruned(); len(pruned) > 0 {
		err = l.index.deletePruned(pruned)
	}
	return summary, err
}

// selectPrunable returns the segments and gaps that Prune removes.
func (l *Ledger) selectPrunable(ctx context.Context, archive directory, throughHeight uint64) (segments []segment, gaps RangeSet, err error) {
	copies, err := newReader(ctx, archive, l.verifyStoredEntry)
	if err != nil {
		return nil, nil, err
	}
	copies.segments = slices.DeleteFunc(copies.segments, func(listed segment) bool { return !listed.sealed })
	lastHeight := cmp.Or(throughHeight, AllHeights.Last)
	if gaps, err = l.findArchivedHeights(ctx, copies, RangeSet(l.ListGaps()).Intersect(Range{1, min(lastHeight, AllHeights.Last)})); err != nil {
		return nil, nil, err
	}
	for _, gap := range gaps {
		if err := l.verifyGapChain(ctx, copies, gap); err != nil {
			return nil, nil, err
		}
	}
	candidates := gaps
	for next, found := l.findSealedSegment(1); found && next.heights.Last <= lastHeight; next, found = l.findSealedSegment(next.heights.Last + 1) {
		err := errors.Join(l.persistCopy(archive, next), ctx.Err())
		// A directory without any segment is a mistake.
		if throughHeight == 0 && len(copies.segments) > 0 && errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return nil, nil, fmt.Errorf("archive %s has no valid copy of segment %s (heights %s); archive first: %w", archive.path, next.name, next.heights, err)
		}
		segments, candidates = append(segments, next), candidates.Add(next.heights)
	}
	var kept RangeSet
	for index, heights := range candidates {
		settledHeight, err := l.findLastSettledHeight(ctx, copies, candidates[:index+1])
		if err != nil {
			return nil, nil, err
		}
		afterGap, err := l.findHeightsAfterGap(ctx, copies, heights)
		if err != nil {
			return nil, nil, err
		}
		// The gaps among those heights are still closed, since the seat has none of their records to keep.
		kept = kept.Add(Range{settledHeight + 1, heights.Last}).Add(RangeSet(nil).Add(afterGap).Subtract(gaps...)...)
	}
	if remaining := gaps.Intersect(kept...); len(remaining) > 0 {
		l.logger.Warn("archived heights stay a gap, since a job or a snapshot is pending at the archive's end; if no peer has them, "+
			"prune with the next archive and then with this one again, or restore this one", "archive", archive.path, "heights", remaining)
	}
	return slices.DeleteFunc(segments, func(next segment) bool { return kept.overlaps(next.heights) }), gaps.Subtract(kept...), nil
}

// unpublishPruned records gaps and the segments' heights as pruned. It precedes removeFiles, so that a
// crash never turns them into a gap. The caller holds writeMutex.
func (l *Ledger) unpublishPruned(names map[string]bool, gaps RangeSet) error {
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
	if err := l.directory.markQuarantinedAsPruned(deleted.Add(gaps...)); err != nil {
		l.logger.Warn("a restart may restore pruned heights from a quarantined segment", "error", err)
	}
	if err := l.directory.replaceFile(prunedFileName, bytes.NewReader(encodeChecksummed(&prunedFile{formatVersion, pruned}))); err != nil {
		return err
	}
	l.mutex.Lock()
	l.pruned, l.stored, l.segments = pruned, l.stored.Subtract(deleted...), slices.DeleteFunc(l.segments, isDeleted)
	l.mutex.Unlock()
	return nil
}

// removeFiles deletes unpublished segments. The caller does not hold writeMutex, since each takes tens of milliseconds.
func (l *Ledger) removeFiles(names map[string]bool) error {
	for name := range names {
		if err := l.Err(); err != nil {
			return err // After Close, another process may have the directory.
		} else if err := l.directory.fs.Remove(l.directory.joinPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return l.directory.syncNames()
}
