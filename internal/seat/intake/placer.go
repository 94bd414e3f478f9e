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

// Run places admitted requests until ctx ends. What arrives during one call of the policy forms the
// next batch, so a slow policy adds latency but does not limit the rate.
func (in *Intake) Run(ctx context.Context) {
	var view placement.View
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
		jobs, in.unplacedJobs = in.unplacedJobs, jobs[:0]
		in.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		in.config.ReadLog(func(state *scheduler.Scheduler, _ uint64) { state.FillView(in.config.Seat, &view) })
		if err := in.setProposals(ctx, &view, jobs, batch); err != nil {
			in.countPolicyError(err)
		}
		in.config.Queue(batch)
	}
}

// setProposals sets the proposals of batch. A submission left without one is placed by the scheduler.
func (in *Intake) setProposals(ctx context.Context, view *placement.View, jobs []placement.Job, batch []mempool.Submission) error {
	proposals, err := in.config.Policy.Propose(ctx, view, jobs)
	if err != nil {
		return err
	}
	if len(proposals) != len(batch) {
		return fmt.Errorf("policy returned %d proposals for %d jobs", len(proposals), len(batch))
	}
	for index := range proposals {
		if err := codec.Validate(&proposals[index]); err != nil {
			return fmt.Errorf("proposal %d: %w", index, err)
		}
		batch[index].Proposal = placement.Proposal{RelayIndex: selectRelay(&jobs[index], &proposals[index]), Replicas: proposals[index].Replicas}
	}
	return nil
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
