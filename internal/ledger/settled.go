package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/record"
)

// MaxJobAgeMs is the log time within which every job ends (promise P6).
const MaxJobAgeMs = 30_000

// pruneScan follows the jobs that are open around the last height that Prune may remove.
type pruneScan struct {
	ledger *Ledger
	copies *Reader
	// candidates holds the heights that have a verified copy, and is not empty.
	candidates RangeSet
	// verified holds the heights that isArchived has found.
	verified RangeSet
	// openJobs holds the height of each open job's assignment.
	openJobs map[record.JobID]uint64
	// last is the checkpoint of the last entry that was applied.
	last record.Checkpoint
}

// findLastSettledHeight returns the highest height, up to the last of candidates, at and below which no snapshot
// is unsaved, and the archive gives the certificate of each assigned job.
func (l *Ledger) findLastSettledHeight(ctx context.Context, copies *Reader, candidates RangeSet) (uint64, error) {
	scan := pruneScan{ledger: l, copies: copies, candidates: candidates, openJobs: map[record.JobID]uint64{}}
	settledHeight, err := scan.applyLastCandidates(ctx)
	if err == nil {
		err = scan.applyArchivedOutcomes(ctx)
	}
	if err != nil {
		return 0, err
	}
	if err := l.persistEpochFile(copies.directory, scan.last.Epoch); err != nil {
		return 0, fmt.Errorf("archive %s has no valid %s; archive first: %w", copies.directory.path, epochs.FileName, err)
	}
	// Only a job that spans the pruned heights can then still get a certificate from the ledger.
	precedesPruned := RangeSet(l.ListPruned()).contains(candidates.getLast() + 1)
	for id, height := range scan.openJobs {
		isKept := height <= settledHeight
		if isKept && precedesPruned {
			if isKept, err = scan.hasUnarchivedCertificate(ctx, id); err != nil {
				return 0, err
			}
		}
		if isKept {
			settledHeight = height - 1
		}
	}
	return scan.excludeAccusedJobs(ctx, settledHeight)
}

// hasUnarchivedCertificate reports whether the ledger gives the certificate of job id, and the archive does not.
func (s *pruneScan) hasUnarchivedCertificate(ctx context.Context, id record.JobID) (bool, error) {
	job, err := s.ledger.FindJob(id)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	} else if err != nil || job.Certificate == nil {
		return false, err
	}
	outcomeHeight := job.Certificate.Outcome.Checkpoint.Checkpoint.Height
	heights := RangeSet{{outcomeHeight, outcomeHeight}}
	for _, vote := range job.Certificate.Outcome.Record.Votes {
		heights = heights.Add(Range{vote.Height, vote.Height})
	}
	isArchived, err := s.isArchived(ctx, heights)
	return !isArchived, err
}

// isArchived reports whether the archive has a valid copy of all heights, which it makes durable.
func (s *pruneScan) isArchived(ctx context.Context, heights RangeSet) (bool, error) {
	heights = heights.Subtract(s.verified...)
	found, err := s.ledger.findArchivedHeights(ctx, s.copies, heights)
	s.verified = s.verified.Add(found...)
	return len(heights.Subtract(found...)) == 0, err
}

// findHeightsAfterGap returns the first of heights, up to the last that may hold a record of a job which was
// assigned below them. The range is empty if the preceding height is pruned, or there is none.
func (l *Ledger) findHeightsAfterGap(ctx context.Context, copies *Reader, heights Range) (Range, error) {
	found := Range{heights.First, heights.First - 1}
	if heights.First == 1 || RangeSet(l.ListPruned()).contains(heights.First-1) {
		return found, nil
	}
	var deadlineMs uint64
	for entry, err := range (&pruneScan{ledger: l, copies: copies}).readCopies(ctx, heights) {
		if err != nil {
			return Range{}, err
		}
		if deadlineMs = cmp.Or(deadlineMs, entry.Checkpoint.ClockMs+MaxJobAgeMs); entry.Checkpoint.ClockMs > deadlineMs {
			break
		}
		if slices.ContainsFunc(entry.Records, continuesJob) {
			found.Last = entry.Checkpoint.Height
		}
	}
	return found, nil
}

func continuesJob(item record.Record) bool {
	return item.Tag() == record.TagCountedVote || item.Tag() == record.TagVoteBatch || item.Tag() == record.TagExtension || item.Tag() == record.TagOutcome
}

// applyLastCandidates finds the jobs that are open at the last candidate. It returns that height, or the one
// below the first unsaved snapshot.
func (s *pruneScan) applyLastCandidates(ctx context.Context) (settledHeight uint64, _ error) {
	window, lastClockMs, err := s.findWindow(ctx)
	if err != nil {
		return 0, err
	}
	settledHeight = window.Last
	unreadCount := s.candidates.Intersect(window).CountHeights()
	for entry, err := range s.readEntries(ctx, window) {
		if err != nil {
			return 0, err
		}
		if s.candidates.contains(entry.Checkpoint.Height) {
			unreadCount--
		}
		if s.last = entry.Checkpoint; s.last.ClockMs+MaxJobAgeMs < lastClockMs {
			continue
		}
		if s.ledger.isUnsavedSnapshot(&s.last) {
			settledHeight = min(settledHeight, s.last.Height-1)
		}
		for _, item := range entry.Records {
			if assignment, ok := item.(*record.Assignment); ok {
				s.openJobs[assignment.Request.JobID] = s.last.Height
			}
		}
		s.endJobs(entry)
	}
	if unreadCount > 0 {
		return 0, fmt.Errorf("%d of heights %s could not be read from archive %s; try again", unreadCount, window, s.copies.directory.path)
	}
	return settledHeight, nil
}

func (l *Ledger) isUnsavedSnapshot(checkpoint *record.Checkpoint) bool {
	return checkpoint.StateDigest != (record.Digest{}) && l.options.GetSnapshotHeight != nil && checkpoint.Height > l.options.GetSnapshotHeight()
}

func (s *pruneScan) endJobs(entry *record.LedgerEntry) {
	for _, item := range entry.Records {
		if outcome, ok := item.(*record.Outcome); ok {
			delete(s.openJobs, outcome.JobID)
		}
	}
}

// findWindow returns heights that end with the last candidate and span MaxJobAgeMs, and that candidate's clock.
func (s *pruneScan) findWindow(ctx context.Context) (window Range, lastClockMs uint64, _ error) {
	window.Last = s.candidates.getLast()
	for count := uint64(1); window.First != 1; count *= 2 {
		window.First = window.Last - min(count, window.Last) + 1
		for entry, err := range s.readEntries(ctx, window) {
			if err != nil || entry.Checkpoint.ClockMs+MaxJobAgeMs < lastClockMs {
				return window, lastClockMs, err
			}
			lastClockMs = max(lastClockMs, entry.Checkpoint.ClockMs)
			break
		}
	}
	return window, lastClockMs, nil
}

// applyArchivedOutcomes ends the open jobs with the archive's consecutive entries above the candidates, and makes those durable.
func (s *pruneScan) applyArchivedOutcomes(ctx context.Context) error {
	firstHeight, deadlineMs := s.last.Height+1, s.last.ClockMs+MaxJobAgeMs
	for entry, err := range s.readCopies(ctx, Range{firstHeight, AllHeights.Last}) {
		if err != nil {
			return err
		}
		if len(s.openJobs) == 0 || entry.Checkpoint.Height != s.last.Height+1 || s.last.ClockMs > deadlineMs {
			break
		}
		s.last = entry.Checkpoint
		s.endJobs(entry)
	}
	_, err := s.ledger.findArchivedHeights(ctx, s.copies, RangeSet(nil).Add(Range{firstHeight, s.last.Height}))
	return err
}

// readEntries yields the entries at heights: from the ledger where it keeps them, and otherwise from the archive.
func (s *pruneScan) readEntries(ctx context.Context, heights Range) iter.Seq2[*record.LedgerEntry, error] {
	stored := s.ledger.getStored().Intersect(heights).Subtract(s.candidates...)
	parts := slices.Concat(stored, RangeSet{heights}.Subtract(stored...))
	slices.SortFunc(parts, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	return func(yield func(*record.LedgerEntry, error) bool) {
		for _, part := range parts {
			entries := s.ledger.ReadRange(part)
			if !stored.contains(part.First) {
				entries = s.readCopies(ctx, part)
			}
			for entry, err := range entries {
				if !yield(entry, err) {
					return
				}
			}
		}
	}
}

// readCopies yields the archive's entries at heights. Corruption counts as absence, since another seat may have a valid copy.
func (s *pruneScan) readCopies(ctx context.Context, heights Range) iter.Seq2[*record.LedgerEntry, error] {
	return func(yield func(*record.LedgerEntry, error) bool) {
		for entry, err := range s.copies.readEntries(ctx, heights, s.ledger.verifyStoredEntry, false) {
			if _, isCorrupt := errors.AsType[*CorruptionError](err); isCorrupt {
				continue
			} else if err != nil {
				err = fmt.Errorf("archive %s: %w", s.copies.directory.path, err)
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}
