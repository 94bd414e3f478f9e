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
	logTimeTimeout     = 10 * time.Second
)

// followLogTime passes the log's wall time to the store of kept inputs, until ctx ends.
func (w *worker) followLogTime(ctx context.Context) {
	if w.history.inputs == nil {
		return
	}
	for interval := minLogTimeInterval; ctx.Err() == nil; interval = min(2*interval, maxLogTimeInterval) {
		if logTime, err := w.fetchLogTime(ctx); err == nil {
			w.history.inputs.SetLogTime(logTime)
		}
		precisetimer.SleepUnlessCanceled(ctx, interval)
	}
}

func (w *worker) fetchLogTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, logTimeTimeout)
	defer cancel()
	conn, err := w.dialSeat(ctx, seatlink.LogTimeProtocol)
	if err != nil {
		return time.Time{}, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return seatlink.ReceiveLogTime(conn)
}
