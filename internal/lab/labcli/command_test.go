package labcli_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/check"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

func TestInvalidInvocations(t *testing.T) {
	trace, directory := writeFile(t, traceHeader+"0,0,0,plate-read,0,10\n"), t.TempDir()
	run := func(flags ...string) []string {
		return append([]string{"run", "--trace", trace, "--workers", "7", "--output-directory", directory}, flags...)
	}
	for _, test := range []struct {
		arguments []string
		exitCode  int
		message   string
	}{
		{[]string{"run"}, 2, "required flag"},
		{[]string{"generate", "--profile", "spike", "--output-directory", directory}, 2, `profile is "spike"`},
		{[]string{"generate", "--profile", "port", "--busiest-share", "0", "--output-directory", directory}, 2, "busiest share is 0"},
		{[]string{"load", "--cluster-directory", directory, "--trace", trace, "--coordinator", "localhost:1", "--output-directory", directory}, 2, "need each other"},
		{[]string{"host", "--cluster-directory", directory, "--host", "::1", "--data-directory", directory, "--output-directory", directory}, 2, "expected --coordinator"},
		{run("--clients", "shared"), 2, "expected per-device or gateway"},
		{run("--clients", "gateway", "--uplink-mbit-s", "1"), 2, "excludes --clients gateway"},
		{run("--device-rtt-ms", "NaN"), 2, "--device-rtt-ms is NaN"},
		{run("--compute", "gpu"), 2, "expected timed or cpu"},
		{run("--compute", "cpu"), 1, "line 2: cost_ms"},
		{run("--slots", "0"), 1, "slot count is 0"},
		{run("--faults", writeFile(t, "["+formatFault(0, 1, "kill", "worker:1:1")+"]")), 1, "worker:1:1 does not exist"},
	} {
		exitCode, output := runCommand(test.arguments...)
		require.Equal(t, test.exitCode, exitCode, output)
		require.Contains(t, output, test.message)
	}
	require.NoDirExists(t, filepath.Join(directory, "cluster"))
}

func TestRealKernelsWithUnusualTrace(t *testing.T) {
	acquireClusterSlot(t)
	trace := writeFile(t, "\ufeff"+traceHeader+"0,6,18446744073709551615,plate-read,50,0\r\n0.5,0,7,cold-chain,50.5,1\r\n"+
		"1,0,7,damage-check,60,5000000\r\n2,1,900000,plate-read,50,40000\r\n2,2,3,cold-chain,50,1000\r\n")
	report, directory := runScenario(t, trace, nil, "--compute", "cpu", "--workers", "9", "--slots", "1", "--cpu-profile")
	require.Equal(t, 5, report.Certified)
	require.GreaterOrEqual(t, *report.RunsPerJob, 3.0)
	require.GreaterOrEqual(t, *report.HonestRunsPerJob, 3.0)
	require.GreaterOrEqual(t, *report.TransfersPerJob, 3.0)
	require.Positive(t, *report.KernelCPUShare)
	require.Less(t, *report.KernelCPUShare, 1.0)
	require.FileExists(t, filepath.Join(directory, "profiles", "load.cpu.pprof"))
	require.FileExists(t, filepath.Join(directory, "logs", "seat-0.log"))
	require.NoDirExists(t, filepath.Join(directory, "cluster"))
}

func TestCheckRepeatsRunAndFailsOnMissingShardOrAlteredHistory(t *testing.T) {
	acquireClusterSlot(t)
	trace := generateTrace(t, scenarioRate, 1)
	original, directory := runScenario(t, trace, nil, "--keep-data")
	require.Empty(t, original.Notes)
	arguments := []string{"check", "--cluster-directory", filepath.Join(directory, "cluster"), "--trace", trace, "--output-directory", directory, directory}
	requireSuccess(t, arguments...)
	repeated := readReport(t, directory)
	require.Empty(t, repeated.Notes)
	require.InDelta(t, *original.AddedMs.P99, *repeated.AddedMs.P99, 0.002)

	loadPath := filepath.Join(directory, "load.json")
	load, err := os.ReadFile(loadPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(loadPath, regexp.MustCompile(`"shard_count": ?1`).ReplaceAll(load, []byte(`"shard_count": 2`)), 0o644))
	exitCode, output := runCommand(arguments...)
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, "the records are incomplete")
	require.Equal(t, []int{1}, readReport(t, directory).MissingShards)
	require.NoError(t, os.WriteFile(loadPath, load, 0o644))

	path := filepath.Join(directory, "history.jsonl")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(`"sequence":1,`), []byte(`"sequence":9999,`), 1), 0o644))
	exitCode, output = runCommand(arguments...)
	require.Equal(t, 1, exitCode, output)
	require.Positive(t, readReport(t, directory).ViolationCounts[check.P1])
}

func startHost(t *testing.T, arguments []string) *exec.Cmd {
	command := exec.Command(os.Args[0], arguments...)
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		// Both fail for a host that the test has killed.
		_, _ = command.Process.Signal(syscall.SIGTERM), command.Wait()
	})
	return command
}

func reserveLoopbackHosts(t *testing.T) (formatHost func(index int) string) {
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses, and nodes that die with their parent")
	}
	reservation, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	// The reserved port makes the addresses unique among concurrent tests.
	port := netip.MustParseAddrPort(reservation.Addresses[0]).Port()
	return func(index int) string { return fmt.Sprintf("127.%d.%d.%d", port>>8, port&0xff, index+1) }
}

func TestSeparateMachinesWithRestartedHost(t *testing.T) {
	formatHost := reserveLoopbackHosts(t)
	acquireClusterSlot(t)
	trace, cluster, fetched := generateTrace(t, scenarioRate/3, 3), filepath.Join(t.TempDir(), "cluster"), t.TempDir()
	faults := writeFile(t, "["+formatFault(200, 300, "pause", "seat:1")+","+formatRotation(0, 2)+"]")
	requireSuccess(t, "prepare", "--seat-hosts", formatHost(0)+","+formatHost(1), "--worker-hosts", formatHost(1), "--workers", "7",
		"--min-round-duration", "15ms", "--output-directory", cluster)

	start := time.Now().Add(12 * time.Second)
	shared := []string{"--cluster-directory", cluster, "--faults", faults, "--start-time", start.Format(time.RFC3339Nano)}
	listArguments := func(command, name string, flags ...string) []string {
		return append(append([]string{command, "--output-directory", filepath.Join(fetched, name)}, shared...), flags...)
	}
	firstHost := listArguments("host", "host0", "--host", formatHost(0), "--duration", "3s", "--data-directory", t.TempDir())
	killed := startHost(t, firstHost)
	startHost(t, listArguments("host", "host1", "--host", formatHost(1), "--duration", "3s", "--data-directory", t.TempDir()))
	failures := make(chan string, 2)
	for _, shard := range []string{"0", "1"} {
		go func() {
			exitCode, output := runCommand(listArguments("load", shard, "--trace", trace, "--shard", shard, "--shards", "2", "--compact", "--warm-up", "1s")...)
			if exitCode == 0 {
				output = ""
			}
			failures <- output
		}()
	}
	time.Sleep(time.Until(start.Add(time.Second)))
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())
	time.Sleep(time.Second) // The nodes die with their parent.
	startHost(t, firstHost)
	require.Empty(t, <-failures+<-failures)

	for _, name := range []string{"host0", "host1"} {
		requireSuccess(t, "export", "--output-directory", filepath.Join(fetched, name))
	}
	requireSuccess(t, "check", "--cluster-directory", cluster, "--trace", trace, "--faults", faults, "--output-directory", fetched, fetched)
	report := readReport(t, fetched)
	require.Empty(t, report.Notes)
	require.Equal(t, report.Offered, report.Certified)
	require.Subset(t, report.FaultCounts, map[string]uint64{"pause": 1, "rotate_keys": 1})
}
