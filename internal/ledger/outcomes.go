package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// coresPerScanSlot leaves about two thirds of the cores to the jobs, however many scans run.
	coresPerScanSlot = 3
	// maxQueuedSteps bounds how many steps of one owner wait for a slot before a step of another.
	maxQueuedSteps = 3
	// maxStepBytes bounds the recent entries of one step. Stored entries are read one chunk at a time.
	maxStepBytes = 1 << 20
)

// scanBuffer holds a chunk, unless that ends with a very large entry. Allocating each chunk of a scan would keep the
// collector running, which delays the jobs.
type scanBuffer [1 << 20]byte

var scanBuffers = sync.Pool{New: func() any { return new(scanBuffer) }}

// releaseEntries follows the last use of entries from readEntries, which are released in order. Their checkpoints and
// decoded records stay valid.
func releaseEntries(entries ...*heldEntry) {
	for _, held := range entries {
		if held.buffer != nil {
			scanBuffers.Put(held.buffer)
		}
	}
}

// Position locates a record in the log.
type Position struct {
	Height uint64
	Index  uint32
}

// entryUse is what a reader takes from entries.
type entryUse int

const (
	// useRecords reads only what the checkpoints' digests cover, so neither signatures nor votes.
	useRecords entryUse = iota
	useFewProofs
	// useManyProofs hashes for the outcomes' proofs while it decodes, ahead of the scan.
	useManyProofs
)

// OutcomeReader starts the scans of one ledger, and bounds the cores that they use together. It is safe for
// concurrent use.
type OutcomeReader struct {
	ledger     *Ledger
	slotCount  int
	slots      *semaphore.Weighted
	ownerSteps [record.OwnerCount]*semaphore.Weighted

	// resumeTurn guards resumeHeight and resumePositions, which cache findResumePositions.
	resumeTurn      *semaphore.Weighted
	resumeHeight    uint64
	resumePositions [record.OwnerCount]Position
}

// NewOutcomeReader returns an OutcomeReader of l.
func NewOutcomeReader(l *Ledger) *OutcomeReader {
	slotCount := (runtime.GOMAXPROCS(0) + coresPerScanSlot - 1) / coresPerScanSlot
	r := &OutcomeReader{ledger: l, slotCount: slotCount, slots: semaphore.NewWeighted(int64(slotCount)), resumeTurn: semaphore.NewWeighted(1)}
	for owner := range r.ownerSteps {
		r.ownerSteps[owner] = semaphore.NewWeighted(int64(slotCount + maxQueuedSteps))
	}
	return r
}

// runStep calls step with a slot, in the turn of owner.
func (r *OutcomeReader) runStep(ctx context.Context, owner record.Owner, step func() error) error {
	for _, limit := range []*semaphore.Weighted{r.ownerSteps[owner], r.slots} {
		if err := limit.Acquire(ctx, 1); err != nil {
			return err
		}
		defer limit.Release(1)
	}
	return step()
}

// readEntries returns consecutive entries of heights that include anchorHeight, which is one of its ends. Its errors
// are those of ReadEntry, and ErrIndexing. It leaves the ledger's caches unchanged. The entries may be sparse, with
// only the jobs of owner, unless that is nil.
func (r *OutcomeReader) readEntries(heights Range, anchorHeight uint64, use entryUse, owner *record.Owner) ([]*heldEntry, error) {
	l := r.ledger
	if l.hasUncheckedHeight([]uint64{anchorHeight}) {
		sendSignal(l.chainCheckDue)
		return nil, ErrIndexing
	}
	held, _, err := l.locateEntry(anchorHeight)
	if err != nil {
		return nil, err
	} else if held == nil {
		return r.readStoredEntries(heights, anchorHeight, use, owner)
	}
	var entries []*heldEntry
	for byteCount := 0; held != nil && byteCount < maxStepBytes && heights.Contains(held.entry.Checkpoint.Height); {
		entries, byteCount = append(entries, held), byteCount+held.bytes
		held, _, _ = l.locateEntry(held.entry.Checkpoint.Height + 1) // The next call reports the error.
	}
	return entries, nil
}

func (r *OutcomeReader) readStoredEntries(heights Range, anchorHeight uint64, use entryUse, owner *record.Owner) ([]*heldEntry, error) {
	body, raw := scanBuffers.Get().(*scanBuffer), scanBuffers.Get().(*scanBuffer)
	held, chunk, err := r.ledger.loadHeight(anchorHeight, chunkBuffers{body[:], raw[:]})
	if scanBuffers.Put(body); chunk == nil {
		return []*heldEntry{held}, err
	}
	entries, err := r.decodeEntries(chunk, Range{max(heights.First, chunk.heights.First), min(heights.Last, chunk.heights.Last)}, use, owner)
	if err != nil {
		return nil, err
	}
	for index := 0; use == useManyProofs && index < len(entries); index++ {
		entries[index].prepareProofs(r.ledger.directory.consortium)
	}
	last := entries[len(entries)-1]
	last.buffer, last.bytes = raw, last.bytes+max(len(raw), chunk.bytes)
	return entries, nil
}

// decodeEntries returns heights of chunk, verified as far as use requires.
func (r *OutcomeReader) decodeEntries(chunk *rawChunk, heights Range, use entryUse, owner *record.Owner) ([]*heldEntry, error) {
	l, outlines := r.ledger, r.ledger.index.findOutlines(heights)
	entries := make([]*heldEntry, len(outlines))
	for index := range entries {
		height := heights.First + uint64(index)
		entry, err := decodeSparseEntry(chunk.getEncodedEntry(height), height, outlines[index], owner)
		if err != nil {
			_, err = l.checkStoredEntry(chunk.source, height, nil, err)
			return nil, err
		}
		entries[index] = &heldEntry{entry: entry, bytes: estimateMemoryBytes(entry)}
	}
	// One checkpoint's signatures and the chain of digests prove all records.
	if chunk.source.isTrusted || use == useRecords && l.isSignedChain(entries) {
		return entries, nil
	}
	for _, held := range entries {
		if _, err := l.checkStoredEntry(chunk.source, held.entry.Checkpoint.Height, held.entry, nil); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// prepareProofs does the hashing and sorting that the certificates of the entry's outcomes and votes need.
func (h *heldEntry) prepareProofs(id record.ConsortiumID) {
	h.entry.ComputeRoot(id)
	h.votesOnce.Do(h.sortVotes)
	for index, item := range h.entry.Records {
		switch item := item.(type) {
		case *record.Outcome:
			h.entry.HashSubtree(id, index)
		case *record.VoteBatch:
			item.ComputeRoot(id)
		}
	}
}

// isSignedChain reports whether the last checkpoint of entries is final, and each one covers its records and is the predecessor of the next.
func (l *Ledger) isSignedChain(entries []*heldEntry) bool {
	for index, held := range entries {
		checkpoint := &held.entry.Checkpoint
		if int(checkpoint.RecordCount) != len(held.entry.Records) || checkpoint.RecordsRoot != held.entry.ComputeRoot(l.directory.consortium) ||
			index > 0 && !l.isPredecessor(&entries[index-1].entry.Checkpoint, checkpoint) {
			return false
		}
	}
	return l.verifier.VerifyCheckpoint(&entries[len(entries)-1].entry.SignedCheckpoint) == nil
}

// FindResumePosition returns the first position at or after from whose outcomes of owner have their assignments too,
// as far as the pruned heights at or below from decide that.
func (r *OutcomeReader) FindResumePosition(ctx context.Context, owner record.Owner, from Position) (Position, error) {
	var firstHeight uint64
	for _, pruned := range r.ledger.ListPruned() {
		if pruned.First <= from.Height {
			firstHeight = pruned.Last + 1
		}
	}
	if firstHeight == 0 {
		return from, nil
	}
	if err := r.resumeTurn.Acquire(ctx, 1); err != nil {
		return from, err
	}
	defer r.resumeTurn.Release(1)
	if r.resumeHeight != firstHeight {
		positions, err := r.findResumePositions(ctx, owner, firstHeight)
		if err != nil {
			return from, fmt.Errorf("reading the entries after the pruned height %d: %w", firstHeight-1, err)
		}
		r.resumeHeight, r.resumePositions = firstHeight, positions
	}
	if resume := r.resumePositions[owner]; from.isBefore(resume) {
		return resume, nil
	}
	return from, nil
}

func (p Position) isBefore(other Position) bool {
	return p.Height < other.Height || p.Height == other.Height && p.Index < other.Index
}

// findResumePositions returns, for each owner, the position after its last outcome whose assignment is below
// firstHeight. Later entries cannot change that, since Prune keeps the assignment of each open job.
func (r *OutcomeReader) findResumePositions(ctx context.Context, payer record.Owner, firstHeight uint64) (positions [record.OwnerCount]Position, err error) {
	for owner := range positions {
		positions[owner].Height = firstHeight
	}
	openJobs := map[record.JobID]bool{}
	var deadlineMs, clockMs uint64
	for height := firstHeight; err == nil && clockMs <= deadlineMs && height <= r.ledger.GetLastHeight(); {
		var entries []*heldEntry
		err = r.runStep(ctx, payer, func() (err error) {
			entries, err = r.readEntries(Range{height, AllHeights.Last}, height, useRecords, nil)
			return err
		})
		for index := 0; err == nil && index < len(entries); index, height = index+1, height+1 {
			clockMs = entries[index].entry.Checkpoint.ClockMs
			deadlineMs = cmp.Or(deadlineMs, clockMs+MaxJobAgeMs)
			for recordIndex, item := range entries[index].entry.Records {
				switch item := item.(type) {
				case *record.Assignment:
					openJobs[item.Request.JobID] = true
				case *record.Outcome:
					if !openJobs[item.JobID] {
						positions[item.JobID.Device.Owner] = Position{height, uint32(recordIndex) + 1}
					}
					delete(openJobs, item.JobID)
				}
			}
		}
	}
	if errors.Is(err, ErrPruned) {
		err = nil // A restored segment ends here.
	}
	return positions, err
}
