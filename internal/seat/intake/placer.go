package intake

import (
	"context"
	"fmt"
	"slices"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/seat/mempool"
	"github.com/kaldmark-port/tallyport/placement"
	"github.com/kaldmark-port/tallyport/record"
)

// maxRelayJobs bounds the jobs of relays that wait for the policy.
const maxRelayJobs = 4096

// relayQuery holds jobs that a relay places itself, with the policy's advice.
type relayQuery struct {
	jobCount int
	answer   func([]placement.Proposal)
}

// RequestProposals adds jobs to the policy's next call, and passes their proposals to answer, which must not block.
// Beyond maxRelayJobs it does nothing, and the relay's timeout applies.
func (in *Intake) RequestProposals(jobs []placement.Job, answer func([]placement.Proposal)) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if len(in.relayJobs)+len(jobs) <= maxRelayJobs {
		in.relayJobs, in.relayQueries = append(in.relayJobs, jobs...), append(in.relayQueries, relayQuery{len(jobs), answer})
		in.notifyPlacer()
	}
}

func (in *Intake) notifyPlacer() {
	select {
	case in.wakePlacer <- struct{}{}:
	default:
	}
}

// Run places admitted requests and the jobs of RequestProposals until ctx ends. What arrives during one call of the
// policy forms the next batch, so a slow policy adds latency but does not limit the rate.
func (in *Intake) Run(ctx context.Context) {
	var view placement.View
	var viewFilledMs int64
	var batch []mempool.Submission
	var jobs []placement.Job
	for {
		select {
		case <-ctx.Done():
			return
		case <-in.wakePlacer:
		}
		in.mutex.Lock()
		batch, in.unplaced = in.unplaced, batch[:0]
		jobs, in.unplacedJobs = append(in.unplacedJobs, in.relayJobs...), jobs[:0]
		queries := in.relayQueries
		in.relayJobs, in.relayQueries = in.relayJobs[:0], nil
		in.mutex.Unlock()
		if len(jobs) == 0 {
			continue
		}
		in.config.ReadLog(func(state *scheduler.Scheduler, _ uint64) { state.RefreshView(in.config.Seat, &view, &viewFilledMs) })
		proposals, err := in.callPolicy(ctx, &view, jobs)
		if err != nil {
			in.countPolicyError(err)
			proposals = make([]placement.Proposal, len(jobs)) // The scheduler or the relay chooses.
		}
		for index := range batch {
			batch[index].Proposal = placement.Proposal{RelayIndex: selectRelay(&jobs[index], &proposals[index]), Replicas: proposals[index].Replicas}
		}
		if proposals = proposals[len(batch):]; len(batch) > 0 {
			in.config.Queue(batch)
		}
		for _, query := range queries {
			query.answer(proposals[:query.jobCount])
			proposals = proposals[query.jobCount:]
		}
	}
}

// callPolicy returns one valid proposal for each of jobs.
func (in *Intake) callPolicy(ctx context.Context, view *placement.View, jobs []placement.Job) ([]placement.Proposal, error) {
	proposals, err := in.config.Policy.Propose(ctx, view, jobs)
	if err != nil {
		return nil, err
	}
	if len(proposals) != len(jobs) {
		return nil, fmt.Errorf("policy returned %d proposals for %d jobs", len(proposals), len(jobs))
	}
	for index := range proposals {
		if err := codec.Validate(&proposals[index]); err != nil {
			return nil, fmt.Errorf("proposal %d: %w", index, err)
		}
	}
	return proposals, nil
}

func (in *Intake) countPolicyError(err error) {
	in.mutex.Lock()
	in.stats.PolicyErrors++
	count := in.stats.PolicyErrors
	in.mutex.Unlock()
	if count&(count-1) == 0 {
		in.config.Logger.Warn("placement policy failed; the scheduler places these jobs", "error", err, "failure_count", count)
	}
}

// selectRelay applies the rule of placement.Proposal.RelayIndex.
func selectRelay(job *placement.Job, proposal *placement.Proposal) uint16 {
	index := slices.IndexFunc(proposal.Replicas, func(id record.WorkerID) bool { return id.Owner == job.DeviceOwner })
	if index < 0 || proposal.RelayIndex == placement.NoRelay {
		return proposal.RelayIndex
	}
	return proposal.Replicas[index].Index
}
