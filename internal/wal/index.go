package wal

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

func (w *WAL) indexEntries(stored *segment, entries []entry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, next := range entries {
		reference := next.reference
		inRound := stored.rounds[reference.Round]
		if inRound == nil {
			inRound = make([]entry, 0, record.OwnerCount)
		}
		stored.rounds[reference.Round] = append(inRound, next)
		stored.highestRound = max(stored.highestRound, reference.Round)
		if newest := w.newest[reference.Author]; newest == nil || reference.Round > newest.Round {
			w.newest[reference.Author] = &reference
		}
	}
}

// findEntry returns the newest copy of a block, or a nil segment.
func (w *WAL) findEntry(reference record.BlockReference) (*segment, entry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, stored := range slices.Backward(w.segments) {
		for _, candidate := range stored.rounds[reference.Round] {
			if candidate.reference == reference {
				return stored, candidate
			}
		}
	}
	return nil, entry{}
}

// ReadBlock returns the data of a synced block. The error wraps ErrNotFound or ErrCorrupt, or is
// the file system's.
func (w *WAL) ReadBlock(reference record.BlockReference) ([]byte, error) {
	stored, found := w.findEntry(reference)
	if stored == nil {
		return nil, ErrNotFound
	}
	return stored.readEntry(found)
}

// ListBlocks returns the synced blocks of round, each once.
func (w *WAL) ListBlocks(round uint64) []record.BlockReference {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var references []record.BlockReference
	for _, stored := range w.segments {
		for _, candidate := range stored.rounds[round] {
			if !slices.Contains(references, candidate.reference) {
				references = append(references, candidate.reference)
			}
		}
	}
	return references
}

// ListRounds returns the rounds that have synced blocks, ascending. It blocks Append for a time
// that is linear in their number, so it is meant for the replay at a start.
func (w *WAL) ListRounds() []uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var rounds []uint64
	for _, stored := range w.segments {
		rounds = slices.AppendSeq(rounds, maps.Keys(stored.rounds))
	}
	slices.Sort(rounds)
	return slices.Compact(rounds)
}

// Prune removes the oldest segments whose blocks are all below round, after copying each author's
// newest block out of them. It waits for a sync. Calls must not overlap.
func (w *WAL) Prune(round uint64) error {
	w.mutex.Lock()
	segments, newest, count := w.segments, w.newest, 0
	for count < len(segments)-1 && segments[count].highestRound < round {
		count++
	}
	w.mutex.Unlock()
	if count == 0 {
		return nil
	}
	for _, reference := range newest {
		if err := w.copyForward(reference, segments[count].number); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	w.firstSegment = segments[count].number
	w.mutex.Unlock()
	if err := w.Sync(); err != nil {
		return err
	}
	w.mutex.Lock()
	w.segments = slices.Clone(w.segments[count:])
	w.mutex.Unlock()
	for _, pruned := range segments[:count] {
		if err := errors.Join(pruned.closeFile(), w.allocator.recycleSegment(pruned)); err != nil {
			return fmt.Errorf("pruning the WAL in %s: %w", w.directory.path, err)
		}
	}
	return nil
}

// copyForward appends a block again if its only copies lie in segments below firstSegment.
func (w *WAL) copyForward(reference *record.BlockReference, firstSegment uint64) error {
	if reference == nil {
		return nil
	}
	stored, found := w.findEntry(*reference)
	if stored == nil || stored.number >= firstSegment {
		return nil
	}
	data, err := stored.readEntry(found)
	if err == nil {
		w.Append(*reference, data)
	}
	return err
}
