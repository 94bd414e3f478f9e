package ledger

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func (l *Ledger) hasUserKernel() bool {
	return slices.ContainsFunc(l.manifest.ListEpochs(), func(m *manifest.Manifest) bool {
		return slices.ContainsFunc(m.Kernels, func(kernel manifest.Kernel) bool { return kernel.IsUserKernel() })
	})
}

func isVoteEvidence(item record.Record) bool {
	evidence, ok := item.(*record.Evidence)
	return ok && len(evidence.Votes) > 0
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
	})
	return found, err
}

// excludeAccusedJobs lowers settledHeight below the assignment of each job about which the ledger, but not the
// archive, has later evidence. With a user's kernel, evidence about votes proves nothing without that assignment.
func (s *pruneScan) excludeAccusedJobs(ctx context.Context, settledHeight uint64) (uint64, error) {
	l, lastHeight := s.ledger, s.candidates.getLast()
	if !l.hasUserKernel() {
		return settledHeight, nil
	}
	heights, err := l.findEvidenceHeights(Range{lastHeight + 1, lastHeight + 2*lastRequestWindowHeights})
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
			if request, assignedHeight := findAssignment(l.directory.consortium, readCandidates, height, item.(*record.Evidence).Votes[0].Vote.RequestDigest); request != nil {
				settledHeight = min(settledHeight, assignedHeight-1)
			}
		}
	}
	return settledHeight, ctx.Err()
}
