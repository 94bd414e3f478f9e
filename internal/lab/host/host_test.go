package host

import (
	"context"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

func TestPortIsFreeOnlyWithoutAListener(t *testing.T) {
	reservation, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	defer reservation.Release()
	address, logger := reservation.Addresses[0], slog.New(slog.DiscardHandler)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*portPollInterval)
	defer cancel()
	require.ErrorContains(t, WaitForFreePort(ctx, address, logger), address+" is not a free port")
	require.NoError(t, listener.Close())
	require.NoError(t, WaitForFreePort(t.Context(), address, logger))
}

func TestNodeWithItsOwnMachineKeepsTheRuntimeDefaults(t *testing.T) {
	limited := append(os.Environ(), "GOMAXPROCS=5")
	for nodeCount, expected := range map[int][]string{1: os.Environ(), 2: limited} {
		h, command := &Host{nodes: make([]*supervisedNode, nodeCount)}, &exec.Cmd{Args: []string{"tallyport-lab"}, Env: limited}
		h.editCommand(localcluster.Node{}, command)
		require.Len(t, command.Env, len(expected))
	}
}
