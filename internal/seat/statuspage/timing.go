package statuspage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/worker/query"
	"github.com/kaldmark-port/tallyport/record"
)

// timingTimeout is how long a timeline waits for a worker.
const timingTimeout = 2 * time.Second

// workerTiming is a worker's own account of a job. The ledger has only assignments and votes.
type workerTiming struct {
	Worker string `json:"worker"`
	// Timing is nil if the worker did not answer, has not ended the task, or no longer has its timing.
	Timing *query.Timing `json:"timing"`
}

// listOwnWorkers returns the relay and the replicas of job that belong to this seat's owner.
func (p *Page) listOwnWorkers(job *ledger.Job) (own []record.Endpoint) {
	var endpoints []record.Endpoint
	if relay := job.Ack.Record.Relay; relay != nil {
		endpoints = append(endpoints, *relay)
	}
	endpoints = append(endpoints, job.Ack.Record.Replicas...)
	for _, extension := range job.Extensions {
		endpoints = append(endpoints, extension.Record.Replicas...)
	}
	for _, endpoint := range endpoints {
		if endpoint.Worker.Owner == p.config.Owner && !slices.Contains(own, endpoint) {
			own = append(own, endpoint)
		}
	}
	return own
}

func (p *Page) fetchTimings(ctx context.Context, job *ledger.Job) []workerTiming {
	ctx, cancel := context.WithTimeout(ctx, timingTimeout)
	defer cancel()
	endpoints, requestDigest := p.listOwnWorkers(job), p.config.Manifest.ID().Hash(&job.Ack.Record.Request)
	timings := make([]workerTiming, len(endpoints))
	var queries sync.WaitGroup
	for index, endpoint := range endpoints {
		timings[index].Worker = p.formatWorker(p.config.Manifest.GetLatest().Epoch, endpoint.Worker)
		queries.Go(func() {
			if timing, found := p.config.FetchTiming(ctx, endpoint, requestDigest); found {
				timings[index].Timing = &timing
			}
		})
	}
	queries.Wait()
	return timings
}
