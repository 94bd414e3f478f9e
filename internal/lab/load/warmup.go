package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// warmUpJobsPerWorkerPair makes the warm-up outlast the workers' connecting to each other.
	warmUpJobsPerWorkerPair = 2
	minWarmUpJobCount       = 10 * record.OwnerCount
	maxWarmUpConcurrency    = 256
	warmUpCost              = 5 * time.Millisecond
	warmUpJobTimeout        = 35 * time.Second
	warmUpMargin            = 2 * time.Second
	workerPollInterval      = 100 * time.Millisecond
)

// WarmUp waits until all workers are up, and then runs short jobs, in a closed loop, until their number
// suits the fleet or maxDuration has passed. It starts no job shortly before ctx's
// deadline. A real kernel rejects the inputs at once. WarmUp returns the number of jobs.
func (g *Generator) WarmUp(ctx context.Context, maxDuration time.Duration) (int, error) {
	if err := retryUntilDone(ctx, workerPollInterval, func() error { return g.requireWorkersUp(ctx) }); err != nil {
		return 0, err
	}
	stopTime := time.Now().Add(maxDuration)
	if deadline, found := ctx.Deadline(); found && deadline.Add(-warmUpMargin).Before(stopTime) {
		stopTime = deadline.Add(-warmUpMargin)
	}
	workerCount := len(g.Layout.ListWorkers())
	jobCount := minWarmUpJobCount + min(warmUpJobsPerWorkerPair*workerCount*workerCount/2, 4*len(g.Trace.Rows))/g.ShardCount
	concurrency := max(1, min(workerCount*g.Layout.Slots/(2*record.VoteQuorum), maxWarmUpConcurrency)/g.ShardCount)
	var startedCount, finishedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range concurrency {
		group.Go(func() error {
			for int(startedCount.Add(1)) <= jobCount && time.Now().Before(stopTime) {
				if err := g.runWarmUpJob(ctx); err != nil {
					return fmt.Errorf("warm-up job: %w", err)
				}
				finishedCount.Add(1)
			}
			return nil
		})
	}
	err := group.Wait()
	return int(finishedCount.Load()), err
}

func (g *Generator) requireWorkersUp(ctx context.Context) error {
	status, err := g.clients[0].GetSeatStatus(ctx, 0)
	if err != nil {
		return err
	}
	upCount := 0
	for _, owner := range status.Owners {
		upCount += int(owner.WorkersUp)
	}
	if expected := len(g.Layout.ListWorkers()); upCount < expected {
		return fmt.Errorf("%d of %d workers are up", upCount, expected)
	}
	return nil
}

// runWarmUpJob takes its size from a random row, since large inputs use connections of their own. It
// takes that row's owner too, or the trace's start would look like a flood by its busiest owner.
func (g *Generator) runWarmUpJob(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, warmUpJobTimeout)
	defer cancel()
	row, m := &g.Trace.Rows[rand.N(len(g.Trace.Rows))], g.Layout.Manifest
	cost := max(warmUpCost, time.Duration(m.Kernels[0].MinCostMs)*time.Millisecond)
	result, err := g.warmUpDevices[row.Owner].Run(ctx, client.Job{Kernel: m.Kernels[0].Name, Cost: cost, Input: make([]byte, min(row.InputBytes, upload.MaxInlineBytes+1))})
	if err == nil && result.Status != record.StatusCertified {
		err = errors.New(result.Status.String())
	}
	return err
}
