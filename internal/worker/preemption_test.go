package worker_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

const largestInputBytes = 16 << 20

// newOfferedJob returns a job on m whose input is never sent completely.
func newOfferedJob(deviceOwner record.Owner, input []byte, replicas ...*member) *job {
	j := newJob(deviceOwner, 0, nil, replicas...)
	j.input, j.Request.InputBytes = input, uint32(len(input))
	return j.assignTo(replicas[0])
}

func requireLargestInputRuns(t *testing.T, deviceOwner record.Owner, m *member) {
	honest := newJob(deviceOwner, largestInputBytes, nil, m).assignTo(m)
	newDevice(t).requireUpload(honest, m)
	honest.requireOutputs(m)
}

func TestStalledOffersOfTwoOwnersLeaveRoomForTheLargestInput(t *testing.T) {
	for _, capacityMiB := range []int{16, 40, 64, 256} {
		workertest.RunSubtestInFakeTime(t, fmt.Sprint(capacityMiB), func(t *testing.T) {
			m := startFleet(t, 1, func(_ int, m *member) { m.Config.InputMemoryBytes = int64(capacityMiB) << 20 })[0]
			input, anonymous := make([]byte, capacityMiB<<20/16), newPeer(t, testconsortium.DeriveKey("unknown"))
			for index := range 24 {
				if index == 12 {
					input = input[:256<<10] // Smaller offers fill what is left.
				}
				j := newOfferedJob(record.Owner(5+index%2), input, m)
				newDevice(t).startPausedUpload(j.newUpload(m))
				anonymous.startStalledPush(j, m)
				time.Sleep(10 * time.Millisecond)
			}
			requireLargestInputRuns(t, 1, m)
			require.LessOrEqual(t, m.GetStats().InputMemoryBytes, max(m.Config.InputMemoryBytes, 4*largestInputBytes))
		})
	}
}

func TestForwardedInputsOfARivalDoNotUseUpTheForwardersMemory(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 2, func(_ int, m *member) { m.Config.InputMemoryBytes = 288 << 20 })
		fleet[1].Kill()
		input, forwarder := make([]byte, largestInputBytes), newPeer(t, fleet[1].Config.Key)
		for range 12 {
			forwarder.startStalledPush(newOfferedJob(6, input, fleet...), fleet[0])
		}
		fleet[0].waitForMemory(10 * largestInputBytes)
		requireLargestInputRuns(t, 1, fleet[0])
	})
}

func TestOwnerWithTheMostMemoryLosesItsNewestRuns(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		m := startFleet(t, 1, func(_ int, m *member) {
			m.Config.InputMemoryBytes, m.Config.Slots = 64<<20, 8
			m.Options.Runner = workertest.RunnerFunc(func(ctx context.Context, job kernel.Job) ([]byte, error) {
				if worker.GetRequest(ctx).JobID.Device.Owner == 1 {
					return workertest.HashInput(ctx, job)
				}
				<-ctx.Done()
				return nil, ctx.Err()
			})
		})[0]
		d, jobs := newDevice(t), make([]*job, 5)
		for index := range jobs {
			jobs[index] = newJob(6, 8<<20, nil, m).assignTo(m)
			d.requireUpload(jobs[index], m)
			time.Sleep(10 * time.Millisecond)
		}
		honest, honestDevice := newJob(1, largestInputBytes, nil, m).assignTo(m), newDevice(t)
		result := honestDevice.startPausedUpload(honest.newUpload(m))
		m.waitForReport(jobs[4], seatlink.ReportDecline)
		m.waitForReport(jobs[3], seatlink.ReportDecline)
		require.Empty(t, m.listReports(jobs[2], seatlink.ReportDecline))
		require.ErrorIs(t, d.Upload(t.Context(), jobs[4].newUpload(m)), upload.ErrNoRoom)
		honestDevice.Resume()
		require.NoError(t, <-result)
		honest.requireOutputs(m)
	})
}

func TestBlockedPushHoldsNoMemoryAfterItsJob(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 2)
		j := newJob(0, streamedBytes, nil, fleet...).assignTo(fleet[0])
		newDevice(t).requireUpload(j, fleet[0])
		fleet[0].Network.PauseAfter(streamedBytes / 3)
		j.assignTo(fleet[1])
		workertest.WaitUntil(t, "replica has pulled a part", func() bool { return fleet[1].GetStats().InputBytesReceived > 0 })
		fleet[0].endTask(j)
		time.Sleep(time.Millisecond)
		require.Zero(t, fleet[0].GetStats().InputMemoryBytes)
	})
}
