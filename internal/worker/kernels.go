package worker

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/userkernel"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// kernelTestTimeout is the longest that the test of a user's kernel delays the worker's first connection to its seat.
const kernelTestTimeout = 20 * time.Second

func (w *worker) createKernelRegistry() {
	w.kernels = &userkernel.Registry{
		Host: w.config.Kernels, Logger: w.Logger, FirstTestTimeout: kernelTestTimeout,
		FindPin: func(name string, version uint16) *manifest.Kernel {
			return w.config.Manifest.GetLatest().FindLastKernel(name, version)
		},
	}
	w.overrunWatches, w.overrunCounts = map[*task]*overrunWatch{}, map[record.Digest]overrunCount{}
	if w.Runner == nil {
		w.Runner = w.kernels
	}
}

// maintainKernelsAndSeatLink connects once the installed kernels are tested or pending, and reports no offers after ctx has ended.
// Otherwise a restart would withdraw them for a moment, and jobs would fail instead of being refused.
func (w *worker) maintainKernelsAndSeatLink(ctx context.Context) {
	w.kernels.ReportOffers = func(offers payload.KernelOffers) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if ctx.Err() != nil {
			return
		}
		if w.kernelOffers = offers; w.seat != nil {
			w.sendStatusLocked(w.seat)
		}
	}
	var group sync.WaitGroup
	defer group.Wait()
	tested := make(chan struct{})
	group.Go(func() { w.kernels.Serve(ctx, tested) })
	<-tested
	w.maintainSeatLink(ctx)
}

// getMaxOutputBytes returns the limit on the output of request.
func (w *worker) getMaxOutputBytes(request *record.Request) int {
	return cmp.Or(w.kernels.FindPin(request.Kernel, request.KernelVersion), w.kernels.FindOffer(request.Kernel, request.KernelVersion)).GetMaxOutputBytes()
}

// allowsOutput reports whether the log could count output for the task with requestDigest.
func (w *worker) allowsOutput(requestDigest record.Digest, output []byte) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t := w.tasks[requestDigest]
	return t != nil && len(output) <= w.getMaxOutputBytes(t.Request)
}
