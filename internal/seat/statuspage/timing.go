package statuspage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/record"
)

// timingTimeout is how long a timeline waits for a worker.
const timingTimeout = 2 * time.Second

// workerTiming is a worker's own account of a job. The ledger has only assignments and votes.
type workerTiming struct {
	Worker string `json:"worker"`
	// Timing is nil if the worker did not answer, or no longer has the job's events.
	Timing *timing `json:"timing"`

	events []event
	// voters has the owner of each vote that the worker received as the job's relay.
	voters []record.Owner
}

// timing divides a worker's time in one job. A stage that the task did not finish lasts until the task's end.
type timing struct {
	// InputMs is the time from the task's arrival to the verified input. QueueMs starts only when the worker has both that
	// and the order to run, which a relay may get much later.
	InputMs   int64 `json:"input_ms"`
	QueueMs   int64 `json:"queue_ms"`
	ComputeMs int64 `json:"compute_ms"`
	// FinishedStageCount is 0 to 3.
	FinishedStageCount int `json:"finished_stage_count"`
}

// computeTiming returns nil unless events hold both ends of the task.
func computeTiming(events []jobtrace.Event) *timing {
	times := map[jobtrace.Kind]time.Time{}
	for _, event := range events {
		times[event.Kind] = event.Time
	}
	if times[jobtrace.TaskReceived].IsZero() || times[jobtrace.TaskEnded].IsZero() {
		return nil
	}
	result := new(timing)
	measureStage := func(first, last jobtrace.Kind) int64 {
		start, hasStarted := times[first]
		end, hasFinished := times[last]
		if !hasStarted {
			return 0
		} else if hasFinished {
			result.FinishedStageCount++
		} else {
			end = times[jobtrace.TaskEnded]
		}
		return max(end.Sub(start).Milliseconds(), 0)
	}
	result.InputMs = measureStage(jobtrace.TaskReceived, jobtrace.InputReceived)
	result.QueueMs = measureStage(jobtrace.RunQueued, jobtrace.RunStarted)
	result.ComputeMs = measureStage(jobtrace.RunStarted, jobtrace.RunEnded)
	return result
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

func (p *Page) fetchTimings(ctx context.Context, job *ledger.Job, requestDigest record.Digest) []workerTiming {
	ctx, cancel := context.WithTimeout(ctx, timingTimeout)
	defer cancel()
	endpoints := p.listOwnWorkers(job)
	timings := make([]workerTiming, len(endpoints))
	var queries sync.WaitGroup
	for index, endpoint := range endpoints {
		timings[index].Worker = p.formatWorker(p.config.Manifest.GetLatest().Epoch, endpoint.Worker)
		queries.Go(func() {
			steps := p.config.FetchEvents(ctx, endpoint, requestDigest)
			timings[index].Timing, timings[index].events = computeTiming(steps), convertSteps(timings[index].Worker, steps)
			timings[index].events = append(timings[index].events, p.convertRelaySteps(timings[index].Worker, job.Ack.Checkpoint.Checkpoint.Epoch, steps)...)
			for _, step := range steps {
				if step.Kind == jobtrace.VoteReceived {
					timings[index].voters = append(timings[index].voters, record.Owner(step.Value))
				}
			}
		})
	}
	queries.Wait()
	return timings
}
