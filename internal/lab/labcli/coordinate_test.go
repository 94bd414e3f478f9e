package labcli_test

import (
	"archive/zip"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/lab/transfer"
)

// machines starts the commands of coordinated runs. One host has the seats, and another the workers.
type machines struct {
	t                                    *testing.T
	formatHost                           func(int) string
	cluster, trace, data, output, report string
	// prefix is "transfer" for the floor.
	prefix []string
}

func prepareMachines(t *testing.T, trace string, formatHost func(int) string, prefix ...string) *machines {
	m := &machines{t, formatHost, filepath.Join(t.TempDir(), "cluster"), trace, t.TempDir(), t.TempDir(), t.TempDir(), prefix}
	requireSuccess(t, "prepare", "--seat-hosts", formatHost(0), "--worker-hosts", formatHost(1), "--workers", "7", "--min-round-duration", "15ms", "--output-directory", m.cluster)
	return m
}

func (m *machines) start(verb, run string, flags ...string) *exec.Cmd {
	return startHost(m.t, slices.Concat(m.prefix, []string{verb, "--cluster-directory", m.cluster, "--coordinator", m.formatHost(0) + ":7000", "--run", run}, flags))
}

func (m *machines) startCoordinator(run string) *exec.Cmd {
	return m.start("coordinate", run, "--trace", m.trace, "--shards", "2", "--output-directory", m.report)
}

func (m *machines) startHost(run string, index int) *exec.Cmd {
	return m.start("host", run, "--host", m.formatHost(index), "--data-directory", filepath.Join(m.data, fmt.Sprint(index)), "--output-directory", m.output)
}

func (m *machines) startShard(run string, index int, flags ...string) *exec.Cmd {
	return m.start("load", run, append(flags, "--trace", m.trace, "--shard", fmt.Sprint(index), "--shards", "2", "--output-directory", m.output)...)
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 3*time.Minute, 10*time.Millisecond)
}

func TestRunReplacesALeftoverClusterAndReportsAShardThatWasCutOff(t *testing.T) {
	formatHost := reserveLoopbackHosts(t)
	acquireClusterSlot(t)
	// Shard 1 has device 1, whose second job comes long after that shard has been stopped.
	trace := writeFile(t, traceHeader+"0,0,0,plate-read,50,3000\n0,1,1,plate-read,50,1000\n500,0,0,plate-read,50,3000\n3000,1,1,plate-read,50,1000\n")
	m := prepareMachines(t, trace, formatHost)
	crashed, leftover := m.start("coordinate", "first", "--trace", trace, "--shards", "2", "--absence-timeout", "12s", "--output-directory", m.report), m.startHost("first", 0)
	others := []*exec.Cmd{m.startHost("first", 1), m.startShard("first", 0), m.startShard("first", 1)}
	waitUntil(t, func() bool {
		socket, err := net.Dial("tcp", formatHost(0)+":7100")
		return err == nil && socket.Close() == nil
	})
	for _, command := range append(others, crashed) {
		_, _ = command.Process.Kill(), command.Wait() // Wait reports the signal.
	}

	finishing := []*exec.Cmd{m.startShard("second", 0, "--warm-up", "0s"), m.startHost("second", 0), m.startHost("second", 1)}
	coordinator := m.startCoordinator("second")
	require.Error(t, leftover.Wait())
	late := m.startShard("second", 1, "--warm-up", "0s", "--cpu-profile")
	// The profile begins at offset 0.
	waitUntil(t, func() bool {
		_, err := os.Stat(filepath.Join(m.output, "shard-1", "profiles"))
		return err == nil
	})
	require.NoError(t, late.Process.Signal(syscall.SIGTERM))
	for _, command := range finishing {
		require.NoError(t, command.Wait())
	}
	require.Error(t, coordinator.Wait())
	report := readReport(t, m.report)
	require.Empty(t, report.Violations)
	require.Equal(t, []int{1}, report.CutOffShards, report.Notes)
	require.Equal(t, []int{4, 2}, []int{report.Offered, report.ByOwner[0].Certified})
	require.Equal(t, report.Offered, report.Certified+report.Unresolved)
	require.NotNil(t, report.RunsPerJob, "every node's measurements are expected")

	archive, err := zip.OpenReader(filepath.Join(m.report, "records.zip"))
	require.NoError(t, err)
	defer archive.Close()
	records := t.TempDir()
	require.NoError(t, os.CopyFS(records, archive))
	require.NoError(t, os.RemoveAll(filepath.Join(records, "shard-1")))
	exitCode, output := runCommand("check", "--cluster-directory", m.cluster, "--trace", trace, "--output-directory", records, records)
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, "4 offered, 2 certified")
	require.Contains(t, output, "The shards [1] of 2 left no history")
	require.Empty(t, readReport(t, records).Violations)
}

func TestFloorWithACoordinator(t *testing.T) {
	formatHost := reserveLoopbackHosts(t)
	acquireClusterSlot(t)
	m := prepareMachines(t, generatePortTrace(t), formatHost, "transfer")
	for _, command := range []*exec.Cmd{
		m.startShard("floor", 0), m.startShard("floor", 1, "--avoid-slow-workers", "--worker-owners", "5"), m.startHost("floor", 1), m.startCoordinator("floor"),
	} {
		require.NoError(t, command.Wait())
	}
	report := decodeReport[transfer.Report](t, m.report)
	require.Equal(t, 16, report.Completed)
	require.Empty(t, report.Notes)
}

func TestReceiverThatDoesNotListenSaysWhy(t *testing.T) {
	formatHost := reserveLoopbackHosts(t)
	m := prepareMachines(t, "", formatHost)
	require.NoError(t, os.Remove(filepath.Join(m.cluster, "owners", "3", "worker-0.key")))
	exitCode, output := runCommand("transfer", "host", "--cluster-directory", m.cluster, "--host", formatHost(1), "--start-time", "1", "--duration", "1s",
		"--data-directory", m.data, "--output-directory", m.output)
	require.Equal(t, 1, exitCode, output)
	require.Regexp(t, `(?s)worker:\d:0: process ended.*worker-0\.key`, output)
}
