package scheduler_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/record"
)

func (c *cluster) submitDeviceJob(owner record.Owner, deviceIndex int, costMs uint32) []scheduler.Task {
	request := c.newDeviceRequest(record.DeviceID{Owner: owner, Name: fmt.Sprint("d", deviceIndex)})
	request.CostMs = costMs
	return c.apply(owner, payload.Payload{Submissions: []payload.Submission{c.signRequest(owner, request)}}).NewTasks
}

// liftSlowStart certifies 12 jobs of each owner at once, which declare declaredCostMs.
func (c *cluster) liftSlowStart(declaredCostMs uint32) {
	for range 12 {
		for owner := range record.Owner(record.OwnerCount) {
			for _, task := range c.submitDeviceJob(owner, 0, declaredCostMs) {
				if task.Runs {
					c.vote(task.Worker.Owner, task.RequestDigest, correctOutput)
				}
			}
		}
		c.advanceClock(1000)
	}
	require.Zero(c.tb, c.scheduler.GetOpenJobCount())
}

// checkBurstAfterShortRuns calls liftSlowStart on seven workers of one slot.
// It returns an error if the admitted part of a burst then takes those workers longer than the deadline allows.
func checkBurstAfterShortRuns(t *testing.T, declaredCostMs uint32) error {
	const deviceCount, burstCostMs = 12, 1000
	c := newClusterWithShares(t, record.OwnerCount, 1, deviceCount*record.OwnerCount, [record.OwnerCount]uint32{})
	c.liftSlowStart(declaredCostMs)
	for deviceIndex := range deviceCount {
		for owner := range record.Owner(record.OwnerCount) {
			c.submitDeviceJob(owner, deviceIndex, burstCostMs)
		}
	}
	require.Positive(t, c.scheduler.GetOpenJobCount())
	queueMs := c.scheduler.GetOpenJobCount() * burstCostMs * record.VoteQuorum / record.OwnerCount
	// maxQueueMs leaves a fifth of the deadline for uneven queues and replacement runs.
	const maxQueueMs = scheduler.DeadlineMs * 4 / 5
	return checkLimit("admitted work for each slot in ms", queueMs, maxQueueMs)
}

func TestOverstatedCostsAdmitNoBurstBeyondTheDeadline(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkBurstAfterShortRuns(t, 50))
	require.NoError(t, checkBurstAfterShortRuns(t, 2000))
}

func TestBacklogOnASmallFleetLeavesRoomForAShortJob(t *testing.T) {
	t.Parallel()
	for _, workerCount := range []int{5, 7} {
		c := newCluster(t, workerCount, 1)
		for c.passesEntrySeat("d0", 1000) {
			require.True(t, c.isAdmitted(0, "cold-chain", 1000))
			require.Less(t, c.scheduler.GetOpenJobCount(), 100)
		}
		require.True(t, c.passesEntrySeat("d1", 50), "%d workers, %d open jobs", workerCount, c.scheduler.GetOpenJobCount())
	}
}

// passesEntrySeat tests a job of a device of owner 0.
func (c *cluster) passesEntrySeat(deviceName string, costMs uint32) bool {
	request := record.Request{JobID: record.JobID{Device: record.DeviceID{Name: deviceName}}, Kernel: "cold-chain", KernelVersion: 1, CostMs: costMs}
	_, isAdmitted := c.scheduler.CheckAdmission(0, &request, scheduler.MeasureWork(c.Manifest, &request), new(scheduler.Pending))
	return isAdmitted
}

func TestLongJobOnAFloodedSmallFleetLeavesRoomForAShortJob(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.liftSlowStart(2000)
	require.True(t, c.isAdmitted(0, "cold-chain", 2000))
	require.True(t, c.passesEntrySeat("d1", 50))
	for owner := record.Owner(1); owner < 5; owner++ {
		c.isAdmitted(owner, "cold-chain", 1000)
		c.isAdmitted(owner, "cold-chain", 1000)
	}
	var violation error
	if !c.passesEntrySeat("d1", 50) {
		violation = fmt.Errorf("the short job is refused beside %d open jobs", c.scheduler.GetOpenJobCount())
	}
	knownbug.ExpectFailure(t, "N56-3", violation)
}

func TestOneLostInputPenalizesNoOwnerOfASmallFleet(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1)
	require.True(t, c.isAdmitted(0, "cold-chain", 2000))
	var statuses []record.Status
	for _, item := range c.advanceClock(scheduler.DeadlineMs + 1000) {
		if outcome, isOutcome := item.(*record.Outcome); isOutcome {
			statuses = append(statuses, outcome.Status)
		}
	}
	require.Equal(t, []record.Status{record.StatusInputUnavailable}, statuses)
	require.False(t, c.scheduler.GetPenalizedOwners()[0])
}
