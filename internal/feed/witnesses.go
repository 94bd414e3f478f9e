package feed

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kaldmark-port/tallyport/record"
)

const (
	// maxConfirmationDelay is how long a follower waits for ConfirmationCount witnesses before it asks all seats.
	maxConfirmationDelay = 250 * time.Millisecond
	// confirmationDelayDivisor bounds the share of the follower's time that lying witnesses can take in this way.
	confirmationDelayDivisor = 16
)

// witnessSelector chooses the seats that stream positions. Each of them scans the whole port's log, so during a backlog
// only ConfirmationCount do. Only the session's goroutine uses it.
type witnessSelector struct {
	confirmer *confirmer
	// stopFunctions has nil for a seat that is no witness.
	stopFunctions [record.OwnerCount]func()
	// delay grows with the waits for reduced witnesses, and shrinks with the time since rangeTime.
	delay     time.Duration
	rangeTime time.Time
}

func (w *witnessSelector) selectAllSeats(ctx context.Context) {
	for seat := range record.Owner(record.OwnerCount) {
		if w.stopFunctions[seat] != nil {
			continue
		}
		ctx, cancel := context.WithCancel(ctx)
		isDone := make(chan struct{})
		w.confirmer.goroutines.Go(func() {
			defer close(isDone)
			w.confirmer.runWitness(ctx, seat)
		})
		w.stopFunctions[seat] = func() {
			cancel()
			<-isDone
		}
	}
	w.confirmer.isReduced.Store(false)
}

// reduceWitnesses keeps the ConfirmationCount seats, other than source, whose streams have reached the greatest heights.
// It does nothing until the delay that earlier witnesses caused has expired.
func (w *witnessSelector) reduceWitnesses(source record.Owner) {
	if w.confirmer.isReduced.Load() || w.delay > 0 {
		return
	}
	var heights [record.OwnerCount]uint64
	for seat := range record.Owner(record.OwnerCount) {
		if seat != source {
			heights[seat] = w.confirmer.witnesses[seat].streamHeight.Load()
		}
	}
	seats := rand.Perm(record.OwnerCount)
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(heights[b], heights[a]) })
	if heights[seats[ConfirmationCount-1]] == 0 {
		return
	}
	w.confirmer.isReduced.Store(true)
	for _, seat := range seats[ConfirmationCount:] {
		w.stopFunctions[seat]()
		w.stopFunctions[seat] = nil
		w.confirmer.witnesses[seat].failure.Store(nil) // No stream would correct it.
	}
}

// receiveRange returns the next of ranges, or a range with the cause of ctx.
func (w *witnessSelector) receiveRange(ctx context.Context, ranges <-chan confirmedRange) confirmedRange {
	startTime := time.Now()
	w.delay = max(0, w.delay-startTime.Sub(w.rangeTime)/confirmationDelayDivisor)
	defer func() { w.rangeTime = time.Now() }()
	if w.confirmer.isReduced.Load() {
		select {
		case confirmed := <-ranges:
			w.delay += time.Since(startTime)
			return confirmed
		case <-time.After(maxConfirmationDelay - w.delay):
			w.delay = maxConfirmationDelay
			w.selectAllSeats(ctx)
		case <-ctx.Done():
		}
	}
	select {
	case confirmed := <-ranges:
		return confirmed
	case <-ctx.Done():
		return confirmedRange{err: context.Cause(ctx)}
	}
}
