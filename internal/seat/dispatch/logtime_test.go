package dispatch_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
)

func TestWorkerDeletesStoredInputsOnlyIfTheLogTimeAgrees(t *testing.T) {
	workertest.RunInFakeTime(t, func(t *testing.T) {
		directory, writeTime := t.TempDir(), time.Now().UTC().Add(-24*time.Hour)
		bucketPath := filepath.Join(directory, writeTime.Format("20060102T150405.000Z"))
		require.NoError(t, os.Mkdir(bucketPath, 0o700))
		c := startCluster(t, 1, func(w *workertest.Worker) {
			w.Config.KeptInputs = config.KeptInputs{Directory: directory, Retention: config.Duration{Duration: time.Hour}, MaxMiB: 1}
		})
		c.seats[0].getDispatcher().SetLogTime(uint64(writeTime.UnixMilli()))
		time.Sleep(2 * time.Second)
		require.DirExists(t, bucketPath, "the worker's clock is a day ahead of the log's")
		c.seats[0].getDispatcher().SetLogTime(uint64(time.Now().UnixMilli()))
		time.Sleep(2 * time.Second)
		require.NoDirExists(t, bucketPath)
	})
}
