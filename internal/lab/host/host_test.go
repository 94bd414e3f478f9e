package host

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

func TestNodeWithItsOwnMachineKeepsTheRuntimeDefaults(t *testing.T) {
	limited := append(os.Environ(), "GOMAXPROCS=5")
	for nodeCount, expected := range map[int][]string{1: os.Environ(), 2: limited} {
		h, command := &Host{nodes: make([]*supervisedNode, nodeCount)}, &exec.Cmd{Args: []string{"tallyport-lab"}, Env: limited}
		h.editCommand(localcluster.Node{}, command)
		require.Len(t, command.Env, len(expected))
	}
}
