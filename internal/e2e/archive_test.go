package e2e

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/checkpoint"
	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/feed"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/internal/seat/finalizer"
	"github.com/kaldmark-port/tallyport/internal/seat/statesync"
	"github.com/kaldmark-port/tallyport/internal/transport"
	"github.com/kaldmark-port/tallyport/record"
)

func TestArchivedIDNeverRunsAgain(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	run := func(expectedExitCode int, arguments ...string) commandResult {
		return runCommand(c.ctx, c.Directory, arguments...).requireExitCode(t, expectedExitCode)
	}
	input := c.writeInput(1)
	staleDevice := c.copyDevice("stale")
	id := c.submit("device", input).requireExitCode(t, 0).parseJob(t).JobID
	for _, seat := range c.Nodes[:record.OwnerCount] {
		archive, configPath := fmt.Sprintf("archive-%d", seat.Owner), c.GetConfigPath(seat)
		waitForSuccess(c.ctx, t, c.Directory, "job", "get", "--manifest", "consortium.toml", "--device", "device", "--seat", fmt.Sprint(seat.Owner), "--wait", id)
		run(1, "ledger", "prune", "--config", configPath, "--directory", archive, "--through-height", "1000000")
		run(0, "ledger", "archive", "--config", configPath, "--directory", archive)
		require.Contains(t, run(0, "audit", "verify", "--manifest", "consortium.toml", archive).stdout, "1 (1 certified, 0 failed, 0 open)")
		require.NotContains(t, run(0, "ledger", "prune", "--config", configPath, "--directory", archive).stdout, "pruned 0 ")
	}
	require.Regexp(t, `owner0 +1 +1 +0 `, run(0, "audit", "usage", "--manifest", "consortium.toml", "archive-3").stdout)

	seats := c.ListNames(localcluster.RoleSeat)
	require.NoError(t, c.Kill(seats...))
	require.NoError(t, c.Restart(seats...))
	require.NoError(t, c.WaitUntilReady(c.ctx))
	require.Contains(t, run(1, "job", "get", "--manifest", "consortium.toml", "--device", "device", id).stderr, "archived")
	require.Contains(t, run(6, "job", "find", "--manifest", "consortium.toml", "--device", "reader", "--reference", "MSKU1234565").stderr, "seats have pruned")
	run(1, "audit", "certificates", "--manifest", "consortium.toml", "--job-id", "owner0/device/2", "--output-directory", "exported", "archive-3")
	run(0, "audit", "certificates", "--manifest", "consortium.toml", "--job-id", id, "--output-directory", "exported", "archive-3")
	run(0, "verify", "--manifest", "consortium.toml", "--input", input, "exported/owner0+device+1.json")
	for _, directory := range []string{"device", staleDevice} {
		for _, path := range []string{input, c.writeInput(2)} {
			require.Contains(t, c.submit(directory, "--job-id", id, path).requireExitCode(t, 1).stderr, "archived")
		}
	}
	require.Equal(t, "owner0/device/2", c.submit("device", input).requireExitCode(t, 0).parseJob(t).JobID)
	watch := []string{"job", "watch", "--manifest", "consortium.toml", "--device", "reader", "--limit", "1"}
	require.Equal(t, "owner0/device/2", run(0, watch...).parseJob(t).JobID)
	require.Contains(t, run(6, append(watch, "--cursor", feed.FormatCursor(c.Manifest.ID(), feed.Origin))...).stderr, "have pruned")
}

// The peers' WALs still hold the blocks that the seat missed, so it takes no snapshot. It computes
// checkpoints whose signatures no peer has any more.
func TestSeatCatchesUpAfterAllPeersPruned(t *testing.T) {
	restart := func(c *testCluster) { require.NoError(c.t, c.Restart("seat:6")) }
	restartAndWait := func(c *testCluster) {
		restart(c)
		require.NoError(c.t, c.WaitUntilReady(c.ctx))
	}
	restartWithoutAnchors := func(c *testCluster) {
		c.runSeatInProcess(6, seat.Options{WrapPeers: func(peers transport.Peers) transport.Peers { return anchorFilter{peers} }})
	}
	t.Run("idle", func(t *testing.T) { checkCatchUpAfterPruning(t, restartAndWait, false, false) })
	t.Run("idle, below a snapshot", func(t *testing.T) { checkCatchUpAfterPruning(t, restartAndWait, true, false) })
	t.Run("idle, below a snapshot, without an anchor", func(t *testing.T) { checkCatchUpAfterPruning(t, restartWithoutAnchors, true, true) })
	t.Run("during a job", func(t *testing.T) { checkCatchUpAfterPruning(t, restart, false, false) })
}

// anchorFilter removes the anchor from each request for signatures. Any snapshot that becomes final before a seat's
// first request is an anchor, with which the peers may sign the pruned heights before the seat skips them.
type anchorFilter struct{ transport.Peers }

func (f anchorFilter) Send(to record.Owner, kind uint8, body []byte) {
	var message checkpoint.Message
	if kind == finalizer.KindCheckpoint && codec.Decode(body, &message) == nil {
		message.Anchor, message.Ancestors = nil, nil
		body = codec.Append(nil, &message)
	}
	f.Peers.Send(to, kind, body)
}

func checkCatchUpAfterPruning(t *testing.T, restartSeat func(*testCluster), isBelowSnapshot, expectsGap bool) {
	var spec localcluster.Spec
	if isBelowSnapshot {
		spec = frequentSnapshots
	}
	c := startCluster(t, spec)
	runLedgerCommand := func(name string, seat localcluster.Node) {
		runCommand(c.ctx, c.Directory, "ledger", name, "--config", c.GetConfigPath(seat), "--directory", "archive").requireExitCode(t, 0)
	}
	device, identity := c.enrollDevice(0, "camera")
	require.NoError(t, c.Kill("seat:6"))
	prunedID := c.runJob(device, 1).JobID
	for _, seat := range c.Nodes[:6] {
		c.fetchJob(identity, prunedID, seat.Owner)
	}
	if isBelowSnapshot {
		c.waitForNextSnapshot(c.Nodes[:6])
	}
	for _, seat := range c.Nodes[:6] {
		runLedgerCommand("archive", seat)
		runLedgerCommand("prune", seat)
	}
	restartSeat(c)
	c.fetchJob(identity, c.runJob(device, 2).JobID, 6)

	status, err := c.client.GetSeatStatus(c.ctx, 6)
	require.NoError(t, err)
	t.Logf("seat 6 lacks %d heights", status.MissingHeights)
	if expectsGap {
		require.Positive(t, status.MissingHeights)
	} else if status.MissingHeights == 0 {
		// The peers signed the pruned heights again: the seat had an anchor, or no snapshot had followed them.
		c.fetchJob(identity, prunedID, 6)
	}
	runLedgerCommand("prune", c.Nodes[6])
	status, err = c.client.GetSeatStatus(c.ctx, 6)
	require.NoError(t, err)
	require.Zero(t, status.MissingHeights)
}

// waitForNextSnapshot waits until each of seats has stored a snapshot above the present final height.
func (c *testCluster) waitForNextSnapshot(seats []localcluster.Node) {
	status, err := c.client.GetSeatStatus(c.ctx, seats[0].Owner)
	require.NoError(c.t, err)
	for _, seat := range seats {
		store := statesync.Store{FS: vfs.Default, Directory: c.GetDataDirectory(seat.Owner), Manifest: c.Manifest}
		waitUntil(c.ctx, c.t, func() error {
			snapshot, err := store.Load()
			if err == nil && (snapshot == nil || snapshot.Entry.Checkpoint.Height <= status.Height) {
				return fmt.Errorf("seat %d has no snapshot above height %d", seat.Owner, status.Height)
			}
			return err
		})
	}
}
