package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestWorkerWithAWrongAdvertisedAddressFailsNoJob(t *testing.T) {
	// The server at the advertised address has another key, so every handshake fails.
	wrongAddress := workertest.Serve(t, transport.NewServer(workertest.DeriveWorkerKey(record.WorkerID{})))
	c := startCluster(t, localcluster.Spec{WorkerCount: record.OwnerCount, EditWorker: func(node localcluster.Node, file *config.WorkerFile) {
		if node.Owner == 0 {
			file.ListenAddress, file.AdvertisedAddress = node.Address, wrongAddress
		}
	}})
	device, _ := c.enrollDevice(0, "camera")
	rivalDevice, _ := c.enrollDevice(1, "crane")
	for seed := range uint64(5) {
		for _, sender := range []*client.Device{device, rivalDevice} {
			c.runJob(sender, seed)
			result, err := sender.Run(c.ctx, newLargeJob(seed))
			require.NoError(t, err)
			require.Equal(t, record.StatusCertified, result.Status)
		}
	}
}
