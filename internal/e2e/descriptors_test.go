package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/record"
)

// checkPeersAreAuthenticated expects the connections of six seats and one worker at the last seat.
func checkPeersAreAuthenticated(operatorAddress string) error {
	response, err := http.Get("http://" + operatorAddress + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && !strings.Contains(string(body), "tallyport_seat_authenticated_connections 8\n") {
		err = errors.New("expected 8 authenticated connections: 6 seats, and the worker's link and directory")
	}
	return err
}

func TestConnectionsBeyondTheDescriptorLimitStopNoServer(t *testing.T) {
	const descriptorLimit = 256
	ctx, directory := beginClusterTest(t), t.TempDir()
	layout, err := localcluster.Create(directory, localcluster.Spec{WorkerCount: record.OwnerCount})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "input.csv"), newJob(1).Input, 0o644))
	dev := startBackground(ctx, t, directory, "sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" dev --directory .`, descriptorLimit), executable)
	dev.waitForOutput(ctx, t, "ready")
	waitUntil(ctx, t, func() error { return checkPeersAreAuthenticated(layout.OperatorAddresses[record.OwnerCount-1]) })
	for _, node := range layout.Nodes {
		for range descriptorLimit {
			socket, err := net.Dial("tcp", node.Address)
			require.NoError(t, err)
			defer socket.Close()
		}
	}
	require.Equal(t, "certified", runCommand(ctx, directory, buildSubmitArguments("device", "input.csv")...).requireExitCode(t, 0).parseJob(t).Status)
	// The seat opens files for this command.
	runCommand(ctx, directory, "ledger", "archive", "--config", "owners/0/seat.toml", "--directory", filepath.Join(directory, "archive")).requireExitCode(t, 0)
	for _, child := range readChildren(t, directory) {
		require.NoError(t, syscall.Kill(child.PID, 0), child.Name)
	}
	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
}
