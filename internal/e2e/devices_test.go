package e2e

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/devices"
)

func TestLabMeasuresEachDeviceMode(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the measurements need /proc")
	}
	const inputBytes = 4000
	report, err := devices.Measure(beginClusterTest(t), devices.Options{Concurrency: 64, Executable: executable, WorkerCount: 7, JobCount: 2, InputBytes: inputBytes, DeviceCount: 10})
	require.NoError(t, err)
	require.Len(t, report.Jobs, 4)
	warm, cold := report.Jobs[0], report.Jobs[1]
	require.Greater(t, warm.SentBytes, int64(inputBytes))
	require.Positive(t, cold.NodeCPUMs.OwnSeat)
	require.Positive(t, report.Connections.PeakMiB.OwnSeat)
}
