package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var userKernel = manifest.Kernel{
	Name: "custom", Version: 1, MaxCostMs: 1000, MaxInputBytes: 1000, Digest: record.Digest{1}, MemoryMiB: 1, Vectors: []record.Digest{{2}},
}

// runUserKernel is a rule workload, so TestRestoreAtEveryCommit runs its checks.
func runUserKernel(t *testing.T, observe observer) {
	c := newEditedCluster(t, 14, 8, 7, func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, userKernel) }, observe)
	checkOffersDecideAdmission(t, c)
	checkFailuresNameTheirCause(t, c)
	checkTwoOwnersCannotFailAJob(t, c)
	for _, owner := range c.scheduler.GetStatus().Owners {
		require.Zero(t, owner.ScoreMilli, "a user's kernel changed the standing for other jobs")
	}
	require.Zero(t, c.scheduler.GetPenalizedOwners())
	checkBuiltInKernelIgnoresFaults(t, c)
}

// offerUserKernel makes the second worker of each of owners offer userKernel.
func (c *cluster) offerUserKernel(state payload.WorkerState, owners ...record.Owner) {
	for _, owner := range owners {
		status := newStatus(record.WorkerID{Owner: owner, Index: 1}, state, 8)
		status.Kernels = status.Kernels.Add(record.Digest{9}).Add(userKernel.Digest)
		c.apply(owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
	}
}

// submitUserJob proposes the workers with workerIndex of owners 0, 1 and 2.
func (c *cluster) submitUserJob(workerIndex uint16) (record.Digest, *scheduler.Result) {
	request, replicas := c.newRequest(0), listFirstWorkers(0, 1, 2)
	request.Kernel = userKernel.Name
	for index := range replicas {
		replicas[index].Index = workerIndex
	}
	return c.Manifest.ID().Hash(&request), c.submit(c.signRequest(0, request, replicas...))
}

func (c *cluster) reportFault(worker record.WorkerID, digest record.Digest, fault record.Status) *scheduler.Result {
	return c.apply(worker.Owner, payload.Payload{Declines: []payload.Decline{{RequestDigest: digest, Worker: worker, KernelFault: fault}}})
}

// finishUserJob submits a job, calls answer once for each replica in turn, and returns the outcome's status.
func (c *cluster) finishUserJob(answer func(record.WorkerID, record.Digest) *scheduler.Result) record.Status {
	digest, result := c.submitUserJob(1)
	for index := 0; ; index++ {
		state, isOpen := c.scheduler.FindJob(digest)
		if !isOpen {
			return findOnly[*record.Outcome](c.tb, result.Records).Status
		}
		require.Less(c.tb, index, len(state.Replicas), "the job has neither an outcome nor a further replica")
		result = answer(state.Replicas[index].Worker, digest)
		require.Empty(c.tb, result.Contradictions)
	}
}

func (c *cluster) advanceToOutcome() record.Status {
	var records []record.Record
	for c.scheduler.GetOpenJobCount() > 0 {
		records = append(records, c.applyBlocks(100).Records...)
	}
	return findOnly[*record.Outcome](c.tb, records).Status
}

func checkOffersDecideAdmission(t *testing.T, c *cluster) {
	c.offerUserKernel(payload.WorkerUp, 1, 4)
	_, result := c.submitUserJob(0)
	require.Equal(t, record.StatusKernelUnavailable, findOnly[*record.Outcome](t, result.Records).Status)

	c.offerUserKernel(payload.WorkerUp, 6)
	c.offerUserKernel(payload.WorkerDown, 6)
	_, result = c.submitUserJob(0)
	require.Equal(t, scheduler.SkipRefused, result.Skips[0].Reason)

	c.offerUserKernel(payload.WorkerUp, 6)
	digest, result := c.submitUserJob(0)
	expected := []record.WorkerID{{Owner: 1, Index: 1}, {Owner: 4, Index: 1}, {Owner: 6, Index: 1}}
	require.ElementsMatch(t, expected, listWorkers(findOnly[*record.Assignment](t, result.Records).Replicas))
	result = c.reportFault(expected[0], digest, record.StatusKernelCrashed)
	require.Equal(t, record.StatusKernelCrashed, findOnly[*record.Outcome](t, result.Records).Status)
	c.offerUserKernel(payload.WorkerUp, 0, 2, 3, 5)
}

func checkFailuresNameTheirCause(t *testing.T, c *cluster) {
	for fault := record.StatusKernelCrashed; fault <= record.LastStatus; fault++ {
		require.Equal(t, fault, c.finishUserJob(func(worker record.WorkerID, digest record.Digest) *scheduler.Result {
			if worker.Owner < record.MaxFaultyOwners {
				return c.reportFault(worker, digest, record.StatusKernelTimeout) // Two liars cannot choose the cause.
			}
			return c.reportFault(worker, digest, fault)
		}))
	}
	require.Equal(t, record.StatusNoAgreement, c.finishUserJob(func(worker record.WorkerID, digest record.Digest) *scheduler.Result {
		return c.vote(worker.Owner, digest, []byte{byte(worker.Owner)})
	}))

	// The other four owners never answer.
	digest, result := c.submitUserJob(1)
	for _, worker := range listWorkers(findOnly[*record.Assignment](t, result.Records).Replicas) {
		c.reportFault(worker, digest, record.StatusKernelTimeout)
	}
	require.Equal(t, record.StatusKernelTimeout, c.advanceToOutcome())
}

func checkTwoOwnersCannotFailAJob(t *testing.T, c *cluster) {
	var liars []record.WorkerID
	require.Equal(t, record.StatusCertified, c.finishUserJob(func(worker record.WorkerID, digest record.Digest) *scheduler.Result {
		switch liars = append(liars, worker); len(liars) {
		case 1:
			return c.vote(worker.Owner, digest, forgedOutput)
		case 2:
			return c.reportFault(worker, digest, record.StatusKernelCrashed)
		}
		return c.vote(worker.Owner, digest, correctOutput)
	}))
}

// Released verifiers do not know the statuses of faults.
func checkBuiltInKernelIgnoresFaults(t *testing.T, c *cluster) {
	digest := c.startJob()
	for _, worker := range listFirstWorkers(0, 1, 2) {
		c.reportFault(worker, digest, record.StatusKernelCrashed)
	}
	require.Equal(t, record.StatusInputUnavailable, c.advanceToOutcome())
}

// fillUserKernel has workerCount workers, of which the second of each owner offers the kernel. It submits jobs of owner 0
// until one is refused.
func fillUserKernel(t *testing.T, workerCount int, costMs uint32, observers ...observer) *cluster {
	kernel := userKernel
	kernel.MaxCostMs = costMs
	c := newEditedCluster(t, workerCount, 16, 7, func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, kernel) }, observers...)
	for owner := range record.Owner(record.OwnerCount) {
		status := newStatus(record.WorkerID{Owner: owner, Index: 1}, payload.WorkerUp, 16)
		status.Kernels = status.Kernels.Add(kernel.Digest).Add(kernel.Digest)
		c.apply(owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
	}
	for c.isAdmitted(0, kernel.Name, costMs) {
		require.Less(t, c.scheduler.GetOpenJobCount(), 10_000)
	}
	return c
}

// isAdmitted submits a job, which must either start or be refused with a retry-after.
func (c *cluster) isAdmitted(owner record.Owner, kernelName string, costMs uint32) bool {
	request := c.newRequest(owner)
	request.Kernel, request.CostMs = kernelName, costMs
	result := c.apply(owner, payload.Payload{Submissions: []payload.Submission{c.signRequest(owner, request)}})
	if len(result.Skips) == 0 {
		require.NotEmpty(c.tb, result.NewTasks, "the job failed at its assignment")
		return true
	}
	require.Equal(c.tb, scheduler.SkipRefused, result.Skips[0].Reason)
	require.Positive(c.tb, result.Skips[0].RetryAfterMs)
	return false
}

func TestWorkersWithoutAKernelAdmitNoneOfItsJobs(t *testing.T) {
	t.Parallel()
	const kernelSlots = record.OwnerCount * 16
	for _, costMs := range []uint32{500, 2000, 8000} {
		c := fillUserKernel(t, 42, costMs)
		jobCount := c.scheduler.GetOpenJobCount()
		require.Equal(t, fillUserKernel(t, 14, costMs).scheduler.GetOpenJobCount(), jobCount, "cost of %d ms", costMs)
		require.GreaterOrEqual(t, jobCount, kernelSlots/record.VoteQuorum)

		request := c.newRequest(0)
		request.Kernel, request.CostMs = userKernel.Name, costMs
		_, isAdmitted := c.scheduler.CheckAdmission(0, &request, scheduler.MeasureWork(c.Manifest, &request), new(scheduler.Pending))
		require.False(t, isAdmitted, "at the entry seat")
		require.True(t, c.isAdmitted(1, userKernel.Name, costMs), "an owner within its share")
		require.True(t, c.isAdmitted(2, "cold-chain", 100), "a built-in kernel")
	}
}

// runKernelSubset is a rule workload.
func runKernelSubset(t *testing.T, observe observer) {
	c := fillUserKernel(t, 21, 2000, observe)
	c.offerUserKernel(payload.WorkerDown, 0)
	require.False(t, c.isAdmitted(0, userKernel.Name, 2000))
	c.applyBlocks(scheduler.DeadlineMs)
	require.Zero(t, c.scheduler.GetOpenJobCount())
}
