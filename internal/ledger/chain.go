package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/record"
)

// forgedSuffix is added to the name of a segment that the chain of digests refutes. No start reads such a file.
const forgedSuffix = ".forged"

// chainState is what the later checkpoints show about a checkpoint that retired keys can forge.
type chainState int

const (
	chainUnproven chainState = iota
	chainProven
	// chainRefuted also holds for the checkpoints that a forgery links to, since nothing tells where it starts.
	chainRefuted
)

// chainScan follows checkpoints in descending order of height.
type chainScan struct {
	ledger *Ledger
	// successor is the checkpoint that was applied last, and state is its state.
	successor record.SignedCheckpoint
	state     chainState
	unproven  RangeSet
	// savedDigests holds, by height, the saved digests for the heights of the current segment.
	savedDigests map[uint64]record.Digest
}

// applyCheckpoint returns the state of signed. It verifies signatures only where they decide, and leaves invalid ones to reads.
func (s *chainScan) applyCheckpoint(signed *record.SignedCheckpoint) chainState {
	l, checkpoint, next := s.ledger, &signed.Checkpoint, &s.successor.Checkpoint
	end, state := l.findEpochEnd(checkpoint.Epoch), chainUnproven
	isForgeable := epochs.IsForgeable(l.manifest, checkpoint)
	isConsecutive := next.Height == checkpoint.Height+1 && epochs.IsForgeable(l.manifest, next)
	_, hasSavedDigest := s.savedDigests[checkpoint.Height]
	switch {
	case !isForgeable:
		// The epoch number itself is unverified until a digest or the signatures cover it.
		if s.state == chainProven && l.isPredecessor(checkpoint, next) || l.isUnforgeable(signed) {
			state = chainProven
		}
	case *checkpoint == *end:
		state = chainProven
	case checkpoint.Height >= end.Height:
		state = s.refuteIfSigned(signed)
	case checkpoint.Height+1 == end.Height:
		state = s.compareWithProven(signed, end)
	case isConsecutive && s.state == chainProven:
		state = s.compareWithProven(signed, next)
	case s.contradictsSavedDigest(checkpoint):
		state = s.refuteIfSigned(signed)
	case hasSavedDigest:
		state = chainProven
	case isConsecutive && l.isPredecessor(checkpoint, next):
		state = s.state
	}
	if state == chainUnproven && isForgeable {
		s.unproven = s.unproven.Add(Range{checkpoint.Height, checkpoint.Height})
	}
	s.successor, s.state = *signed, state
	return state
}

func (s *chainScan) contradictsSavedDigest(checkpoint *record.Checkpoint) bool {
	saved, found := s.savedDigests[checkpoint.Height]
	return found && saved != s.ledger.directory.consortium.Hash(checkpoint)
}

// checkLedgerEnd returns epochs.ErrForgedHistory if checkpoint is the ledger's last and itself contradicts an epoch's
// proof, since the seat's own state may then be forged. That does not hold if the seat had another entry there.
func (s *chainScan) checkLedgerEnd(checkpoint *record.Checkpoint) error {
	if checkpoint.Height != s.ledger.GetLastHeight() || s.contradictsSavedDigest(checkpoint) {
		return nil
	}
	return epochs.CheckAgainstProof(s.ledger.manifest, checkpoint)
}

func (s *chainScan) compareWithProven(signed *record.SignedCheckpoint, next *record.Checkpoint) chainState {
	if s.ledger.isPredecessor(&signed.Checkpoint, next) {
		return chainProven
	}
	return s.refuteIfSigned(signed)
}

func (s *chainScan) refuteIfSigned(signed *record.SignedCheckpoint) chainState {
	if s.ledger.verifier.VerifyCheckpoint(signed) != nil {
		return chainUnproven
	}
	return chainRefuted
}

// loadSuccessor makes the stored entry at height the proven successor, unless the scan has just applied that height.
func (s *chainScan) loadSuccessor(height uint64) {
	if s.successor.Checkpoint.Height != height {
		if entry, err := s.ledger.ReadEntry(height); err == nil {
			s.successor, s.state = entry.SignedCheckpoint, chainProven
		}
	}
}

// loadQuarantinedSuccessor looks in the quarantined files for a refuted successor of last, if the ledger stores no
// successor. A salvage or a conflict can move the refuting entries there. It returns the files that have one.
func (s *chainScan) loadQuarantinedSuccessor(last *record.Checkpoint, restored RangeSet) (forged []segment) {
	l, height := s.ledger, last.Height+1
	if s.successor.Checkpoint.Height == height || !epochs.IsForgeable(l.manifest, last) {
		return nil
	}
	// A file that cannot be listed or read refutes nothing.
	names, _ := l.directory.fs.List(l.directory.path)
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix+quarantineSuffix) {
			continue
		}
		quarantined, err := l.directory.loadSegment(name)
		if err != nil || !quarantined.heights.Contains(height) {
			continue
		}
		fileScan := chainScan{ledger: l}
		if nextHeight := quarantined.heights.Last + 1; !restored.contains(nextHeight) {
			fileScan.loadSuccessor(nextHeight)
		}
		checkpoints, _ := l.directory.listCheckpoints(quarantined, Range{height, quarantined.heights.Last})
		for index := range slices.Backward(checkpoints) {
			fileScan.applyCheckpoint(&checkpoints[index])
		}
		if fileScan.state == chainRefuted && l.isPredecessor(last, &fileScan.successor.Checkpoint) {
			s.successor, s.state, forged = fileScan.successor, chainRefuted, append(forged, quarantined)
		}
	}
	return forged
}

// getLastForgeableHeight returns the last height of the newest epoch that retired keys can forge, or 0.
func (l *Ledger) getLastForgeableHeight() uint64 {
	for _, m := range slices.Backward(l.manifest.ListEpochs()) {
		if epochs.IsForgeable(l.manifest, &record.Checkpoint{Epoch: m.Epoch}) {
			return l.findEpochEnd(m.Epoch).Height
		}
	}
	return 0
}

// hasHeightBetween reports whether s has a height above lowHeight and at most highHeight.
func (s *segment) hasHeightBetween(lowHeight, highHeight uint64) bool {
	return max(s.heights.First, lowHeight+1) <= min(s.heights.Last, highHeight)
}

// isUnchecked reports whether s has a height up to forgeableHeight that awaits a chain check.
func (s *segment) isUnchecked(forgeableHeight uint64) bool {
	return s.hasHeightBetween(max(s.provenHeight, s.checkedHeight), forgeableHeight)
}

func (l *Ledger) hasUncheckedSegment() bool {
	forgeableHeight := l.getLastForgeableHeight()
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.ContainsFunc(l.segments, func(s segment) bool { return s.isUnchecked(forgeableHeight) })
}

func (l *Ledger) hasUncheckedHeight(heights []uint64) bool {
	forgeableHeight := l.getLastForgeableHeight()
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.ContainsFunc(heights, func(height uint64) bool {
		holder, found := l.findSegmentLocked(height)
		return found && height <= forgeableHeight && holder.isUnchecked(forgeableHeight)
	})
}

// updateSegment applies update to the published segment with the name of target, if any, and wakes the lookups.
func (l *Ledger) updateSegment(target segment, update func(*segment)) {
	l.mutex.Lock()
	if index := l.searchSegmentsLocked(target.heights.First); index < len(l.segments) && l.segments[index].name == target.name {
		update(&l.segments[index])
	}
	l.mutex.Unlock()
	l.index.wakeLookups()
}

// checkChain is removeForgedSegments, and stops the ledger at an error.
func (l *Ledger) checkChain(unindexed RangeSet) error {
	if err := l.removeForgedSegments(unindexed); err != nil {
		l.stop(fmt.Errorf("checking the chain of digests in ledger %s: %w", l.directory.path, err))
		return err
	}
	return l.runWrite(l.saveProvenFile)
}

// removeForgedSegments checks the segments with unproven heights that are forgeable or in unindexed. It renames those
// that contradict an epoch's proof, a proven entry or a saved digest. Their heights become a gap, or pruned again.
// If it cannot read each checkpoint of another segment, it repairs that one and leaves the check to be repeated.
func (l *Ledger) removeForgedSegments(unindexed RangeSet) error {
	forgeableHeight := l.getLastForgeableHeight()
	if forgeableHeight == 0 {
		return nil
	}
	l.mutex.RLock()
	segments := slices.DeleteFunc(slices.Clone(l.segments), func(s segment) bool {
		return s.provenHeight == s.heights.Last || !s.hasHeightBetween(s.provenHeight, forgeableHeight) && !unindexed.overlaps(s.heights)
	})
	l.mutex.RUnlock()
	var restored RangeSet
	for _, next := range segments {
		restored = restored.Add(next.heights)
	}
	forged, incomplete, err := l.findForgedSegments(segments, restored, forgeableHeight)
	if err != nil {
		return err
	}
	// In ascending order, a crash leaves the entry that refutes the remaining segments.
	for _, next := range slices.Backward(forged) {
		// The index must not count a forgery's postings as those of the entries that replace it.
		if err := l.index.writeStore(func(current *store) error { return current.removeCoverage(restored.Intersect(next.heights)) }); err != nil {
			return err
		}
		if err := l.runWrite(func() error { return l.removeForgedSegment(next) }); err != nil {
			return err
		}
	}
	if len(incomplete) > 0 {
		return l.repairIncompleteSegments(incomplete)
	}
	for _, next := range segments {
		l.updateSegment(next, func(s *segment) { s.checkedHeight = forgeableHeight })
	}
	return nil
}

// repairIncompleteSegments removes the chunks of segments that cannot be read or decoded. It verifies the
// entries only of a segment whose checksums all match, since that is slow.
func (l *Ledger) repairIncompleteSegments(segments []segment) error {
	for _, next := range segments {
		for _, cause := range []error{errCorrupt, errAltered} {
			if err := l.repairSegment(next, cause); err != nil {
				return err
			}
		}
	}
	return nil
}

// findForgedSegments returns the refuted files in descending order, and the other segments with a checkpoint that
// it could not read. It sets the provenHeight of the proven segments. restored holds the heights of segments.
func (l *Ledger) findForgedSegments(segments []segment, restored RangeSet, forgeableHeight uint64) (forged, incomplete []segment, _ error) {
	digestFiles, err := l.directory.listDigestFiles()
	if err != nil {
		return nil, nil, err
	}
	scan := chainScan{ledger: l}
	for _, current := range slices.Backward(segments) {
		var digestErr error
		if scan.savedDigests, digestErr = l.readSavedDigests(digestFiles, current.heights); digestErr != nil && !errors.Is(digestErr, errUnreadable) {
			return nil, nil, digestErr
		}
		if nextHeight := current.heights.Last + 1; !restored.contains(nextHeight) {
			scan.loadSuccessor(nextHeight)
		}
		checkpoints, err := l.directory.listCheckpoints(current, current.heights)
		if err != nil || l.Err() != nil {
			return nil, nil, errors.Join(err, l.Err())
		}
		var quarantined []segment
		if len(checkpoints) > 0 {
			quarantined = scan.loadQuarantinedSuccessor(&checkpoints[len(checkpoints)-1].Checkpoint, restored)
		}
		var isRefuted bool
		var provenCount uint64
		for index := range slices.Backward(checkpoints) {
			switch scan.applyCheckpoint(&checkpoints[index]) {
			case chainRefuted:
				isRefuted = true
			case chainProven:
				provenCount++
			case chainUnproven:
			}
		}
		if digestErr != nil && provenCount < uint64(len(checkpoints)) {
			return nil, nil, fmt.Errorf("segment %s needs its saved digests: %w; if the error persists, move that segment out of the ledger", current.name, digestErr)
		}
		if isRefuted {
			if err := scan.checkLedgerEnd(&checkpoints[len(checkpoints)-1].Checkpoint); err != nil {
				return nil, nil, err
			}
			forged = append(append(forged, quarantined...), current)
		} else if heightCount := (RangeSet{current.heights}).CountHeights(); uint64(len(checkpoints)) < heightCount {
			incomplete = append(incomplete, current)
		} else if provenCount == heightCount {
			current.provenHeight = max(current.provenHeight, min(current.heights.Last, forgeableHeight))
			if err := l.directory.writeDigests(current.heights.Last, l.listGenuineDigests(current, checkpoints)); err != nil {
				return nil, nil, err
			}
			l.updateSegment(current, func(s *segment) { s.provenHeight = current.provenHeight })
		}
	}
	if len(scan.unproven) > 0 {
		l.logger.Warn("retired keys can forge these ledger heights, and no later entry proves them; restore such heights only from an archive that you trust", "heights", scan.unproven)
	}
	return forged, incomplete, nil
}

// removeForgedSegment renames a published segment or a quarantined file, unless it is already gone. The caller holds writeMutex.
func (l *Ledger) removeForgedSegment(forged segment) error {
	l.mutex.Lock()
	index := slices.IndexFunc(l.segments, func(other segment) bool { return other.name == forged.name })
	if index >= 0 {
		l.segments, l.stored = slices.Delete(l.segments, index, index+1), l.stored.Subtract(forged.heights)
	}
	l.mutex.Unlock()
	stem, isQuarantined := strings.CutSuffix(forged.name, quarantineSuffix)
	if index < 0 && !isQuarantined {
		return nil
	}
	l.entryCache.clearValues()
	l.logger.Warn("renamed a ledger segment that retired keys have forged", "segment", stem+forgedSuffix, "heights", forged.heights)
	if err := l.directory.renameUniquely(forged.name, stem, forgedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.directory.syncNames()
}
