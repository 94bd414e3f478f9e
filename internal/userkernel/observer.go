package userkernel

import (
	"context"
	"sync/atomic"

	"github.com/kaldmark-port/tallyport/record"
)

// Observer describes a run that has not returned. It is safe for concurrent use.
type Observer struct {
	retriedFault atomic.Uint32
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
