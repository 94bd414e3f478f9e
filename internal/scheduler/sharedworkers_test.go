package scheduler_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

// countJobsOnSharedWorkers returns how many of 25 jobs of each owner are admitted at once. Each owner's worker with
// index i offers the kernels whose indexes are in kernelsByWorker[i]. The owners use the kernelCount kernels in turn.
func countJobsOnSharedWorkers(t *testing.T, kernelCount int, kernelsByWorker [][]int) int {
	const workerCount, costMs, slotCount = 42, 2000, 2
	kernels := make([]manifest.Kernel, kernelCount)
	for index := range kernels {
		kernels[index] = userKernel
		kernels[index].Name, kernels[index].Digest, kernels[index].MaxCostMs = fmt.Sprint("custom-", index), record.Digest{1, byte(index)}, costMs
	}
	c := newEditedCluster(t, workerCount, slotCount, 7, func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, kernels...) })
	for owner := range record.Owner(record.OwnerCount) {
		for workerIndex, kernelIndexes := range kernelsByWorker {
			status := newStatus(record.WorkerID{Owner: owner, Index: uint16(workerIndex)}, payload.WorkerUp, slotCount)
			for _, index := range kernelIndexes {
				status.Kernels = status.Kernels.Add(kernels[index].Digest)
			}
			c.apply(owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
		}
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
	require.Equal(t, countJobsOnSharedWorkers(t, 1, [][]int{{0}}), countJobsOnSharedWorkers(t, 7, [][]int{{0, 1, 2, 3, 4, 5, 6}}))
}

func TestKernelsLimitEachOtherByTheirSharedSlots(t *testing.T) {
	t.Parallel()
	identicalCount := countJobsOnSharedWorkers(t, 2, [][]int{{0, 1}, {0, 1}})
	overlappingCount := countJobsOnSharedWorkers(t, 2, [][]int{{0}, {0, 1}, {1}})
	disjointCount := countJobsOnSharedWorkers(t, 2, [][]int{{0}, {0}, {1}, {1}})
	require.Equal(t, countJobsOnSharedWorkers(t, 1, [][]int{{0}, {0}}), identicalCount)
	require.Less(t, identicalCount, overlappingCount)
	require.Less(t, overlappingCount, disjointCount)
}
