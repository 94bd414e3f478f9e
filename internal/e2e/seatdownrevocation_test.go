package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/transport"
)

func TestOwnerRevokesAWorkerAndADeviceWhileItsSeatIsDown(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 14, Slots: 2})
	_, identity := c.enrollDevice(1, "camera")
	device := c.openRelayedDevice(identity)
	ack, _ := device.runThroughRelay(newJob(1))
	stolen := ack.Record.Relay.Worker
	keys, err := c.LoadWorkerKeys(1)
	require.NoError(t, err)
	name, stolenKey := fmt.Sprint("worker-", stolen.Index), keys[ack.Record.Relay.TLSKey]
	require.NoError(t, c.Kill("seat:1"))
	revoke := func(role, name string) commandResult {
		return runCommand(c.ctx, c.Directory, role, "revoke", "--config", "owners/1/seat.toml", "--name", name)
	}
	require.Contains(t, revoke("worker", "typo").requireExitCode(t, 1).stderr, "worker typo is not enrolled")
	require.Contains(t, revoke("worker", name).requireExitCode(t, 0).stdout, "1 revoked, 0 unchanged")

	waitUntil(c.ctx, t, func() error {
		owner := &c.Manifest.Owners[0]
		conn, err := transport.Dial(c.ctx, transport.TCP{}, owner.SeatAddress, relayprotocol.SeatProtocol, stolenKey, owner.SeatTLSKey)
		require.NoError(t, err)
		defer conn.Close()
		defer context.AfterFunc(c.ctx, func() { _ = conn.Close() })()
		require.NoError(t, relayprotocol.SendOwner(conn, 1))
		if message, err := relayprotocol.ReceiveFromSeat(conn); err == nil {
			return fmt.Errorf("the revoked worker got %T", message)
		}
		return nil
	})
	// The revoked worker still runs, and is the device's relay.
	for seed := range uint64(3) {
		ack, result := device.runThroughRelay(newJob(seed))
		require.NotEqual(t, stolen, ack.Record.Relay.Worker)
		for _, signed := range result.Certificate.Votes {
			require.NotEqual(t, stolen, signed.Vote.Worker)
		}
	}

	revoke("device", "camera").requireExitCode(t, 0)
	_, err = device.Run(c.ctx, newJob(4))
	require.ErrorIs(t, err, client.ErrUnauthorized)

	require.NoError(t, c.Restart("seat:1"))
	require.Contains(t, revoke("worker", name).requireExitCode(t, 0).stdout, "0 revoked, 1 unchanged")
}
