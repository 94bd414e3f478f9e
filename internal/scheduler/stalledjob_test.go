package scheduler_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// startStalledJobs assigns jobs of 2 s that get no input.
func (c *cluster) startStalledJobs() (digests []record.Digest) {
	for range 10 {
		request := c.newRequest(0)
		request.CostMs = 2000
		digest := c.submit(c.signRequest(0, request)).NewTasks[0].RequestDigest
		digests = append(digests, digest)
	}
	return digests
}

// listPendingRuns returns the workers that run each job.
func (c *cluster) listPendingRuns() map[record.Digest][]record.WorkerID {
	runs := map[record.Digest][]record.WorkerID{}
	for owner := range record.Owner(record.OwnerCount) {
		for _, w := range c.scheduler.ListWorkers(owner) {
			for _, task := range c.scheduler.ListTasks(w.Worker) {
				if task.Runs {
					runs[task.RequestDigest] = append(runs[task.RequestDigest], w.Worker)
				}
			}
		}
	}
	return runs
}

func (c *cluster) setWorkerStates(state payload.WorkerState, slots int) {
	for owner := range record.Owner(record.OwnerCount) {
		var entries payload.Payload
		for _, w := range c.scheduler.ListWorkers(owner) {
			entries.WorkerStatuses = append(entries.WorkerStatuses, newStatus(w.Worker, state, slots))
		}
		c.apply(owner, entries)
	}
}

func TestStalledJobsRegainThreeRuns(t *testing.T) {
	const slots = 8
	for name, endRuns := range map[string]func(c *cluster){
		"all workers restart": func(c *cluster) {
			c.setWorkerStates(payload.WorkerDown, slots)
			c.advanceClock(2000)
			c.setWorkerStates(payload.WorkerUp, slots)
		},
		"all replicas decline": func(c *cluster) {
			for digest, workers := range c.listPendingRuns() {
				for _, id := range workers {
					c.apply(id.Owner, payload.Payload{Declines: []payload.Decline{{RequestDigest: digest, Worker: id}}})
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 14, slots)
			digests := c.startStalledJobs()
			endRuns(c)
			c.advanceClock(1000)
			runs := c.listPendingRuns()
			for _, digest := range digests {
				require.Len(t, runs[digest], record.VoteQuorum)
			}
		})
	}
}

func TestStalledJobsReplaceTheRunsOfACrashedSeat(t *testing.T) { checkStalledJobsAfterSeatCrash(t) }

// checkStalledJobsAfterSeatCrash is also a rule workload.
func checkStalledJobsAfterSeatCrash(t *testing.T, observers ...observer) {
	const costMs = 10_000
	c := newEditedCluster(t, 14, 8, 7, func(definition *manifest.Definition) {
		for index := range definition.Kernels {
			definition.Kernels[index].MaxCostMs = costMs
		}
	}, observers...)
	var digests []record.Digest
	for range 20 {
		request := c.newRequest(0)
		request.CostMs = costMs
		digest := c.submit(c.signRequest(0, request)).NewTasks[0].RequestDigest
		digests = append(digests, digest)
	}
	c.silent[0] = true
	c.advanceClock(4500)
	runs, incompleteJobCount := c.listPendingRuns(), 0
	for _, digest := range digests {
		if len(slices.DeleteFunc(runs[digest], func(id record.WorkerID) bool { return c.silent[id.Owner] })) != record.VoteQuorum {
			incompleteJobCount++
		}
	}
	require.Zero(t, incompleteJobCount, "jobs without exactly three runs on live owners")
}
