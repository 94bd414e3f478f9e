package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/certificate"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

// maxWallTimeJitter is how far outside a period an entry among its heights may be dated. The wall time is a
// median of the seats' clocks, so it can decrease by their differences without any step.
const maxWallTimeJitter = time.Minute

// periodScan locates a period among entries whose wall times need not increase.
type periodScan struct {
	// A zero start or end is no limit.
	start, end time.Time
	// lastInside is the last height of the period, or 0.
	lastInside uint64
	// before is the last checkpoint before start that precedes the period's entries, and after is the first one at
	// or after end that follows them. Either may be nil.
	before, after *record.SignedCheckpoint
	// distant holds the heights that are dated more than maxWallTimeJitter outside the period.
	distant ledger.RangeSet
}

func (s *periodScan) addCheckpoint(signed record.SignedCheckpoint) {
	height, wallTime := signed.Checkpoint.Height, time.UnixMilli(int64(signed.Checkpoint.WallTimeMs))
	var distance time.Duration
	switch {
	case !s.start.IsZero() && wallTime.Before(s.start):
		if distance = s.start.Sub(wallTime); s.lastInside == 0 {
			s.before = &signed
		}
	case !s.end.IsZero() && !wallTime.Before(s.end):
		if distance = wallTime.Sub(s.end); s.after == nil {
			s.after = &signed
		}
	default:
		s.lastInside, s.after = height, nil
	}
	if distance > maxWallTimeJitter {
		s.distant = appendHeight(s.distant, height)
	}
}

// verifyBounds checks the signatures of before and after, which an audit of the period does not read.
func (s *periodScan) verifyBounds(verifier *certificate.Verifier) error {
	for _, bound := range []*record.SignedCheckpoint{s.before, s.after} {
		if bound == nil {
			continue
		}
		if err := verifier.VerifyCheckpoint(bound); err != nil {
			return fmt.Errorf("the entry at height %d would bound the period, but is invalid: %w", bound.Checkpoint.Height, err)
		}
	}
	return nil
}

// FindHeights returns the range of the source's heights whose wall time is at or after start, and before end. A zero
// time is no limit. It reads every entry, and fails if a step of the seats' clocks interrupts the period. The result
// includes a gap at either end, so that an audit reports it. If end has passed and no entry is that late,
// it includes the first absent height, which may belong to the period.
func FindHeights(ctx context.Context, source Source, start, end time.Time) (ledger.Range, error) {
	heights, scan := source.getHeights(), periodScan{start: start, end: end}
	reader, err := source.openReader()
	if err != nil {
		return heights, err
	}
	for entry, err := range source.readEntries(ctx, reader, nil) {
		if _, isCorrupt := errors.AsType[*ledger.CorruptionError](err); isCorrupt {
			continue // The audit reports it, if the period may include it.
		} else if err != nil {
			return heights, err
		}
		scan.addCheckpoint(entry.SignedCheckpoint)
	}
	if scan.lastInside == 0 {
		return heights, fmt.Errorf("%s holds no ledger entry of that period", source.Directory)
	}
	if scan.before != nil {
		heights.First = scan.before.Checkpoint.Height + 1
	}
	if scan.after != nil {
		heights.Last = scan.after.Checkpoint.Height - 1
	} else if source.Heights.Last == 0 {
		heights.Last = reader.GetLastHeight()
		if !end.IsZero() && end.Before(time.Now()) {
			heights.Last = max(heights.Last, scan.lastInside+1)
		}
	}
	if distant := scan.distant.Intersect(heights); len(distant) > 0 {
		return heights, fmt.Errorf("the period spans heights %s, but %v are dated outside it: the seats' clocks stepped, or the entries were altered; select a range with --first-height and --last-height instead", heights, distant)
	}
	return heights, scan.verifyBounds(certificate.NewVerifier(source.Manifest))
}
