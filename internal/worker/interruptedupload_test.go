package worker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

// The device gives up on its relay and uploads to the replicas. The relay reads its request before or after the job's end.
func TestRelayKeepsTheInputOfAnUploadThatTheDeviceAbandoned(t *testing.T) {
	for name, isRequestLate := range map[string]bool{"before the end": false, "after the end": true} {
		workertest.RunSubtestInFakeTime(t, name, func(t *testing.T) {
			fleet := startFleet(t, 4, func(_ int, m *member) {
				m.Config.KeptInputs = config.KeptInputs{Directory: t.TempDir(), Retention: config.Duration{Duration: time.Hour}, MaxMiB: 100}
			})
			relay, replicas := fleet[0], fleet[1:]
			j := newJob(0, streamedBytes, relay, replicas...)
			if !isRequestLate {
				newDevice(t).submitPaused(t, j, relay)
				time.Sleep(time.Second)
			}
			j.listAt(fleet...)
			for _, m := range replicas {
				newDevice(t).requireUpload(j, m)
				j.requireOutputs(m)
				m.endTask(j)
			}
			if isRequestLate {
				relay.Network.PauseAfter(0) // Its pulls and offers leave together.
				time.AfterFunc(2*time.Second, relay.Network.Resume)
			}
			if relay.endTask(j); isRequestLate {
				newDevice(t).submitPaused(t, j, relay)
			}
			time.Sleep(10 * time.Second)
			content, err := relay.readKeptInput(j)
			require.NoError(t, err)
			require.Equal(t, j.input, content)

			time.Sleep(15 * time.Minute)
			for _, m := range fleet {
				m.waitForMemory(0)
			}
		})
	}
}
