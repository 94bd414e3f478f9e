package transfer

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file finds the slow workers. One of many senders meets each worker too rarely to judge it, so each sender times
// probes, and reports the time to the probed worker, relative to its own median. A worker's rating is the mean of these
// reports. The same exchange spreads all ratings by gossip.

const (
	probeBytes = chunkBytes
	// All senders together probe each worker probesPerSecond times, unless one would exceed maxSenderProbesPerSecond.
	probesPerSecond          = 20
	maxSenderProbesPerSecond = 200
	// probeWarmUpTime gives each worker a rating before the trace.
	probeWarmUpTime = 2 * time.Second
	// probeNoise is added to both times of a report, so that differences below it count little.
	probeNoise         = 2 * time.Millisecond
	baselineProbeCount = 64

	// A report and a rating are in percent of the usual time.
	usualPercent, maxPercent = 100, 5000
	ratingReportCount        = 32
	// slowFactor times the median rating is the least that makes a worker slow.
	slowFactor = 1.5
)

// ratings is one process's view of the workers' ratings. It is safe for concurrent use.
type ratings struct {
	mutex sync.Mutex
	// entries holds, by worker, its count of reports above 16 bits of rating. The greater of two is thus the newer.
	// It and mean, a worker's own rating, are guarded by mutex.
	entries []uint64
	mean    float64
}

func newRatings(workerCount int) *ratings {
	return &ratings{entries: slices.Repeat([]uint64{usualPercent}, workerCount), mean: usualPercent}
}

func (r *ratings) getMessageBytes() int { return 8 * (1 + len(r.entries)) }

// encodeMessage returns reportPercent and the entries.
func (r *ratings) encodeMessage(reportPercent uint64) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	message := binary.BigEndian.AppendUint64(make([]byte, 0, r.getMessageBytes()), reportPercent)
	for _, entry := range r.entries {
		message = binary.BigEndian.AppendUint64(message, entry)
	}
	return message
}

// mergeMessage takes a message of getMessageBytes, and returns its report.
func (r *ratings) mergeMessage(message []byte) (reportPercent uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, entry := range r.entries {
		r.entries[index] = max(entry, binary.BigEndian.Uint64(message[8*(1+index):]))
	}
	return binary.BigEndian.Uint64(message)
}

// addReport updates the rating of worker, which must be this process.
func (r *ratings) addReport(worker int, reportPercent uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.mean += (float64(min(reportPercent, maxPercent)) - r.mean) / ratingReportCount
	r.entries[worker] = (r.entries[worker]>>16+1)<<16 | uint64(r.mean)
}

// computeWeights returns, by worker, 1 unless it is slow among candidates, and then how many times as long it takes.
func (r *ratings) computeWeights(candidates []uint16) []float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getRating := func(worker uint16) float64 { return float64(max(r.entries[worker]&math.MaxUint16, 1)) }
	sorted, weights := make([]float64, len(candidates)), slices.Repeat([]float64{1}, len(r.entries))
	for index, worker := range candidates {
		sorted[index] = getRating(worker)
	}
	slices.Sort(sorted)
	for _, worker := range candidates {
		if ratio := getRating(worker) / sorted[(len(sorted)-1)/2]; ratio >= slowFactor {
			weights[worker] = ratio
		}
	}
	return weights
}

// prober probes for one sender, and passes the weights to its balancer.
type prober struct {
	*sender
	candidates []uint16
	ratings    *ratings
	// isProbing is indexed by worker.
	isProbing []atomic.Bool

	mutex sync.Mutex
	// recentTimes is guarded by mutex.
	recentTimes []time.Duration
}

// probeWorkers probes the candidates in turn, on goroutines of group, until ctx ends.
func (s *sender) probeWorkers(ctx context.Context, group *sync.WaitGroup) {
	p := &prober{sender: s, candidates: s.balancer.listCandidates(), ratings: newRatings(len(s.pools)), isProbing: make([]atomic.Bool, len(s.pools))}
	rate := min(float64(probesPerSecond*len(p.candidates))/float64(s.ShardCount), maxSenderProbesPerSecond)
	ticker := time.NewTicker(time.Duration(float64(time.Second) / rate))
	defer ticker.Stop()
	for order, turn := rand.Perm(len(p.candidates)), 0; ; turn++ {
		if worker := p.candidates[order[turn%len(order)]]; p.isProbing[worker].CompareAndSwap(false, true) {
			group.Go(func() { p.probeWorker(ctx, worker) })
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// probeWorker counts its probe as bytes in flight, so a worker that has stopped answering gets no further input.
func (p *prober) probeWorker(ctx context.Context, worker uint16) {
	defer p.isProbing[worker].Store(false)
	p.balancer.addBytes(probeBytes, worker)
	start := time.Now()
	_, err := p.pools[worker].sendRequest(ctx, header{InputBytes: probeBytes}, writeBytes(warmUpInput[:probeBytes]))
	if p.balancer.addBytes(-probeBytes, worker); err != nil {
		return
	}
	message := p.ratings.encodeMessage(p.computeReport(max(0, time.Since(start)-p.DeviceRoundTrip) + probeNoise))
	if answer, err := p.pools[worker].sendRequest(ctx, header{InputBytes: uint32(len(message)), NextCount: ratingsMarker}, writeBytes(message)); err == nil {
		p.ratings.mergeMessage(answer)
		p.balancer.setWeights(p.ratings.computeWeights(p.candidates))
	}
}

// computeReport returns probeTime in percent of this sender's median, so that a slow sender blames no worker.
func (p *prober) computeReport(probeTime time.Duration) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recentTimes = append(p.recentTimes[max(0, len(p.recentTimes)+1-baselineProbeCount):], probeTime)
	return uint64(usualPercent * probeTime / slices.Sorted(slices.Values(p.recentTimes))[len(p.recentTimes)/2])
}
