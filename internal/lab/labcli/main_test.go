package labcli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/lab/labcli"
	"github.com/kaldmark-port/tallyport/internal/localcluster/clustertest"
)

const traceHeader = "offset_ms,owner,device,kernel,cost_ms,input_bytes\n"

// TestMain makes the test binary the lab's binary for the processes that the tests start.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && slices.Contains([]string{"node", "host", "transfer", "load", "coordinate"}, os.Args[1]) {
		os.Exit(labcli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Exit(clustertest.RunExclusively(m))
}

// clusterSlots gives each cluster two cores.
var clusterSlots = make(chan struct{}, max(1, min(runtime.GOMAXPROCS(0)/2, 6)))

func acquireClusterSlot(t *testing.T) {
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
}

func runCommand(arguments ...string) (exitCode int, output string) {
	var buffer bytes.Buffer
	exitCode = labcli.Main(arguments, &buffer, &buffer)
	return exitCode, buffer.String()
}

func requireSuccess(t *testing.T, arguments ...string) {
	t.Helper()
	exitCode, output := runCommand(arguments...)
	require.Zero(t, exitCode, output)
	t.Log(output)
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func generateTrace(t *testing.T, rate, seconds int) string {
	directory := t.TempDir()
	requireSuccess(t, "generate", "--profile", "peak", "--rate", fmt.Sprint(rate), "--duration", fmt.Sprint(seconds, "s"), "--devices", "70", "--output-directory", directory)
	return filepath.Join(directory, "trace.csv")
}

func readReport(t *testing.T, directory string) *check.Report {
	return decodeReport[check.Report](t, directory)
}

func decodeReport[Report any](t *testing.T, directory string) *Report {
	content, err := os.ReadFile(filepath.Join(directory, "report.json"))
	require.NoError(t, err)
	report := new(Report)
	require.NoError(t, json.Unmarshal(content, report))
	return report
}

// runScenario requires a run without a violation in which every job is certified. Long rounds keep
// seven seats within the CPU of a small machine.
func runScenario(t *testing.T, tracePath string, faults []string, flags ...string) (report *check.Report, directory string) {
	directory = t.TempDir()
	requireSuccess(t, append([]string{
		"run", "--trace", tracePath, "--faults", writeFile(t, "["+strings.Join(faults, ",")+"]"), "--workers", "14", "--slots", "8",
		"--min-round-duration", "15ms", "--warm-up", "1s", "--output-directory", directory,
	}, flags...)...)
	report = readReport(t, directory)
	require.Empty(t, report.Violations)
	require.Equal(t, report.Offered, report.Certified)
	require.Positive(t, report.Probes["resubmit_after_run"])
	return report, directory
}

func formatFault(atMs, durationMs int, action, target string, extraFields ...string) string {
	fields := fmt.Sprintf(`"at_ms":%d,"duration_ms":%d,"action":%q,"target":%q`, atMs, durationMs, action, target)
	return "{" + strings.Join(append(extraFields, fields), ",") + "}"
}

// sumTimeline adds up the seconds from first until 4 s, when the tests end their faults.
func sumTimeline(report *check.Report, first int) (sum check.Second) {
	for _, second := range report.Timeline[first:4] {
		sum.Acked, sum.Refused = sum.Acked+second.Acked, sum.Refused+second.Refused
	}
	return sum
}
