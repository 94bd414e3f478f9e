package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
)

// listedChunk is a chunk that has yet to be read.
type listedChunk struct {
	holder   *segment
	location chunkLocation
}

// taskLister merges the chunks of segments that may overlap, as in an archive that several seats share. It
// lists every copy whose checksums match. Its methods return false once yield has.
type taskLister struct {
	reader  *Reader
	heights Range
	yield   func(*readTask) bool
	// pending is ascending by first height.
	pending []listedChunk
	// nextHeight follows the last height that a task holds.
	nextHeight uint64
	// overlaps holds the heights that several segments have.
	overlaps RangeSet
}

// listTasks reads the chunks within heights.
func (r *Reader) listTasks(heights Range) iter.Seq[*readTask] {
	return func(yield func(*readTask) bool) {
		lister := taskLister{reader: r, heights: heights, yield: yield, nextHeight: heights.First, overlaps: r.listOverlaps()}
		for index := range r.segments {
			listed := &r.segments[index]
			if listed.heights != (Range{}) && !(RangeSet{listed.heights}).overlaps(heights) {
				continue
			}
			if !lister.readChunksBelow(listed.heights.First) || !lister.addSegment(listed) {
				return
			}
		}
		lister.readChunksBelow(heights.Last + 1)
	}
}

// listOverlaps returns the heights that several segments have.
func (r *Reader) listOverlaps() RangeSet {
	var overlaps []Range
	var lastHeight uint64
	for _, listed := range r.segments {
		overlaps = append(overlaps, Range{max(listed.heights.First, 1), min(listed.heights.Last, lastHeight)})
		lastHeight = max(lastHeight, listed.heights.Last)
	}
	return RangeSet(nil).Add(overlaps...)
}

func (t *taskLister) yieldError(holder *segment, heights Range, err error) bool {
	if errors.Is(err, fs.ErrNotExist) {
		// The seat may have pruned or repaired the segment, so its absence is not corruption.
		err = fmt.Errorf("segment %s changed during the read; try again: %w", holder.name, err)
	} else if errors.Is(err, errCorrupt) {
		err = &CorruptionError{holder.name, heights, err}
	}
	return t.yield(&readTask{err: err})
}

func (t *taskLister) addSegment(listed *segment) bool {
	var corruption error
	if listed.corrupt {
		corruption = cmp.Or(listed.readErr, fmt.Errorf("%w in the header or between chunks", errCorrupt))
	} else if !t.reader.isLedger && listed.hasInvalidTail() {
		corruption = fmt.Errorf("%w after the last valid chunk", errCorrupt)
	}
	if corruption != nil && !t.yieldError(listed, Range{}, corruption) {
		return false
	}
	var locations []chunkLocation
	file, err := t.reader.directory.openSegment(listed.name)
	if err == nil {
		defer file.Close()
		locations, err = file.listChunks(*listed)
	}
	if err != nil {
		return t.yieldError(listed, listed.heights, err)
	}
	for _, location := range locations {
		if (RangeSet{location.heights}).overlaps(t.heights) {
			t.pending = append(t.pending, listedChunk{listed, location})
		}
	}
	slices.SortStableFunc(t.pending, func(a, b listedChunk) int { return cmp.Compare(a.location.heights.First, b.location.heights.First) })
	return true
}

// readChunksBelow reads the pending chunks that start below height.
func (t *taskLister) readChunksBelow(height uint64) bool {
	for ; len(t.pending) > 0 && t.pending[0].location.heights.First < height; t.pending = t.pending[1:] {
		if !t.readChunk(t.pending[0]) {
			return false
		}
	}
	return true
}

func (t *taskLister) readChunk(next listedChunk) bool {
	heights := Range{max(next.location.heights.First, t.heights.First), min(next.location.heights.Last, t.heights.Last)}
	var chunk storedChunk
	file, err := t.reader.directory.openSegment(next.holder.name)
	if err == nil {
		defer file.Close()
		chunk, err = file.readChunk(next.location, next.holder.marker)
	}
	if err != nil {
		return t.yieldError(next.holder, heights, err)
	}
	task := &readTask{
		segmentName: next.holder.name, chunk: chunk, heights: heights, firstDecodedHeight: max(heights.First, t.nextHeight),
		hasOtherCopy: t.overlaps.overlaps(heights), weight: min(int64(chunk.header.rawBytes), maxReadAheadBytes),
	}
	t.nextHeight = max(t.nextHeight, heights.Last+1)
	return t.yield(task)
}
