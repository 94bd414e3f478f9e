package worker

import (
	"context"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
)

const (
	// The interval between requests doubles within these bounds, since a seat that has just started may have no recent commit.
	minLogTimeInterval = time.Second
	maxLogTimeInterval = time.Minute
)

// followLogTime passes the log's wall time to the store of kept inputs, until ctx ends.
func (w *worker) followLogTime(ctx context.Context) {
	if w.history.inputs == nil {
		return
	}
	for interval := minLogTimeInterval; ctx.Err() == nil; interval = min(2*interval, maxLogTimeInterval) {
		if logTime, err := querySeat(ctx, w, seatlink.LogTimeProtocol, seatlink.ReceiveLogTime); err == nil {
			w.history.inputs.SetLogTime(logTime)
		}
		precisetimer.SleepUnlessCanceled(ctx, interval)
	}
}
