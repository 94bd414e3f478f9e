package statuspage

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/histogram"
	"github.com/kaldmark-port/tallyport/internal/precisetimer"
)

const sampleInterval = time.Second

// Counters are the totals from which the charts are derived.
type Counters struct {
	// IsCurrent is false while the seat applies old commits, whose rate is not the consortium's.
	IsCurrent         bool
	Certified, Failed uint64
	AckLatency        histogram.Histogram
	JobDuration       histogram.Histogram
}

// point describes the interval that ends at TimeMs. A nil field was not measured.
type point struct {
	TimeMs             int64    `json:"time_ms"`
	CertifiedPerSecond *float64 `json:"certified_per_s,omitempty"`
	FailedPerSecond    *float64 `json:"failed_per_s,omitempty"`
	AckP50Ms           *float64 `json:"ack_p50_ms,omitempty"`
	AckP99Ms           *float64 `json:"ack_p99_ms,omitempty"`
	JobP50Ms           *float64 `json:"job_p50_ms,omitempty"`
	JobP99Ms           *float64 `json:"job_p99_ms,omitempty"`
}

// history keeps the newest maxPoints points of one range of the charts.
type history struct {
	samplesPerPoint, maxPoints int

	// Only Run's goroutine uses these, which describe the interval that has no point yet.
	sampleCount int
	startedAt   time.Time
	start       Counters

	mutex  sync.Mutex
	points []point // oldest first; guarded by mutex
}

// newHistories returns the histories by the name of their range.
func newHistories() map[string]*history {
	return map[string]*history{
		"5m":  {samplesPerPoint: 1, maxPoints: 5 * 60},
		"24h": {samplesPerPoint: 60, maxPoints: 24 * 60},
	}
}

// Run samples the counters and the workers' states until ctx ends.
func (p *Page) Run(ctx context.Context) {
	for precisetimer.SleepUnlessCanceled(ctx, precisetimer.ComputeAlignedDelay(sampleInterval)) {
		counters, now := p.config.GetCounters(), time.Now()
		for _, current := range p.histories {
			current.addSample(now, &counters)
		}
		if counters.IsCurrent {
			p.outages.addSample(now.UnixMilli(), p.listDownWorkers())
		}
	}
}

func (h *history) addSample(now time.Time, counters *Counters) {
	// An interval starts anew when the seat becomes current, so that it counts no old commits.
	if !h.start.IsCurrent && counters.IsCurrent {
		h.sampleCount, h.startedAt, h.start = 0, now, *counters
		return
	}
	h.start.IsCurrent = counters.IsCurrent
	if h.sampleCount++; h.sampleCount < h.samplesPerPoint {
		return
	}
	next := h.computePoint(now, counters)
	h.sampleCount, h.startedAt, h.start = 0, now, *counters
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.points = append(h.points[max(len(h.points)+1-h.maxPoints, 0):], next)
}

func (h *history) computePoint(now time.Time, end *Counters) point {
	ackLatency, _ := end.AckLatency.Subtract(&h.start.AckLatency)
	jobDuration, isMonotonic := end.JobDuration.Subtract(&h.start.JobDuration)
	// The scheduler's counters restart when the seat installs a snapshot.
	if !end.IsCurrent || !isMonotonic || end.Certified < h.start.Certified || end.Failed < h.start.Failed {
		return point{TimeMs: now.UnixMilli()}
	}
	seconds := max(now.Sub(h.startedAt), time.Millisecond).Seconds()
	return point{
		TimeMs:             now.UnixMilli(),
		CertifiedPerSecond: roundValue(float64(end.Certified-h.start.Certified) / seconds),
		FailedPerSecond:    roundValue(float64(end.Failed-h.start.Failed) / seconds),
		AckP50Ms:           estimateQuantileMs(&ackLatency, 0.5), AckP99Ms: estimateQuantileMs(&ackLatency, 0.99),
		JobP50Ms: estimateQuantileMs(&jobDuration, 0.5), JobP99Ms: estimateQuantileMs(&jobDuration, 0.99),
	}
}

func estimateQuantileMs(durations *histogram.Histogram, quantile float64) *float64 {
	if duration, found := durations.EstimateQuantile(quantile); found {
		return roundValue(duration.Seconds() * 1000)
	}
	return nil
}

// roundValue keeps two decimals, which keeps the JSON short.
func roundValue(value float64) *float64 { return new(math.Round(value*100) / 100) }

func (h *history) listPoints() []point {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return append([]point{}, h.points...)
}
