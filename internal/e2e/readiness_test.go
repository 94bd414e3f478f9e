package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
)

// A kill loses the ledger's tail. The seat replays those heights at once, but must collect their signatures again.
func TestRestartedSeatIsReadyOnlyWithACurrentLedger(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 7})
	device, _ := c.enrollDevice(0, "camera")
	endpoint := operator.NewClient(c.OperatorAddresses[3], "")
	for _, names := range [][]string{{"seat:3"}, c.ListNames(localcluster.RoleSeat)} {
		var height uint64
		for seed := range uint64(20) {
			height = c.runJob(device, seed).Certificate.Outcome.Checkpoint.Checkpoint.Height
		}
		require.NoError(t, c.Kill(names...))
		require.NoError(t, c.Restart(names...))
		var status operator.Status
		for ; status.Phase != operator.PhaseReady; time.Sleep(2 * time.Millisecond) {
			require.NoError(t, c.ctx.Err())
			status, _ = endpoint.GetStatus(c.ctx) // It fails until the seat listens.
		}
		require.GreaterOrEqual(t, status.Height, height, "after a restart of %v", names)
	}
}
