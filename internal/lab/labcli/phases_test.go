package labcli_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The clocks are hours apart, so an uncorrected one would move a job's whole wait into one phase.
func TestPhasesFindTwoDelaysAcrossSkewedClocks(t *testing.T) {
	const workerDelayMs, deviceDelayMs = 100, 200
	formatHost := reserveLoopbackHosts(t)
	acquireClusterSlot(t)
	trace, cluster, fetched := generateTrace(t, 30, 2), filepath.Join(t.TempDir(), "cluster"), t.TempDir()
	faults := "["
	for owner := range 7 {
		faults += formatFault(0, 10_000, "delay", fmt.Sprint("workers:", owner), fmt.Sprint(`"delay_ms":`, workerDelayMs)) + ","
	}
	faultsPath := writeFile(t, faults[:len(faults)-1]+"]")
	requireSuccess(t, "prepare", "--seat-hosts", formatHost(0)+","+formatHost(1), "--worker-hosts", formatHost(2), "--workers", "7",
		"--min-round-duration", "15ms", "--output-directory", cluster)
	start := time.Now().Add(15 * time.Second).Format(time.RFC3339Nano)
	listArguments := func(command, name, skew string, flags ...string) []string {
		return append([]string{
			command, "--cluster-directory", cluster, "--faults", faultsPath, "--start-time", start, "--sample-ratio", "1",
			"--clock-skew", skew, "--output-directory", filepath.Join(fetched, name),
		}, flags...)
	}
	for index, skew := range []string{"0s", "-2h", "3h"} {
		startHost(t, listArguments("host", fmt.Sprint(index), skew, "--host", formatHost(index), "--duration", "2s", "--data-directory", t.TempDir()))
	}
	requireSuccess(t, listArguments("load", "load", "-5h", "--trace", trace, "--warm-up", "1s", "--device-rtt-ms", fmt.Sprint(deviceDelayMs))...)
	for index := range 3 {
		requireSuccess(t, "export", "--output-directory", filepath.Join(fetched, fmt.Sprint(index)))
	}
	exitCode, output := runCommand("check", "--cluster-directory", cluster, "--trace", trace, "--faults", faultsPath, "--output-directory", fetched, fetched)
	require.Zero(t, exitCode, output)
	require.Regexp(t, `(?s)typical +slowest 1%.*vote ordered.*computing.*stolen.*lost the most in`, output)

	report := readReport(t, fetched)
	measured := report.Phases
	require.Equal(t, report.Certified, measured.Jobs, output)
	require.InDelta(t, (5 * time.Hour).Milliseconds(), measured.MaxClockOffsetMs, 1000)
	typicalMs, sumMs := map[string]float64{}, 0.0
	for _, row := range measured.Phases {
		typicalMs[row.Name], sumMs = row.TypicalMs, sumMs+row.TypicalMs
	}
	require.InDelta(t, measured.Added.TypicalMs, sumMs, 0.1)
	require.GreaterOrEqual(t, typicalMs["output"]+2*measured.MaxClockErrorMs, 0.9*workerDelayMs, output)
	require.GreaterOrEqual(t, typicalMs["return"]+2*measured.MaxClockErrorMs, 0.9*deviceDelayMs, output)
	require.Positive(t, typicalMs["ordering"], output)
	// The history also counts the generator's lag, and rounds no cost up.
	require.InDelta(t, *report.AddedMs.Max, measured.Added.SlowestMs, report.Loads[0].SendLagMaxMs+0.2**report.AddedMs.Max, output)
}
