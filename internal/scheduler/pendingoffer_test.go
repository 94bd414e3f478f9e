package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestJobOfAPendingKernelIsRefused(t *testing.T) {
	c := newEditedCluster(t, 14, 8, 7, func(definition *manifest.Definition) { definition.Kernels = append(definition.Kernels, userKernel) })
	for owner := range record.Owner(record.VoteQuorum) {
		status := newStatus(record.WorkerID{Owner: owner, Index: 1}, payload.WorkerUp, 8)
		status.Kernels = status.Kernels.AddPending(userKernel.Digest)
		c.apply(owner, payload.Payload{WorkerStatuses: []payload.WorkerStatus{status}})
	}
	_, result := c.submitUserJob(1)
	require.Empty(t, result.Records)
	require.Equal(t, scheduler.SkipRefused, result.Skips[0].Reason)
}
