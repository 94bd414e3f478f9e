package worker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

func TestOnlyJobsWithoutInputsExhaustTheirOwnersPulls(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const burstCount = 32
		fleet, d := startFleet(t, 2), newDevice(t)
		pullInputs := func(count int) {
			for range count {
				j := newJob(0, inlineBytes, nil, fleet...).assignTo(fleet[0])
				d.requireUpload(j, fleet[0])
				j.assignTo(fleet[1]).requireOutputs(fleet[1])
			}
		}
		startedAt := time.Now()
		pullInputs(3 * burstCount)
		require.Less(t, time.Since(startedAt), 3*burstCount*250*time.Millisecond, "no pull has waited for the budget")

		startedAt = time.Now()
		for range 10 * burstCount {
			fleet[1].sendTask(newJob(1, inlineBytes, nil, fleet...), true)
		}
		time.Sleep(5 * time.Second)
		pullInputs(1)
		require.LessOrEqual(t, int(fleet[1].GetStats().Pulls), 3*burstCount+1+burstCount+int(2*time.Since(startedAt).Seconds()))
	})
}

func TestRivalsTransferIsPulledOnlyIfItTrickles(t *testing.T) {
	for chunkBytes, isPulled := range map[int]bool{streamedBytes / 40: false, streamedBytes / 400: true} {
		workertest.RunSubtestInFakeTime(t, fmt.Sprint(chunkBytes), func(t *testing.T) {
			fleet := startFleet(t, 2)
			fleet[1].Kill()
			j, source := newJob(0, streamedBytes, nil, fleet...).assignTo(fleet[0]), upload.NewBuffer(streamedBytes)
			newPeer(t, fleet[1].Config.Key).StartPush(upload.Push{Peer: &fleet[0].Endpoint, RequestDigest: j.RequestDigest, Input: source}, func(error) {})
			for chunk := range slices.Chunk(j.input, chunkBytes) {
				source.Append(chunk)
				time.Sleep(7 * time.Millisecond)
			}
			j.requireOutputs(fleet[0])
			require.Equal(t, isPulled, fleet[0].GetStats().Pulls > 0)
		})
	}
}

func TestAddedReplicaPullsWithoutItsSilentRelay(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 4)
		j := newJob(0, streamedBytes, fleet[0], fleet...).assignTo(fleet[1:3]...)
		newDevice(t).requireUpload(j, fleet[1])
		fleet[0].Network.PauseAfter(0)
		addedAt := time.Now()
		j.assignTo(fleet[3]).requireOutputs(fleet[3])
		require.Less(t, time.Since(addedAt), 100*time.Millisecond)
	})
}

func TestInputThatStartsBeforeItsTaskTakesNoMemory(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet := startFleet(t, 2)
		sender, j, result := newPeer(t, fleet[1].Config.Key), newJob(0, streamedBytes, nil, fleet...), make(chan error, 1)
		push := upload.Push{Peer: &fleet[0].Endpoint, RequestDigest: j.RequestDigest, Input: upload.WrapBuffer(j.input), Mode: upload.StartAtOnce}
		sender.StartPush(push, func(err error) { result <- err })
		require.ErrorIs(t, <-result, upload.ErrUnknownJob)
		require.Zero(t, fleet[0].GetStats().InputMemoryBytes)

		j.assignTo(fleet[0])
		sender.StartPush(push, func(err error) { result <- err })
		require.NoError(t, <-result)
		j.requireOutputs(fleet[0])
	})
}
