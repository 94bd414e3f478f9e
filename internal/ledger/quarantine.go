package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// quarantineSuffix is added to the name of a replaced segment that may hold heights without another copy.
const quarantineSuffix = ".corrupt"

// quarantineSegment renames a segment. It keeps an earlier quarantined file of that segment.
func (d directory) quarantineSegment(name string) error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	newName := name + quarantineSuffix
	for number := 2; slices.Contains(names, newName); number++ {
		newName = fmt.Sprintf("%s.%d%s", strings.TrimSuffix(name, segmentSuffix), number, segmentSuffix+quarantineSuffix)
	}
	return d.fs.Rename(d.joinPath(name), d.joinPath(newName))
}

// releaseIntactSegments ends the quarantine of each file that verifies whole, as after a passing I/O error.
func (d directory) releaseIntactSegments() (isReleased map[string]bool, _ error) {
	isReleased = map[string]bool{}
	names, err := d.fs.List(d.path)
	for _, name := range names {
		segmentName, isQuarantined := strings.CutSuffix(name, quarantineSuffix)
		if !isQuarantined || slices.Contains(names, segmentName) {
			continue
		}
		if quarantined, loadErr := d.loadSegment(name); loadErr == nil && quarantined.sealed && d.verifySegment(quarantined) == nil {
			err = errors.Join(err, d.fs.Rename(d.joinPath(name), d.joinPath(segmentName)))
			isReleased[segmentName] = true
		}
	}
	return isReleased, err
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
		copies, err := l.copyValidEntries(quarantined, l.stored.Add(l.pruned...))
		if err != nil {
			return fmt.Errorf("salvaging segment %s: %w", name, err)
		}
		for _, copied := range copies {
			l.publishSegment(copied)
		}
	}
	return nil
}
