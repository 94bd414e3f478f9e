package ledger

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

// evidenceWindowHeights exceeds the distance over which FindRequest finds the job of evidence.
const evidenceWindowHeights = 2 * lastRequestWindowHeights

// AccusableJobs holds the ended jobs about which the log may record evidence above Height.
type AccusableJobs struct {
	// Height may exceed the ledger's last height.
	Height         uint64
	RequestDigests []record.Digest
	// IDs is in order of assignment.
	IDs []record.JobID
}

func isVoteEvidence(item record.Record) bool {
	evidence, ok := item.(*record.Evidence)
	return ok && evidence.GetRequestDigest() != nil
}

// findEvidenceHeights returns those of heights that may hold evidence.
func (l *Ledger) findEvidenceHeights(heights Range) (found []uint64, err error) {
	err = l.runSearch(search{
		term:         evidenceTerm,
		matchRecord:  isVoteEvidence,
		matchPosting: func(posting uint64) bool { return heights.Contains(posting >> slotBits) },
		limit:        math.MaxInt,
		evaluate: func(matching []uint64) (Range, error) {
			found = matching
			return heights, nil
		},
		takeUnindexed: func(unindexed RangeSet) {
			for _, part := range unindexed {
				for height := part.First; height <= part.Last; height++ {
					found = append(found, height)
				}
			}
		},
	})
	return found, err
}

// excludeAccusedJobs lowers settledHeight below the assignment of each job about which the ledger, but not the
// archive, has or may get later evidence. Evidence about votes proves nothing without that assignment.
func (s *pruneScan) excludeAccusedJobs(ctx context.Context, settledHeight uint64) (uint64, error) {
	l, lastHeight := s.ledger, s.candidates.getLast()
	// This comes first, so that evidence which is logged in between is found below.
	accusableHeight, err := s.findFirstAccusableHeight(ctx)
	if err != nil {
		return 0, err
	} else if accusableHeight <= settledHeight {
		l.logger.Info("keeping ledger heights, since the log may still record evidence about their jobs", "first_height", accusableHeight)
		settledHeight = accusableHeight - 1
	}
	heights, err := l.findEvidenceHeights(Range{lastHeight + 1, lastHeight + evidenceWindowHeights})
	if err != nil {
		return 0, err
	}
	readCandidates := func(window Range) iter.Seq2[*record.LedgerEntry, error] {
		return s.readCopies(ctx, Range{window.First, min(window.Last, lastHeight)})
	}
	for _, height := range heights {
		entry, err := l.ReadEntry(height)
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return 0, err
		}
		if isArchived, err := s.isArchived(ctx, RangeSet{{height, height}}); err != nil {
			return 0, err
		} else if isArchived {
			continue
		}
		for _, item := range entry.Records {
			if !isVoteEvidence(item) {
				continue
			}
			if request, assignedHeight := findAssignment(l.directory.consortium, readCandidates, height, *item.(*record.Evidence).GetRequestDigest()); request != nil {
				settledHeight = min(settledHeight, assignedHeight-1)
			}
		}
	}
	return settledHeight, ctx.Err()
}

// findFirstAccusableHeight returns the lowest height that assigns a job about which evidence may be logged within
// evidenceWindowHeights, or a height above the candidates.
func (s *pruneScan) findFirstAccusableHeight(ctx context.Context) (uint64, error) {
	l, lastHeight := s.ledger, s.candidates.getLast()
	if l.options.GetAccusableJobs == nil {
		return lastHeight + 1, nil
	}
	jobs := l.options.GetAccusableJobs()
	window := Range{l.GetLastHeight() + 1 - min(l.GetLastHeight(), evidenceWindowHeights), lastHeight}
	// If the ledger and jobs.Height disagree, evidence about any job can be in neither.
	if window.First > window.Last || jobs.Height < lastHeight || !l.waitForHeight(jobs.Height) {
		return window.First, nil
	}
	for _, id := range jobs.IDs {
		records, err := l.findJobRecords(id)
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return 0, err
		}
		window.Last = min(window.Last, records.assignment.entry.Checkpoint.Height-1)
		break
	}
	if len(jobs.RequestDigests) == 0 || window.First > window.Last {
		return window.Last + 1, nil
	}
	for entry, err := range s.readEntries(ctx, window) {
		if err != nil {
			return 0, err
		}
		if slices.ContainsFunc(entry.Records, func(item record.Record) bool {
			assignment, ok := item.(*record.Assignment)
			return ok && slices.Contains(jobs.RequestDigests, l.directory.consortium.Hash(&assignment.Request))
		}) {
			return entry.Checkpoint.Height, nil
		}
	}
	return window.Last + 1, nil
}

// waitForHeight reports whether the ledger reaches height within lookupTimeout.
func (l *Ledger) waitForHeight(height uint64) bool {
	for deadline := time.Now().Add(l.limits.lookupTimeout); l.GetLastHeight() < height; time.Sleep(writePollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
