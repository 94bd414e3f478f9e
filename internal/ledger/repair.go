package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/durable"
)

// recoverSegments brings the directory to a state in which all segments are sealed and disjoint.
func (l *Ledger) recoverSegments() error {
	isRewritten, err := l.rewriteIntactSegments()
	if err != nil {
		return err
	}
	segments, err := l.directory.loadSegments()
	if err != nil {
		return err
	}
	if err := l.loadProvenFile(segments); err != nil {
		return err
	}
	if segments, err = l.quarantineConflicts(segments); err != nil {
		return err
	}
	// A rewritten segment precedes the partial copies of it, so those are the ones that get deleted.
	var rewritten, others, suspects []segment
	for _, loaded := range segments {
		if isRewritten[loaded.name] {
			rewritten = append(rewritten, loaded)
		} else {
			others = append(others, loaded)
		}
	}
	for _, loaded := range slices.Concat(rewritten, others) {
		switch {
		case loaded.corrupt || l.stored.overlaps(loaded.heights):
			suspects = append(suspects, loaded)
		case loaded.sealed:
			l.publishSegment(loaded)
		case len(loaded.chunks) == 0:
			err = l.directory.fs.Remove(l.directory.joinPath(loaded.name))
		default:
			err = l.sealTornSegment(loaded)
		}
		if err != nil {
			return err
		}
	}
	if err := l.salvageSuspects(suspects); err != nil {
		return err
	}
	if err := l.verifyLastHeight(); err != nil {
		return err
	}
	if err := l.restoreQuarantinedEntries(); err != nil {
		return err
	}
	if err := l.deferUnknownEpochs(); err != nil {
		return err
	}
	// After a process crash, a file can be visible although its name is not yet durable.
	return l.directory.syncNames()
}

// verifyLastHeight salvages the last segment until its last chunk is valid, since a false last height
// would open a gap that no peer can fill. The last height of a proven segment is true even if that chunk is unreadable.
func (l *Ledger) verifyLastHeight() error {
	for len(l.segments) > 0 {
		last := l.segments[len(l.segments)-1]
		isValid := last.provenHeight == last.heights.Last
		err := l.directory.visitChunks(last, RangeSet{{last.heights.Last, last.heights.Last}}, func(chunk storedChunk) error {
			isValid = l.verifyStoredChunk(chunk) == nil
			return nil
		})
		if err != nil {
			return err
		} else if isValid {
			break
		}
		last.corrupt = true
		if err := l.salvageSegment(last, l.verifyStoredChunk); err != nil {
			return err
		}
	}
	l.lastHeight = max(l.stored.getLast(), l.pruned.getLast())
	return nil
}

// sealTornSegment seals a segment that was being written at a crash. A vfs.File cannot be truncated,
// so the bytes after the last valid chunk are overwritten with zeros and the footer.
func (l *Ledger) sealTornSegment(torn segment) error {
	file, err := l.directory.fs.OpenReadWrite(l.directory.joinPath(torn.name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	footer := encodeFooter(torn.marker, torn.chunks)
	offset := torn.chunks[len(torn.chunks)-1].getEnd()
	footerOffset := max(offset, torn.bytes-int64(len(footer)))
	// After a process crash the chunks may be unsynced, and the footer must not outlast them.
	err = file.Sync()
	for ; offset < footerOffset && err == nil; offset += scanWindowBytes {
		_, err = file.WriteAt(make([]byte, min(scanWindowBytes, footerOffset-offset)), offset)
	}
	if err == nil {
		_, err = file.WriteAt(footer, footerOffset)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if torn.fingerprint, err = l.directory.readFingerprint(torn.name); err != nil {
		return err
	}
	torn.bytes, torn.sealed, torn.chunks = footerOffset+int64(len(footer)), true, nil
	l.publishSegment(torn)
	return nil
}

// salvageSuspects first verifies the published segments that suspects overlap, since a suspect may hold the
// only valid copy of their heights.
func (l *Ledger) salvageSuspects(suspects []segment) error {
	var heights RangeSet
	for _, suspect := range suspects {
		heights = heights.Add(suspect.heights)
	}
	for _, published := range slices.Clone(l.segments) {
		if heights.overlaps(published.heights) {
			if err := l.salvageIfCorrupt(published, l.verifyStoredChunk); err != nil {
				return err
			}
		}
	}
	for _, published := range l.segments {
		// An operator may have copied it without a sync.
		if heights.overlaps(published.heights) {
			if err := durable.SyncPath(l.directory.fs, l.directory.joinPath(published.name)); err != nil {
				return err
			}
		}
	}
	for _, suspect := range suspects {
		if err := l.salvageSegment(suspect, l.verifyStoredChunk); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) salvageIfCorrupt(published segment, check chunkCheck) error {
	if err := l.directory.verifySegment(published, check); !errors.Is(err, errCorrupt) {
		return err
	}
	published.corrupt = true
	return l.salvageSegment(published, check)
}

// salvageSegment replaces suspect with sealed copies of its valid entries that no other segment
// holds. The heights of its other chunks become a gap. A crash in between leaves overlapping
// segments, which the next recovery passes here again. The caller holds writeMutex.
func (l *Ledger) salvageSegment(suspect segment, check chunkCheck) error {
	isSuspect := func(other segment) bool { return other.name == suspect.name }
	var released RangeSet
	l.mutex.RLock()
	if slices.ContainsFunc(l.segments, isSuspect) {
		released = RangeSet{suspect.heights}
	}
	others := l.stored.Subtract(released...)
	l.mutex.RUnlock()

	copies, err := l.copyValidEntries(suspect, others, check)
	lost := RangeSet{suspect.heights}.Subtract(others...)
	for _, copied := range copies {
		lost = lost.Subtract(copied.heights)
	}
	if err == nil {
		if suspect.corrupt || len(lost) > 0 {
			err = l.directory.quarantineSegment(suspect.name)
		} else {
			err = l.directory.fs.Remove(l.directory.joinPath(suspect.name))
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			err = l.directory.syncNames()
		}
	}
	if err != nil {
		return fmt.Errorf("salvaging segment %s: %w", suspect.name, err)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = slices.DeleteFunc(l.segments, isSuspect)
	l.stored = l.stored.Subtract(released...)
	for _, copied := range copies {
		l.publishSegmentLocked(copied)
	}
	l.counters.salvagedSegments.Add(1)
	l.logger.Warn("replaced a corrupt or overlapping ledger segment with its valid chunks", "segment", suspect.name, "gaps", l.listGapsLocked())
	return nil
}

// copyValidEntries returns sealed, unpublished segments with the entries of suspect outside skipped whose
// chunks are readable and pass check.
func (l *Ledger) copyValidEntries(suspect segment, skipped RangeSet, check chunkCheck) (copies []segment, err error) {
	writer := segmentWriter{directory: l.directory, limits: l.limits, publish: func(copied segment) {
		if copied.sealed {
			copies = append(copies, copied)
		}
	}}
	heights := RangeSet{AllHeights}.Subtract(skipped...)
	err = l.directory.visitChunks(suspect, heights, func(chunk storedChunk) error {
		if err := check(chunk); err != nil {
			return err
		}
		return writer.writeChunkParts(chunk, heights.Intersect(chunk.header.getHeights()))
	})
	if err != nil {
		return nil, errors.Join(err, writer.closeFile())
	}
	err = writer.sealFile()
	return copies, err
}

// repairSegment handles the corruption cause that a read found in suspect, unless the segment is already gone.
func (l *Ledger) repairSegment(suspect segment, cause error) error {
	// Verifying a whole segment blocks the writer for seconds, and reads verify the copies anyway.
	check := acceptChunk
	if errors.Is(cause, errAltered) {
		check = l.verifyStoredChunk
	}
	return l.runWrite(func() error {
		for _, writer := range l.listWriters() {
			if writer.current.name == suspect.name {
				if err := writer.sealEntries(); err != nil {
					return err
				}
			}
		}
		l.mutex.RLock()
		current, found := l.findSegmentLocked(suspect.heights.First)
		l.mutex.RUnlock()
		if !found || current.name != suspect.name {
			return nil
		}
		return l.salvageIfCorrupt(current, check)
	})
}
