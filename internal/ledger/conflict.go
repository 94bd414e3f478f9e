package ledger

import (
	"cmp"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/record"
)

// conflict holds the checkpoints that two segments have at one height. They differ, or their epoch is unknown,
// so neither segment is a verified copy of the other.
type conflict struct{ first, second record.SignedCheckpoint }

// listCheckpoints returns the readable checkpoints of s at heights, unverified and in ascending order.
func (d directory) listCheckpoints(s segment, heights Range) (checkpoints []record.SignedCheckpoint, err error) {
	err = d.visitChunks(s, RangeSet{heights}, func(chunk storedChunk) error {
		return chunk.visitEntries(func(entry *record.LedgerEntry) error {
			if heights.Contains(entry.Checkpoint.Height) {
				checkpoints = append(checkpoints, entry.SignedCheckpoint)
			}
			return nil
		})
	})
	return checkpoints, err
}

// findConflict returns the lowest conflict between first and the earliest of others that has one, or nil.
func (l *Ledger) findConflict(first segment, others ...segment) (*conflict, error) {
	for _, second := range others {
		if first.heights.Last < second.heights.First || second.heights.Last < first.heights.First {
			continue
		}
		firstCheckpoints, firstErr := l.directory.listCheckpoints(first, second.heights)
		secondCheckpoints, secondErr := l.directory.listCheckpoints(second, first.heights)
		if err := cmp.Or(firstErr, secondErr); err != nil {
			return nil, err
		}
		for _, signed := range firstCheckpoints {
			index, found := slices.BinarySearchFunc(secondCheckpoints, signed.Checkpoint.Height, func(other record.SignedCheckpoint, height uint64) int {
				return cmp.Compare(other.Checkpoint.Height, height)
			})
			if found && (signed.Checkpoint != secondCheckpoints[index].Checkpoint || l.manifest.FindEpoch(signed.Checkpoint.Epoch) == nil) {
				return &conflict{signed, secondCheckpoints[index]}, nil
			}
		}
	}
	return nil, nil
}

// quarantineConflicts quarantines one of each two segments that have a conflict, and returns the remaining ones.
func (l *Ledger) quarantineConflicts(segments []segment) (remaining []segment, _ error) {
	isRejected := make([]bool, len(segments))
	for first := range segments {
		for second := first + 1; second < len(segments) && !isRejected[first]; second++ {
			if isRejected[second] {
				continue
			}
			found, err := l.findConflict(segments[first], segments[second])
			if err != nil {
				return nil, err
			} else if found == nil {
				continue
			}
			kept, rejected := first, second
			if isPreferred, err := l.isSecondPreferred(found, segments[second], segments); err != nil {
				return nil, err
			} else if isPreferred {
				kept, rejected = second, first
			}
			if err := l.directory.quarantineSegment(segments[rejected].name); err != nil {
				return nil, err
			}
			isRejected[rejected] = true
			l.logger.Warn("quarantined a ledger segment that conflicts with another; run audit verify",
				"segment", segments[rejected].name, "other", segments[kept].name, "height", found.first.Checkpoint.Height)
		}
		if !isRejected[first] {
			remaining = append(remaining, segments[first])
		}
	}
	return remaining, nil
}

// isSecondPreferred decides by the signatures and, if both checkpoints have valid ones, by the chain of digests.
// If that proves neither, it prefers a segment that the seat stored itself or has proven earlier.
func (l *Ledger) isSecondPreferred(found *conflict, second segment, segments []segment) (bool, error) {
	isFirstValid, isSecondValid := l.verifier.VerifyCheckpoint(&found.first) == nil, l.verifier.VerifyCheckpoint(&found.second) == nil
	if !isFirstValid || !isSecondValid {
		return isSecondValid, nil
	}
	if second.provenHeight >= found.second.Checkpoint.Height {
		isFirstProven, err := l.isProvenByChain(&found.first, segments, map[record.Checkpoint]bool{})
		return !isFirstProven, err
	}
	return l.isProvenByChain(&found.second, segments, map[record.Checkpoint]bool{})
}

// findEpochEnd returns the proven last checkpoint of epoch, or nil.
func (l *Ledger) findEpochEnd(epoch uint32) *record.Checkpoint {
	if next := l.manifest.FindEpoch(epoch + 1); next != nil && next.Epoch > 0 {
		return &next.GetProof().Checkpoint.Checkpoint
	}
	return nil
}

// isUnforgeable reports whether signed is valid, and retired keys cannot have produced it.
func (l *Ledger) isUnforgeable(signed *record.SignedCheckpoint) bool {
	end := l.findEpochEnd(signed.Checkpoint.Epoch)
	endsEpoch := end != nil && *end == signed.Checkpoint
	return (!epochs.IsForgeable(l.manifest, &signed.Checkpoint) || endsEpoch) && l.verifier.VerifyCheckpoint(signed) == nil
}

func (l *Ledger) isPredecessor(previous, next *record.Checkpoint) bool {
	return next.PreviousDigest == l.directory.consortium.Hash(previous)
}

// isProvenByChain reports whether segments hold a chain of digests from start to an unforgeable checkpoint.
func (l *Ledger) isProvenByChain(start *record.SignedCheckpoint, segments []segment, isVisited map[record.Checkpoint]bool) (bool, error) {
	if l.isUnforgeable(start) {
		return true, nil
	}
	isVisited[start.Checkpoint] = true
	for _, holder := range segments {
		if !holder.heights.Contains(start.Checkpoint.Height + 1) {
			continue
		}
		successors, err := l.directory.listCheckpoints(holder, Range{start.Checkpoint.Height + 1, holder.heights.Last})
		if err != nil {
			return false, err
		}
		last := *start
		for _, next := range successors {
			if !l.isPredecessor(&last.Checkpoint, &next.Checkpoint) {
				break
			}
			if last = next; l.isUnforgeable(&last) {
				return true, nil
			}
		}
		if !isVisited[last.Checkpoint] {
			if isProven, err := l.isProvenByChain(&last, segments, isVisited); isProven || err != nil {
				return isProven, err
			}
		}
	}
	return false, nil
}
