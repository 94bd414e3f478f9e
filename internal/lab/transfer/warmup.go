package transfer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

const (
	// warmUpInputBytes opens a new connection's windows.
	warmUpInputBytes     = 128 << 10
	maxConcurrentWarmUps = 16
	// maxTurnTime is how long an attempt counts toward maxConcurrentWarmUps, so that a silent worker delays no other.
	maxTurnTime                              = time.Second
	minWarmUpRetryDelay, maxWarmUpRetryDelay = 100 * time.Millisecond, 2 * time.Second
	warmUpPollInterval                       = 10 * time.Millisecond
	// defaultSettleTime without a new stream ends the wait for the remaining workers.
	defaultSettleTime = 10 * time.Second
)

var warmUpInput [warmUpInputBytes]byte

// warmUp opens one process's streams.
type warmUp struct {
	pools       []*pool
	streamCount int
	settleTime  time.Duration
	// waitsForWorkers makes each worker confirm that its own warm-up has ended.
	waitsForWorkers bool

	turns                chan struct{}
	stepCount, doneCount atomic.Int64
}

// run returns once every pool is warm, or two thirds are connected and none has advanced for settleTime. The
// goroutines that it starts in group keep trying the other workers until ctx ends.
func (w *warmUp) run(ctx context.Context, group *sync.WaitGroup) error {
	w.turns = make(chan struct{}, maxConcurrentWarmUps)
	for _, p := range w.pools {
		group.Go(func() { w.fillPool(ctx, p) })
	}
	stepCount, stepTime := int64(0), time.Now()
	for int(w.doneCount.Load()) < len(w.pools) {
		if count := w.stepCount.Load(); count != stepCount {
			stepCount, stepTime = count, time.Now()
		}
		failures := listFailures(w.pools)
		if time.Since(stepTime) > w.settleTime && 3*len(failures) <= len(w.pools) {
			break
		}
		if !precisetimer.SleepUnlessCanceled(ctx, warmUpPollInterval) && len(failures) > 0 {
			return fmt.Errorf("%d of %d workers are unreachable, such as %s", len(failures), len(w.pools), failures[0])
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (w *warmUp) fillPool(ctx context.Context, p *pool) {
	for count, delay := 0, minWarmUpRetryDelay; count < w.streamCount; {
		if err := w.addStream(ctx, p); err == nil {
			count++
		} else if delay = min(2*delay, maxWarmUpRetryDelay); !precisetimer.SleepUnlessCanceled(ctx, delay) {
			return
		}
	}
	if w.waitsForWorkers {
		_, _ = p.sendRequest(ctx, header{}, writeBytes(nil)) // A worker that fails now fails its transfers, which are repeated.
		w.stepCount.Add(1)
	}
	w.doneCount.Add(1)
}

func (w *warmUp) addStream(ctx context.Context, p *pool) error {
	w.turns <- struct{}{}
	endTurn := sync.OnceFunc(func() { <-w.turns })
	defer endTurn()
	defer time.AfterFunc(maxTurnTime, endTurn).Stop()
	s, err := p.dialStream(ctx)
	if err == nil {
		_, err = p.useStream(s, header{InputBytes: warmUpInputBytes}, writeBytes(warmUpInput[:]))
	}
	if err == nil {
		w.stepCount.Add(1)
		p.isConnected.Store(true)
	} else if ctx.Err() == nil {
		p.connectError.Store(&err)
	}
	return err
}

// listFailures describes each of pools that has never had a stream.
func listFailures(pools []*pool) (failures []string) {
	for _, p := range pools {
		if !p.isConnected.Load() {
			reason := "no answer"
			if err := p.connectError.Load(); err != nil {
				reason = (*err).Error()
			}
			failures = append(failures, fmt.Sprintf("%s (%s)", p.worker.GetName(), reason))
		}
	}
	return failures
}
