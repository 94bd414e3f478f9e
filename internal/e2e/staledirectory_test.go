package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/relayprotocol"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

func TestRelayWithoutItsSeatFollowsTheFleet(t *testing.T) {
	c := startCluster(t, localcluster.Spec{WorkerCount: 7, Slots: 2})
	_, identity := c.enrollDevice(0, "camera")
	device := c.openRelayedDevice(identity)
	require.NoError(t, c.Kill(c.ListNames(localcluster.RoleWorker, 2, 3, 4, 5, 6)...))
	c.waitForWorkerStatus(2, 3, 4, 5, 6)
	time.Sleep(time.Second) // The seat sends that view to the relay.
	require.NoError(t, c.Kill("seat:0"))
	require.NoError(t, c.Restart(c.ListNames(localcluster.RoleWorker, 2, 3)...))
	device.runThroughRelay(newJob(1))

	// The revoked worker still runs. The log repairs each proposal that names it.
	runCommand(c.ctx, c.Directory, "worker", "revoke", "--config", "owners/1/seat.toml", "--name", "worker-0").requireExitCode(t, 0)
	require.NoError(t, c.Restart(c.ListNames(localcluster.RoleWorker, 4)...))
	waitUntil(c.ctx, t, func() error {
		for seed := range uint64(10) {
			if ack, _ := device.runThroughRelay(newJob(seed)); ack.Record.Repaired {
				return errors.New("the relay has bound a worker that the log does not take")
			}
		}
		return nil
	})
}

func TestRevokedDeviceReadsNothingThroughARelayWithoutItsSeat(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	c.submit("device", c.writeInput(1)).requireExitCode(t, 0)
	process := client.New(c.Manifest, client.Options{})
	device, err := process.OpenDevice(c.ctx, c.GetCredentialDirectory(record.RoleDevice))
	require.NoError(t, err)
	job := newJob(2)
	job.Cost = 2 * time.Second
	handle, err := device.Submit(c.ctx, job)
	require.NoError(t, err)
	_, err = handle.WaitAck(c.ctx)
	require.NoError(t, err)
	process.Close()

	require.NoError(t, c.Kill("seat:0"))
	runCommand(c.ctx, c.Directory, "device", "revoke", "--config", "owners/0/seat.toml", "--name", "device").requireExitCode(t, 0)
	time.Sleep(job.Cost)
	result := runCommand(c.ctx, c.Directory, "submit", "--manifest", "consortium.toml", "--device", "device", "--resume", "--json")
	require.NotContains(t, result.stdout, "certified")
	require.Contains(t, result.stderr, "not authorized")
}

// Relays get only the changes of applied commits, so they must connect again and get the whole directory.
func TestSeatThatSkipsTheEndOfAnEpochClosesItsRelaysLinks(t *testing.T) {
	p := startPort(beginClusterTest(t), t)
	paused, drafter := p.owners[0], p.owners[1]
	drafter.run(0, "manifest amend --manifest consortium.toml --output empty.toml")
	drafter.collectSignatures("empty.toml", p.owners[1:6]...)
	rival, err := config.LoadWorker(filepath.Join(drafter.workerDirectory, "worker.toml"))
	require.NoError(t, err)
	drafter.worker.kill() // Its own link would replace conn.
	owner, err := rival.Manifest.FindOwner(paused.name)
	require.NoError(t, err)
	seat := &rival.Manifest.Owners[owner]
	var conn *transport.Conn
	waitUntil(p.ctx, t, func() error {
		conn, err = transport.Dial(p.ctx, transport.TCP{}, seat.SeatAddress, relayprotocol.SeatProtocol, rival.Key, seat.SeatTLSKey)
		require.NoError(t, err)
		require.NoError(t, relayprotocol.SendOwner(conn, rival.Owner))
		_, err = relayprotocol.ReceiveFromSeat(conn)
		return err
	})
	defer conn.Close()
	conn.EnableKeepalive(relayprotocol.KeepaliveInterval, 0)

	require.NoError(t, paused.seat.Process.Signal(syscall.SIGSTOP))
	time.Sleep(2 * time.Second) // The peers close their connections, whose buffers would hold the epoch's last blocks.
	drafter.run(0, "manifest submit --config seat.toml empty.toml")
	time.Sleep(3 * time.Second) // The peers serve the blocks of an ended epoch for 2 s.
	require.NoError(t, paused.seat.Process.Signal(syscall.SIGCONT))
	paused.seat.waitForOutput(p.ctx, t, "snapshot_from_peers=true")
	defer context.AfterFunc(p.ctx, func() { _ = conn.Close() })()
	for err == nil {
		_, err = relayprotocol.ReceiveFromSeat(conn)
	}
	require.NoError(t, p.ctx.Err(), "the link has stayed open")
}
