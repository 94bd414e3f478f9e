package ledger

import (
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// deferUnknownEpochs unpublishes the last segment until its last chunk has no entry of an unknown epoch. Such an
// entry cannot be verified, so its height may be false. It may also be genuine, so its file stays unchanged.
func (l *Ledger) deferUnknownEpochs() error {
	for {
		if err := l.verifyLastHeight(); err != nil || len(l.segments) == 0 {
			return err
		}
		last, hasUnknownEpoch := l.segments[len(l.segments)-1], false
		isHeightChecked := last.provenHeight == last.heights.Last
		err := l.directory.visitChunks(last, RangeSet{{last.heights.Last, last.heights.Last}}, func(chunk storedChunk) error {
			return chunk.visitEntries(func(entry *record.LedgerEntry) error {
				hasUnknownEpoch = hasUnknownEpoch || l.manifest.FindEpoch(entry.Checkpoint.Epoch) == nil
				isHeightChecked = isHeightChecked || entry.Checkpoint.Height == last.heights.Last
				return nil
			})
		})
		if err == nil && !isHeightChecked {
			continue // The read failed. If that repeats, verifyLastHeight salvages the segment.
		}
		if err != nil || !hasUnknownEpoch {
			l.knownEpochHeight.Store(last.heights.Last)
			return err
		}
		l.logger.Warn("a ledger segment has entries of an unknown epoch, and is unused until the seat reaches its last height", "segment", last.name, "heights", last.heights)
		l.segments, l.stored, l.deferred = l.segments[:len(l.segments)-1], l.stored.Subtract(last.heights), slices.Insert(l.deferred, 0, last)
	}
}

// publishDeferredSegments stores the absent heights of each deferred segment that the seat has reached, and
// whose epochs it therefore knows. The caller is the rebuilder, and holds writeMutex.
func (l *Ledger) publishDeferredSegments() error {
	for {
		next, found := l.takeReachedSegment()
		if !found {
			return nil
		}
		l.index.addUnindexed(next.heights)
		if !l.getStored().overlaps(next.heights) {
			l.publishSegment(next)
			continue
		}
		// The salvage deletes next, so the entries that it overlaps must be durable.
		if err := l.applyToWriters((*segmentWriter).sealEntries); err != nil {
			return err
		}
		if err := l.salvageSegment(next, acceptChunk); err != nil {
			return err
		}
	}
}

func (l *Ledger) takeReachedSegment() (next segment, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if found = len(l.deferred) > 0 && l.deferred[0].heights.Last <= l.knownEpochHeight.Load(); found {
		next, l.deferred = l.deferred[0], l.deferred[1:]
	}
	return next, found
}
