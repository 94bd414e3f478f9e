package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

func TestDemo(t *testing.T) {
	result := runCommand(beginClusterTest(t), t.TempDir(), "demo").requireExitCode(t, 0)
	require.Equal(t, 3, strings.Count(result.stdout, "valid certificate"))
	require.Regexp(t, `output .*"`+sample.PlateText+`"`, result.stdout)
}

func startDev(ctx context.Context, t *testing.T, directory string, arguments ...string) (*backgroundProcess, map[string]localcluster.ProcessInfo) {
	dev := startBackground(ctx, t, directory, append([]string{executable, "dev", "--directory", "."}, arguments...)...)
	dev.waitForOutput(ctx, t, "ready")
	return dev, readChildren(t, directory)
}

func readChildren(t *testing.T, directory string) map[string]localcluster.ProcessInfo {
	content, err := os.ReadFile(filepath.Join(directory, "processes.json"))
	require.NoError(t, err)
	var infos []localcluster.ProcessInfo
	require.NoError(t, json.Unmarshal(content, &infos))
	children := map[string]localcluster.ProcessInfo{}
	for _, info := range infos {
		children[info.Name] = info
	}
	return children
}

func waitUntilExited(ctx context.Context, t *testing.T, child localcluster.ProcessInfo) {
	waitUntil(ctx, t, func() error {
		if syscall.Kill(child.PID, 0) == nil {
			return fmt.Errorf("%s is running", child.Name)
		}
		return nil
	})
}

func TestDevLifecycle(t *testing.T) {
	ctx, directory := beginClusterTest(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "input.csv"), newJob(1).Input, 0o644))
	dev, children := startDev(ctx, t, directory, "--workers", "9", "--slots", "2")
	require.Len(t, children, record.OwnerCount+9)
	require.Contains(t, children, "worker:1:1")
	require.DirExists(t, children["seat:6"].DataDirectory)
	require.Contains(t, runCommand(ctx, directory, "dev", "--directory", ".").requireExitCode(t, 1).stderr, "another process is running the cluster")

	require.NoError(t, syscall.Kill(children["seat:3"].PID, syscall.SIGKILL))
	waitUntilExited(ctx, t, children["seat:3"])
	submitted := runCommand(ctx, directory, buildSubmitArguments("device", "input.csv")...).requireExitCode(t, 0).parseJob(t)
	restarted := startBackground(ctx, t, t.TempDir(), children["seat:3"].Argv...)
	getArguments := []string{"job", "get", "--manifest", "consortium.toml", "--device", "device", "--seat", "3", "--wait", "--json", submitted.JobID}
	require.Equal(t, submitted, waitForSuccess(ctx, t, directory, getArguments...).parseJob(t))
	restarted.kill()
	runCommand(ctx, directory, "reader", "revoke", "--config", "owners/0/seat.toml", "--name", "reader").requireExitCode(t, 0)

	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
	for _, child := range children {
		require.ErrorIs(t, syscall.Kill(child.PID, 0), syscall.ESRCH, child.Name)
	}

	require.Contains(t, runCommand(ctx, directory, "dev", "--directory", ".", "--workers", "14").requireExitCode(t, 2).stderr, "was created with --workers 9")
	dev, _ = startDev(ctx, t, directory)
	require.Equal(t, submitted, runCommand(ctx, directory, getArguments...).requireExitCode(t, 0).parseJob(t))
	runCommand(ctx, directory, "job", "find", "--manifest", "consortium.toml", "--device", "reader", "--reference", "x").requireExitCode(t, 1)
	if runtime.GOOS == "linux" {
		dev.kill()
		waitUntilPortsClosed(ctx, t, directory)
	}
}

func waitForSuccess(ctx context.Context, t *testing.T, directory string, arguments ...string) (result commandResult) {
	t.Helper()
	waitUntil(ctx, t, func() error {
		if result = runCommand(ctx, directory, arguments...); result.exitCode != 0 {
			return fmt.Errorf("%v: %+v", arguments, result)
		}
		return nil
	})
	return result
}

// waitUntilPortsClosed detects the exit of orphans, whose process IDs last until init reaps them.
func waitUntilPortsClosed(ctx context.Context, t *testing.T, directory string) {
	layout, err := localcluster.Open(directory)
	require.NoError(t, err)
	for _, node := range layout.Nodes {
		waitUntil(ctx, t, func() error {
			listener, err := net.Listen("tcp", node.Address)
			if err != nil {
				return err
			}
			return listener.Close()
		})
	}
}
