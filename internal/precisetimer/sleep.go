package precisetimer

import (
	"context"
	"time"
)

// SleepUnlessCanceled waits for duration on an ordinary timer, and reports whether ctx is still live.
// It starts no timer that is already due: under testing/synctest, Go 1.26 runs such timers concurrently
// in one context of the race detector, which then crashes.
func SleepUnlessCanceled(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
