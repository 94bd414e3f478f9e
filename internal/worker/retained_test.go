package worker_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/knownbug"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

// runDirectUpload ends a job whose input has bypassed its relay, the first member, on all replicas.
func runDirectUpload(t *testing.T, inputBytes int) ([]*member, *job) {
	fleet := startFleet(t, 4, func(_ int, m *member) {
		m.Config.KeptInputs = config.KeptInputs{Directory: t.TempDir(), Retention: config.Duration{Duration: time.Hour}, MaxMiB: 100}
	})
	j, d := newJob(0, inputBytes, fleet[0], fleet[1:]...).assignTo(fleet...), newDevice(t)
	for _, m := range fleet[1:] {
		d.requireUpload(j, m)
		j.requireOutputs(m)
		m.endTask(j)
	}
	time.Sleep(time.Second)
	return fleet, j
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

func TestInputIsKeptAlthoughItsRelayWasDown(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		fleet, j := runDirectUpload(t, inlineBytes)
		fleet[0].Kill()
		fleet[0].restartSeat(j)
		fleet[0].Start(t)
		time.Sleep(time.Minute)
		_, err := fleet[0].readKeptInput(j)
		knownbug.ExpectFailure(t, "K10", err)
	})
}
