package e2e

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/record"
)

func TestReadsAreDefiniteWithFiveSeatsAndInconclusiveWithFour(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	input := c.writeInput(1)
	c.submit("device", "--reference", "MSKU1234565", input).requireExitCode(t, 0)
	read := func(expectedExitCode int, arguments ...string) commandResult {
		return runCommand(c.ctx, c.Directory, append(arguments, "--manifest", "consortium.toml", "--device", "reader")...).requireExitCode(t, expectedExitCode)
	}

	require.NoError(t, c.Kill("seat:0", "seat:4"))
	require.Contains(t, read(1, "job", "get", "owner0/device/2").stderr, "not found")
	require.Contains(t, read(0, "job", "find", "--reference", "MSKU1234565").stdout, "owner0/device/1")
	require.Contains(t, read(0, "job", "find", "--reference", "other").stderr, "no job of owner0")
	require.Contains(t, c.submit("device", "--job-id", "owner0/device/5", input).requireExitCode(t, 1).stderr, "would leave a gap")

	require.NoError(t, c.Kill("seat:6"))
	read(0, "job", "get", "owner0/device/1")
	require.Contains(t, read(75, "job", "get", "--timeout", "1s", "owner0/device/2").stderr, "cannot tell")
	require.Contains(t, c.submit("device", "--timeout", "1s", "--job-id", "owner0/device/5", input).requireExitCode(t, 75).stderr, "cannot tell")
	partial := read(75, "job", "find", "--reference", "MSKU1234565")
	require.Contains(t, partial.stdout, "owner0/device/1")
	require.Contains(t, partial.stderr, "the list may be incomplete")
}

// With two seats down, each checkpoint has the signature of every remaining seat.
func TestRestartedSeatNeverDeniesAJobThatItSigned(t *testing.T) {
	c := startCluster(t, frequentSnapshots)
	device, identity := c.enrollDevice(0, "camera")
	seatConfig, err := config.LoadSeat(c.GetConfigPath(c.Nodes[3]))
	require.NoError(t, err)
	for _, losesDisk := range []bool{false, true} {
		require.NoError(t, c.Kill("seat:5", "seat:6"))
		id := c.runJob(device, 1).JobID
		require.NoError(t, c.Kill("seat:3"))
		if losesDisk {
			require.NoError(t, os.RemoveAll(seatConfig.DataDirectory))
		}
		require.NoError(t, c.Restart("seat:3", "seat:5", "seat:6"))
		for hasOutcome := false; !hasOutcome; {
			// The SDK would wait for the retry-after of a refusal, and so miss a brief denial.
			ctx, cancel := context.WithTimeout(c.ctx, 30*time.Millisecond)
			state, err := c.client.GetJob(ctx, identity, id, client.ReadOptions{Seat: new(record.Owner(3))})
			cancel()
			require.NoError(t, c.ctx.Err())
			require.False(t, errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrArchived) || errors.Is(err, client.ErrUnauthorized), "%v", err)
			hasOutcome = err == nil && state.Result != nil
			require.True(t, err != nil || hasOutcome || state.MayHaveOutcome, "the seat reports a certified job as open")
		}
		require.NoError(t, c.WaitUntilReady(c.ctx))
	}
}

func TestSeatOnAFullDiskExitsAndStartsOnceSpaceIsFreed(t *testing.T) {
	c := startCluster(t, localcluster.Spec{})
	device, identity := c.enrollDevice(0, "camera")
	id := c.runJob(device, 1).JobID
	require.NoError(t, c.Kill("seat:3"))
	seatConfig, err := config.LoadSeat(c.GetConfigPath(c.Nodes[3]))
	require.NoError(t, err)
	fullDisk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.ErrorIs(t, seat.Run(c.ctx, seatConfig, seat.Options{FS: fullDisk}), syscall.ENOSPC)

	require.NoError(t, c.Restart("seat:3"))
	require.NoError(t, c.WaitUntilReady(c.ctx))
	c.fetchJob(identity, id, 3)
}
