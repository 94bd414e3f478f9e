package worker_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestSupersededSenderResumesAfterItsSuccessorStopped(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, first, second := startFleet(t, 3), newDevice(t), newDevice(t)
		j := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet...)
		request := j.newUpload(fleet[0])
		result := first.startPausedUpload(request)
		fleet[1].waitForMemory(streamedBytes)
		synctest.Wait()
		takeover, takeoverOffset := j.newResumedUpload(fleet[0])
		second.startPausedUpload(takeover)
		require.ErrorIs(t, <-result, upload.ErrSuperseded)
		first.Resume()
		synctest.Wait()

		second.Close()
		synctest.Wait()
		resumed, offset := j.newResumedUpload(fleet[0])
		require.NoError(t, first.Upload(t.Context(), resumed))
		require.Greater(t, *offset, *takeoverOffset)
		j.requireOutputs(fleet...)
	})
}

func TestReplicasSoonPullTheOnlyCopyOfASlowUpload(t *testing.T) {
	for holderIndex := range record.VoteQuorum {
		t.Run(fmt.Sprint(holderIndex), func(t *testing.T) {
			workertest.RunInFakeTime(t, func(t *testing.T) {
				fleet := startFleet(t, record.OwnerCount)
				j := newJob(0, streamedBytes, nil, fleet...).assignTo(fleet...)
				time.Sleep(13 * time.Second)
				newDevice(t).requireUpload(j, fleet[holderIndex])
				uploadedAt := time.Now()
				j.requireOutputs(fleet[:record.VoteQuorum]...)
				require.Less(t, time.Since(uploadedAt), 5*time.Second)
			})
		})
	}
}
