package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldmark-port/tallyport/internal/ledger"
)

// FindHeights returns the source's heights whose wall time is at or after start, and before end. A zero
// time is no limit. It bisects, so it takes the seats' median wall clock to be increasing. The result
// includes a gap at either end, so that an audit reports it. If end has passed and no entry is that late,
// it includes the first absent height, which may belong to the period.
func FindHeights(ctx context.Context, source Source, start, end time.Time) (ledger.Range, error) {
	heights := source.getHeights()
	reader, err := source.openReader()
	if err != nil {
		return heights, err
	}
	if !start.IsZero() {
		lastEarlier, _, err := bisectHeights(ctx, reader, heights, start)
		if err != nil {
			return heights, err
		}
		heights.First = lastEarlier + 1
	}
	lastEarlier, firstLater, err := bisectHeights(ctx, reader, heights, end)
	if err == nil && lastEarlier < heights.First {
		err = fmt.Errorf("%s holds no ledger entry of that period", source.Directory)
	}
	if firstLater > 0 {
		heights.Last = firstLater - 1
	} else if source.Heights.Last == 0 {
		heights.Last = reader.GetLastHeight()
		if !end.IsZero() && end.Before(time.Now()) {
			heights.Last = max(heights.Last, lastEarlier+1)
		}
	}
	return heights, err
}

// bisectHeights returns the last stored height before limit, or heights.First-1, and the first other one, or 0.
// All heights precede a zero limit.
func bisectHeights(ctx context.Context, reader *ledger.Reader, heights ledger.Range, limit time.Time) (lastEarlier, firstLater uint64, _ error) {
	for heights.First <= heights.Last {
		upper := ledger.Range{First: heights.First + (heights.Last-heights.First)/2, Last: heights.Last}
		heights.Last = upper.First - 1
		for entry, err := range reader.ReadEntries(ctx, upper, nil) {
			if _, isCorrupt := errors.AsType[*ledger.CorruptionError](err); isCorrupt {
				continue // The audit reports it, if the period may include it.
			} else if err != nil {
				return 0, 0, err
			}
			if limit.IsZero() || time.UnixMilli(int64(entry.Checkpoint.WallTimeMs)).Before(limit) {
				heights = ledger.Range{First: entry.Checkpoint.Height + 1, Last: upper.Last}
			} else {
				firstLater = entry.Checkpoint.Height
			}
			break
		}
	}
	return heights.First - 1, firstLater, nil
}
