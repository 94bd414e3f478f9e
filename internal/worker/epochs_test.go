package worker_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestRunningWorkerStoresEachEpochWhereItCanWrite(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		current, stateDirectory := testconsortium.New(), filepath.Join(t.TempDir(), "state")
		requireStoredEpoch := func(expected uint32) {
			m := testconsortium.New().Manifest
			require.NoError(t, epochs.LoadFile(vfs.Default, stateDirectory, m))
			require.Equal(t, expected, m.GetLatest().Epoch)
		}
		w := workertest.NewWorker(t, current.Manifest, record.WorkerID{}, "127.0.0.1:1")
		w.Config.EpochDirectories = []string{filepath.Join(t.TempDir(), "absent"), stateDirectory}
		w.Start(t)
		time.Sleep(time.Second)
		current, last := current.Enact(nil)
		time.Sleep(time.Second)

		// The worker has outlived the failure of both directories.
		require.NoError(t, os.Mkdir(stateDirectory, 0o700))
		time.Sleep(time.Minute)
		requireStoredEpoch(1)
		current.Enact(last)
		time.Sleep(time.Second)
		requireStoredEpoch(2)
	})
}
