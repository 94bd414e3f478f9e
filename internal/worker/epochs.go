package worker

import (
	"context"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

// epochPollInterval separates the polls for epoch proofs.
const epochPollInterval = time.Second

// requestEpochs makes followEpochs poll the seats. It never blocks.
func (w *worker) requestEpochs() {
	select {
	case w.epochRequests <- struct{}{}:
	default:
	}
}

// followEpochs fetches epoch proofs on request, until ctx ends. They give the worker its seat's current key
// and address, and the current kernels.
func (w *worker) followEpochs(ctx context.Context) {
	proofs := epochs.Client{Manifest: w.config.Manifest, Network: w.Network}
	for ; ; precisetimer.SleepUnlessCanceled(ctx, epochPollInterval) {
		select {
		case <-ctx.Done():
			return
		case <-w.epochRequests:
		}
		var group sync.WaitGroup
		// The manifest lacks a private seat_address, and the other seats may be unreachable from here.
		group.Go(func() { _, _ = proofs.ExchangeProofs(ctx, w.config.GetSeatAddress()) })
		proofs.PollSeats(ctx)
		group.Wait()
	}
}
