package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/epochs"
)

// quarantineSuffix is added to the name of a replaced segment that may hold heights without another copy.
const quarantineSuffix = ".corrupt"

// prunedQuarantineSuffix ends the name of a quarantined file whose entries would undo a Prune.
const prunedQuarantineSuffix = ".pruned" + segmentSuffix + quarantineSuffix

// markQuarantinedAsPruned renames the quarantined files that may hold any of heights.
func (d directory) markQuarantinedAsPruned(heights RangeSet) error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		stem, isQuarantined := strings.CutSuffix(name, segmentSuffix+quarantineSuffix)
		if !isQuarantined || strings.HasSuffix(name, prunedQuarantineSuffix) {
			continue
		}
		if loaded, loadErr := d.loadSegment(name); loadErr != nil || loaded.readErr != nil || heights.overlaps(loaded.heights) {
			err = errors.Join(err, d.renameUniquely(name, stem, prunedQuarantineSuffix))
		}
	}
	return err
}

// quarantineSegment renames a segment. It keeps an earlier quarantined file of that segment.
func (d directory) quarantineSegment(name string) error {
	return d.renameUniquely(name, strings.TrimSuffix(name, segmentSuffix), segmentSuffix+quarantineSuffix)
}

// renameUniquely renames name to stem+suffix, with a number between them if that file exists.
func (d directory) renameUniquely(name, stem, suffix string) error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	newName := stem + suffix
	for number := 2; slices.Contains(names, newName); number++ {
		newName = fmt.Sprintf("%s.%d%s", stem, number, suffix)
	}
	return d.fs.Rename(d.joinPath(name), d.joinPath(newName))
}

// rewriteIntactSegments copies each quarantined file that verifies whole, as after a passing I/O error, to its
// former name, by which archives know it. The file itself may fail again, so it never replaces another copy.
func (l *Ledger) rewriteIntactSegments() (isRewritten map[string]bool, _ error) {
	d, isRewritten := l.directory, map[string]bool{}
	names, err := d.fs.List(d.path)
	for _, name := range names {
		segmentName, isQuarantined := strings.CutSuffix(name, quarantineSuffix)
		if isQuarantined && !strings.HasSuffix(name, prunedQuarantineSuffix) && !slices.Contains(names, segmentName) && l.isRewritable(name) {
			if err := d.copyFile(name, segmentName); err != nil {
				l.logger.Warn("copying a quarantined ledger segment failed", "segment", name, "error", err)
				continue
			}
			isRewritten[segmentName] = true
		}
	}
	return isRewritten, err
}

// isRewritable reports whether a quarantined file is valid, has a height that no segment has, and conflicts with none.
func (l *Ledger) isRewritable(name string) bool {
	d := l.directory
	quarantined, err := d.loadSegment(name)
	if err != nil || !quarantined.sealed {
		return false
	}
	segments, err := d.loadSegments()
	absent := RangeSet{quarantined.heights}
	for _, other := range segments {
		if !other.corrupt {
			absent = absent.Subtract(other.heights)
		}
	}
	if err != nil || len(absent) == 0 || d.verifySegment(quarantined, acceptChunk) != nil {
		return false
	}
	found, err := l.findConflict(quarantined, segments...)
	return err == nil && found == nil && d.verifySegment(quarantined, l.verifyStoredChunk) == nil
}

// restoreQuarantinedEntries stores the absent heights that a quarantined file yields, as it does once an I/O error has ended.
func (l *Ledger) restoreQuarantinedEntries() error {
	names, err := l.directory.fs.List(l.directory.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix+quarantineSuffix) {
			continue
		}
		quarantined, err := l.directory.loadSegment(name)
		if err != nil {
			l.logger.Warn("ignoring a quarantined ledger segment", "segment", name, "error", err)
			continue
		}
		skipped := l.stored.Add(l.pruned...)
		if len(RangeSet{quarantined.heights}.Subtract(skipped...)) > 0 {
			if found, err := l.findConflict(quarantined, l.segments...); err != nil {
				return err
			} else if found != nil && epochs.IsForgeable(l.manifest, &found.first.Checkpoint) {
				continue // Its other entries may be forgeries with valid signatures too.
			}
		}
		copies, err := l.copyValidEntries(quarantined, skipped, l.verifyStoredChunk)
		if err != nil {
			return fmt.Errorf("salvaging segment %s: %w", name, err)
		}
		for _, copied := range copies {
			l.publishSegment(copied)
		}
	}
	return nil
}
