package sandbox

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProgramGetsNoDescriptorThatTheWorkerHasInherited(t *testing.T) {
	inherited, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD, 100)
	require.NoError(t, err)
	defer unix.Close(inherited)
	g, err := Start(Spec{Command: []string{"cat"}, Directory: t.TempDir()}, io.Discard)
	require.NoError(t, err)
	defer g.Close()
	_, err = g.Stdin.Write([]byte{0})
	require.NoError(t, err)
	_, err = g.Stdout.Read([]byte{0})
	require.NoError(t, err)
	require.FileExists(t, fmt.Sprintf("/proc/%d/fd/%d", g.command.Process.Pid, killDescriptor))
	require.NoFileExists(t, fmt.Sprintf("/proc/%d/fd/%d", g.command.Process.Pid, inherited))
}

func TestLargePipesAreBoundedAndReused(t *testing.T) {
	startGroup := func(expectedPipeBytes int) *Group {
		g, err := Start(Spec{Command: []string{"cat"}, Directory: t.TempDir()}, io.Discard)
		require.NoError(t, err)
		sizeBytes, err := unix.FcntlInt(g.Stdin.(*os.File).Fd(), unix.F_GETPIPE_SZ, 0)
		require.NoError(t, err)
		require.Equal(t, expectedPipeBytes, sizeBytes)
		return g
	}
	for range maxLargePipes - 1 {
		defer startGroup(largePipeBytes).Close()
	}
	last := startGroup(largePipeBytes)
	startGroup(pipeBytes).Close()
	startGroup(pipeBytes).Close()
	last.Close()
	startGroup(largePipeBytes).Close()
}
