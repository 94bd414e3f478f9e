package sandbox

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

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
