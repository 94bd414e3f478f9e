package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// forgedSuffix is added to the name of a segment that the chain of digests refutes. No start reads such a file.
const forgedSuffix = ".forged"

// chainState is what the later checkpoints show about a checkpoint that retired keys can forge.
type chainState int

const (
	chainUnproven chainState = iota
	chainProven
	// chainRefuted also holds for the predecessors of a forgery, since nothing tells where it starts.
	chainRefuted
)

// chainScan follows checkpoints in descending order of height.
type chainScan struct {
	ledger *Ledger
	// successor is the checkpoint that was applied last, and state is its state.
	successor record.SignedCheckpoint
	state     chainState
	unproven  RangeSet
}

// applyCheckpoint returns the state of signed. It verifies signatures only where they decide, and leaves invalid ones to reads.
func (s *chainScan) applyCheckpoint(signed *record.SignedCheckpoint) chainState {
	l, checkpoint, next := s.ledger, &signed.Checkpoint, &s.successor.Checkpoint
	end, state := l.findEpochEnd(checkpoint.Epoch), chainUnproven
	isConsecutive := next.Height == checkpoint.Height+1
	switch {
	case !epochs.IsForgeable(l.manifest, checkpoint) || *checkpoint == *end:
		state = chainProven
	case checkpoint.Height >= end.Height:
		state = s.refuteIfSigned(signed)
	case checkpoint.Height+1 == end.Height:
		state = s.compareWithProven(signed, end)
	case isConsecutive && epochs.IsForgeable(l.manifest, next):
		if state = s.state; state == chainProven {
			state = s.compareWithProven(signed, next)
		}
	}
	if state == chainUnproven {
		s.unproven = s.unproven.Add(Range{checkpoint.Height, checkpoint.Height})
	}
	s.successor, s.state = *signed, state
	return state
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

func (l *Ledger) hasForgeableEpoch() bool {
	return slices.ContainsFunc(l.manifest.ListEpochs(), func(m *manifest.Manifest) bool {
		return epochs.IsForgeable(l.manifest, &record.Checkpoint{Epoch: m.Epoch})
	})
}

// checkChain is removeForgedSegments, and stops the ledger at an error.
func (l *Ledger) checkChain(restored RangeSet) error {
	err := l.removeForgedSegments(restored)
	if err != nil {
		l.stop(fmt.Errorf("checking the chain of digests in ledger %s: %w", l.directory.path, err))
	}
	return err
}

// removeForgedSegments renames the segments with possibly restored heights that contradict an epoch's proof or
// another stored entry. Their heights become a gap, or pruned again.
func (l *Ledger) removeForgedSegments(restored RangeSet) error {
	if !l.hasForgeableEpoch() {
		return nil
	}
	l.mutex.RLock()
	segments := slices.DeleteFunc(slices.Clone(l.segments), func(s segment) bool { return s.isTrusted || !restored.overlaps(s.heights) })
	l.mutex.RUnlock()
	scan := chainScan{ledger: l}
	var forged []segment
	for _, current := range slices.Backward(segments) {
		scan.loadSuccessor(current.heights.Last + 1)
		checkpoints, err := l.directory.listCheckpoints(current, current.heights)
		if err != nil || l.Err() != nil {
			return errors.Join(err, l.Err())
		}
		var quarantined []segment
		if len(checkpoints) > 0 {
			quarantined = scan.loadQuarantinedSuccessor(&checkpoints[len(checkpoints)-1].Checkpoint, restored)
		}
		var refutedHeight uint64
		for index := range slices.Backward(checkpoints) {
			if scan.applyCheckpoint(&checkpoints[index]) == chainRefuted {
				refutedHeight = max(refutedHeight, checkpoints[index].Checkpoint.Height)
			}
		}
		// A forged last entry stays, since a seat detects by it that its own state is forged.
		if refutedHeight > 0 && refutedHeight < l.GetLastHeight() {
			forged = append(append(forged, quarantined...), current)
		}
	}
	if len(scan.unproven) > 0 {
		l.logger.Warn("retired keys can forge these ledger heights, and no later entry proves them; restore such heights only from an archive that you trust", "heights", scan.unproven)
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
	return nil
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
