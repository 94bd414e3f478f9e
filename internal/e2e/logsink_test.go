package e2e

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

// newFullPipe returns a pipe that accepts no further byte.
func newFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(reader.Close(), writer.Close()) })
	for count := 0; count == 0; {
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		count, err = writer.Write(make([]byte, 4<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	return reader, writer
}

func TestServersRunAndStopWithABlockedOrClosedLog(t *testing.T) {
	ctx := beginClusterTest(t)
	_, blockedLog := newFullPipe(t)
	reader, closedLog := newFullPipe(t)
	require.NoError(t, reader.Close())
	layout, err := localcluster.Create(t.TempDir(), localcluster.Spec{WorkerCount: 7})
	require.NoError(t, err)
	cluster, err := layout.Start(ctx, localcluster.Options{Executable: executable, EditCommand: func(node localcluster.Node, command *exec.Cmd) {
		command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `exec "$@" 2>&3`, "sh"}, command.Args...)
		command.ExtraFiles = []*os.File{[]*os.File{blockedLog, closedLog}[node.Owner%2]}
	}})
	require.NoError(t, err)
	defer cluster.Stop()
	for _, role := range []localcluster.Role{localcluster.RoleWorker, localcluster.RoleSeat} {
		names := cluster.ListNames(role, 0, 1)
		require.NoError(t, cluster.Terminate(testTimeout, names...))
		for _, name := range names {
			require.Zero(t, cluster.GetExitState(name).ExitCode(), name)
		}
	}
	recovery := exec.CommandContext(ctx, executable, "seat", "recover", "--config", layout.GetConfigPath(layout.Nodes[0]))
	recovery.Stderr = blockedLog
	require.NoError(t, recovery.Run())
}
