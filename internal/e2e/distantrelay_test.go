package e2e

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/lab/faultnet"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
)

func TestDistantRelayJoinsTheSeatsSignatures(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	metricsAddress := listener.Addr().String()
	require.NoError(t, listener.Close())
	c := startCluster(t, localcluster.Spec{WorkerCount: 7, EditWorker: func(node localcluster.Node, file *config.WorkerFile) {
		if node.Owner == 0 {
			file.MetricsAddress = metricsAddress
		}
	}})
	delays, err := faults.Parse([]byte(`[{"action": "delay", "delay_ms": 5, "target": "seat:0"}]`))
	require.NoError(t, err)
	schedule := faults.NewSchedule(delays, faults.NewSeatTarget(0), time.Hour)
	schedule.SetStart(time.Now())
	c.runSeatInProcess(0, seat.Options{Network: faultnet.New(seat.GetDefaultNetwork(), schedule)})

	_, identity := c.enrollDevice(0, "camera")
	device := c.openRelayedDevice(identity)
	waitUntil(c.ctx, t, func() error {
		device.runThroughRelay(newJob(1))
		if count := c.readMetric(metricsAddress, "tallyport_worker_early_proofs_total"); count < 4 {
			return fmt.Errorf("the relay has joined %d proofs", count)
		}
		return nil
	})
	require.Zero(t, device.client.GetStats().InvalidProofs)
}
