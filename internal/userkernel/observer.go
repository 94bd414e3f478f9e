package userkernel

import (
	"context"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/record"
)

// maxRunnableScore is the number of checks after which Observer.IsComputing follows a change.
const maxRunnableScore = 3

// Observer describes a run that has not returned. It is safe for concurrent use.
type Observer struct {
	retriedFault atomic.Uint32
	// runnableScore rises with each check that finds a runnable thread, and falls with any other. Only the run writes it.
	runnableScore atomic.Int32
}

type observerKey struct{}

// WithObserver returns a context whose run updates observer.
func WithObserver(ctx context.Context, observer *Observer) context.Context {
	return context.WithValue(ctx, observerKey{}, observer)
}

func getObserver(ctx context.Context) *Observer {
	if observer, isFound := ctx.Value(observerKey{}).(*Observer); isFound {
		return observer
	}
	return new(Observer)
}

// GetRetriedFault returns the fault after which the run is being repeated on a new process, or 0.
func (o *Observer) GetRetriedFault() record.Status { return record.Status(o.retriedFault.Load()) }

// IsComputing reports whether the kernel uses or awaits a core for the request. The start of a process does not count.
func (o *Observer) IsComputing() bool { return o.runnableScore.Load() > 0 }

func (o *Observer) addSample(isRunnable bool) {
	if score := o.runnableScore.Load(); isRunnable {
		o.runnableScore.Store(min(score+1, maxRunnableScore))
	} else {
		o.runnableScore.Store(max(score-1, -maxRunnableScore))
	}
}
