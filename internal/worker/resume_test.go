package worker_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

const interruptedBytes = 100_000

// newResumedUpload returns a request whose transfer sets *offset to the byte at which the worker resumes it.
func (j *job) newResumedUpload(target *member) (request upload.Request, offset *int) {
	request, offset = j.newUpload(target), new(-1)
	request.Mode = upload.StartAtOffset
	request.Progress = func(receivedBytes int) {
		if *offset < 0 {
			*offset = receivedBytes
		}
	}
	return request, offset
}

// interruptUpload sends about interruptedBytes of request on a new connection, and closes that.
func interruptUpload(t *testing.T, request upload.Request) {
	d := newDevice(t)
	d.PauseAfter(interruptedBytes)
	d.Start(request, func(error) {})
	synctest.Wait()
	d.Close()
	synctest.Wait()
}

func TestRelayResumesOnlyItsDevicesUpload(t *testing.T) {
	for name, test := range map[string]struct {
		targetIndex              int
		isAnonymous, isResumable bool
	}{
		"relay":            {isResumable: true},
		"replica":          {targetIndex: 1},
		"anonymous prefix": {isAnonymous: true},
	} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			fleet := startFleet(t, 3)
			j, target := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet...), fleet[test.targetIndex]
			first := j.newUpload(target)
			if test.isAnonymous {
				first.DeviceKey = nil
			}
			interruptUpload(t, first)
			fleet[2].waitForMemory(0)
			second, offset := j.newResumedUpload(target)
			require.NoError(t, newDevice(t).Upload(t.Context(), second))
			require.Equal(t, test.isResumable, *offset > 0)
			j.requireOutputs(fleet...)
		})
	}
}

func TestWrongPrefixOfADeviceIsDiscarded(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, d := startFleet(t, 3), newDevice(t)
		j := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet...)
		wrong := j.newUpload(fleet[0])
		wrong.Input = make([]byte, streamedBytes)
		interruptUpload(t, wrong)
		request, _ := j.newResumedUpload(fleet[0])
		require.ErrorIs(t, d.Upload(t.Context(), request), upload.ErrMismatch)
		require.NoError(t, d.Upload(t.Context(), request))
		j.requireOutputs(fleet...)
	})
}

func TestResumptionsAreBounded(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 3)
		j := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet...)
		for index := range 15 {
			request, offset := j.newResumedUpload(fleet[0])
			interruptUpload(t, request)
			require.Equal(t, 1 <= index && index <= 12, *offset > 0, "transfer %d", index)
		}
	})
}

func TestInterruptedUploadIsFreedWithItsTask(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 3)
		j := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet...)
		interruptUpload(t, j.newUpload(fleet[0]))
		fleet[0].waitForMemory(streamedBytes)
		fleet[0].endTask(j)
		fleet[0].waitForMemory(0)
	})
}

func TestUploadResumesAfterItsConnectionTimedOut(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		relay := startFleet(t, 1)[0]
		j := newJob(0, streamedBytes, relay, relay).assignTo(relay)
		require.ErrorIs(t, <-newDevice(t).startPausedUpload(j.newUpload(relay)), upload.ErrUnreachable)
		synctest.Wait()
		request, offset := j.newResumedUpload(relay)
		require.NoError(t, newDevice(t).Upload(t.Context(), request))
		require.Positive(t, *offset)
	})
}
