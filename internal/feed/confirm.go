package feed

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/gen/devicev1"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/record"
)

// statement says that locators are all the matches before next, from a position at or below the cursor on.
type statement struct {
	locators []locator
	next     Position
}

// confirmedRange is a statement of ConfirmationCount seats, or the error that ends the feed.
type confirmedRange struct {
	statement
	// isConfirmedBy holds the seats that have stated its last locator.
	isConfirmedBy [record.OwnerCount]bool
	// skipsPruned is true if the feed may still start after next.
	skipsPruned bool
	err         error
}

// witness is the stream of positions from one seat.
type witness struct {
	pages chan statement
	// failure is nil unless the seat's last stream has ended, and no later one has passed that point.
	failure atomic.Pointer[streamFailure]
	// streamHeight is that of the cursor in the open stream's last page, or 0.
	streamHeight atomic.Uint64
	// statement is what remains of the pages that were taken. Only the confirmer's goroutine uses it, and takenAt.
	statement
	// takenAt is when the last page was taken.
	takenAt time.Time
}

// getBound returns the position before which the seat has stated no further match.
func (w *witness) getBound() Position {
	if len(w.locators) > 0 {
		return w.locators[0].Position
	}
	return w.next
}

// confirmer merges the seats' statements.
type confirmer struct {
	*session
	witnesses [record.OwnerCount]witness
	// arrived is signaled for each page and failure.
	arrived chan struct{}
	cursor  Position
	// sharedCursor is a recent value of cursor, at which new streams start.
	sharedCursor atomic.Pointer[Position]
	skipsPruned  bool
	// blockedSince is when the failures began to block the cursor, or zero.
	blockedSince time.Time
	// isReduced is true while some seats are no witnesses. Only the witnessSelector changes it.
	isReduced atomic.Bool
}

// startConfirmation returns consecutive ranges from s.Start on. All seats are witnesses at first.
func (s *session) startConfirmation(ctx context.Context) (<-chan confirmedRange, *witnessSelector) {
	c := &confirmer{session: s, arrived: make(chan struct{}, 1), cursor: s.Start, skipsPruned: s.SkipsPruned}
	c.sharedCursor.Store(new(c.cursor))
	for seat := range record.Owner(record.OwnerCount) {
		c.witnesses[seat].pages = make(chan statement, maxQueuedPages)
	}
	witnesses := &witnessSelector{confirmer: c}
	witnesses.selectAllSeats(ctx)
	ranges := make(chan confirmedRange, maxQueuedPages)
	s.goroutines.Go(func() { c.runMerge(ctx, ranges) })
	return ranges, witnesses
}

func (c *confirmer) signalArrival() {
	select {
	case c.arrived <- struct{}{}:
	default:
	}
}

// runWitness keeps a stream of positions open at seat.
func (c *confirmer) runWitness(ctx context.Context, seat record.Owner) {
	w, delay := &c.witnesses[seat], minRetryDelay
	for ctx.Err() == nil {
		start, startTime := *c.sharedCursor.Load(), time.Now()
		err := c.readStream(ctx, seat, devicev1.ResultView_RESULT_VIEW_POSITIONS, start, func(response *devicev1.WatchResultsResponse) (err error) {
			var page statement
			if page.next, err = ParseCursor(c.manifest.ID(), response.GetCursor()); err == nil {
				page.locators, err = decodePositions(response.GetPositions(), start, page.next)
			}
			if err != nil {
				return c.reportLie(seat, "malformed positions: %w", err)
			}
			// A seat sends heartbeats while it looks for an assignment that it then finds pruned again.
			if start = page.next; w.failure.Load() != nil && !start.IsBefore(w.failure.Load().resume) {
				w.failure.Store(nil)
			}
			w.streamHeight.Store(page.next.Height)
			defer c.signalArrival()
			return sendUnlessCanceled(ctx, w.pages, page)
		})
		if w.streamHeight.Store(0); ctx.Err() != nil {
			return
		}
		w.failure.Store(newStreamFailure(c.manifest, seat, err))
		c.signalArrival()
		if delay = min(2*delay, maxRetryDelay); time.Since(startTime) > maxRetryDelay {
			delay = minRetryDelay
		}
		precisetimer.SleepUnlessCanceled(ctx, delay)
	}
}

func (c *confirmer) runMerge(ctx context.Context, ranges chan<- confirmedRange) {
	ticker := time.NewTicker(HeartbeatInterval)
	defer ticker.Stop()
	var sendTime time.Time
	for sentCursor := c.cursor; ; {
		// A seat's pages precede its failure, so the merge sees all the pages of these failures.
		failures, start := c.listFailures(), c.cursor
		confirmed := c.mergeStatements()
		if c.cursor != start {
			c.blockedSince, c.skipsPruned = time.Time{}, false
		} else {
			confirmed.err = c.assessFailures(failures)
		}
		c.sharedCursor.Store(new(c.cursor))
		hasNews := c.cursor != sentCursor || c.ReportsIdle && c.isIdleSince(sendTime)
		if len(confirmed.locators) > 0 || confirmed.err != nil || hasNews && time.Since(sendTime) >= HeartbeatInterval {
			if confirmed.next, confirmed.skipsPruned = c.cursor, c.skipsPruned; sendUnlessCanceled(ctx, ranges, confirmed) != nil || confirmed.err != nil {
				return
			}
			sentCursor, sendTime = c.cursor, time.Now()
		}
		if c.cursor != start {
			continue
		}
		select {
		case <-c.arrived:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// isIdleSince reports whether ConfirmationCount seats have stated no further match after since, and no denial blocks the cursor.
func (c *confirmer) isIdleSince(since time.Time) bool {
	idleCount := 0
	for seat := range c.witnesses {
		if w := &c.witnesses[seat]; len(w.locators) == 0 && w.takenAt.After(since) && w.failure.Load() == nil {
			idleCount++
		}
	}
	return idleCount >= ConfirmationCount && c.blockedSince.IsZero()
}

// mergeStatements advances the cursor as far as the queued pages confirm, by at most MaxPageResults matches.
func (c *confirmer) mergeStatements() (confirmed confirmedRange) {
	for len(confirmed.locators) < MaxPageResults {
		var bounds [record.OwnerCount]Position
		for seat := range record.Owner(record.OwnerCount) {
			c.advanceWitness(seat)
			bounds[seat] = c.witnesses[seat].getBound()
		}
		if match, isConfirmedBy, found := c.findConfirmedMatch(); found {
			confirmed.locators, confirmed.isConfirmedBy = append(confirmed.locators, match), isConfirmedBy
			c.cursor = match.GetSuccessor()
			continue
		}
		slices.SortFunc(bounds[:], comparePositions)
		bound := bounds[record.OwnerCount-ConfirmationCount]
		if !c.cursor.IsBefore(bound) {
			break
		}
		c.cursor = bound
		c.reportInventions()
	}
	return confirmed
}

// advanceWitness drops what seat says about the positions before the cursor. It takes a bounded number of pages, so
// that a flood of them delays nothing.
func (c *confirmer) advanceWitness(seat record.Owner) {
	w := &c.witnesses[seat]
	for remainingCount := len(w.pages); ; remainingCount-- {
		for len(w.locators) > 0 && w.locators[0].IsBefore(c.cursor) {
			w.locators = w.locators[1:]
		}
		if len(w.locators) > 0 || remainingCount == 0 {
			return
		}
		w.statement, w.takenAt = <-w.pages, time.Now()
	}
}

// findConfirmedMatch returns the locator at the cursor that ConfirmationCount seats state.
func (c *confirmer) findConfirmedMatch() (_ locator, isConfirmedBy [record.OwnerCount]bool, found bool) {
	for seat := range c.witnesses {
		stated := c.witnesses[seat].locators
		if len(stated) == 0 || stated[0].Position != c.cursor {
			continue
		}
		count := 0
		for other := range c.witnesses {
			locators := c.witnesses[other].locators
			if isConfirmedBy[other] = len(locators) > 0 && locators[0] == stated[0]; isConfirmedBy[other] {
				count++
			}
		}
		if count >= ConfirmationCount {
			c.reportOmissions(isConfirmedBy)
			return stated[0], isConfirmedBy, true
		}
	}
	return locator{}, isConfirmedBy, false
}

// reportOmissions names the seats that have denied the confirmed match at the cursor.
func (c *confirmer) reportOmissions(isConfirmedBy [record.OwnerCount]bool) {
	for seat := range record.Owner(record.OwnerCount) {
		if !isConfirmedBy[seat] && c.cursor.IsBefore(c.witnesses[seat].next) {
			_ = c.reportLie(seat, "it omits or alters the result at height %d and index %d", c.cursor.Height, c.cursor.Index)
		}
	}
}

// reportInventions names the seats that state a match in the range that the cursor has just skipped.
func (c *confirmer) reportInventions() {
	for seat := range record.Owner(record.OwnerCount) {
		if stated := c.witnesses[seat].locators; len(stated) > 0 && stated[0].IsBefore(c.cursor) {
			_ = c.reportLie(seat, "it invents a result at height %d and index %d", stated[0].Height, stated[0].Index)
		}
	}
}
