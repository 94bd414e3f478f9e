package labcli_test

import (
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/transfer"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
)

const (
	roundTripMs = 80
	// linkLimit takes 16 ms for the port's smallest input, of which an idle link skips 2 ms.
	linkLimit         = `{"duration_ms":600000,"action":"limit_link","mbit_s":100,"target":"all"}`
	minTransferTimeMs = 14
)

func generatePortTrace(t *testing.T) string {
	directory := t.TempDir()
	requireSuccess(t, "generate", "--profile", "port", "--rate", "8", "--duration", "2s", "--busiest-share", "0.3", "--output-directory", directory)
	return filepath.Join(directory, "trace.csv")
}

func TestPortRunsWithPerDeviceClientsOverSlowLinks(t *testing.T) {
	acquireClusterSlot(t)
	tracePath := generatePortTrace(t)
	report, _ := runScenario(t, tracePath, []string{linkLimit}, "--device-rtt-ms", fmt.Sprint(roundTripMs))
	require.Equal(t, "per-device", report.Loads[0].Clients)
	require.Greater(t, *report.AckMs.P50, float64(roundTripMs))
	require.Positive(t, report.FaultCounts["limit_link"])

	trace, err := workload.LoadTrace(tracePath, workload.ComputeTimed)
	require.NoError(t, err)
	var sentBytes, receivedBytes int64
	var utilization float64
	for _, usage := range report.ByWorkerOwner {
		sentBytes, receivedBytes = sentBytes+int64(usage.SentBytes), receivedBytes+int64(usage.ReceivedBytes)
		utilization += usage.SlotUtilization
	}
	require.Greater(t, receivedBytes, 3*trace.SumInputBytes())
	require.Greater(t, receivedBytes, sentBytes)
	require.Positive(t, sentBytes)
	require.Positive(t, utilization)
}

// requireDelayedFloor requires that every input arrived, over the limited links and after the round trip.
func requireDelayedFloor(t *testing.T, directory string) {
	report := decodeReport[transfer.Report](t, directory)
	require.Equal(t, 16, report.Completed)
	require.Greater(t, *report.HonestAddedMs.P50, float64(roundTripMs+minTransferTimeMs))
}

func TestTransferOnOneMachine(t *testing.T) {
	acquireClusterSlot(t)
	directory := t.TempDir()
	requireSuccess(t, "transfer", "--trace", generatePortTrace(t), "--faults", writeFile(t, "["+linkLimit+"]"), "--workers", "7", "--slots", "64",
		"--device-rtt-ms", fmt.Sprint(roundTripMs), "--output-directory", directory)
	requireDelayedFloor(t, directory)
	require.NoDirExists(t, filepath.Join(directory, "cluster"))
}

func TestTransferOnSeparateMachines(t *testing.T) {
	formatHost := reserveLoopbackHosts(t)
	acquireClusterSlot(t)
	trace, faults, cluster, fetched := generatePortTrace(t), writeFile(t, "["+linkLimit+"]"), filepath.Join(t.TempDir(), "cluster"), t.TempDir()
	requireSuccess(t, "prepare", "--seat-hosts", formatHost(0), "--worker-hosts", formatHost(0)+","+formatHost(1), "--workers", "4", "--output-directory", cluster)
	shared := []string{"--cluster-directory", cluster, "--faults", faults, "--start-time", time.Now().Add(12 * time.Second).Format(time.RFC3339Nano)}
	var loads sync.WaitGroup
	for index := range 2 {
		startHost(t, append([]string{
			"transfer", "host", "--host", formatHost(index), "--duration", "2s", "--data-directory", t.TempDir(), "--output-directory", t.TempDir(),
		}, shared...))
		loads.Go(func() {
			exitCode, output := runCommand(append([]string{
				"transfer", "load", "--trace", trace, "--shard", fmt.Sprint(index), "--shards", "2", "--device-rtt-ms", fmt.Sprint(roundTripMs),
				"--output-directory", filepath.Join(fetched, fmt.Sprint(index)),
			}, shared...)...)
			assert.Zero(t, exitCode, output)
		})
	}
	loads.Wait()
	requireSuccess(t, "transfer", "report", "--trace", trace, "--faults", faults, "--output-directory", fetched, fetched)
	requireDelayedFloor(t, fetched)
}
