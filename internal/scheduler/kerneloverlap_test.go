package scheduler_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	overlapWorkersPerOwner = 8
	overlapStepMs          = 250
)

// overlapScenario floods users' kernels on a fleet without faults.
type overlapScenario struct {
	slotCount, costMs int
	// workersByKernel lists the workers that offer each kernel.
	workersByKernel [][]record.WorkerID
	// hasBuiltInLoad adds a job of a built-in kernel for each owner and step.
	hasBuiltInLoad bool
	// extraDeviceCount is the number of each owner's devices besides d0.
	extraDeviceCount int
}

// newStarLayout returns 14 kernels. Each is on the first worker of hubCount owners, and on two workers that offer no other kernel.
func newStarLayout(hubCount int) [][]record.WorkerID {
	workersByKernel, otherCount := make([][]record.WorkerID, 14), record.OwnerCount-hubCount
	for index := range workersByKernel {
		for owner := range record.Owner(hubCount) {
			workersByKernel[index] = append(workersByKernel[index], record.WorkerID{Owner: owner})
		}
		for _, position := range []int{2 * index, 2*index + 1} {
			id := record.WorkerID{Owner: record.Owner(hubCount + position%otherCount), Index: uint16(position / otherCount)}
			workersByKernel[index] = append(workersByKernel[index], id)
		}
	}
	return workersByKernel
}

// unevenLayout has a kernel on one worker of owner 0 and on two each of owners 1 and 2, and a kernel on other workers.
var unevenLayout = [][]record.WorkerID{
	listFirstWorkers(3, 4, 5),
	append(listFirstWorkers(0, 1, 2), record.WorkerID{Owner: 1, Index: 1}, record.WorkerID{Owner: 2, Index: 1}),
}

func (s *overlapScenario) startCluster(t *testing.T, observers ...observer) (c *cluster, kernels []manifest.Kernel) {
	offers := map[record.WorkerID]payload.KernelOffers{}
	for index, workers := range s.workersByKernel {
		kernel := userKernel
		kernel.Name, kernel.Digest, kernel.MaxCostMs = fmt.Sprintf("custom-%02d", index), record.Digest{1, byte(index)}, uint32(s.costMs)
		kernels = append(kernels, kernel)
		for _, id := range workers {
			offers[id] = offers[id].Add(kernel.Digest)
		}
	}
	c = newEditedCluster(t, overlapWorkersPerOwner*record.OwnerCount, s.slotCount, (1+s.extraDeviceCount)*record.OwnerCount,
		func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, kernels...) }, observers...)
	for owner := range record.Owner(record.OwnerCount) {
		var entries payload.Payload
		for index := range uint16(overlapWorkersPerOwner) {
			status := newStatus(record.WorkerID{Owner: owner, Index: index}, payload.WorkerUp, s.slotCount)
			status.Kernels = offers[status.Worker]
			entries.WorkerStatuses = append(entries.WorkerStatuses, status)
		}
		c.apply(owner, entries)
	}
	return c, kernels
}

// countOutcomes submits jobs of all owners for durationMs, and returns the outcomes of the users' kernels by status.
func (s *overlapScenario) countOutcomes(t *testing.T, durationMs int, observers ...observer) map[record.Status]int {
	c, kernels := s.startCluster(t, observers...)
	queues, outcomeCounts, isUserJob := new(runQueues), map[record.Status]int{}, map[record.JobID]bool{}
	applyEntries := func(stepMs uint64, newEntries func(record.Owner) *payload.Payload) {
		var blocks []scheduler.Block
		for owner := range record.Owner(record.OwnerCount) {
			blocks = append(blocks, scheduler.Block{Author: owner, Payload: payload.NewVerified(c.Manifest, owner, newEntries(owner), nil)})
		}
		result := c.applyBlocks(stepMs, blocks...)
		queues.applyTasks(result)
		for _, assignment := range filterRecords[*record.Assignment](result.Records) {
			isUserJob[assignment.Request.JobID] = assignment.Request.Kernel != "cold-chain"
		}
		for _, outcome := range filterRecords[*record.Outcome](result.Records) {
			if isUserJob[outcome.JobID] {
				outcomeCounts[outcome.Status]++
			}
		}
	}
	newSubmission := func(owner record.Owner, kernelName string, costMs int) *payload.Payload {
		request := c.newRequest(owner)
		request.Kernel, request.CostMs = kernelName, uint32(costMs)
		return &payload.Payload{Submissions: []payload.Submission{{SignedRequest: record.SignedRequest{Request: request}, DeviceKey: deviceKey}}}
	}
	for step := 0; step*overlapStepMs < durationMs || c.scheduler.GetOpenJobCount() > 0; step++ {
		applyEntries(overlapStepMs, func(owner record.Owner) *payload.Payload { return queues.advanceRuns(owner, s.slotCount) })
		if step*overlapStepMs >= durationMs {
			continue
		}
		applyEntries(0, func(owner record.Owner) *payload.Payload {
			return newSubmission(owner, kernels[(step*record.OwnerCount+int(owner))%len(kernels)].Name, s.costMs)
		})
		if s.hasBuiltInLoad {
			applyEntries(0, func(owner record.Owner) *payload.Payload { return newSubmission(owner, "cold-chain", overlapStepMs) })
		}
	}
	return outcomeCounts
}

type queuedRun struct {
	digest      record.Digest
	remainingMs int
}

// runQueues holds a FIFO queue for each worker.
type runQueues [record.OwnerCount][overlapWorkersPerOwner][]queuedRun

func (q *runQueues) applyTasks(result *scheduler.Result) {
	for _, task := range result.NewTasks {
		if queue := &q[task.Worker.Owner][task.Worker.Index]; task.Runs {
			*queue = append(*queue, queuedRun{task.RequestDigest, int(task.Request.CostMs)})
		}
	}
	for _, task := range result.EndedTasks {
		queue := &q[task.Worker.Owner][task.Worker.Index]
		*queue = slices.DeleteFunc(*queue, func(run queuedRun) bool { return run.digest == task.RequestDigest })
	}
}

// advanceRuns runs the workers of owner for overlapStepMs, and returns their votes.
func (q *runQueues) advanceRuns(owner record.Owner, slotCount int) *payload.Payload {
	var votes []record.Vote
	for workerIndex, queue := range q[owner] {
		for index := range min(slotCount, len(queue)) {
			if queue[index].remainingMs -= overlapStepMs; queue[index].remainingMs <= 0 {
				votes = append(votes, record.Vote{RequestDigest: queue[index].digest, Worker: record.WorkerID{Owner: owner, Index: uint16(workerIndex)}, Output: correctOutput})
			}
		}
		q[owner][workerIndex] = slices.DeleteFunc(queue, func(run queuedRun) bool { return run.remainingMs <= 0 })
	}
	if len(votes) == 0 {
		return new(payload.Payload)
	}
	return &payload.Payload{Votes: newUnsignedVotes(votes)}
}

func TestKernelsWithOverlappingWorkersFailNoAcceptedJob(t *testing.T) {
	t.Parallel()
	const durationMs = 80_000
	for name, scenario := range map[string]overlapScenario{
		"one shared worker":             {slotCount: 2, costMs: 2000, workersByKernel: newStarLayout(1)},
		"either of two shared workers":  {slotCount: 2, costMs: 9000, workersByKernel: newStarLayout(2)},
		"long jobs":                     {slotCount: 2, costMs: 5000, workersByKernel: newStarLayout(1)},
		"uneven owners":                 {slotCount: 1, costMs: 2000, workersByKernel: unevenLayout, hasBuiltInLoad: true},
		"short jobs with built-in load": {slotCount: 1, costMs: 250, workersByKernel: [][]record.WorkerID{listFirstWorkers(0, 1, 2)}, hasBuiltInLoad: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcomeCounts := scenario.countOutcomes(t, durationMs)
			require.Equal(t, map[record.Status]int{record.StatusCertified: outcomeCounts[record.StatusCertified]}, outcomeCounts)
			require.GreaterOrEqual(t, outcomeCounts[record.StatusCertified], scenario.slotCount*durationMs/scenario.costMs, "admission left the most loaded worker idle")
		})
	}
}
