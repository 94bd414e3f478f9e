package worker

import (
	"context"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

const (
	// epochPollInterval separates the polls for epoch proofs.
	epochPollInterval = time.Second
	// epochStoreRetryInterval follows a failure to store them.
	epochStoreRetryInterval = time.Minute
)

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
		known := w.config.Manifest.GetLatest()
		// The manifest lacks a private seat_address, and the other seats may be unreachable from here.
		group.Go(func() { _, _ = proofs.ExchangeProofs(ctx, w.config.GetSeatAddress()) })
		proofs.PollSeats(ctx)
		if group.Wait(); w.config.Manifest.GetLatest() != known {
			w.announceEpoch()
		}
	}
}

// storeEpochs stores the proofs of each new epoch until ctx ends, so that the next start finds seats that have moved.
func (w *worker) storeEpochs(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil && len(w.config.EpochDirectories) > 0; {
		var retry <-chan time.Time
		latest := w.config.Manifest.GetLatest()
		err := w.config.StoreEpochs()
		if err != nil && !hasFailed {
			w.Logger.Warn("cannot store the amendments; the next start needs a seat at an address that the files name", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			retry = time.After(epochStoreRetryInterval)
		}
		select {
		case <-ctx.Done():
		case <-latest.Superseded():
		case <-retry:
		}
	}
}
