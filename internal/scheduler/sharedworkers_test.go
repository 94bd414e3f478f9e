package scheduler_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// countJobsOnSharedWorkers offers kernelCount kernels on the first worker of each owner, and returns how many of 25 jobs
// of each owner are admitted at once.
func countJobsOnSharedWorkers(t *testing.T, workerCount, kernelCount int) int {
	const costMs, slotCount = 2000, 2
	kernels := make([]manifest.Kernel, kernelCount)
	var offers payload.KernelOffers
	for index := range kernels {
		kernels[index] = userKernel
		kernels[index].Name, kernels[index].Digest, kernels[index].MaxCostMs = fmt.Sprint("custom-", index), record.Digest{1, byte(index)}, costMs
		offers = offers.Add(kernels[index].Digest)
	}
	c := newEditedCluster(t, workerCount, slotCount, 7, func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, kernels...) })
	for owner := range record.Owner(record.OwnerCount) {
		status := newStatus(record.WorkerID{Owner: owner}, payload.WorkerUp, slotCount)
		status.Kernels = offers
		c.apply(owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
	}
	for owner := range record.Owner(record.OwnerCount) {
		for range 25 {
			c.isAdmitted(owner, kernels[int(owner)%kernelCount].Name, costMs)
		}
	}
	require.Positive(t, c.scheduler.GetOpenJobCount())
	return c.scheduler.GetOpenJobCount()
}

func TestKernelsOnTheSameWorkersShareOneAdmissionLimit(t *testing.T) {
	t.Parallel()
	checkJobCount := func(kernelCount int) error {
		jobCount, expectedCount := countJobsOnSharedWorkers(t, 42, kernelCount), countJobsOnSharedWorkers(t, record.OwnerCount, kernelCount)
		if jobCount > expectedCount {
			return fmt.Errorf("%d jobs are admitted, but only %d without the workers that cannot run them", jobCount, expectedCount)
		}
		return nil
	}
	require.NoError(t, checkJobCount(1))
	knownbug.ExpectFailure(t, "N27-3", checkJobCount(record.OwnerCount))
}
