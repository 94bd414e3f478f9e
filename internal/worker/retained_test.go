package worker_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/keptinput"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/query"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

// runDirectUpload ends a job whose input has bypassed its relay, the first member, on all replicas.
func runDirectUpload(t *testing.T, inputBytes int) ([]*member, *job) {
	fleet := startFleet(t, 4, func(_ int, m *member) {
		m.Config.KeptInputs = config.KeptInputs{Directory: t.TempDir(), Retention: config.Duration{Duration: time.Hour}, MaxMiB: 100}
	})
	return fleet, uploadToReplicas(t, fleet, inputBytes)
}

// uploadToReplicas is runDirectUpload for a running fleet.
func uploadToReplicas(t *testing.T, fleet []*member, inputBytes int) *job {
	j, d := newJob(0, inputBytes, fleet[0], fleet[1:]...).assignTo(fleet...), newDevice(t)
	for _, m := range fleet[1:] {
		d.requireUpload(j, m)
		j.requireOutputs(m)
		m.endTask(j)
	}
	time.Sleep(time.Second)
	return j
}

func (m *member) readKeptInput(j *job) ([]byte, error) {
	paths, err := filepath.Glob(filepath.Join(m.Config.KeptInputs.Directory, "*", j.Request.InputDigest.String()))
	require.NoError(m.tb, err)
	if len(paths) == 0 {
		return nil, os.ErrNotExist
	}
	return os.ReadFile(paths[0])
}

func TestRelayKeepsAnInputThatBypassedIt(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, inputBytes int) {
		fleet, j := runDirectUpload(t, inputBytes)
		fleet[1].Kill()
		fleet[2].Network.PauseAfter(0)
		require.ErrorIs(t, newPeer(t, fleet[1].Config.Key).pullInput(j, fleet[3]), upload.ErrUnknownJob)
		fleet[0].endTask(j)
		fleet[3].waitForMemory(0)
		content, err := fleet[0].readKeptInput(j)
		require.NoError(t, err)
		require.Equal(t, j.input, content)
		require.Zero(t, fleet[0].GetStats().InputMemoryBytes)
		require.Zero(t, fleet[0].GetStats().Pushes)
		_, err = fleet[3].readKeptInput(j)
		require.ErrorIs(t, err, os.ErrNotExist, "a rival's worker")
	})
}

// fetchInput queries m as its seat does.
func (m *member) fetchInput(j *job) ([]byte, error) {
	client := query.Client{Network: workertest.GetNetwork(m.tb), TLSKey: consortium.TLSKeys[m.Config.Owner]}
	return client.FetchInput(m.tb.Context(), []query.Worker{{Endpoint: m.Endpoint}}, j.Request.InputDigest, len(j.input))
}

func TestInputIsNotDeniedWhileItsRelayAwaitsIt(t *testing.T) {
	for name, isDelivered := range map[string]bool{"delivered": true, "lost": false} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			fleet, j := runDirectUpload(t, streamedBytes)
			relay := fleet[0]
			requirePending := func() {
				_, err := relay.fetchInput(j)
				require.NotErrorIs(t, err, keptinput.ErrNotKept)
				require.ErrorContains(t, err, "still waits for the input")
			}
			requirePending()
			for _, m := range fleet[1:] {
				m.Network.PauseAfter(streamedBytes / 3)
			}
			relay.endTask(j)
			time.Sleep(time.Second)
			requirePending()
			_, err := relay.fetchInput(newJob(0, inlineBytes, relay))
			require.ErrorIs(t, err, keptinput.ErrNotKept, "another input")

			expectedInput, expectedError := []byte(nil), keptinput.ErrNotKept
			if isDelivered {
				fleet[1].Network.Resume()
				expectedInput, expectedError = j.input, nil
			}
			time.Sleep(time.Minute)
			input, err := relay.fetchInput(j)
			require.ErrorIs(t, err, expectedError)
			require.Equal(t, expectedInput, input)
		})
	}
}

func TestRelayAsksTheNextReplicaOnlyIfATransferIsTooSlow(t *testing.T) {
	for writeInterval, expectedPullCount := range map[time.Duration]int{400 * time.Millisecond: 2, 50 * time.Millisecond: 1} {
		workertest.RunSubtestInFakeTime(t, writeInterval.String(), func(t *testing.T) {
			fleet, j := runDirectUpload(t, 8<<20)
			fleet[1].Network.PauseAfter(48 << 10)
			fleet[0].endTask(j)
			for range 25 * time.Second / writeInterval {
				time.Sleep(writeInterval)
				fleet[1].Network.PauseAfter(48 << 10)
			}
			_, err := fleet[0].fetchInput(j)
			require.NoError(t, err)
			require.EqualValues(t, expectedPullCount, fleet[0].GetStats().Pulls)
		})
	}
}

func TestTransfersDoNotCompeteForTheSlowLinkOfARelay(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const inputBytes, jobCount = 4 << 20, 4
		fleet, first := runDirectUpload(t, inputBytes)
		fleet[0].Network.LimitReadRate(4_000_000 / 8)
		fleet[0].endTask(first)
		jobs := []*job{first}
		for len(jobs) < jobCount {
			time.Sleep(time.Second)
			jobs = append(jobs, uploadToReplicas(t, fleet, inputBytes))
			fleet[0].endTask(jobs[len(jobs)-1])
		}
		time.Sleep(time.Minute)
		for _, j := range jobs {
			_, err := fleet[0].readKeptInput(j)
			require.NoError(t, err)
		}
		require.Less(t, fleet[0].GetStats().InputBytesReceived, uint64((jobCount+1)*inputBytes))
	})
}

func TestIdleRetainedInputsAreBoundedAndDelayNoDrain(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		const inputBytes, memoryBytes = 4 << 20, 64 << 20
		fleet := startFleet(t, 3, func(_ int, m *member) { m.Config.InputMemoryBytes = memoryBytes })
		for range 6 {
			uploadToReplicas(t, fleet, inputBytes)
		}
		time.Sleep(4 * time.Second)
		require.EqualValues(t, memoryBytes/4, fleet[1].GetStats().InputMemoryBytes)
		startTime := time.Now()
		<-fleet[2].Drain()
		require.Less(t, time.Since(startTime), time.Second)
		time.Sleep(time.Minute)
		require.Zero(t, fleet[1].GetStats().InputMemoryBytes)
	})
}

func TestInputIsKeptAlthoughItsTransferIsInterruptedAfter30Seconds(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, j := runDirectUpload(t, 8<<20)
		relay, replica := fleet[0], fleet[1]
		fleet[2].Kill()
		fleet[3].Kill()
		replica.Network.PauseAfter(48 << 10)
		relay.endTask(j)
		for range 62 {
			time.Sleep(500 * time.Millisecond)
			replica.Network.PauseAfter(48 << 10)
		}
		time.Sleep(15 * time.Second)
		_, err := relay.readKeptInput(j)
		require.ErrorIs(t, err, os.ErrNotExist)
		replica.Network.Resume()
		time.Sleep(14 * time.Second)
		_, err = relay.readKeptInput(j)
		require.NoError(t, err)
		require.Zero(t, replica.GetStats().InputMemoryBytes)
	})
}

func TestReplicaHoldsAnInputBeyond30SecondsOnlyWhileItsOwnerPullsOthers(t *testing.T) {
	for name, isPulling := range map[string]bool{"pulling": true, "idle": false} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			fleet, j := runDirectUpload(t, streamedBytes)
			for _, delay := range []time.Duration{time.Second, 20 * time.Second} {
				if time.Sleep(delay); isPulling || delay == time.Second {
					fleet[0].endTask(uploadToReplicas(t, fleet, streamedBytes))
				}
			}
			time.Sleep(10 * time.Second)
			fleet[0].endTask(j)
			time.Sleep(5 * time.Second)
			_, err := fleet[0].readKeptInput(j)
			require.Equal(t, isPulling, err == nil, "readKeptInput: %v", err)
			time.Sleep(20 * time.Second)
			for _, m := range fleet {
				require.Zero(t, m.GetStats().InputMemoryBytes)
			}
		})
	}
}

func TestInputIsKeptAlthoughItsSenderFailsLate(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, j := runDirectUpload(t, 8<<20)
		fleet[1].Network.PauseAfter(48 << 10)
		fleet[0].endTask(j)
		for range 40 {
			time.Sleep(100 * time.Millisecond)
			fleet[1].Network.PauseAfter(48 << 10)
		}
		fleet[1].Kill()
		time.Sleep(time.Minute)
		_, err := fleet[0].fetchInput(j)
		require.NoError(t, err)
	})
}

// crashSenderDuringPull kills the sender of a retained input at crashAge after the pull, and returns an error unless
// the relay keeps that input. The transfer would take 49 s, but starts so fast that the relay asks no other replica.
func crashSenderDuringPull(t *testing.T, crashAge time.Duration) error {
	const fastDuration, fastBytesPerSecond, slowBytesPerSecond = 3 * time.Second, 500_000, 150_000
	fleet, j := runDirectUpload(t, 8<<20)
	relay, sender := fleet[0], fleet[1]
	relay.Network.LimitReadRate(fastBytesPerSecond)
	relay.endTask(j)
	time.Sleep(fastDuration)
	relay.Network.LimitReadRate(slowBytesPerSecond)
	time.Sleep(crashAge - fastDuration)
	require.EqualValues(t, 1, relay.GetStats().Pulls)
	require.EqualValues(t, 1, sender.GetStats().Pushes)
	sender.Kill()
	relay.Network.LimitReadRate(10 * fastBytesPerSecond)
	time.Sleep(time.Minute)
	_, err := relay.readKeptInput(j)
	return err
}

func TestInputIsKeptAlthoughItsOnlySenderCrashes(t *testing.T) {
	workertest.RunSubtestInFakeTime(t, "after 25 s", func(t *testing.T) { require.NoError(t, crashSenderDuringPull(t, 25*time.Second)) })
	workertest.RunSubtestInFakeTime(t, "after 33 s", func(t *testing.T) {
		knownbug.ExpectFailure(t, "K10", crashSenderDuringPull(t, 33*time.Second))
	})
}
