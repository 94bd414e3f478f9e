package worker_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

func TestSupersededSenderLearnsThatItsSuccessorStopped(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, first, second := startFleet(t, 3), newDevice(t), newDevice(t)
		j := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet...)
		var isAbandoned atomic.Bool
		request := j.newUpload(fleet[0])
		request.OnAbandoned = func() { isAbandoned.Store(true) }
		result := first.startPausedUpload(request)
		fleet[1].waitForMemory(streamedBytes)
		synctest.Wait()
		takeover, takeoverOffset := j.newResumedUpload(fleet[0])
		second.startPausedUpload(takeover)
		require.ErrorIs(t, <-result, upload.ErrSuperseded)
		first.Resume()
		synctest.Wait()
		require.False(t, isAbandoned.Load())

		second.Close()
		synctest.Wait()
		require.True(t, isAbandoned.Load())
		resumed, offset := j.newResumedUpload(fleet[0])
		require.NoError(t, first.Upload(t.Context(), resumed))
		require.Greater(t, *offset, *takeoverOffset)
		j.requireOutputs(fleet...)
	})
}
