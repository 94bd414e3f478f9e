package metrics

import (
	"maps"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/histogram"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// carriedSampleInterval spaces the samples of the requests that relays deliver.
	carriedSampleInterval = time.Millisecond
	// maxCarriedAge drops a sample that the log has skipped.
	maxCarriedAge = 30 * time.Second
)

// AckTimer measures the time from a request's admission to the finality of its assignment. It times every request that a
// device submits at the seat, and a sample of the relays'. The finalizer's bound on pending heights bounds
// its queue. The zero value is ready for concurrent use.
type AckTimer struct {
	mutex       sync.Mutex
	finalHeight uint64              // guarded by mutex
	pending     []loggedRequest     // by ascending height; guarded by mutex
	latency     histogram.Histogram // guarded by mutex
	// carried has the arrival time of each sampled request of a relay. It and the two times are guarded by mutex.
	carried               map[record.JobID]time.Time
	sampleTime, sweepTime time.Time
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

// SampleCarried takes batches that the seat is about to propose.
func (t *AckTimer) SampleCarried(batches []payload.RelayBatch) {
	if len(batches) == 0 || len(batches[0].Submissions) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.sampleTime) < carriedSampleInterval {
		return
	} else if t.carried == nil {
		t.carried = map[record.JobID]time.Time{}
	} else if now.Sub(t.sweepTime) > maxCarriedAge {
		maps.DeleteFunc(t.carried, func(_ record.JobID, receivedAt time.Time) bool { return now.Sub(receivedAt) > maxCarriedAge })
		t.sweepTime = now
	}
	t.carried[batches[0].Submissions[0].Request.JobID], t.sampleTime = now, now
}

// MarkFinal reports that entry and every earlier height are final.
func (t *AckTimer) MarkFinal(entry *record.LedgerEntry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finalHeight = entry.Checkpoint.Height
	t.observeFinalLocked()
	for index := 0; index < len(entry.Records) && len(t.carried) > 0; index++ {
		if assignment, ok := entry.Records[index].(*record.Assignment); ok {
			if receivedAt, isSampled := t.carried[assignment.Request.JobID]; isSampled {
				t.latency.Observe(time.Since(receivedAt))
				delete(t.carried, assignment.Request.JobID)
			}
		}
	}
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
