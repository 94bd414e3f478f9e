package scheduler_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/record"
)

// checkSecondDeviceAfterBacklog submits jobs of costMs from one device until one is refused. It returns an error if
// the first job of the owner's other device is then refused too.
func checkSecondDeviceAfterBacklog(t *testing.T, costMs uint32) error {
	c := newClusterWithShares(t, record.OwnerCount, 16, 2*record.OwnerCount, [record.OwnerCount]uint32{})
	for c.isAdmitted(0, "cold-chain", costMs) {
		require.Less(t, c.scheduler.GetOpenJobCount(), 10_000)
	}
	request := c.newRequest(0)
	request.JobID, request.PreviousDigest = record.JobID{Device: record.DeviceID{Name: "d1"}, Sequence: 1}, record.Digest{}
	request.CostMs = costMs
	if result := c.apply(0, payload.Payload{Submissions: []payload.Submission{c.signRequest(0, request)}}); len(result.NewTasks) == 0 {
		return fmt.Errorf("the second device's job did not start: %+v", result.Skips)
	}
	return nil
}

func TestBacklogOfOneDeviceLeavesRoomForAnother(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSecondDeviceAfterBacklog(t, 500))
	require.NoError(t, checkSecondDeviceAfterBacklog(t, 2000))
}
