package metrics

import (
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/histogram"
)

// AckTimer measures the time from a request's admission to the finality of its assignment. It
// locks and reads the clock once for each height. The finalizer's bound on pending heights bounds
// its queue. The zero value is ready for concurrent use.
type AckTimer struct {
	mutex       sync.Mutex
	finalHeight uint64              // guarded by mutex
	pending     []loggedRequest     // by ascending height; guarded by mutex
	latency     histogram.Histogram // guarded by mutex
}

type loggedRequest struct {
	height     uint64
	receivedAt time.Time
}

// AddLogged takes the admission times of the requests that were assigned at height, which may
// already be final.
func (t *AckTimer) AddLogged(height uint64, receivedTimes []time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, receivedAt := range receivedTimes {
		t.pending = append(t.pending, loggedRequest{height, receivedAt})
	}
	t.observeFinalLocked()
}

// MarkFinal reports that every height up to height is final.
func (t *AckTimer) MarkFinal(height uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finalHeight = height
	t.observeFinalLocked()
}

func (t *AckTimer) observeFinalLocked() {
	if len(t.pending) == 0 || t.pending[0].height > t.finalHeight {
		return
	}
	now, finalCount := time.Now(), 0
	for ; finalCount < len(t.pending) && t.pending[finalCount].height <= t.finalHeight; finalCount++ {
		t.latency.Observe(now.Sub(t.pending[finalCount].receivedAt))
	}
	t.pending = append(t.pending[:0], t.pending[finalCount:]...)
}

// GetLatency returns the observations so far.
func (t *AckTimer) GetLatency() histogram.Histogram {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.latency
}
