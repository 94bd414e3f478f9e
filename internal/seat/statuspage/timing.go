package statuspage

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/jobtrace"
	"github.com/kaldmark-port/tallyport/internal/ledger"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// timingTimeout is how long a timeline waits for the workers.
	timingTimeout = 2 * time.Second
	// maxParallelTimingQueries bounds the descriptors of one timeline.
	maxParallelTimingQueries = 64
)

// workerTiming is a worker's own account of a job. The ledger has only assignments and votes.
type workerTiming struct {
	Worker string `json:"worker"`
	// Timing is nil if the worker did not answer, or no longer has the job's events.
	Timing *timing `json:"timing"`

	steps []jobtrace.Event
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

// listUnloggedWorkers returns the own workers that may answer, other than logged. The log does not name a relay that took a job over.
func (p *Page) listUnloggedWorkers(logged []record.Endpoint) (others []record.Endpoint) {
	for _, worker := range p.config.ListWorkers(p.config.Owner) {
		isLogged := slices.ContainsFunc(logged, func(endpoint record.Endpoint) bool { return endpoint.Worker == worker.Worker })
		if !isLogged && worker.State != payload.WorkerDown && worker.Address != "" && worker.TLSKey != (record.PublicKey{}) {
			others = append(others, worker.Endpoint)
		}
	}
	return others
}

// fetchTimings returns the accounts of the own workers that the log names for job, and of any other that took a step in it.
func (p *Page) fetchTimings(ctx context.Context, job *ledger.Job, requestDigest record.Digest) []workerTiming {
	ctx, cancel := context.WithTimeout(ctx, timingTimeout)
	defer cancel()
	logged := p.listOwnWorkers(job)
	endpoints := slices.Concat(logged, p.listUnloggedWorkers(logged))
	answers := make([][]jobtrace.Event, len(endpoints))
	var queries errgroup.Group
	queries.SetLimit(maxParallelTimingQueries)
	for index, endpoint := range endpoints {
		queries.Go(func() error {
			answers[index] = p.config.FetchEvents(ctx, endpoint, requestDigest)
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
	timings := []workerTiming{}
	for index, steps := range answers {
		if index < len(logged) || len(steps) > 0 {
			name := p.formatWorker(p.config.Manifest.GetLatest().Epoch, endpoints[index].Worker)
			timings = append(timings, workerTiming{Worker: name, Timing: computeTiming(steps), steps: steps})
		}
	}
	return timings
}

// listRelayVoters returns the owner of each vote that one of workers received as a relay, in the order of arrival.
func listRelayVoters(workers []workerTiming) (voters []record.Owner) {
	var steps []jobtrace.Event
	for _, worker := range workers {
		steps = append(steps, worker.steps...)
	}
	slices.SortStableFunc(steps, func(a, b jobtrace.Event) int { return a.Time.Compare(b.Time) })
	for _, step := range steps {
		if step.Kind == jobtrace.VoteReceived {
			voters = append(voters, record.Owner(step.Value))
		}
	}
	return voters
}
