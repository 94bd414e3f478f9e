package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/internal/worker/workertest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestWorkerWithAWrongAdvertisedAddressIsNamedAndFailsNoJob(t *testing.T) {
	// The server at the advertised address has another key, so every handshake fails.
	wrongAddress := workertest.Serve(t, transport.NewServer(workertest.DeriveWorkerKey(record.WorkerID{})))
	var misconfigured localcluster.Node
	c := startCluster(t, localcluster.Spec{WorkerCount: record.OwnerCount, EditWorker: func(node localcluster.Node, file *config.WorkerFile) {
		if node.Owner == 0 {
			misconfigured, file.ListenAddress, file.AdvertisedAddress = node, node.Address, wrongAddress
		}
	}})
	device, _ := c.enrollDevice(0, "camera")
	var seed uint64
	waitUntil(c.ctx, t, func() error {
		seed++
		c.runJob(device, seed)
		status, err := c.client.GetSeatStatus(c.ctx, 0)
		if err != nil {
			return err
		}
		if links := status.Owners[0].WorkerLinks; len(links) != 1 || links[0].State != "unreachable" {
			return fmt.Errorf("links of owner 0 are %+v after %d jobs, expected one that is unreachable", links, seed)
		}
		return nil
	})
	waitUntil(c.ctx, t, func() error {
		content, err := os.ReadFile(c.GetLogPath(misconfigured))
		require.NoError(t, err)
		if !strings.Contains(string(content), "check advertised_address") {
			return errors.New("log of the worker lacks the warning")
		}
		return nil
	})
	c.runJob(device, 0)
}
